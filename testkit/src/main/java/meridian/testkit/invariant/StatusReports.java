package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.STATUS_IS_OF_WHAT_WAS_SENT;

import java.util.HashMap;
import java.util.Map;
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
        Placement placement = banks.placementOf(bank, sent.id());
        STATUS_IS_OF_WHAT_WAS_SENT.require(
                placement != null
                        && paid(placement) == sent.amount()
                        && place.equals(placement.height() + "/" + placement.index())
                        && placement.height() <= Math.max(checker.certifiedHeight(), banks.highestEarly()),
                () -> sent + " was settled at " + place + ", but the ledger has " + placement);
    }

    public boolean isFinal(Sent sent) {
        return finalStatuses.containsKey(sent) || !checker.isWithinFaultModel();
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
