package meridian.replica.membership;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Wait;
import org.jspecify.annotations.Nullable;

/// Times how long blocks go on with no change in ledger time, and gathers the other members' word on that for
/// [StandstillRules].
final class StandstillWatch {
    /// Longer than lying leaders usually hold ledger time back. They would gain no more than they held back.
    private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int LEAST_MILLIS = 2000;

    private record Mark(Membership.Current at, long nanos) {}

    private final String self;
    private final Map<String, Wait.Signed> latest = new ConcurrentHashMap<>();
    private @Nullable Mark mark;
    private long movedNanos;
    private long height;

    StandstillWatch(String self) {
        this.self = self;
    }

    /// Any thread may call it.
    void add(Wait.Signed signed) {
        latest.put(signed.statement().node(), signed);
    }

    /// What this node can say now, if there is a new block and an allowance to refill.
    Optional<Wait> look(Membership.Current now, long nowNanos) {
        Moment executed = now.executed();
        if (executed.height() == height) return Optional.empty();
        height = executed.height();
        if (mark == null || mark.at().executed().timeMillis() != executed.timeMillis()) {
            movedNanos = nowNanos;
            mark = new Mark(now, nowNanos);
        }
        Moment since = mark.at().executed();
        long ticks = executed.ticks() - since.ticks();
        long millis = (nowNanos - mark.nanos()) / 1_000_000 - ticks;
        if (ticks > Attestation.FRESH_TICKS / 2
                || !mark.at().state().hash().equals(now.state().hash())) {
            mark = new Mark(now, nowNanos);
            return Optional.empty();
        }
        boolean isDue = nowNanos - movedNanos >= PATIENCE_NANOS
                && millis >= LEAST_MILLIS
                && now.state().isAnyAllowanceInUse(now.next());
        long epoch = now.roster().committee().epoch();
        return isDue
                ? Optional.of(new Wait(self, epoch, since, Math.clamp(millis, 0, Integer.MAX_VALUE)))
                : Optional.empty();
    }

    /// From the longest waits that count, so that liars cannot shorten it.
    Optional<Act.Standstill> plan(Membership.Current now) {
        int needed = now.roster().committee().faults() + 1;
        List<Wait.Signed> longest = latest.values().stream()
                .sorted(Comparator.comparingInt(
                                (Wait.Signed signed) -> -signed.statement().millis())
                        .thenComparing(signed -> signed.statement().node()))
                .filter(signed -> now.state().counts(signed, now.next()))
                .limit(needed)
                .toList();
        return longest.size() == needed ? Optional.of(new Act.Standstill(longest)) : Optional.empty();
    }
}
