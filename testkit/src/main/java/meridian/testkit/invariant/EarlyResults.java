package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.EARLY_IS_FINAL;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import meridian.client.Basis;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;

/// The results for which enough OUTCOMEs have left their processes to make an early certificate, whether or not a
/// gateway got them.
public final class EarlyResults {
    private record Certified(Commit result, Set<Basis> grades) {}

    private final TreeMap<Long, Certified> byHeight = new TreeMap<>();
    private final Map<Basis, Long> certificates = new EnumMap<>(Basis.class);
    private final Map<Basis, Long> answers = new EnumMap<>(Basis.class);
    private final List<Commit> signedByHonest = new ArrayList<>();

    /// How many early certificates of this grade there have been.
    public long certificates(Basis grade) {
        return certificates.getOrDefault(grade, 0L);
    }

    /// How many callers who took any certificate were first told an outcome on this one.
    public long answers(Basis basis) {
        return answers.getOrDefault(basis, 0L);
    }

    /// How many OUTCOMEs honest members have sent for results that the chain does not hold.
    public long undoneOutcomes(Chain chain) {
        return signedByHonest.stream()
                .filter(result -> result.height() <= chain.height() && !result.equals(chain.commitAt(result.height())))
                .count();
    }

    long height() {
        return byHeight.isEmpty() ? 0 : byHeight.lastKey();
    }

    void signed(Outcome honest) {
        signedByHonest.add(honest.commit());
    }

    void certified(Outcome outcome) {
        requireKept(outcome.commit(), "another early certificate");
        Basis grade = Basis.of(outcome.grade());
        certificates.merge(grade, 1L, Long::sum);
        byHeight.computeIfAbsent(outcome.height(), _ -> new Certified(outcome.commit(), EnumSet.noneOf(Basis.class)))
                .grades
                .add(grade);
    }

    void answered(Basis basis) {
        answers.merge(basis, 1L, Long::sum);
    }

    /// For a conflict, which names no certificate.
    Basis anyGradeAt(long height) {
        Certified certified = byHeight.get(height);
        if (certified == null) throw Promise.CERTIFIED_IS_TRUE.broken("height " + height + " has no certificate");
        return certified.grades.iterator().next();
    }

    /// The result that an early answer claims to rest on.
    Commit require(long height, Basis grade) {
        Certified certified = byHeight.get(height);
        if (certified != null && certified.grades.contains(grade)) return certified.result;
        throw Promise.CERTIFIED_IS_TRUE.broken("height " + height + " has no " + grade.label() + " certificate");
    }

    /// @param whose holds this result as final
    void requireKept(Commit result, String whose) {
        Certified certified = byHeight.get(result.height());
        EARLY_IS_FINAL.require(
                certified == null || certified.result.equals(result),
                () -> whose + " has " + result + ", though " + certified + " was certified early");
        if (!result.endsEpoch()) return;
        var above = byHeight.higherEntry(result.height());
        EARLY_IS_FINAL.require(
                above == null || above.getValue().result.epoch() > result.epoch(),
                () -> whose + " ends the epoch with " + result + ", below " + above);
    }

    /// A ceremony need keep only what some bank was told, and that is on the chain by now.
    void forgetAbove(long height) {
        byHeight.tailMap(height, false).clear();
    }
}
