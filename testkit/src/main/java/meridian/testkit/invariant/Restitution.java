package meridian.testkit.invariant;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.invariant.Promise.WITHIN_ORIGINAL;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.testkit.invariant.Agreement.Offer;

/// Holds the returns of payments, and what the banks hear of them, against the ledger. It knows nothing of claims.
public final class Restitution {
    /// One return by this bank, however often it is sent.
    public record Part(int bank, Offer original, String name, long amount) {}

    private final Checker checker;
    private final IntPredicate isHonest;
    private final Map<Offer, Map<Part, Set<UUID>>> ids = new LinkedHashMap<>();
    private final Map<Part, String> statuses = new HashMap<>();
    private final Set<Part> sentTooSoon = new HashSet<>();

    public Restitution(Checker checker, IntPredicate isHonest) {
        this.checker = checker;
        this.isHonest = isHonest;
    }

    /// A copy of it is sent, under this id.
    ///
    /// @param isKnownToBePaid whether either bank has heard that its original was paid
    public void sent(Part part, UUID id, boolean isKnownToBePaid) {
        ids.computeIfAbsent(part.original, _ -> new LinkedHashMap<>())
                .computeIfAbsent(part, _ -> new LinkedHashSet<>())
                .add(id);
        if (!isKnownToBePaid) sentTooSoon.add(part);
    }

    /// One of the two systems has heard `ACSC`, or `RJCT` with a code.
    public void heard(Part part, String status, String code) {
        if (!isPromised(part)) return;
        String earlier = statuses.putIfAbsent(part, status + code);
        WITHIN_ORIGINAL.require(
                earlier == null || earlier.equals(status + code),
                () -> part + " was " + earlier + ", and then " + status + code);
        WITHIN_ORIGINAL.require(
                !placementsOf(part).isEmpty() && transfersOf(part).isEmpty() == status.equals("RJCT"),
                () -> part + " was " + status + ", but the ledger has " + placementsOf(part));
        long left = requireWithin(part.original);
        WITHIN_ORIGINAL.require(
                !code.equals("AM09") || part.amount > left, () -> part + " was too much, with " + left + " left");
        WITHIN_ORIGINAL.require(
                !code.equals("NOOR") || sentTooSoon.contains(part),
                () -> part + " found no original, though that was paid");
    }

    /// For when nothing is under way any more.
    public void requireLedgerExplained() {
        ids.forEach((original, parts) -> {
            if (parts.keySet().stream().allMatch(this::isPromised)) {
                var _ = requireWithin(original);
            }
        });
    }

    /// Returns what is left of it.
    private long requireWithin(Offer original) {
        Placement placed = checker.banks().placementOf(original.payer(), original.id());
        Operation.Transfer paid =
                placed == null ? null : appliedIn(placed).findFirst().orElse(null);
        long left = paid == null ? 0 : paid.amount();
        for (Part part : requireNonNull(ids.get(original)).keySet()) {
            WITHIN_ORIGINAL.require(transfersOf(part).size() <= 1, () -> part + " was paid twice");
            for (Operation.Transfer back : transfersOf(part)) {
                left -= back.amount();
                WITHIN_ORIGINAL.require(left >= 0, () -> "more of " + original + " was returned than was paid");
                WITHIN_ORIGINAL.require(
                        paid != null
                                && back.to().equals(paid.from())
                                && back.from().equals(paid.to())
                                && back.amount() == part.amount,
                        () -> part + " of " + paid + " became " + back);
            }
        }
        return left;
    }

    private List<Operation.Transfer> transfersOf(Part part) {
        return placementsOf(part).stream().flatMap(Restitution::appliedIn).toList();
    }

    private static Stream<Operation.Transfer> appliedIn(Placement placed) {
        return placed.outcome() == Outcome.APPLIED && placed.operation() instanceof Operation.Transfer transfer
                ? Stream.of(transfer)
                : Stream.of();
    }

    private List<Placement> placementsOf(Part part) {
        return ids.getOrDefault(part.original, Map.of()).getOrDefault(part, Set.of()).stream()
                .flatMap(id -> Stream.ofNullable(checker.banks().placementOf(part.bank, id)))
                .toList();
    }

    private boolean isPromised(Part part) {
        return checker.isWithinFaultModel() && isHonest.test(part.bank) && isHonest.test(part.original.payer());
    }
}
