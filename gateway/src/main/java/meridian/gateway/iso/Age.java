package meridian.gateway.iso;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentRegister;
import org.jspecify.annotations.Nullable;

/// What a transaction shows of when it may first have been sent.
///
/// @param earliestMs that its `CreDtTm` can mean
/// @param latestMs likewise
record Age(long earliestMs, long latestMs, LocalDate day, boolean isFlagged) {
    private static final ZoneOffset FARTHEST_EAST = ZoneOffset.ofHours(14);
    private static final ZoneOffset FARTHEST_WEST = ZoneOffset.ofHours(-12);
    private static final long WEST_MS = Duration.ofHours(12).toMillis();

    /// How long a message may take from its stamp to the ledger.
    private static final long UNDER_WAY_MS = Duration.ofSeconds(10).toMillis();

    /// @param zone of a stamp that has no offset, if it is known
    static Age of(Identity identity, @Nullable ZoneId zone) {
        long earliest = Long.MIN_VALUE;
        long latest = Long.MAX_VALUE;
        try {
            var stamp = Period.parse(identity.created());
            if (stamp instanceof LocalDateTime local) {
                earliest = millis(local.atZone(zone == null ? FARTHEST_EAST : zone));
                latest =
                        millis(local.atZone(zone == null ? FARTHEST_WEST : zone).withLaterOffsetAtOverlap());
            } else {
                earliest = latest = millis(ZonedDateTime.from(stamp));
            }
        } catch (DateTimeException | ArithmeticException _) {
            // A stamp that is missing, or is no time, can mean any.
        }
        return new Age(earliest, latest, identity.day(), identity.isFlagged());
    }

    boolean hasStamp() {
        return latestMs != Long.MAX_VALUE;
    }

    /// Unless it shows that it is newer.
    boolean mayBeOlderThan(long timeMs) {
        return earliestMs <= timeMs || day.isBefore(AgentRegister.dayOf(timeMs)) || isFlaggedBy(timeMs);
    }

    /// The same, but a missing date shows nothing.
    boolean mayBeStampedBy(long timeMs) {
        return earliestMs <= timeMs || isOlderThan(timeMs);
    }

    /// Only if it shows that it is older, and was not just under way.
    boolean isOlderThan(long timeMs) {
        boolean isDatedBefore = day.isAfter(AgentEntry.EARLIEST) && day.isBefore(AgentRegister.dayOf(timeMs - WEST_MS));
        return latestMs < timeMs - UNDER_WAY_MS || isDatedBefore || isFlaggedBy(timeMs);
    }

    /// A duplicate says that it was sent before, perhaps under an earlier date, once that had begun somewhere.
    private boolean isFlaggedBy(long timeMs) {
        return isFlagged && !day.isAfter(AgentRegister.dayOf(timeMs).plusDays(1 + Identity.DAYS_OF_A_DUPLICATE));
    }

    private static long millis(ZonedDateTime time) {
        return time.toInstant().toEpochMilli();
    }
}
