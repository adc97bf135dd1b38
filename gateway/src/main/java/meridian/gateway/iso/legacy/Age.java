package meridian.gateway.iso.legacy;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Stamp;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.CutOver;
import org.jspecify.annotations.Nullable;

/// What a transaction shows of when it may first have been sent.
///
/// @param earliestMs that its `CreDtTm` can mean
/// @param latestMs likewise
record Age(long earliestMs, long latestMs, LocalDate day, boolean isFlagged) {
    private static final long WEST_MS = Duration.ofHours(12).toMillis();

    /// How long a message may take from its stamp to the ledger.
    private static final long UNDER_WAY_MS = Duration.ofSeconds(10).toMillis();

    /// @param zone of a stamp that has no offset, if it is known
    static Age of(Identity identity, @Nullable ZoneId zone) {
        Stamp stamp = Stamp.of(identity.created(), zone);
        return new Age(stamp.earliestMs(), stamp.latestMs(), identity.day(), identity.isFlagged());
    }

    /// Whether a release up to 3.0.0 may have had it.
    static boolean mayPredateCutOver(Identity identity, Payers payers, @Nullable ZoneId zone) {
        CutOver cutOver = payers.view().cutOver();
        return cutOver == null || (!cutOver.isNone() && of(identity, zone).mayBeOlderThan(cutOver.timeMillis()));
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
}
