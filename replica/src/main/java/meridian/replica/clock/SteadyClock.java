package meridian.replica.clock;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.port.Loop;

/// The machine's clock without its steps. Ledger time never goes back, so a step that a quorum followed would end
/// holds,
/// days and deadlines for good.
///
/// After a step this clock runs on by the monotonic one. It takes the step only if others show that it was a
/// correction: f+1 members, or the ledger's own time. A step that nobody can judge, and that lasts, is made up slowly.
/// Any thread may call it.
public final class SteadyClock {
    private static final System.Logger LOG = System.getLogger(SteadyClock.class.getName());

    /// Two times that differ by no more than this agree.
    private static final long AGREEING_NANOS = Duration.ofSeconds(2).toNanos();

    /// How long a member's word on the time counts.
    private static final long FRESH_NANOS = Duration.ofSeconds(3).toNanos();

    /// How long a step must last before it is made up.
    private static final long PATIENCE_NANOS = Duration.ofHours(1).toNanos();

    /// How far it may get from a quorum meanwhile. Voters allow a block more than twice as much.
    private static final long TETHER_NANOS = Duration.ofMillis(400).toNanos();

    /// It gains at most a tenth of the time that passes.
    private static final int GAIN_DIVISOR = 10;

    /// It may lose half, since losing time ends nothing.
    private static final int LOSS_DIVISOR = 2;

    /// Beyond the year 2100 a member lies, and sums of nanoseconds would overflow.
    private static final long LATEST_MILLIS = 4_102_444_800_000L;

    /// A member's clock, as an offset like [#offsetNanos].
    private record Word(long offsetNanos, long heardNanos) {}

    private final Loop machine;
    private final Supplier<Committee> committee;
    private final Map<String, Word> words = new HashMap<>();

    /// What to add to [Loop#unsteppedNanos] for the time.
    private long offsetNanos;

    /// The offset before the last step that was taken.
    private long formerNanos;

    /// The machine's clock less this one, or 0 while they agree.
    private long stepNanos;

    private long steppedNanos;
    private long movedNanos;
    private long ledgerNanos;

    /// @param committee is asked only during a step
    public SteadyClock(Loop machine, Supplier<Committee> committee) {
        this.machine = machine;
        this.committee = committee;
        offsetNanos = machine.wallNanos() - machine.unsteppedNanos();
        formerNanos = offsetNanos;
        movedNanos = machine.nanoTime();
    }

    /// Since 1970.
    public synchronized long nanos() {
        long baseNanos = machine.unsteppedNanos();
        long wallNanos = machine.wallNanos();
        long steadyNanos = baseNanos + offsetNanos;
        long differenceNanos = wallNanos - steadyNanos;
        if (agree(wallNanos, steadyNanos)) {
            // Many small steps in a row add up to one.
            approach(differenceNanos);
            stepNanos = 0;
            return wallNanos;
        }
        if (stepNanos == 0) steppedNanos = machine.nanoTime();
        stepNanos = differenceNanos;
        boolean isUndone = stepNanos < 0 && agree(wallNanos, baseNanos + formerNanos);
        boolean nearsLedger = ledgerNanos - steadyNanos > Math.max(AGREEING_NANOS, Math.abs(ledgerNanos - wallNanos));
        if (isUndone || nearsLedger) takeStep(isUndone ? "it undoes the last" : "ledger time was ahead");
        return baseNanos + offsetNanos;
    }

    /// How far the machine's clock is ahead of this one, or 0 while they agree.
    public synchronized long stepMillis() {
        var _ = nanos();
        return stepNanos / 1_000_000;
    }

    /// Takes the time of a block that has just been executed.
    public synchronized void executed(long timeMillis) {
        long beforeNanos = ledgerNanos;
        ledgerNanos = nanosOf(timeMillis);
        long steadyNanos = nanos();
        if (stepNanos != 0
                && ledgerNanos > beforeNanos
                && agree(ledgerNanos, steadyNanos + stepNanos)
                && !agree(ledgerNanos, steadyNanos)) takeStep("ledger time agrees");
    }

    /// Takes the time in another node's heartbeat.
    public synchronized void heard(String node, long timeMillis) {
        long nowNanos = machine.nanoTime();
        words.put(node, new Word(nanosOf(timeMillis) - machine.unsteppedNanos(), nowNanos));
        var _ = nanos();
        if (stepNanos == 0) return;
        words.values().removeIf(word -> nowNanos - word.heardNanos > FRESH_NANOS);
        Committee seats = committee.get();
        long[] leads = seats.members().stream()
                .flatMap(member -> Stream.ofNullable(words.get(member.name())))
                .mapToLong(word -> word.offsetNanos - offsetNanos)
                .toArray();
        long witnesses = LongStream.of(leads)
                .filter(lead -> agree(lead, stepNanos) && !agree(lead, 0))
                .count();
        if (witnesses > seats.faults()) takeStep("other members agree");
        else approach(nowNanos - steppedNanos < PATIENCE_NANOS ? 0 : roomNanos(leads, seats.quorum()));
    }

    /// How far it may go towards the machine's clock. So it gets anywhere only if a quorum goes the same way.
    private long roomNanos(long[] leads, int quorum) {
        int sign = Long.signum(stepNanos);
        long[] onTheWay = LongStream.concat(LongStream.of(0), LongStream.of(leads))
                .map(lead -> sign * lead)
                .sorted()
                .toArray();
        return onTheWay.length < quorum ? 0 : sign * Math.max(0, onTheWay[onTheWay.length - quorum] + TETHER_NANOS);
    }

    private void approach(long byNanos) {
        long nowNanos = machine.nanoTime();
        long passedNanos = Math.max(0, nowNanos - movedNanos);
        movedNanos = nowNanos;
        offsetNanos += Math.clamp(byNanos, -passedNanos / LOSS_DIVISOR, passedNanos / GAIN_DIVISOR);
    }

    private void takeStep(String why) {
        LOG.log(Level.INFO, "following a step of the clock by " + stepNanos / 1_000_000 + " ms: " + why);
        formerNanos = offsetNanos;
        offsetNanos += stepNanos;
        stepNanos = 0;
    }

    private static boolean agree(long oneNanos, long otherNanos) {
        return Math.abs(oneNanos - otherNanos) <= AGREEING_NANOS;
    }

    private static long nanosOf(long timeMillis) {
        return Math.clamp(timeMillis, 0, LATEST_MILLIS) * 1_000_000;
    }
}
