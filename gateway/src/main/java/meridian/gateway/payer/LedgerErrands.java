package meridian.gateway.payer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.client.Turn;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.legacy.EarlierPayments;
import meridian.gateway.payer.Lots.Lot;
import meridian.gateway.payer.Lots.Want;
import meridian.gateway.shard.Shard;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// Puts one shard's questions to the ledger, with one call for each of a turn's [Lots], and turns the answers into
/// events. Its futures complete on the gateway's loop, where they only hand their results to the shard.
final class LedgerErrands {
    private static final Duration CONFIRMING = Duration.ofSeconds(5);
    private static final PaymentEvent NONE_USED = new PaymentEvent.Used(Set.of());

    private final Shard<Runnable> shard;
    private final EarlierPayments earlier;
    private final BiConsumer<OpenPayment, PaymentEvent> step;
    private final Lots lots = new Lots();

    LedgerErrands(Shard<Runnable> shard, EarlierPayments earlier, BiConsumer<OpenPayment, PaymentEvent> step) {
        this.shard = shard;
        this.earlier = earlier;
        this.step = step;
    }

    /// Its state says the rest.
    void want(Want want, OpenPayment payment) {
        lots.add(want, payment, shard.loop().nanoTime());
    }

    /// Says whether some have had their answers at once, and so may want more
    boolean flush() {
        boolean hasAnswered = false;
        for (Lot lot : lots.drain()) {
            if (isNewAtAGlance(lot)) {
                for (OpenPayment each : lot.payments) step(each, NONE_USED);
                hasAnswered = true;
            } else {
                send(lot);
            }
        }
        return hasAnswered;
    }

    /// It saves nearly every offer a trip to the gateway's loop. It does not see a write that is on its way there, but
    /// the offer of that one is still open at its payee. What is paid unasked has no such guard, so it goes.
    private static boolean isNewAtAGlance(Lot lot) {
        return lot.want == Want.LOCAL_GLANCE
                && lot.terms.way() instanceof PayWay.ByOffer
                && lot.terms.gateway().knowsNoneOf(idsOf(lot));
    }

    private void send(Lot lot) {
        LedgerCalls ledger = calls(lot.terms, lot.endNanos);
        switch (lot.want) {
            case LOCAL_GLANCE -> ask(lot, () -> ledger.knownAmong(idsOf(lot)), PaymentEvent.Used::new, _ -> NONE_USED);
            case LOOK -> ask(lot, () -> ledger.usedAmong(idsOf(lot), LedgerCalls.ANY_HEIGHT), PaymentEvent.Used::new);
            case NEWEST_LOOK ->
                ask(lot, () -> ledger.usedAmong(idsOf(lot), LedgerCalls.NEWEST), PaymentEvent.Used::new);
            // In half of the time, so that the resends of the same file still get their answers.
            case SEARCH ->
                ask(lot, () -> earlier.under(idsOf(lot), left(lot.endNanos).dividedBy(2)), PaymentEvent.Found::new);
            case ROSTER ->
                ask(
                        lot,
                        () -> lot.terms.gateway().confirmRoster(CONFIRMING),
                        _ -> new PaymentEvent.GoOn(),
                        _ -> new PaymentEvent.NoVerdict(Obstacle.UNDER_WAY));
            case SUBMISSION, RESUBMISSION, CLOSING -> submitLot(lot);
        }
    }

    private static List<UUID> idsOf(Lot lot) {
        var ids = new ArrayList<UUID>();
        for (OpenPayment each : lot.payments) {
            ids.addAll(
                    switch (each.state) {
                        case PaymentState.Glancing glance -> glance.ids();
                        case PaymentState.Searching search -> search.keys();
                        default -> each.plan.ids();
                    });
        }
        return ids;
    }

    /// One that cannot be packed fails alone, since the others are other calls'.
    private void submitLot(Lot lot) {
        var writes = new PackedWrites(lot.terms.gateway().bank(), lot.payments.size());
        for (OpenPayment each : lot.payments) {
            try {
                writes.add(each, true);
            } catch (IllegalArgumentException e) {
                shard.send(() -> step(each, new PaymentEvent.Failed(e)));
            }
        }
        submit(writes, lot.terms, lot.terms.way().mayWait() && lot.want != Want.CLOSING, null, lot.endNanos, () -> {});
    }

    /// @param then runs on the shard once all have their answers
    void submitFile(PayTerms terms, List<OpenPayment> inOrder, @Nullable Turn turn, Runnable then) {
        var writes = new PackedWrites(terms.gateway().bank(), inOrder.size());
        Map<Operation, OpenPayment> lastOfCrowds = PackedWrites.lastOfCrowds(inOrder);
        try {
            for (OpenPayment each : inOrder) writes.add(each, each.equals(lastOfCrowds.get(each.machine.claim())));
        } catch (IllegalArgumentException e) {
            shard.send(() -> failAll(inOrder, e, then));
            return;
        }
        submit(writes, terms, false, turn, terms.endNanos(), then);
    }

    private void submit(
            PackedWrites writes,
            PayTerms terms,
            boolean needsFunds,
            @Nullable Turn turn,
            long endNanos,
            Runnable then) {
        List<OpenPayment> payments = writes.payments;
        onShard(
                () -> needsFunds
                        ? terms.gateway().submitIfCovered(writes.packed(), writes.rivals, terms.await(), left(endNanos))
                        : terms.gateway().submit(writes.packed(), writes.rivals, turn, terms.await(), left(endNanos)),
                answers -> {
                    for (int i = 0; i < payments.size(); i++)
                        step(payments.get(i), new PaymentEvent.Answered(answers.get(writes.positionOf(i))));
                    then.run();
                },
                failure -> failAll(payments, failure, then));
    }

    private void failAll(List<OpenPayment> payments, Throwable failure, Runnable then) {
        payments.forEach(each -> step(each, new PaymentEvent.Failed(failure)));
        then.run();
    }

    void fetch(OpenPayment payment, List<UUID> ids) {
        if (payment.cohort.reader == null) payment.cohort.reader = new HoldingsReader(this);
        payment.cohort.reader.fetch(payment, ids);
    }

    void readKeptMark(OpenPayment payment, UUID transfer) {
        onShard(
                () -> callsFor(payment).storedBy(BookkeepingIds.ofKeptMessage(transfer), LedgerCalls.NEWEST),
                mark -> step(payment, new PaymentEvent.Told(mark.isPresent())),
                failure -> step(payment, new PaymentEvent.Failed(failure)));
    }

    private <T> void ask(Lot lot, Supplier<CompletableFuture<T>> question, Function<T, PaymentEvent> answer) {
        ask(lot, question, answer, PaymentEvent.Failed::new);
    }

    private <T> void ask(
            Lot lot,
            Supplier<CompletableFuture<T>> question,
            Function<T, PaymentEvent> answer,
            Function<Throwable, PaymentEvent> otherwise) {
        Consumer<PaymentEvent> toAll = event -> lot.payments.forEach(each -> step(each, event));
        onShard(question, value -> toAll.accept(answer.apply(value)), cause -> toAll.accept(otherwise.apply(cause)));
    }

    /// Asks now, and gives the answer or its failure to a later turn.
    <T> void onShard(Supplier<CompletableFuture<T>> question, Consumer<T> answer, Consumer<Throwable> otherwise) {
        try {
            var _ = question.get()
                    .whenComplete((value, failure) ->
                            shard.send(failure == null ? () -> answer.accept(value) : () -> otherwise.accept(failure)));
        } catch (RuntimeException e) {
            shard.send(() -> otherwise.accept(e));
        }
    }

    void step(OpenPayment payment, PaymentEvent event) {
        step.accept(payment, event);
    }

    LedgerCalls callsFor(OpenPayment payment) {
        return calls(payment.terms, payment.endNanos);
    }

    private LedgerCalls calls(PayTerms terms, long endNanos) {
        return new LedgerCalls(terms.gateway(), shard.loop()::nanoTime, Runnable::run, left(endNanos));
    }

    private Duration left(long endNanos) {
        return Duration.ofNanos(Math.max(0, endNanos - shard.loop().nanoTime()));
    }
}
