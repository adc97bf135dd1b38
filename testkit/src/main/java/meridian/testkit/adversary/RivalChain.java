package meridian.testkit.adversary;

import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.message.ConsensusMessage.Proposal;
import org.jspecify.annotations.Nullable;

/// A second, equally valid chain beside the one that this leader proposes: the same batches, a millisecond later.
final class RivalChain {
    private @Nullable Proposal original;
    private @Nullable Proposal rival;

    Proposal rivalOf(Proposal proposal, Hands hands) {
        if (rival != null && proposal.equals(original)) return rival;
        BlockHeader real = proposal.header();
        boolean continues =
                original != null && real.parent().equals(original.header().hash());
        BlockHeader beside = real.with(real.timeMillis() + 1, real.batches(), real.acts());
        BlockHeader header =
                continues && rival != null ? ChainEnd.at(rival.header()).childLike(beside) : beside;
        original = proposal;
        rival = hands.propose(proposal.signed(), header);
        return rival;
    }
}
