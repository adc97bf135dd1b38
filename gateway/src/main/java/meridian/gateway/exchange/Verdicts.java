package meridian.gateway.exchange;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import meridian.client.core.Gateway;
import meridian.client.post.Post;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Verdict;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Brings what the bank's system says to the offers that it means. It belongs to the exchange's loop.
final class Verdicts {
    static final String UNKNOWN = "unknown_payment";
    static final String AMBIGUOUS = "ambiguous_payment";

    /// A gateway that has just begun to listen gets the open offers within this time.
    private static final long WARMING_NANOS = 2_000_000_000;

    /// Any other gets an offer within this time of the gateway that has handed it out.
    private static final long COPY_NANOS = 2 * Post.HEAD_START.toNanos();

    private static final long RETRY_NANOS = 50_000_000;

    private final Gateway gateway;
    private final Loop loop;
    private final Desk desk;
    private final long warmNanos;

    Verdicts(Gateway gateway, Loop loop, Desk desk) {
        this.gateway = gateway;
        this.loop = loop;
        this.desk = desk;
        warmNanos = loop.nanoTime() + WARMING_NANOS;
    }

    /// Completes with where each one's payment stands.
    CompletableFuture<List<Pacs002.Entry>> take(List<SystemVerdict> verdicts, Duration timeout) {
        var answer = new CompletableFuture<List<Pacs002.Entry>>();
        long now = loop.nanoTime();
        long endNanos = now + Math.min(timeout.toNanos(), Math.max(COPY_NANOS, warmNanos - now));
        Pacs002.Entry[] statuses = verdicts.stream().map(this::take).toArray(Pacs002.Entry[]::new);
        awaitOffers(verdicts, statuses, endNanos, () -> answer.complete(List.of(statuses)));
        return answer;
    }

    /// Only a verdict that has found no offer is tried again, since a later offer may have the same identifiers.
    private void awaitOffers(List<SystemVerdict> verdicts, Pacs002.Entry[] statuses, long endNanos, Runnable then) {
        int[] waiting = IntStream.range(0, statuses.length)
                .filter(i -> statuses[i].verdict().detail().equals(UNKNOWN))
                .filter(i -> CaseNames.mayMeanOneNotHandedOut(verdicts.get(i)))
                .toArray();
        if (waiting.length == 0 || endNanos - loop.nanoTime() <= RETRY_NANOS) {
            then.run();
            return;
        }
        loop.after(RETRY_NANOS, () -> {
            for (int i : waiting) statuses[i] = take(verdicts.get(i));
            awaitOffers(verdicts, statuses, endNanos, then);
        });
    }

    private Pacs002.Entry take(SystemVerdict verdict) {
        List<Case> meant = desk.names().meantBy(verdict);
        if (meant.size() == 1) {
            desk.judged(meant.getFirst(), verdict.code(), ownAccount(verdict.account()));
            return meant.getFirst().status();
        }
        List<Fate> stored = meant.isEmpty() ? storedFor(verdict) : List.of();
        if (stored.size() == 1) return Delivery.Ended.of(stored.getFirst()).status();
        Verdict why = Verdict.pending(meant.isEmpty() && stored.isEmpty() ? UNKNOWN : AMBIGUOUS);
        return new Pacs002.Entry(null, "", "", verdict.references(), why, List.of(), verdict.ref(), 0, 0, "", "");
    }

    private List<Fate> storedFor(SystemVerdict verdict) {
        String uetr = verdict.references().uetr();
        String ref = CaseNames.refIn(verdict);
        if (uetr.isEmpty() || !desk.credits().hasCaughtUp()) return List.of();
        return desk.credits().fatesOf(UUID.fromString(uetr)).stream()
                .filter(fate -> fate.isSealed()
                        && (ref.isEmpty() || ref.equals(fate.ref().toString())))
                .toList();
    }

    /// Anything but one of this bank's in the ledger's spelling only repeats the message's own number.
    private @Nullable AccountId ownAccount(String text) {
        if (text.isEmpty()) return null;
        try {
            String own = gateway.roster().nameOfBank(gateway.bank());
            return AccountId.parse(text, name -> name.equals(own) ? gateway.bank() : -1);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
