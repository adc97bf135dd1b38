package meridian.transport.network;

import meridian.protocol.message.Lane;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The only bytes sent in the clear, ahead of TLS. The hello must bear them out.
record Preamble(Lane lane, Preamble.Kind dialler) implements Writable {
    static final int BYTES = 6;

    /// `MRD1`.
    private static final int MAGIC = 0x4d524431;

    enum Kind {
        NODE,
        GATEWAY,
        /// A gateway that lets the writers go first. Release 3 hangs up on it, so it waits for version 3 of the rules.
        SPARE
    }

    Preamble(Lane lane, boolean fromGateway) {
        this(lane, fromGateway ? Kind.GATEWAY : Kind.NODE);
    }

    boolean fromGateway() {
        return dialler != Kind.NODE;
    }

    @Override
    public void write(Writer out) {
        out.u32(MAGIC).u8(lane.ordinal()).u8(dialler.ordinal());
    }

    static Preamble read(Reader in) {
        MalformedException.require(in.u32() == MAGIC, "the peer does not speak this protocol");
        return new Preamble(in.oneOf(Lane.values()), in.oneOf(Kind.values()));
    }
}
