package meridian.gateway.queue;

import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settlement;
import meridian.gateway.limit.DayCount;
import meridian.gateway.limit.Debit;
import meridian.gateway.queue.TurnEvent.Failed;
import meridian.gateway.queue.TurnEvent.Screened;
import meridian.gateway.queue.TurnState.Errand;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// Runs a [TurnMachine] for each queued payment that is in memory, and asks the question of each state that one
/// enters.
final class QueueTurns {
    private static final System.Logger LOG = System.getLogger(QueueTurns.class.getName());
    private static final int RESULTS_KEPT = 2048;

    /// What the payer has last answered.
    ///
    /// @param verdict as the payee has signed it, or empty
    record Result(Settlement settlement, String verdict) {}

    /// One payment's turn.
    static final class Turn {
        final QueueEntry entry;
        TurnState state = new TurnState.Screening();
        private Consumer<TurnState> whenOver = _ -> {};

        private Turn(QueueEntry entry) {
            this.entry = entry;
        }
    }

    private final QueueGround ground;
    private final Screener screener;
    private final Map<QueueTerms.Name, Turn> open = new HashMap<>();
    private final SequencedMap<QueueTerms.Name, Result> results = new LinkedHashMap<>();
    private final Set<QueueTerms.Name> ended = new LinkedHashSet<>();

    QueueTurns(QueueGround ground) {
        this.ground = ground;
        screener = new Screener(ground);
    }

    /// Only the latest few are kept.
    @Nullable
    Result resultOf(QueueTerms.Name name) {
        return results.get(name);
    }

    void forgetResultOf(QueueTerms.Name name) {
        results.remove(name);
    }

    /// Begins a turn for each that has none, and gives `then` those turns once they are screened.
    ///
    /// @param promised null if none is to be offered
    void begin(List<QueueEntry> entries, @Nullable ToLongFunction<AccountId> promised, Consumer<List<Turn>> then) {
        List<QueueEntry> idle = entries.stream()
                .filter(each -> !open.containsKey(each.terms().name()))
                .toList();
        if (idle.isEmpty()) {
            ground.loop().post(() -> then.accept(List.of()));
            return;
        }
        screener.screen(idle, promised, found -> then.accept(screened(idle, found)));
    }

    private List<Turn> screened(List<QueueEntry> entries, @Nullable List<Screened> found) {
        if (found != null) new LongWaits(ground).review(entries, found);
        var turns = new ArrayList<Turn>(entries.size());
        for (int i = 0; i < entries.size(); i++) {
            var turn = new Turn(entries.get(i));
            if (open.putIfAbsent(turn.entry.terms().name(), turn) != null) continue;
            step(turn, found == null ? new Failed(QueueReasons.UNAVAILABLE) : found.get(i));
            // Its caller need not wait to hear that.
            if (turn.entry.terms().isBankTransfer()
                    && turn.state instanceof TurnState.Left(String reason)
                    && reason.equals(Reasons.FUNDS_SHORT)) keepPending(turn, reason);
            turns.add(turn);
        }
        return turns;
    }

    /// Of one that is ready.
    void admit(Turn turn, Consumer<TurnState> whenOver) {
        turn.whenOver = whenOver;
        step(turn, new TurnEvent.Admitted());
    }

    /// Likewise.
    void drop(Turn turn) {
        step(turn, new Failed(Reasons.NOT_THE_WRITER));
    }

    private void step(Turn turn, TurnEvent event) {
        QueueTerms terms = turn.entry.terms();
        turn.state = new TurnMachine(terms).next(turn.state, event);
        switch (turn.state) {
            case TurnState.Screening _, TurnState.Ready _ -> {}
            case TurnState.Trying(Errand errand) -> guarded(turn, () -> readAndAttempt(turn, errand));
            case TurnState.UsingUp(boolean isCopy) -> useUp(turn, isCopy);
            case TurnState.Left _ -> {
                open.remove(terms.name());
                turn.whenOver.accept(turn.state);
            }
            case TurnState.Ended _ -> {
                if (ended.isEmpty()) ground.loop().post(this::deleteEnded);
                ended.add(terms.name());
                turn.whenOver.accept(turn.state);
            }
        }
    }

    private void deleteEnded() {
        var _ = ground.loop().tries(() -> ground.store().rows().end(ended));
        ended.forEach(open::remove);
        ended.clear();
    }

    /// A payment that cannot be read or translated holds up no other.
    private void guarded(Turn turn, Runnable work) {
        try {
            if (!ground.loop().tries(work)) later(turn, QueueReasons.UNAVAILABLE);
        } catch (RuntimeException e) {
            LOG.log(
                    Level.ERROR,
                    "cannot send the queued payment " + turn.entry.terms().id(),
                    e);
            later(turn, QueueReasons.UNAVAILABLE);
        }
    }

    private void readAndAttempt(Turn turn, Errand errand) {
        QueuedText text = ground.store().textOf(turn.entry);
        if (text == null) {
            // Its row has run out while no gateway ran, or has yet to come back after damage.
            var unread = Settlement.uncertified(turn.entry.terms().id(), Status.INVALID, QueueReasons.UNAVAILABLE);
            ground.loop().post(() -> step(turn, new TurnEvent.Tried(unread)));
            return;
        }
        Payment payment = text.payment(ground.translator().get());
        Obstacle why = payment.instructionAt(ground.gateway().bank()).obstacle();
        // The payer would reject it, though the directory may be mended before its deadline.
        if (errand == Errand.OFFER && why != null) {
            leave(turn, why);
            return;
        }
        if (errand == Errand.OFFER
                && !text.terms().from().equals(payment.instruction().from())) {
            keepPending(turn, QueueReasons.ACCOUNT_MOVED);
            later(turn, QueueReasons.ACCOUNT_MOVED);
            return;
        }
        DayCount count = text.count();
        if (errand == Errand.EXPIRE)
            send(turn, payment.with(payment.instruction().stoppedBy(Obstacle.NOT_PAID_IN_TIME)), text);
        else if (errand == Errand.OFFER && count != null && ground.mayBeHeld(text.terms()))
            onceCounted(turn, count, () -> send(turn, payment, text));
        else send(turn, payment, text);
    }

    /// The ceremony may have voided its count against its token's sum.
    private void onceCounted(Turn turn, DayCount count, Runnable then) {
        QueueTerms terms = turn.entry.terms();
        var debit = new Debit(terms.id(), terms.from(), terms.amount());
        ground.then(ground.store().spenders.keepCounted(debit, count, QueueGround.PATIENCE), (refusal, _) -> {
            if (refusal == null) later(turn, QueueReasons.UNAVAILABLE);
            else refusal.ifPresentOrElse(why -> leave(turn, why), () -> guarded(turn, then));
        });
    }

    private void leave(Turn turn, Obstacle why) {
        keepPending(turn, why.label());
        later(turn, why.label());
    }

    private void send(Turn turn, Payment payment, QueuedText text) {
        ground.then(ground.attempt(payment, text.xml().array()).settled(), (settled, _) -> {
            if (settled == null) {
                step(turn, new Failed(QueueReasons.UNAVAILABLE));
                return;
            }
            Settlement heard = settled.settlements().getFirst();
            keep(turn, new Result(heard, settled.verdicts().apply(0)));
            step(turn, new TurnEvent.Tried(heard));
        });
    }

    private void useUp(Turn turn, boolean isCopy) {
        QueueTerms.Name name = turn.entry.terms().name();
        Operation cancel = isCopy
                ? new Operation.Cancel(
                        name.id(), ground.means().keys().seal(name.content()).rejecting(Obstacle.PAID_UNDER_ANOTHER_ID))
                : new Operation.Cancel(name.id());
        var _ = ground.gateway()
                .submit(cancel, QueueGround.PATIENCE)
                .thenAccept(answer -> ground.loop().post(() -> step(turn, new TurnEvent.Cancelled(answer))));
    }

    private void keep(Turn turn, Result result) {
        results.putLast(turn.entry.terms().name(), result);
        if (results.size() > RESULTS_KEPT) results.pollFirstEntry();
    }

    private void keepPending(Turn turn, String reason) {
        keep(turn, new Result(Settlement.uncertified(turn.entry.terms().id(), Status.PENDING, reason), ""));
    }

    private void later(Turn turn, String reason) {
        ground.loop().post(() -> step(turn, new Failed(reason)));
    }
}
