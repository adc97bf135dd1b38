package meridian.gateway.payer;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import meridian.client.Await;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.protocol.wire.Bytes;

/// Ends a payment that no machine looks after any more, from the text that the record has kept. It goes the way of a
/// resend that comes too late, so it finds a copy that has paid, and otherwise takes the payment's names.
///
/// @param executor reads the text
public record LostPayments(BankPayer payer, OfferParts parts, Supplier<Translator> translator, Executor executor) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /// It never pays.
    ///
    /// @param xml a pacs.008 or a pacs.009 with that transaction alone
    public CompletableFuture<Settlement> end(Bytes xml) {
        return CompletableFuture.supplyAsync(() -> lateIn(xml), executor)
                .thenCompose(late -> payer.offer(
                                parts,
                                List.of(late),
                                List.of(xml.array()),
                                new BankPayer.Caller(Await.COMMIT, PATIENCE, executor))
                        .settled())
                .thenApply(settled -> settled.settlements().getFirst());
    }

    private Payment lateIn(Bytes xml) {
        Payment read = translator
                .get()
                .translate(List.of(Posted.ofLetter(xml).soleTransfer()))
                .getFirst();
        return read.with(read.instruction().stoppedBy(Obstacle.NOT_PAID_IN_TIME));
    }
}
