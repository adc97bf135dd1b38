package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import meridian.protocol.act.Change;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Proposal;
import meridian.protocol.roster.Parameter;
import meridian.protocol.wire.Bytes;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.machine.Dice;

/// Each honest bank with one payment after another, and the consortium with one act after another. None of them may
/// wait longer than is promised.
final class Customers {
    private static final Duration PROMISED = Duration.ofSeconds(10);
    private static final Duration GLANCE = Duration.ofMillis(20);
    private static final Duration PAUSE_BETWEEN_ACTS = Duration.ofMillis(300);
    private static final Duration PAUSE_BETWEEN_PAYMENTS = Duration.ofMillis(100);
    private static final Duration ACT_LIFE = Duration.ofMinutes(10);

    private final Consortium consortium;
    private final Dice dice;
    private int waiting;
    private boolean areLeaving;
    private Duration longestWait = Duration.ZERO;

    Customers(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
    }

    void start() {
        for (SimBank bank : consortium.banks()) ask("a payment of " + bank, PAUSE_BETWEEN_PAYMENTS, () -> pay(bank));
        ask("an act", PAUSE_BETWEEN_ACTS, this::act);
    }

    /// Runs until all that was asked for is done, and returns the longest wait.
    Duration finish() {
        areLeaving = true;
        consortium.await("the last customers", () -> waiting == 0);
        return longestWait;
    }

    /// @param request makes one, and returns what tells whether it is done
    private void ask(String what, Duration pause, Supplier<BooleanSupplier> request) {
        if (areLeaving) return;
        waiting++;
        watch(what, consortium.now(), request.get(), () -> consortium.after(pause, () -> ask(what, pause, request)));
    }

    private void watch(String what, Duration since, BooleanSupplier isDone, Runnable then) {
        Duration waited = consortium.now().minus(since);
        if (waited.compareTo(longestWait) > 0) longestWait = waited;
        Promise.PROGRESS.require(
                waited.compareTo(PROMISED) <= 0,
                () -> what + " has waited since " + since.toMillis() + " ms\n" + consortium.describe());
        if (isDone.getAsBoolean()) {
            waiting--;
            then.run();
        } else {
            consortium.after(GLANCE, () -> watch(what, since, isDone, then));
        }
    }

    private BooleanSupplier pay(SimBank bank) {
        Payment payment = bank.account(0).pay(bank.account(1), 1);
        return () -> {
            if (payment.isAnswered() && !payment.isCertified()) payment.retry();
            return payment.isCertified();
        };
    }

    private BooleanSupplier act() {
        long ledgerMillis =
                consortium.chain().commitAt(consortium.chain().height()).timeMillis();
        var change = new Change.SetParameter(Parameter.ABSENCE_MILLIS, dice.scale(20_000, 30_000));
        var proposal = new Proposal(dice.nextLong(Long.MAX_VALUE), ledgerMillis + ACT_LIFE.toMillis(), change);
        Bytes act = consortium.approved(proposal, consortium.roster().governors());
        var honest = new ArrayList<>(consortium.nodes());
        honest.removeIf(node -> !consortium.checker().trusts(node.name()));
        offerUntilEnacted(dice.pick(honest), act, proposal);
        return () -> isEnacted(proposal);
    }

    /// A node offers an act once, so the commands repeat it, as here.
    private void offerUntilEnacted(SimNode desk, Bytes act, Proposal proposal) {
        if (isEnacted(proposal)) return;
        var _ = desk.replica().membership().submit(act);
        consortium.after(PAUSE_BETWEEN_ACTS, () -> offerUntilEnacted(desk, act, proposal));
    }

    private boolean isEnacted(Proposal proposal) {
        List<Enactment.Deed> deeds = consortium.chain().deeds();
        return deeds.reversed().stream()
                .anyMatch(deed ->
                        deed instanceof Enactment.Governed it && it.proposal().equals(proposal));
    }
}
