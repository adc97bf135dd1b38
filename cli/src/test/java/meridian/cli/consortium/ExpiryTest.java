package meridian.cli.consortium;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ExpiryTest {
    private static final long NOW = 1_800_000_000_000L;

    @Test
    void anActGetsItsWholeLifeInLedgerTimeAndNeverMoreThanTheLedgerAllows() {
        assertEquals(ofHours(1), afterNow(OptionalLong.empty()));
        assertEquals(ofHours(1), afterNow(OptionalLong.of(NOW - 60_000)));
        assertEquals(
                ofDays(400).plusHours(1),
                afterNow(OptionalLong.of(NOW + ofDays(400).toMillis())));
        assertEquals(
                ofDays(-2).minusMinutes(1),
                afterNow(OptionalLong.of(NOW - ofDays(3).toMillis())));
    }

    @Test
    void anApprovalLastsAboutAWeekOfLedgerTimeThoughThatIsAhead() {
        long ahead = NOW + ofDays(400).toMillis();

        assertEquals(
                6,
                Duration.ofMillis(Expiry.ofApproval(NOW, OptionalLong.of(ahead)).toEpochMilli() - ahead)
                        .toDays());
        assertEquals(Expiry.ofApproval(NOW, OptionalLong.empty()), Expiry.ofApproval(NOW, OptionalLong.of(1)));
    }

    private static Duration afterNow(OptionalLong ledgerMillis) {
        return Duration.ofMillis(Expiry.after(ofHours(1), ofDays(1), NOW, ledgerMillis) - NOW);
    }
}
