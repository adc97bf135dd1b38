package meridian.testkit.simulation.search.fork;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Wiretap;
import org.jspecify.annotations.Nullable;

/// The highest block that any leader has proposed, a vote of each member, and how far each has signed results.
final class Overheard implements Wiretap {
    private final Map<String, Signed<Vote>> votes = new HashMap<>();
    private final Map<String, Long> committed = new HashMap<>();
    private @Nullable BlockHeader newest;

    @Override
    public void sent(String machine, Message message) {
        if (message instanceof ConsensusMessage.Voted(var vote)) votes.put(machine, vote);
        if (message instanceof ConsensusMessage.Committed(var commit))
            committed.merge(machine, commit.statement().height(), Math::max);
        if (message instanceof Proposal proposal
                && (newest == null || proposal.header().rank().isAbove(newest.rank()))) newest = proposal.header();
    }

    Signed<Vote> voteOf(SimNode member) {
        return requireNonNull(votes.get(member.name()));
    }

    /// Whether it has sent its last word on every block so far, and so has that on its disk.
    boolean isDone(SimNode member) {
        return committed.getOrDefault(member.name(), 0L) == newest().height();
    }

    BlockHeader newest() {
        return requireNonNull(newest);
    }
}
