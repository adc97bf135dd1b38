package meridian.gateway.queue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import meridian.client.Lineage;
import meridian.client.Reasons;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Translator;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.payer.OfferParts;
import meridian.gateway.queue.QueueIntake.Slot;
import meridian.gateway.queue.QueueTurns.Result;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// One life of a bank's queue, in front of its payer. Under version 5 of the rules it keeps each payment that may wait
/// on two disks, and the bank's writer offers that in turns until its id is used. Any thread may call it.
public final class PaymentQueue {
    /// Of the calls that are being stored, which go on after their timeouts.
    private static final long MOST_BYTES_IN_INTAKE = 64 << 20;

    /// For the payer's own answers at a call's end to come first.
    private static final Duration LAST_WORD = Duration.ofMillis(1100);

    /// A row that has no second disk yet gets one well within this, or not soon.
    private static final Duration FOR_A_SECOND_DISK = Duration.ofMillis(500);

    /// Which payments to list.
    ///
    /// @param payee negative for all
    /// @param from the `next` of an earlier page, or no bytes
    public record Query(int payee, @Nullable UUID id, byte[] from, int limit) {}

    private final QueueGround ground;
    private final Loop hub;
    private final QueueTurns turns;
    private final QueueRunner runner;
    private final AtomicLong beingWritten = new AtomicLong();
    private final AtomicLong bytesInIntake = new AtomicLong();

    /// Makes one that does nothing until [#start].
    ///
    /// @param hub of the same life. It never waits for the disk, and so ends calls in time
    public PaymentQueue(
            Gateway gateway,
            Loop hub,
            QueueStore store,
            BankPayer payer,
            OfferParts parts,
            BankPayer.Means means,
            Supplier<Translator> translator) {
        this.hub = hub;
        ground = new QueueGround(
                gateway, new QueueLoop(store.loop, gateway, hub), store, payer, parts, means, translator);
        turns = new QueueTurns(ground);
        runner = new QueueRunner(ground, turns);
    }

    public void start() {
        runner.start();
    }

    public void end() {
        ground.loop().end();
    }

    /// Queues those that may wait, and gives the others straight to the payer.
    ///
    /// @param cuttings for each, its message with it alone
    public BankPayer.Paying pay(List<Payment> payments, List<byte[]> cuttings, BankPayer.Caller caller) {
        int first = 0;
        while (first < payments.size() && !concerns(payments.get(first))) first++;
        if (first == payments.size()) return ground.payer().offer(ground.parts(), payments, cuttings, caller);

        var slots = new ArrayList<Slot>(payments.size());
        var instant = new ArrayList<Slot>();
        var others = new ArrayList<Slot>();
        for (int i = 0; i < payments.size(); i++) {
            Payment payment = payments.get(i);
            var name = new QueueTerms.Name(idOf(payment), payment.instruction().content());
            slots.add(new Slot(payment, cuttings.get(i), name));
            (i == first || concerns(payment) ? others : instant).add(slots.getLast());
        }
        CompletableFuture<?> answered = CompletableFuture.allOf(payAtOnce(instant, caller), takeIn(others, caller));
        return new BankPayer.Paying(answered.thenApply(_ -> answersOf(slots)), CompletableFuture.allOf());
    }

    public CompletableFuture<QueuePage> list(Query query) {
        var answer = new CompletableFuture<QueuePage>();
        ground.loop().post(() -> new QueueListing(ground, turns, runner).read(query, answer));
        return answer;
    }

    /// Gives one of the payments under this id, if it has any, with the reason that its resend would hear. It may have
    /// just ended.
    public <T> CompletableFuture<Optional<T>> under(UUID id, BiFunction<QueueTerms, String, T> form) {
        QueueStore store = ground.store();
        if (!store.mirror.hasQueue()) return CompletableFuture.completedFuture(Optional.empty());
        return CompletableFuture.supplyAsync(() -> store.rows().under(id, 1), store.loop::post)
                .thenCompose(found -> {
                    if (found.isEmpty()) return CompletableFuture.completedFuture(Optional.empty());
                    QueueEntry entry = found.getFirst();
                    return store.mirror
                            .areOnTwoDisks(List.of(entry.place()), FOR_A_SECOND_DISK)
                            .thenApply(isSafe -> isSafe ? QueueReasons.QUEUED : QueueReasons.ON_ONE_DISK)
                            .thenApply(reason -> Optional.of(form.apply(entry.terms(), reason)));
                });
    }

    /// The id whose cancel lets the payments go on that the last restart ceremony holds. Null if there has been none.
    public static @Nullable UUID releaseUnder(Lineage lineage) {
        return QueueGround.releaseUnder(lineage);
    }

    /// Whether it may wait, or may be the resend of one that does.
    private boolean concerns(Payment payment) {
        if (payment.leeway() != null)
            return ground.isAllowed() || ground.store().mirror.hasQueue();
        DatedIds dated = ground.store().dated;
        boolean isUnknown = !dated.isSwept() && ground.store().mirror.hasQueue();
        if (!isUnknown && dated.isEmpty()) return false;
        return payment.mayHaveBeenDated() && (isUnknown || dated.mayHave(idOf(payment)));
    }

    private UUID idOf(Payment payment) {
        Identity identity = payment.instruction().identity();
        return identity.id(ground.gateway().genesis().roster());
    }

    private CompletableFuture<?> payAtOnce(List<Slot> slots, BankPayer.Caller caller) {
        if (slots.isEmpty()) return CompletableFuture.allOf();
        List<Payment> payments = slots.stream().map(slot -> slot.payment).toList();
        List<byte[]> texts = slots.stream().map(slot -> slot.xml).toList();
        return ground.payer()
                .offer(ground.parts(), payments, texts, caller)
                .settled()
                .thenAccept(settled -> Slot.answerAll(slots, settled));
    }

    private CompletableFuture<?> takeIn(List<Slot> slots, BankPayer.Caller caller) {
        long bytes = slots.stream().mapToLong(slot -> slot.xml.length).sum();
        if (bytesInIntake.getAndAdd(bytes) > MOST_BYTES_IN_INTAKE) {
            bytesInIntake.addAndGet(-bytes);
            slots.forEach(slot -> slot.leavePending(Reasons.OVERLOADED));
            return CompletableFuture.allOf();
        }
        var over = new CompletableFuture<Boolean>();
        var _ = new QueueIntake(ground, turns, beingWritten, caller)
                .begin(slots)
                .thenRun(() -> {
                    bytesInIntake.addAndGet(-bytes);
                    over.complete(true);
                });
        hub.after(caller.timeout().plus(LAST_WORD), () -> over.complete(false));
        return over;
    }

    private static Settled answersOf(List<Slot> slots) {
        List<Result> answers = slots.stream().map(slot -> slot.answer).toList();
        return new Settled(
                answers.stream().map(Result::settlement).toList(),
                position -> answers.get(position).verdict());
    }
}
