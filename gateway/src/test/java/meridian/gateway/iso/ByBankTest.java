package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByBankTest {
    private static final long NOW_MS = Instant.parse("2027-01-10T12:00:00Z").toEpochMilli();

    @ParameterizedTest
    @CsvSource({
        "2027-01-10T11:59:58, 2",
        "2027-01-10T12:59:40, 20",
        "2027-01-10T13:00:30, -30",
        "2027-01-10T11:55:00, 300",
        "2027-01-08T12:00:00, 129600",
        "2027-01-12T12:00:00, 0"
    })
    void aStampWithNoOffsetIsNoFresherForBeingOld(String created, long ageSeconds) {
        var agent = new Agent("", "B01", "");
        var identity = new Identity(null, "M\n\nE\nT", 1, agent, agent, "", created, false);

        assertEquals(OptionalLong.of(NOW_MS - 1000 * ageSeconds), new ByBank(0, null, null).startOf(identity, NOW_MS));
    }
}
