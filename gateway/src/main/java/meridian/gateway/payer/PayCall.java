package meridian.gateway.payer;

import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.SignedVerdict;
import meridian.protocol.operation.Operation;
import org.jspecify.annotations.Nullable;

/// The answers to one call, which several shards fill in. Each position has one writer.
final class PayCall {
    final CompletableFuture<Settled> settled = new CompletableFuture<>();

    /// Completes once every transaction has had its first step.
    final CompletableFuture<Void> taken = new CompletableFuture<>();

    private final Settlement[] settlements;
    private final @Nullable SignedVerdict[] verdicts;

    /// Each counts the caller too, until it has handed out all [CallPart]s.
    private final AtomicInteger partsUntaken = new AtomicInteger(1);

    private final AtomicInteger partsOpen = new AtomicInteger(1);

    PayCall(int size) {
        settlements = new Settlement[size];
        verdicts = new SignedVerdict[size];
    }

    void answer(int position, Settlement settlement, @Nullable SignedVerdict verdict) {
        settlements[position] = settlement;
        verdicts[position] = verdict;
    }

    void partMade() {
        partsUntaken.incrementAndGet();
        partsOpen.incrementAndGet();
    }

    void partTaken() {
        if (partsUntaken.decrementAndGet() == 0) taken.complete(null);
    }

    void partAnswered() {
        if (partsOpen.decrementAndGet() == 0)
            settled.complete(new Settled(Arrays.asList(settlements), this::verdictBehind));
    }

    void fail(RuntimeException cause) {
        taken.complete(null);
        settled.completeExceptionally(cause);
    }

    /// In Base64. Empty unless this gateway heard one that fits the answer: another may have heard otherwise.
    private String verdictBehind(int position) {
        SignedVerdict verdict = verdicts[position];
        Answer answer = settlements[position].answer();
        if (verdict == null || !answer.status().isCertified()) return "";
        Operation.Transfer stored = settlements[position].stored();
        boolean fits = verdict.word().accepts() == (answer.status() != Status.CANCELLED)
                && (stored == null || stored.to().equals(verdict.account()));
        return fits ? Base64.getEncoder().encodeToString(verdict.encoded()) : "";
    }
}
