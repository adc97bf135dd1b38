package meridian.gateway.iso;

import java.time.Duration;
import java.time.ZoneId;
import java.util.OptionalLong;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// The terms of a transaction that travels between two banks. Each finds only its own customer's account, and the
/// limit of an instant payment holds for every one.
///
/// @param bank the one that reads it
/// @param defaultAccount for a customer of that bank whom the directory does not have
/// @param zone of a `CreDtTm` that has no offset, if it is known
public record ByBank(
        int bank,
        @Nullable AccountId defaultAccount,
        @Nullable ZoneId zone) {
    /// By how much a sender's clock may be wrong.
    private static final long SKEW_MS = Duration.ofMinutes(1).toMillis();

    /// Every zone's offset is a multiple of it.
    private static final long QUARTER_MS = Duration.ofMinutes(15).toMillis();

    /// From when the limit runs. A resend has the same stamp, and so the same deadline. A stamp with no offset is
    /// read in the zone that makes it youngest. If it lies far ahead in every zone, the limit runs from now. It is
    /// empty if the stamp is no time, since the message may then be of any age.
    OptionalLong startOf(Identity identity, long nowMs) {
        if (identity.created().isEmpty()) return OptionalLong.of(nowMs);
        Stamp stamp = Stamp.of(identity.created(), zone);
        return stamp.isKnown() ? OptionalLong.of(startOf(stamp, nowMs)) : OptionalLong.empty();
    }

    private static long startOf(Stamp stamp, long nowMs) {
        if (stamp.earliestMs() > nowMs + SKEW_MS) return nowMs;
        if (stamp.earliestMs() == stamp.latestMs()) return Math.max(0, stamp.latestMs());
        long aheadMs = Math.floorMod(stamp.earliestMs() - nowMs + SKEW_MS, QUARTER_MS) - SKEW_MS;
        long youngestMs = nowMs + (aheadMs <= SKEW_MS ? aheadMs : aheadMs - QUARTER_MS);
        return Math.max(0, Math.min(youngestMs, stamp.latestMs()));
    }
}
