package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.STATUS_IS_OF_WHAT_WAS_SENT;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import org.jspecify.annotations.Nullable;

/// Holds the ISO 20022 statuses that one bank is given against each other and against the ledger. It knows nothing of
/// how a gateway tells transactions apart.
public final class StatusReports {
    /// A transaction as its sender means it. Sending an equal one is a true resend.
    ///
    /// @param wording all that it says beside its id and its amount
    public record Sent(UUID id, long amount, String wording) {}

    private final Banks banks;
    private final Checker checker;
    private final int bank;
    private final Map<Sent, String> finalStatuses = new HashMap<>();
    private final Set<Sent> held = new HashSet<>();
    private final Map<UUID, Sent> settled = new HashMap<>();

    public StatusReports(Checker checker, int bank) {
        this.checker = checker;
        this.banks = checker.banks();
        this.bank = bank;
    }

    /// Checks one status, whose `ClrSysRef` is `place`.
    public void reported(Sent sent, String status, String place) {
        if (status.equals("PDNG") || !checker.isWithinFaultModel()) return;
        String earlier = finalStatuses.putIfAbsent(sent, status);
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                earlier == null || earlier.equals(status), () -> sent + " was " + earlier + " and then " + status);
        if (!status.equals("ACSC")) return;
        Sent other = settled.putIfAbsent(sent.id(), sent);
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                other == null || other.equals(sent), () -> "one payment settled " + other + " and " + sent);
        requireNotHeldIfSettled(sent.id());
        Placement placement = banks.placementOf(bank, sent.id());
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                placement != null
                        && paid(placement) == sent.amount()
                        && place.equals(placement.height() + "/" + placement.index())
                        && placement.height() <= Math.max(checker.certifiedHeight(), banks.highestEarly()),
                () -> sent + " was settled at " + place + ", but the ledger has " + placement);
    }

    /// Its bank has given its customer the amount back, so that cannot have been paid under its id.
    public void refunded(Sent sent) {
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                !checker.isWithinFaultModel() || !hasPaidAsMuch(sent),
                () -> sent + " was refunded, and its id has paid");
    }

    /// It is left to a person, since its id is said to have paid its amount.
    public void held(Sent sent) {
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                !checker.isWithinFaultModel() || hasPaidAsMuch(sent), () -> sent + " is held, and its id has not paid");
        held.add(sent);
        requireNotHeldIfSettled(sent.id());
    }

    private void requireNotHeldIfSettled(UUID id) {
        Sent paid = settled.get(id);
        STATUS_IS_OF_WHAT_WAS_SENT.require(paid == null || !held.contains(paid), () -> paid + " was ACSC, and is held");
    }

    private boolean hasPaidAsMuch(Sent sent) {
        return sent.amount() > 0 && paid(banks.placementOf(bank, sent.id())) == sent.amount();
    }

    public boolean isFinal(Sent sent) {
        return finalStatuses.containsKey(sent) || held.contains(sent) || !checker.isWithinFaultModel();
    }

    /// For an id all of whose transactions have final statuses.
    public void requireMoneyExplained(UUID id) {
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                !checker.isWithinFaultModel() || paid(banks.placementOf(bank, id)) == 0 || settled.containsKey(id),
                () -> id + " moved money, though every transaction under it was rejected");
    }

    private static long paid(@Nullable Placement placement) {
        if (placement == null || placement.outcome() != Outcome.APPLIED) return 0;
        return placement.operation() instanceof Operation.Transfer transfer ? transfer.amount() : 0;
    }
}
