package meridian.transport.network;

import meridian.protocol.message.Lane;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The only bytes sent in the clear, ahead of TLS. The hello must bear them out.
record Preamble(Lane lane, boolean fromGateway) implements Writable {
    static final int BYTES = 6;

    /// `MRD1`.
    private static final int MAGIC = 0x4d524431;

    @Override
    public void write(Writer out) {
        out.u32(MAGIC).u8(lane.ordinal()).bool(fromGateway);
    }

    static Preamble read(Reader in) {
        MalformedException.require(in.u32() == MAGIC, "the peer does not speak this protocol");
        return new Preamble(in.oneOf(Lane.values()), in.bool());
    }
}
