package meridian.gateway.mirror;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Where a row of a [Mirror] is, at every gateway of its bank.
///
/// @param chunk counts from 1
public record Place(LogName log, int chunk, int index) implements Writable {
    public static final int BYTES = 17;

    public static Place read(Reader in) {
        return new Place(LogName.read(in), in.u32(), in.u16());
    }

    @Override
    public void write(Writer out) {
        out.put(log).u32(chunk).u16(index);
    }
}
