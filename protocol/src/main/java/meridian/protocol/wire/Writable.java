package meridian.protocol.wire;

/// A value with one canonical encoding. By convention its type has a static `read(Reader)`.
@FunctionalInterface
public interface Writable {
    void write(Writer out);

    default byte[] encoded() {
        return Writer.encode(this);
    }
}
