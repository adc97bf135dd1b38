package meridian.gateway.queue;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Lineage;
import meridian.client.core.Gateway;
import meridian.client.core.PostAccess;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.SaltDeposit;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.payer.OfferParts;
import meridian.gateway.record.PaymentLog;
import org.jspecify.annotations.Nullable;

/// What the parts of one life of a [PaymentQueue] share.
///
/// @param gateway serves only until the next restart ceremony
/// @param loop the store's, for this life
record QueueGround(
        Gateway gateway,
        QueueLoop loop,
        QueueStore store,
        BankPayer payer,
        OfferParts parts,
        BankPayer.Means means,
        Supplier<Translator> translator) {
    static final Duration PATIENCE = Duration.ofSeconds(5);

    /// It outlasts an offer's wait for its verdict, and the transfer.
    private static final Duration ATTEMPT = Duration.ofSeconds(20);

    private static final Duration FOR_THE_SECRET = Duration.ofSeconds(2);

    /// See [PaymentQueue#releaseUnder].
    static @Nullable UUID releaseUnder(Lineage lineage) {
        return lineage.restarts() == 0
                ? null
                : BookkeepingIds.ofQueueRelease(
                        lineage.ceremonies().getLast().order().hash());
    }

    boolean writes() {
        return gateway.status().state() == GatewayState.WRITING;
    }

    /// Whether the ledger is under version 5 of the rules. A ceremony can void the switch.
    boolean isAllowed() {
        return gateway.agents().fifth() != null;
    }

    boolean mayBeHeld(QueueTerms terms) {
        return terms.restarts() < gateway.lineage().restarts();
    }

    /// Which lanes go by. The payer has the last word on whether a payment is due.
    long nowMs() {
        return Math.max(loop.wallMillis(), gateway.agents().timeMillis());
    }

    /// The record knows a payment by its seal, so all gateways must make the same. It never fails.
    CompletableFuture<?> agreeOnSecret() {
        SaltDeposit deposit = means.keys().deposit();
        PostAccess access = gateway.post();
        if (deposit.isAgreed(access)) return CompletableFuture.allOf();
        var ledger = new LedgerCalls(gateway, loop::nanoTime, loop::post, FOR_THE_SECRET);
        return deposit.agree(access, ledger, true).exceptionally(_ -> null);
    }

    boolean hasAgreedSecret() {
        return means.keys().deposit().isAgreed(gateway.post());
    }

    Seal sealOf(QueueTerms terms) {
        return means.keys().seal(terms.name().content());
    }

    PaymentLog.Waiting waiting(QueueTerms terms, Payment payment, byte[] xml) {
        return new PaymentLog.Waiting(payment, xml, terms.id(), sealOf(terms), terms.deadlineMs());
    }

    /// A row ends by this answer, so it rests on no early certificate.
    BankPayer.Paying attempt(Payment payment, byte[] xml) {
        var caller = new BankPayer.Caller(Await.COMMIT, ATTEMPT, loop::post);
        return payer.offer(parts, List.of(payment), List.of(xml), true, caller);
    }

    /// Gives the result to the loop, or null if there is none.
    <T> void then(CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> next) {
        var _ = future.whenComplete((value, failure) -> loop.post(() -> next.accept(value, failure)));
    }
}
