package meridian.node.hashing;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import meridian.protocol.crypto.BulkHasher;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;

/// Races the [LaneHasher] against the JDK's digest in the background, and has the process use it while it wins with
/// the same hashes. Vector code is very slow until the optimising compiler has reached it, and stays slow on some
/// processors, so no block may wait to find out. The races also warm that code up, and keep it warm.
public final class VectorHashing {
    private static final System.Logger LOG = System.getLogger(VectorHashing.class.getName());
    /// The compiler forgets a method that waits in its queue and has not run for 50 ms.
    private static final Duration MAX_PAUSE_WHILE_BEHIND = Duration.ofMillis(40);
    private static final Duration PAUSE_FOR_EACH_LOSS = Duration.ofNanos(4_000);
    /// The longest that blocks are hashed slowly if the JVM throws the compiled code away.
    private static final Duration PAUSE_WHILE_AHEAD = Duration.ofMillis(250);
    /// A few minutes' worth, which is enough for the compiler on a crowded host.
    private static final int MAX_LOSSES_IN_A_ROW = 12_000;

    private static final int MAX_MESSAGE_BYTES = 300;
    /// A processor may need tens of microseconds to wake its vector units.
    private static final long RACE_NANOS = 100_000;

    /// Compiled vector code takes a tenth of this at most, and any other takes longer. Beating the digest is not
    /// enough: that is slower still until it is compiled, which real work soon brings about.
    private static final long COMPILED_NANOS = 20_000;

    enum Result {
        WON,
        LOST,
        WRONG
    }

    private final BulkHasher lanes;
    private final BulkHasher oneByOne;
    private final ThreadLocal<BulkHasher> lanesOfThread = ThreadLocal.withInitial(LaneHasher::new);
    private final SplittableRandom random = new SplittableRandom();
    private final byte[] messages = new byte[Compression.LANES * MAX_MESSAGE_BYTES];
    private final byte[] expected = new byte[Compression.LANES * Hash.BYTES];
    private final byte[] actual = new byte[expected.length];

    VectorHashing(BulkHasher lanes, BulkHasher oneByOne) {
        this.lanes = lanes;
        this.oneByOne = oneByOne;
    }

    /// Does nothing unless the processor has vectors of 512 bits, and the JVM was started with
    /// `--add-modules=jdk.incubator.vector`.
    public static void start() {
        if (ModuleLayer.boot().findModule("jdk.incubator.vector").isEmpty()) return;
        Thread.ofPlatform().name("hash-race").daemon().start(() -> {
            if (Compression.isNative()) new VectorHashing(new LaneHasher(), new BulkHasher.OneByOne()).keepRacing();
            else LOG.log(INFO, "this processor has no vectors of 512 bits to hash trees on");
        });
    }

    Result race() {
        random.nextBytes(messages);
        int length = random.nextInt(MAX_MESSAGE_BYTES);
        long lanesNanos = bestNanos(lanes, length, actual);
        long digestNanos = bestNanos(oneByOne, length, expected);
        if (!Arrays.equals(actual, expected)) return Result.WRONG;
        return lanesNanos < Math.min(digestNanos, COMPILED_NANOS) ? Result.WON : Result.LOST;
    }

    private void keepRacing() {
        boolean hasWon = false;
        for (int losses = 0; losses < MAX_LOSSES_IN_A_ROW; ) {
            Result result = race();
            boolean wins = result == Result.WON;
            if (result == Result.WRONG) {
                Sha256.hashInBulkWith(null);
                LOG.log(ERROR, "vector hashing gave a wrong hash, so it is switched off");
                return;
            }
            Sha256.hashInBulkWith(wins ? lanesOfThread : null);
            if (wins && !hasWon) LOG.log(INFO, "hashing trees on {0} vector lanes", Compression.LANES);
            hasWon |= wins;
            losses = wins ? 0 : losses + 1;
            LockSupport.parkNanos(pauseNanosAfter(losses));
        }
    }

    /// A lost race is costly, so a long row of them is run ever more slowly.
    private static long pauseNanosAfter(int losses) {
        if (losses == 0) return PAUSE_WHILE_AHEAD.toNanos();
        return Math.min(losses * PAUSE_FOR_EACH_LOSS.toNanos(), MAX_PAUSE_WHILE_BEHIND.toNanos());
    }

    private long bestNanos(BulkHasher hasher, int length, byte[] hashes) {
        long best = Long.MAX_VALUE;
        long end = System.nanoTime() + RACE_NANOS;
        do {
            long start = System.nanoTime();
            for (int i = 0; i < Compression.LANES; i++) {
                hasher.add((byte) i, messages, i * length, length, hashes, i * Hash.BYTES);
            }
            hasher.flush();
            best = Math.min(best, System.nanoTime() - start);
        } while (System.nanoTime() - end < 0);
        return best;
    }
}
