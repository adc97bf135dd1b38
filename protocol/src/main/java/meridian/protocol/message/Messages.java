package meridian.protocol.message;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Limits;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writer;

/// A message on the wire: its family, its tag within the family, and its fields.
public final class Messages {
    /// Peers compare this when they connect.
    public static final int VERSION = 3;

    /// In the order of their numbers, which count from 1.
    private static final List<Variants<? extends Message>> FAMILIES = List.of(
            ConsensusMessage.VARIANTS,
            ClientMessage.VARIANTS,
            FollowMessage.VARIANTS,
            MembershipMessage.VARIANTS,
            EvidenceMessage.VARIANTS,
            MonitorMessage.VARIANTS,
            PostMessage.VARIANTS);

    /// By a message's first two bytes.
    private static final Map<Integer, Class<? extends Message>> KINDS = new HashMap<>();

    static {
        for (int i = 0; i < FAMILIES.size(); i++) {
            int family = (i + 1) << Byte.SIZE;
            FAMILIES.get(i).tags().forEach((kind, tag) -> KINDS.put(family | tag, kind.asSubclass(Message.class)));
        }
    }

    private Messages() {}

    public static List<Class<? extends Message>> kinds() {
        return List.copyOf(KINDS.values());
    }

    /// What these bytes would decode to, at no cost. Throws [MalformedException] for an unknown family or tag.
    public static Class<? extends Message> kindOf(ByteBuffer bytes) {
        var kind = KINDS.get(new Reader(bytes).u16());
        if (kind == null) throw new MalformedException("unknown kind of message");
        return kind;
    }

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
        int family = in.u8();
        MalformedException.require(family >= 1 && family <= FAMILIES.size(), "unknown family of message");
        return FAMILIES.get(family - 1).read(in);
    }
}
