package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatedDaysTest {
    @Test
    void anIdleLedgerClosesItsDayAndTheReportsHaveThatDaysDate(@TempDir Path dir) throws Exception {
        // A zone where it is between 06:00 and 18:00, on another date than in UTC.
        var now = OffsetDateTime.now(ZoneOffset.UTC);
        var offset = now.getHour() < 12 ? ZoneOffset.MIN : ZoneOffset.MAX;
        LocalDate today = now.withOffsetSameInstant(offset).toLocalDate();
        try (var cluster = LiveCluster.ofFour(dir.resolve("cluster"))) {
            cluster.run("propose day-close 18:00 Europe/Berln --enact").failedWith("no time zone");
            cluster.run("propose day-close --enact 24:00 UTC" + offset).succeeded();
            cluster.run("pay B01-1 B02-1 7.00").succeeded();
            assertEquals(today.toString(), cluster.get("B01", "/v1/ledger").text("date"));
            String sofar = cluster.run("day report B01-1 --format camt.052").succeeded();
            assertTrue(sofar.contains("<Dt>" + today + "</Dt>"), sofar);
            cluster.run("day close 1 --bank B01").failedWith("day_is_scheduled");

            cluster.run("propose day-close --enact 03:00 UTC" + offset).succeeded();

            eventually(
                    "it closes",
                    () -> cluster.get("B01", "/v1/ledger").text("day").equals("2"));
            var next = today.plusDays(1).atTime(3, 0);
            String shown = cluster.run("day show").succeeded().strip();
            assertTrue(shown.endsWith(next.toLocalDate() + "," + next.toInstant(offset)), shown);
            assertEquals(
                    today.toString(), cluster.get("B02", "/v1/days/1/positions").text("date"));
            String camt = cluster.run("day statement 1 B01 --format camt.053").succeeded();
            assertTrue(camt.contains("<Dt>" + today + "</Dt>"), camt);
            String open = cluster.run("day report B01-1 --format camt.052").succeeded();
            assertTrue(open.contains("<Dt>" + next.toLocalDate() + "</Dt>"), open);
            String across =
                    cluster.run("day report B01-1 --format camt.052 --height 1").succeeded();
            assertTrue(across.contains("<Dt>" + today + "</Dt>"), across);
        }
    }
}
