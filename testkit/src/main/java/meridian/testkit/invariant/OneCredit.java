package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.BANKS_AGREE;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntPredicate;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.Seal;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;

/// Holds each operation, as it is executed, to the rule that no payee is credited one accepted payment twice. It needs
/// no word from any gateway, so it also finds a second credit of which nobody hears.
public final class OneCredit {
    private record Payment(int payee, UUID id) {}

    private record Credit(int payer, Operation.Transfer transfer, long height) {}

    private final Chain chain;
    private final IntPredicate isHonest;
    private final Map<Payment, Credit> firsts = new HashMap<>();
    private long paidAfterTheSwitch;

    public OneCredit(Chain chain, IntPredicate isHonest) {
        this.chain = chain;
        this.isHonest = isHonest;
        chain.onPlacement(this::placed);
    }

    /// How many acceptances of version 4 have been paid under version 5.
    public long paidAfterTheSwitch() {
        return paidAfterTheSwitch;
    }

    private void placed(int bank, Placement placement) {
        if (!isHonest.test(bank)) return;
        CutOver.Fifth fifth = chain.membership().fifth();
        if (placement.operation() instanceof Operation.Cancel cancel && fifth != null && fifth.height() == 0)
            BANKS_AGREE.require(
                    !reserves(cancel), () -> "a ledger that was founded on version 5 has the reservation " + placement);
        if (!(placement.operation() instanceof Operation.Transfer paid)
                || placement.outcome() != Outcome.APPLIED
                || !paid.reference().isLongSeal()
                || !Seal.isAccepted(paid.reference())
                || !isHonest.test(paid.to().bank())) return;
        // A return has a derived id, and is never checked.
        if (fifth != null && paid.check() == null && !Ids.mayBeDerived(paid.id())) {
            BANKS_AGREE.require(fifth.height() > 0, () -> "no check goes with the accepted " + placement);
            paidAfterTheSwitch++;
        }
        var credit = new Credit(bank, paid, placement.height());
        Credit first = firsts.putIfAbsent(new Payment(paid.to().bank(), paid.id()), credit);
        BANKS_AGREE.require(
                first == null || first.transfer.amount() != paid.amount(),
                () -> "the payee is credited twice: " + first + " and " + credit);
    }

    public static boolean reserves(Operation operation) {
        return operation instanceof Operation.Cancel cancel
                && cancel.reference().hex().matches("1a.{36}");
    }
}
