package meridian.protocol.evidence;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Turns certificates that decide conflicting blocks into proofs. A *decision* is a finalization or an early
/// certificate.
///
/// The chain under the higher one leads down, opening by opening, into the lower one's view or past it. Either that
/// last opening leaves the lower block out, and the lower one's signers in it have denied their votes. Or its anchor is
/// on another branch of that view, and those who signed both have voted for two. So only certificates need to travel:
/// whoever has the headers under the higher one makes the proofs.
public final class Convictions {
    private final Records records;
    private final LongFunction<@Nullable BlockHeader> log;
    private final Map<Hash, Branch> branches = new HashMap<>();
    private final List<Misbehaviour> proofs = new ArrayList<>();

    private Convictions(Records records, LongFunction<@Nullable BlockHeader> log) {
        this.records = records;
        var read = new HashMap<Long, Optional<BlockHeader>>();
        this.log = height -> read.computeIfAbsent(height, at -> Optional.ofNullable(log.apply(at)))
                .orElse(null);
    }

    /// The proofs that this node's headers yield. It checks no signature.
    ///
    /// @param decisions of one epoch
    /// @param log the header at a height of the block log
    public static List<Misbehaviour> among(
            Collection<Certificate<?>> decisions, Records records, LongFunction<@Nullable BlockHeader> log) {
        var convictions = new Convictions(records, log);
        convictions.compareAll(decisions.stream()
                .sorted(Comparator.comparing(
                                (Certificate<?> decision) -> voteIn(decision).rank())
                        .reversed())
                .toList());
        return List.copyOf(convictions.proofs);
    }

    /// Whether a certificate of this statement decides a block.
    public static boolean decides(Statement statement) {
        return statement instanceof Outcome || (statement instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE);
    }

    /// A decision under a higher one conflicts with nothing that the higher one does not. So one chain takes one pass.
    private void compareAll(List<Certificate<?>> highestFirst) {
        var underAnother = new BitSet();
        for (int i = 0; i < highestFirst.size() - 1; i++) {
            if (underAnother.get(i)) continue;
            Branch branch = branchOf(voteIn(highestFirst.get(i)));
            for (int j = i + 1; j < highestFirst.size(); j++) {
                if (branch.holds(voteIn(highestFirst.get(j)))) underAnother.set(j);
                else compare(highestFirst.get(j), highestFirst.get(i));
            }
        }
    }

    private void compare(Certificate<?> lower, Certificate<?> higher) {
        long view = voteIn(lower).view();
        Certificate<?> above = higher;
        while (voteIn(above).view() > view) {
            Opening opening = openingUnder(voteIn(above));
            if (opening == null) return;
            Certificate<Vote> anchor = opening.notarization();
            if (anchor == null || anchor.statement().view() <= view) proofs.addAll(Omissions.in(opening, lower));
            if (anchor == null) return;
            above = anchor;
        }
        proofs.addAll(pairs(lower.signed(), above.signed(), Misbehaviour::of));
        if (voteIn(above).view() < view
                || voteIn(above).height() <= voteIn(lower).height()) return;
        Fork fork = branchOf(voteIn(above))
                .fork(voteIn(lower).height(), voteIn(above).height());
        if (fork != null) {
            proofs.addAll(pairs(lower.signed(), above.signed(), (low, high) -> Misbehaviour.of(low, high, fork)));
        }
    }

    private @Nullable Opening openingUnder(Vote vote) {
        Hash lineage = vote.lineage();
        Opening opening = lineage == null ? null : records.opening(lineage);
        if (opening == null) opening = branchOf(vote).openingUnder(vote.height());
        return opening != null && opening.view() < vote.view() ? opening : null;
    }

    private Branch branchOf(Vote top) {
        return branches.computeIfAbsent(top.block(), _ -> new Branch(top, records, log));
    }

    static List<Misbehaviour> pairs(
            List<? extends Signed<?>> ones,
            List<? extends Signed<?>> others,
            BiFunction<Signed<?>, Signed<?>, @Nullable Misbehaviour> offence) {
        var found = new ArrayList<Misbehaviour>();
        for (Signed<?> one : ones) {
            for (Signed<?> other : others) {
                Misbehaviour proof = offence.apply(one, other);
                if (proof != null) found.add(proof);
            }
        }
        return found;
    }

    private static Vote voteIn(Certificate<?> certificate) {
        return requireNonNull(Offence.voteIn(certificate.statement()));
    }
}
