package meridian.protocol.wire;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/// The encoding of a sealed type: one tag byte, then the variant's own fields. A released tag is never reused.
public final class Variants<T extends Writable> {
    private final String name;
    private final Map<Class<?>, Integer> tags = new HashMap<>();
    private final Map<Integer, Function<Reader, ? extends T>> readers = new HashMap<>();

    public Variants(String name) {
        this.name = name;
    }

    public <V extends T> Variants<T> with(int tag, Class<V> type, Function<Reader, V> read) {
        if (tags.put(type, tag) != null || readers.put(tag, read) != null) {
            throw new IllegalArgumentException(name + " lists " + type + " or its tag twice");
        }
        return this;
    }

    /// Each variant with its tag.
    public Map<Class<?>, Integer> tags() {
        return Collections.unmodifiableMap(tags);
    }

    public void write(Writer out, T value) {
        out.u8(Objects.requireNonNull(tags.get(value.getClass()), "a variant has no tag"))
                .put(value);
    }

    public T read(Reader in) {
        return read(in.u8(), in);
    }

    /// For a caller that has read the tag.
    public T read(int tag, Reader in) {
        var read = readers.get(tag);
        if (read == null) throw new MalformedException("unknown kind of " + name + ": " + tag);
        return read.apply(in);
    }
}
