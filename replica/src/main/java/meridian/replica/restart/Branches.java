package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Chooses among the branches of one epoch that the reports can prove. Honest members' locks and tips may
/// conflict, so it chooses as a view change does: whatever has a certificate of any kind lies under the highest
/// lock, or between that and the tips.
final class Branches {
    /// @param kept from just above the base
    /// @param disputed the blocks beyond those, where the tips part
    record Choice(List<Block> kept, List<Block> disputed) {}

    private record Link(long height, Hash parent) {}

    /// A block that a quorum has signed for.
    ///
    /// @param chain the hashes from the base up to it
    private record Proved(String bank, Rank rank, boolean isFinal, List<Hash> chain) {
        boolean descendsFrom(Proved other) {
            return chain.size() >= other.chain.size()
                    && chain.get(other.chain.size() - 1).equals(other.chain.getLast());
        }
    }

    private final List<Report> reports;
    private final Commit base;
    private final Committee committee;
    private final SigningDomain domain;
    private final Map<Hash, Block> blocks = new HashMap<>();
    private final Map<Hash, Link> links = new HashMap<>();

    /// @param committee that of the block after `base`
    Branches(List<Report> reports, Commit base, Committee committee, SigningDomain domain) {
        this.reports = reports;
        this.base = base;
        this.committee = committee;
        this.domain = domain;
        for (Report report : reports) {
            report.blocks().forEach(block -> {
                blocks.put(block.hash(), block);
                links.put(block.hash(), new Link(block.height(), block.header().parent()));
            });
            for (var header : report.backing().headers())
                links.put(header.hash(), new Link(header.height(), header.parent()));
        }
    }

    /// Refuses if blocks on two branches are final.
    Choice choose() {
        List<Proved> proved = new ArrayList<>();
        for (Report report : reports) {
            Stream.concat(report.backing().votes().stream(), report.certificates())
                    .flatMap(certificate -> Stream.ofNullable(proved(report.bank(), certificate)))
                    .forEach(proved::add);
        }
        Proved last = lastFinal(proved);
        List<Hash> chain = proved.stream()
                .filter(lock -> !lock.isFinal && lock.descendsFrom(last))
                .max(Comparator.comparing(Proved::rank))
                .orElse(last)
                .chain();
        List<Block> kept = whole(chain.stream().skip(1));
        return kept.size() < chain.size() - 1 ? new Choice(kept, List.of()) : alongTips(kept, chain.getLast());
    }

    private Proved lastFinal(List<Proved> proved) {
        var last = new Proved("this node", new Rank(0, base.height()), true, List.of(base.block()));
        for (Proved next : proved) {
            if (!next.isFinal || last.descendsFrom(next)) continue;
            require(
                    next.descendsFrom(last),
                    last.bank + " and " + next.bank + " hold final blocks of different branches"
                            + Reports.AFTER_A_FORK);
            last = next;
        }
        return last;
    }

    /// Null unless the certificate is valid, and the reports have the headers from its block down to the base.
    private @Nullable Proved proved(String bank, Certificate<?> certificate) {
        return switch (certificate.statement()) {
            // No early certificate rests on a lock of version 1, and nothing proves the final blocks that it may rival.
            case Vote vote when vote.kind() == Vote.Kind.PROPOSE || vote.version() == 1 -> null;
            case Vote vote -> proved(bank, certificate, vote.rank(), vote.block(), vote.kind() == Vote.Kind.FINALIZE);
            case Outcome outcome ->
                proved(bank, certificate, outcome.rank(), outcome.commit().block(), true);
            case Commit commit -> proved(bank, certificate, new Rank(0, commit.height()), commit.block(), true);
            default -> null;
        };
    }

    private @Nullable Proved proved(String bank, Certificate<?> certificate, Rank rank, Hash block, boolean isFinal) {
        if (rank.height() <= base.height()) return null;
        var chain = new ArrayList<>(List.of(block));
        for (long height = rank.height(); height > base.height(); height--) {
            Link link = links.get(chain.getLast());
            if (link == null || link.height != height) return null;
            chain.add(link.parent);
        }
        if (!certificate.isValid(domain, committee)) return null;
        boolean joins = chain.getLast().equals(base.block());
        require(
                joins || !isFinal,
                bank + " holds a final block of another branch than this node" + Reports.AFTER_A_FORK);
        return joins ? new Proved(bank, rank, isFinal, chain.reversed()) : null;
    }

    /// Goes on from the anchor as far as the tips agree. They part only where a proposer has signed two branches.
    private Choice alongTips(List<Block> kept, Hash anchor) {
        long anchorHeight = base.height() + kept.size();
        List<Block> above = reports.stream()
                .flatMap(report -> report.backing().trails().stream())
                .filter(trail -> anchor.equals(trail.blockAt(anchorHeight)) && isSigned(trail))
                .flatMap(trail ->
                        whole(trail.above(anchorHeight).steps().stream()
                                        .map(step -> step.header().hash()))
                                .stream())
                .distinct()
                .sorted(Comparator.comparingLong(Block::height))
                .toList();
        int agreed = 0;
        while (agreed < above.size() && !hasRival(above, agreed)) agreed++;
        return new Choice(
                Stream.concat(kept.stream(), above.stream().limit(agreed)).toList(),
                above.subList(agreed, above.size()));
    }

    private static boolean hasRival(List<Block> byHeight, int index) {
        return index + 1 < byHeight.size()
                && byHeight.get(index + 1).height() == byHeight.get(index).height();
    }

    private boolean isSigned(Trail trail) {
        return trail.isJoined(committee)
                && trail.proposes().stream().allMatch(propose -> propose.isValid(domain, committee));
    }

    private List<Block> whole(Stream<Hash> chain) {
        return chain.takeWhile(blocks::containsKey).map(blocks::get).toList();
    }
}
