package meridian.testkit.simulation.search.fork;

import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Vote;

/// How far one side of a fork gets with a block.
enum Reach {
    VOTED,
    LOCKED,
    COMMIT;

    /// Whether a side that received this would get further.
    boolean isPassedBy(Message message) {
        if (this == COMMIT) return false;
        return switch (message) {
            case Voted(var vote) -> isPassedBy(vote.statement());
            case VoteCertified(var certificate) -> isPassedBy(certificate.statement());
            case ConsensusMessage.Nullified _, ConsensusMessage.ViewEnded _ -> this == VOTED;
            default -> decides(message);
        };
    }

    /// Whether it shows its receiver an early certificate, which is as good as a finalization.
    static boolean decides(Message message) {
        return message instanceof ClientMessage.Present;
    }

    private boolean isPassedBy(Vote vote) {
        return this == VOTED || vote.kind() == Vote.Kind.FINALIZE;
    }
}
