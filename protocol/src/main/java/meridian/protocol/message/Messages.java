package meridian.protocol.message;

import java.nio.ByteBuffer;
import meridian.protocol.chain.Limits;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// A message on the wire: its family, its tag within the family, and its fields.
public final class Messages {
    /// Peers compare this when they connect.
    public static final int VERSION = 3;

    private Messages() {}

    public static byte[] encode(Message message) {
        var out = new Writer();
        write(out, message);
        return out.toBytes();
    }

    public static void write(Writer out, Message message) {
        switch (message) {
            case ConsensusMessage m -> ConsensusMessage.VARIANTS.write(out.u8(1), m);
            case ClientMessage m -> ClientMessage.VARIANTS.write(out.u8(2), m);
            case FollowMessage m -> FollowMessage.VARIANTS.write(out.u8(3), m);
            case MembershipMessage m -> MembershipMessage.VARIANTS.write(out.u8(4), m);
            case EvidenceMessage m -> EvidenceMessage.VARIANTS.write(out.u8(5), m);
            case MonitorMessage m -> MonitorMessage.VARIANTS.write(out.u8(6), m);
            case PostMessage m -> PostMessage.VARIANTS.write(out.u8(7), m);
        }
    }

    /// Throws [MalformedException], and nothing else, for any bytes that are not a message.
    public static Message decode(ByteBuffer bytes) {
        MalformedException.require(bytes.remaining() <= Limits.MESSAGE_BYTES, "the message is too large");
        return new Reader(bytes).whole(Messages::read);
    }

    private static Message read(Reader in) {
        return switch (in.u8()) {
            case 1 -> ConsensusMessage.VARIANTS.read(in);
            case 2 -> ClientMessage.VARIANTS.read(in);
            case 3 -> FollowMessage.VARIANTS.read(in);
            case 4 -> MembershipMessage.VARIANTS.read(in);
            case 5 -> EvidenceMessage.VARIANTS.read(in);
            case 6 -> MonitorMessage.VARIANTS.read(in);
            case 7 -> PostMessage.VARIANTS.read(in);
            default -> throw new MalformedException("unknown family of message");
        };
    }
}
