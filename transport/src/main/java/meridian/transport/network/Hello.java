package meridian.transport.network;

import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Lane;
import meridian.protocol.message.Messages;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The first frame in each direction. It says what the connection is for, so that it cannot be put to another use.
///
/// @param session drawn at each start of the sender, which tells a restarted peer from one that only redialled
/// @param callee the name of the node that was dialled
/// @param refusal in an answer, why the connection will be closed; otherwise empty
record Hello(Hash ledger, Peer sender, long session, String callee, Lane lane, String refusal) implements Writable {
    static final int MAX_BYTES = 1024;

    private static final int MAX_TEXT_BYTES = 300;

    Hello refusing(String reason) {
        return new Hello(ledger, sender, session, callee, lane, reason);
    }

    @Override
    public void write(Writer out) {
        out.u32(Messages.VERSION).put(ledger).i64(session);
        switch (sender) {
            case Peer.Node node -> out.bool(false).text(node.name());
            case Peer.Gateway gateway -> out.bool(true).u16(gateway.bank());
        }
        out.text(callee).u8(lane.ordinal()).text(refusal);
    }

    static Hello read(Reader in) {
        int version = in.u32();
        if (version != Messages.VERSION) {
            throw new Refusal("wrong_version", "the peer speaks version " + version + ", not " + Messages.VERSION);
        }
        Hash ledger = Hash.read(in);
        long session = in.i64();
        Peer sender = in.bool() ? new Peer.Gateway(in.u16(), session) : new Peer.Node(in.text(MAX_TEXT_BYTES));
        return new Hello(
                ledger, sender, session, in.text(MAX_TEXT_BYTES), in.oneOf(Lane.values()), in.text(MAX_TEXT_BYTES));
    }
}
