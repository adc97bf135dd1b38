package meridian.protocol.flow;

import java.time.Duration;
import java.util.function.LongSupplier;
import meridian.protocol.port.Loop;

/// A [Mailbox] that is emptied no faster than a [TokenBucket] allows, for requests that are cheap to send and costly
/// to serve. Senders take turns, request by request. Confined to its loop.
///
/// @param <S> who asks
public final class Pacer<S> {
    private final Loop loop;
    private final TokenBucket bucket;
    private final Mailbox<S> waiting;
    private boolean scheduled;

    public Pacer(Loop loop, TokenBucket bucket, int maxWaitingEach, Duration maxWait) {
        this.loop = loop;
        this.bucket = bucket;
        this.waiting = new Mailbox<>(loop, (long) maxWaitingEach * Mailbox.MIN_TASK_BYTES, maxWait);
    }

    /// Queues work, which returns the tokens that it cost, and says whether the sender had room for it.
    public boolean submit(S sender, LongSupplier work) {
        return submit(sender, work, () -> {});
    }

    /// Like [#submit], and `ifExpired` runs in place of work that has waited too long.
    public boolean submit(S sender, LongSupplier work, Runnable ifExpired) {
        boolean added = waiting.add(sender, 0, () -> charge(work), ifExpired);
        if (added && !scheduled) runNext();
        return added;
    }

    private void charge(LongSupplier work) {
        long startNanos = loop.nanoTime();
        bucket.take(work.getAsLong(), startNanos);
    }

    private void runNext() {
        scheduled = true;
        if (bucket.hasTokens(loop.nanoTime())) waiting.runNext();
        scheduled = !waiting.isEmpty();
        if (scheduled) loop.after(bucket.nanosUntilTokens(loop.nanoTime()), this::runNext);
    }
}
