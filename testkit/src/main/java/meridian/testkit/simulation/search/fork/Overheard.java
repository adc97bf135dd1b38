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

/// The highest block that any leader has proposed, and a vote of each member.
final class Overheard implements Wiretap {
    private final Map<String, Signed<Vote>> votes = new HashMap<>();
    private @Nullable BlockHeader newest;

    @Override
    public void sent(String machine, Message message) {
        if (message instanceof ConsensusMessage.Voted(var vote)) votes.put(machine, vote);
        if (message instanceof Proposal proposal
                && (newest == null || proposal.header().rank().isAbove(newest.rank()))) newest = proposal.header();
    }

    Signed<Vote> voteOf(SimNode member) {
        return requireNonNull(votes.get(member.name()));
    }

    BlockHeader newest() {
        return requireNonNull(newest);
    }
}
