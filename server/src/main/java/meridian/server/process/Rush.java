package meridian.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;

/// A process's first seconds on a host that it shares with a node that may vote. After a power loss all of them start
/// at once and want more CPU than there is, and nobody is served until the members have their state. So the others
/// give way, and every process puts off what service does not need.
///
/// `-Dmeridian.rush` names a folder that the host's processes share. Without it nothing gives way or is put off.
public final class Rush {
    /// The niceness of a member, and of anything once the rush is over.
    public static final int NEEDED_FIRST = 0;

    /// A ninth of a member's weight.
    public static final int NEEDED_NEXT = 10;

    /// A node with no seat runs on what the others leave.
    public static final int NOT_NEEDED = 19;

    private static final String FOLDER = System.getProperty("meridian.rush", "");
    private static final boolean IS_ON = !FOLDER.isEmpty();
    private static final Openings OPENINGS = new Openings(Path.of(FOLDER));
    /// After its opening, a gateway still has to read enough of its index to admit the calls that are waiting.
    private static final Duration FIRST_PAYMENTS = Duration.ofSeconds(1);

    private static final Duration LENGTH = Duration.ofSeconds(15);
    private static final Duration HEIGHT = Duration.ofSeconds(9);
    private static final Duration MEMBER_LOADS = Duration.ofSeconds(4);
    private static final Duration QUORUM_FORMS = Duration.ofSeconds(7);
    private static final long START_NANOS = System.nanoTime();
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Path SESSION = Path.of("/proc/self/autogroup");

    private Rush() {}

    /// Keeps the process at the niceness that `wanted` gives, until the rush is over. Linux shares the CPU between
    /// sessions first, and lets anyone take a session's niceness back, unlike a thread's. The process must have a
    /// session of its own.
    public static void giveWay(IntSupplier wanted) {
        if (IS_ON && Files.isWritable(SESSION)) inBackground(() -> follow(wanted, LENGTH, Rush::setNiceness));
    }

    /// Whether the members are probably still loading. Heavy work slows them even at a low priority, because cores
    /// share their caches, and two virtual ones are often one.
    public static boolean isAtItsHeight() {
        return IS_ON && isYoungerThan(HEIGHT);
    }

    /// The niceness of a gateway. One that is up before the quorum only spends CPU on turning callers away. But its
    /// bank needs it even on the slowest host, whose member the quorum can do without, so it soon asks for more.
    /// That goes by the clock, because a gateway that got its share back sooner would starve its neighbours.
    public static int ofGateway() {
        if (isYoungerThan(MEMBER_LOADS)) return NEEDED_NEXT;
        return isYoungerThan(QUORUM_FORMS) ? NEEDED_NEXT / 2 : NEEDED_FIRST;
    }

    /// Shows the host's nodes that banks are waiting for this gateway, until just after `opened` completes. One
    /// that never opens must not hold up every node that starts later, so this too ends with the rush.
    public static void announceOpening(CompletableFuture<?> opened) {
        if (!IS_ON) return;
        Executor justAfter = CompletableFuture.delayedExecutor(FIRST_PAYMENTS.toNanos(), TimeUnit.NANOSECONDS);
        var _ = OPENINGS.announce(ProcessHandle.current().pid(), opened.thenRunAsync(() -> {}, justAfter), LENGTH);
    }

    /// Whether banks are waiting for a gateway of this host that has only just started.
    public static boolean areGatewaysOpening() {
        return IS_ON && OPENINGS.isAnyUnderWay();
    }

    /// Blocks while the condition holds, but no longer than the rush lasts.
    public static void waitWhile(BooleanSupplier condition) {
        while (IS_ON && isYoungerThan(LENGTH) && condition.getAsBoolean()) LockSupport.parkNanos(POLL.toNanos());
    }

    /// Runs a task that returns at once: after the rush, or now if there is none.
    public static void afterwards(Runnable chore) {
        if (!IS_ON) {
            chore.run();
            return;
        }
        inBackground(() -> {
            LockSupport.parkNanos(LENGTH.toNanos());
            chore.run();
        });
    }

    /// Returns only once the niceness is back at its usual value.
    ///
    /// @param set says whether it succeeded
    static void follow(IntSupplier wanted, Duration length, IntPredicate set) {
        long startNanos = System.nanoTime();
        int current = NEEDED_FIRST;
        while (true) {
            boolean isOver = System.nanoTime() - startNanos > length.toNanos();
            int next = isOver ? NEEDED_FIRST : wanted.getAsInt();
            if (next != current && set.test(next)) current = next;
            if (isOver && current == NEEDED_FIRST) return;
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /// The kernel lets ordinary users change only ten sessions a second.
    private static boolean setNiceness(int niceness) {
        try {
            Files.writeString(SESSION, Integer.toString(niceness));
            return true;
        } catch (IOException tooSoon) {
            return false;
        }
    }

    private static boolean isYoungerThan(Duration age) {
        return System.nanoTime() - START_NANOS < age.toNanos();
    }

    private static void inBackground(Runnable task) {
        Thread.ofPlatform().name("rush").daemon().start(task);
    }
}
