package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.replica.restart.Backing;
import meridian.replica.restart.Report;
import meridian.replica.restart.StoppedReplica;
import meridian.replica.signing.SigningRecord;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;

/// What a lying bank can put in its report to have a certified block dropped.
final class FalseReports {
    private final Consortium consortium;
    private final Map<Hash, Proposal> proposals = new HashMap<>();

    FalseReports(Consortium consortium) {
        this.consortium = consortium;
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal proposal)
                proposals.put(proposal.header().hash(), proposal);
        });
    }

    /// A lock of a much later view that nobody has signed, just above the last block with a COMMIT certificate.
    UnaryOperator<Report> withForgedLock(SimNode liar) {
        Commit last = consortium.chain().commitAt(consortium.height());
        var header = new BlockHeader(
                last.epoch(),
                consortium.view() + 100,
                last.height() + 1,
                last.block(),
                last.timeMillis(),
                List.of(),
                List.of(),
                new Descent(0, 0, Peaks.EMPTY, Hash.ZERO, null));
        var lock = new Certificate<>(header.vote(Vote.Kind.NOTARIZE), List.of());
        return telling(liar, new Backing(List.of(lock), List.of(), List.of(), List.of(), List.of(empty(header))));
    }

    /// A tip beside the highest certified block, with the true PROPOSE of that block's proposer, if it is among
    /// the lost.
    UnaryOperator<Report> withRivalTip(List<Result> certified, List<SimNode> lost) {
        Hash top = certified.stream()
                .max(Comparator.comparingLong(Result::height))
                .orElseThrow()
                .commit()
                .block();
        var chain = new ArrayDeque<Proposal>();
        for (BlockHeader header = proposalOf(top).header();
                !header.descent().beginsView() && chain.size() < Tip.MAX_ABOVE_LOCK;
                header = chain.getFirst().header()) chain.addFirst(proposalOf(header.parent()));
        if (chain.isEmpty()) return UnaryOperator.identity();
        BlockHeader parent = chain.getLast().header();
        var proposer = consortium.committee().member(parent.descent().successor());
        SimNode liar = consortium.node(proposer.name());
        if (!lost.contains(liar)) return UnaryOperator.identity();
        liar.distrust();

        Trail trail = Trail.from(chain.removeFirst().header());
        for (Proposal step : chain) trail = trail.with(step.header(), step.signature());
        BlockHeader rival = ChainEnd.at(parent).child(parent.timeMillis(), List.of(), List.of());
        Signer key = liar.whileStopped(FalseReports::stealVotingKey);
        trail = trail.with(rival, consortium.domain().sign(key, rival.vote(Vote.Kind.PROPOSE)));
        return telling(liar, new Backing(List.of(), List.of(), List.of(), List.of(trail), List.of(empty(rival))));
    }

    /// Adds the lie to what the liar's gateways present.
    private UnaryOperator<Report> telling(SimNode liar, Backing lie) {
        var roster = consortium.roster();
        String bank = roster.bank(roster.requireNode(liar.name()).bank()).name();
        return report -> !report.bank().equals(bank)
                ? report
                : new Report(
                        bank,
                        report.timeMillis(),
                        report.certificate(),
                        report.tail(),
                        new Backing(lie.votes(), report.backing().results(), lie.headers(), lie.trails(), lie.blocks()),
                        report.offers());
    }

    private Proposal proposalOf(Hash block) {
        return requireNonNull(proposals.get(block));
    }

    private static Signer stealVotingKey(StoppedReplica node) {
        var seed = ByteBuffer.allocate(SignatureScheme.SEED_BYTES);
        try (var file = node.platform().disk().folder(SigningRecord.FOLDER).open("voting.key")) {
            file.read(1, seed);
        }
        return node.scheme().signer(seed.array());
    }

    private static Block empty(BlockHeader header) {
        return new Block(header, List.of());
    }
}
