package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.BANKS_AGREE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;

/// Holds what the systems of payers and of a payee hear of their payments against each other and against the ledger. It
/// knows nothing of how gateways come to an outcome.
public final class Agreement {
    /// A payment as one bank offers it. Another bank may offer the same.
    public record Offer(int payer, UUID id) {}

    /// @param height with the index, of the operation that the answer names
    private record Rejection(Offer offer, int payee, long amount, long height, int index) {}

    private final Checker checker;
    private final IntPredicate isHonest;
    private final Set<Offer> made = new LinkedHashSet<>();
    private final Set<Rejection> rejections = new LinkedHashSet<>();
    private final Set<Offer> accepted = new HashSet<>();
    private final Map<Offer, String> statuses = new HashMap<>();

    /// Of a rogue's offer it is only promised that it ends after its id is used, and that its payee hears the truth.
    public Agreement(Checker checker, IntPredicate isHonest) {
        this.isHonest = isHonest;
        this.checker = checker;
    }

    public void made(Offer offer) {
        made.add(offer);
    }

    public boolean wasMade(Offer offer) {
        return made.contains(offer);
    }

    /// The payee's system has sent an acceptance, which may not arrive.
    public void accepted(Offer offer) {
        accepted.add(offer);
    }

    /// One of the two systems has heard `ACSC` or `RJCT`.
    public void heard(String who, Offer offer, String status) {
        if (!checker.isWithinFaultModel()) return;
        List<Outcome> outcomes = checker.banks().placementsOf(offer.payer(), offer.id()).stream()
                .map(Placement::outcome)
                .toList();
        BANKS_AGREE.require(
                !status.equals("ACSC") || outcomes.contains(Outcome.APPLIED),
                () -> offer + " was ACSC for the " + who + ", and is not paid");
        BANKS_AGREE.require(
                !outcomes.isEmpty(), () -> offer + " was " + status + " for the " + who + ", and can still be paid");
        if (!isHonest.test(offer.payer())) return;
        String earlier = statuses.putIfAbsent(offer, status);
        BANKS_AGREE.require(
                earlier == null || earlier.equals(status),
                () -> offer + " was " + earlier + ", and then " + status + " for the " + who);
        requireTrue(offer, status);
    }

    /// The payee's system has heard `RJCT`, by the operation at this place.
    public void rejected(Offer offer, int payee, long amount, long height, int index) {
        var rejection = new Rejection(offer, payee, amount, height, index);
        if (checker.isWithinFaultModel() && rejections.add(rejection)) requireUnpaid(rejection);
    }

    private void requireUnpaid(Rejection told) {
        for (Placement placed : checker.banks().placementsOf(told.offer.payer(), told.offer.id())) {
            boolean pays = placed.outcome() == Outcome.APPLIED
                    && placed.operation() instanceof Operation.Transfer paid
                    && paid.to().bank() == told.payee
                    && paid.amount() == told.amount;
            BANKS_AGREE.require(
                    !pays || (placed.height() == told.height && placed.index() == told.index),
                    () -> told + " was paid all the same: " + placed);
        }
    }

    /// For when nothing is under way any more.
    public void requireLedgerExplained() {
        if (!checker.isWithinFaultModel()) return;
        rejections.forEach(this::requireUnpaid);
        var credited = new HashSet<UUID>();
        for (Offer offer : made) {
            if (!isHonest.test(offer.payer())) continue;
            requireTrue(offer, statuses.getOrDefault(offer, "not answered"));
            if (!isPaid(offer)) continue;
            BANKS_AGREE.require(accepted.contains(offer), () -> offer + " was paid, and never accepted");
            BANKS_AGREE.require(credited.add(offer.id()), () -> offer.id() + " was paid by two banks");
        }
    }

    public boolean isKnownToBePaid(Offer offer) {
        return statuses.getOrDefault(offer, "").equals("ACSC");
    }

    public boolean isPaid(Offer offer) {
        Placement placement = checker.banks().placementOf(offer.payer(), offer.id());
        return placement != null && placement.outcome() == Outcome.APPLIED;
    }

    private void requireTrue(Offer offer, String status) {
        BANKS_AGREE.require(
                isPaid(offer) == status.equals("ACSC"),
                () -> offer + " was " + status + ", but the ledger has "
                        + checker.banks().placementOf(offer.payer(), offer.id()));
    }
}
