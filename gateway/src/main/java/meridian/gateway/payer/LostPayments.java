package meridian.gateway.payer;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import meridian.client.Await;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.record.RecordFact;

/// Ends a payment that no machine looks after any more, from the text that the record has kept. It goes the way of a
/// resend that comes too late, so it finds a copy that has paid, and otherwise takes the payment's names.
///
/// @param executor reads the text
public record LostPayments(BankPayer payer, OfferParts parts, Supplier<Translator> translator, Executor executor) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /// It never pays.
    public CompletableFuture<Settlement> end(RecordFact.Text text) {
        return CompletableFuture.supplyAsync(() -> lateIn(text), executor)
                .thenCompose(late -> payer.offer(
                                parts,
                                List.of(late),
                                List.of(text.xml().array()),
                                new BankPayer.Caller(Await.COMMIT, PATIENCE, executor))
                        .settled())
                .thenApply(settled -> settled.settlements().getFirst());
    }

    private Payment lateIn(RecordFact.Text text) {
        Payment read = text.surroundings().paymentIn(text.xml(), translator.get());
        return read.with(read.instruction().stoppedBy(Obstacle.NOT_PAID_IN_TIME));
    }
}
