package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.BANKS_AGREE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import meridian.protocol.operation.Outcome;

/// Holds what the systems of payers and of a payee hear of their payments against each other and against the ledger. It
/// knows nothing of how gateways come to an outcome.
public final class Agreement {
    /// A payment as one bank offers it. Another bank may offer the same.
    public record Offer(int payer, UUID id) {}

    private final Checker checker;
    private final IntPredicate isHonest;
    private final Set<Offer> made = new LinkedHashSet<>();
    private final Set<Offer> accepted = new HashSet<>();
    private final Map<Offer, String> statuses = new HashMap<>();

    /// Of a rogue's offer it is only promised that it ends after its id is used, and is `ACSC` only if paid.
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
        Set<Outcome> outcomes = checker.banks().outcomesOf(offer.payer(), offer.id());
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

    /// For when nothing is under way any more.
    public void requireLedgerExplained() {
        if (!checker.isWithinFaultModel()) return;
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
