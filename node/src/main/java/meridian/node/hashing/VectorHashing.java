package meridian.node.hashing;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import meridian.protocol.crypto.BulkHasher;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// Warms the [LaneHasher] up in the background, and then has the process use it for good. Vector code is very slow
/// until the optimising compiler has reached it, so no block may be what brings that about. Every hash of the warm-up
/// is checked against the JDK's digest.
public final class VectorHashing {
    private static final System.Logger LOG = System.getLogger(VectorHashing.class.getName());
    /// The compiler forgets a method that waits in its queue and has not run for 50 ms.
    private static final Duration MAX_PAUSE = Duration.ofMillis(40);
    private static final Duration PAUSE_FOR_EACH_ROUND = Duration.ofNanos(4_000);
    /// A few minutes' worth, which is enough for the compiler on a crowded host.
    private static final int MAX_ROUNDS = 12_000;
    /// So many rounds check the compiled code, in about 20 ms.
    private static final int COMPILED_ROUNDS = 100;

    /// Longer than lanes take, and more than fill them, so that the compiler sees every branch taken.
    private static final int MAX_MESSAGE_BYTES = 330;

    private static final int MAX_MESSAGES = 2 * Compression.LANES;
    private static final int TIMED_MESSAGE_BYTES = 128;
    /// A processor may need tens of microseconds to wake its vector units.
    private static final long TIMED_NANOS = 100_000;
    /// Compiled vector code takes a third of this for a message in each lane, and partly compiled code takes longer.
    private static final long COMPILED_NANOS = 4_000;

    private static final AtomicBoolean HAS_STARTED = new AtomicBoolean();

    enum Result {
        COMPILED,
        SLOW,
        WRONG
    }

    private final BulkHasher lanes;
    private final BulkHasher oneByOne = new BulkHasher.OneByOne();
    private final SplittableRandom random = new SplittableRandom();
    private final byte[] messages = new byte[MAX_MESSAGES * MAX_MESSAGE_BYTES];
    private final byte[] expected = new byte[MAX_MESSAGES * Hash.BYTES];
    private final byte[] actual = new byte[expected.length];

    VectorHashing(BulkHasher lanes) {
        this.lanes = lanes;
    }

    /// Does nothing unless the processor has vectors of 512 bits, and the JVM was started with
    /// `--add-modules=jdk.incubator.vector`. A second call does nothing either.
    public static void start() {
        if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty() || HAS_STARTED.getAndSet(true)) return;
        Thread.ofPlatform().name("hash-warm-up").daemon().start(() -> {
            if (Compression.isNative()) adopt(new VectorHashing(new LaneHasher()).warmUp());
            else LOG.log(INFO, "this processor has no vectors of 512 bits to hash trees on");
        });
    }

    private static void adopt(Result result) {
        switch (result) {
            case COMPILED -> {
                Sha256.hashInBulkWith(ThreadLocal.withInitial(LaneHasher::new));
                LOG.log(INFO, "hashing trees on {0} vector lanes", Compression.LANES);
            }
            case SLOW -> LOG.log(INFO, "vector hashing was not compiled, so it stays off");
            case WRONG -> LOG.log(ERROR, "vector hashing gave a wrong hash, so it stays off");
        }
    }

    /// A slow round is costly, so a long row of them is run ever more slowly.
    private Result warmUp() {
        for (int rounds = 0, compiled = 0; rounds < MAX_ROUNDS; rounds++) {
            Result result = round();
            if (result == Result.COMPILED) compiled++;
            if (result == Result.WRONG || compiled == COMPILED_ROUNDS) return result;
            if (result == Result.SLOW)
                LockSupport.parkNanos(Math.min(rounds * PAUSE_FOR_EACH_ROUND.toNanos(), MAX_PAUSE.toNanos()));
        }
        return Result.SLOW;
    }

    Result round() {
        random.nextBytes(messages);
        int count = random.nextInt(1, MAX_MESSAGES + 1);
        int length = random.nextInt(MAX_MESSAGE_BYTES);
        hash(lanes, count, length, actual);
        hash(oneByOne, count, length, expected);
        if (!Arrays.equals(actual, 0, count * Hash.BYTES, expected, 0, count * Hash.BYTES)) return Result.WRONG;
        return isCompiled() ? Result.COMPILED : Result.SLOW;
    }

    private boolean isCompiled() {
        long end = System.nanoTime() + TIMED_NANOS;
        do {
            long start = System.nanoTime();
            hash(lanes, Compression.LANES, TIMED_MESSAGE_BYTES, actual);
            if (System.nanoTime() - start < COMPILED_NANOS) return true;
        } while (System.nanoTime() - end < 0);
        return false;
    }

    private void hash(BulkHasher hasher, int count, int length, byte[] hashes) {
        for (int i = 0; i < count; i++) hasher.add((byte) i, messages, i * length, length, hashes, i * Hash.BYTES);
        hasher.flush();
    }
}
