package meridian.replica.follower;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.protocol.flow.Mailbox;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;

/// The way by which gateways' questions reach the loop that executes blocks. All of them together have a rate, of
/// which banks that wait get equal parts, and a block finds at most a few ahead of it. Any thread may add.
final class ReadTurns {
    /// About a quarter of the loop's time.
    static final int PROOFS_PER_SECOND = 40_000;

    /// Taking a question and sending its answer cost about as much as so many proofs.
    static final int PROOFS_OF_A_QUESTION = 3;

    private static final int QUESTIONS_PER_TURN = 4;
    private static final Duration BURST = Duration.ofMillis(25);
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Mailbox<Integer> waiting;
    private final TokenBucket rate;
    private final AtomicBoolean isTurnPlanned = new AtomicBoolean();

    ReadTurns(Loop loop, int proofsOfABank) {
        this.loop = loop;
        waiting = new Mailbox<>(loop, weightOf(1) * proofsOfABank, MAX_WAIT);
        rate = new TokenBucket(PROOFS_PER_SECOND, BURST, loop.nanoTime());
    }

    /// Runs `read` in its turn, or else `fail`.
    void add(int bank, long proofs, Runnable read, Runnable fail) {
        Runnable charged = () -> {
            rate.take(PROOFS_OF_A_QUESTION + proofs, loop.nanoTime());
            read.run();
        };
        if (!waiting.add(bank, weightOf(proofs), charged, fail)) fail.run();
        else if (isTurnPlanned.compareAndSet(false, true)) loop.post(this::turn);
    }

    private static long weightOf(long proofs) {
        return (PROOFS_OF_A_QUESTION + proofs) * Mailbox.MIN_TASK_BYTES;
    }

    private void turn() {
        for (int i = 0; i < QUESTIONS_PER_TURN && rate.hasTokens(loop.nanoTime()); i++) waiting.runNext();
        isTurnPlanned.set(false);
        if (!waiting.isEmpty() && isTurnPlanned.compareAndSet(false, true))
            loop.after(rate.nanosUntilTokens(loop.nanoTime()), this::turn);
    }
}
