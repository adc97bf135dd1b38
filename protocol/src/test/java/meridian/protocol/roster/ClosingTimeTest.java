package meridian.protocol.roster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;

class ClosingTimeTest {
    private static final Instant SINCE = Instant.parse("2027-01-01T00:00:00Z");
    private static final LocalDate FIRST = LocalDate.of(2027, 1, 3);

    @Test
    void inEveryZoneItClosesWhenTheJdkSaysThatTheClocksShowThatTime() {
        for (String name : ZoneId.getAvailableZoneIds()) {
            for (String written : List.of("00:00", "00:30", "01:30", "02:00", "02:30", "19:00", "23:30")) {
                ZoneId zone = ZoneId.of(name);
                LocalTime time = LocalTime.parse(written);
                var closing = Reader.decode(ClosingTime.of(time, zone, SINCE).encoded(), ClosingTime::read);
                assertTrue(closing.agreesWithOwnData());
                FIRST.datesUntil(FIRST.plusYears(1)).forEach(date -> {
                    var local = date.plusDays(time.equals(LocalTime.MIDNIGHT) ? 1 : 0)
                            .atTime(time);
                    long expected = local.atZone(zone).toInstant().toEpochMilli();
                    assertEquals(expected, closing.millisOn(date), () -> local + " " + name);
                    assertEquals(date, closing.dateAt(expected - 1));
                    assertEquals(date.plusDays(1), closing.dateAt(expected));
                });
            }
        }
    }

    @Test
    void onlyTheOffsetsThatItCarriesCount() {
        for (String name : List.of("Europe/Berlin", "Mars/Olympus")) {
            var closing = new ClosingTime(18 * 60, name, List.of(new ClosingTime.Offset(SINCE.getEpochSecond(), 0)));

            assertEquals(Instant.parse("2027-01-03T18:00:00Z").toEpochMilli(), closing.millisOn(FIRST));
            assertFalse(closing.agreesWithOwnData());
        }
    }
}
