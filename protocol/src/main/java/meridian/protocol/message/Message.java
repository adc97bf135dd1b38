package meridian.protocol.message;

import java.util.List;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Writable;

/// Anything that one process sends to another. [Messages] encodes it; `write` covers only the variant's own fields.
public sealed interface Message extends Writable
        permits ConsensusMessage,
                ClientMessage,
                FollowMessage,
                MembershipMessage,
                EvidenceMessage,
                MonitorMessage,
                PostMessage {
    Lane lane();

    /// The members' signatures that it carries, none of them checked, for those who compare what members sign.
    default List<Signed<?>> statements() {
        return List.of();
    }
}
