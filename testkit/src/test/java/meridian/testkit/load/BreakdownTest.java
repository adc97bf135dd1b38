package meridian.testkit.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.json.Json;
import meridian.testkit.load.report.Breakdown;
import meridian.testkit.load.report.Scrape;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class BreakdownTest {
    @Test
    void aRunIsChargedOnlyWithItsOwnTimeAndViewChangesAlsoIfAMemberRestarts() {
        Scrape gateway = Scrape.parse("""
            meridian_gateway_stage_operations_total{bank="B01"} 600.0
            meridian_gateway_stage_operations_total{bank="B02"} 400.0
            meridian_gateway_stage_seconds_total{bank="B01",stage="gather"} 3.0
            meridian_gateway_stage_seconds_total{bank="B01",stage="ledger"} 20.0
            meridian_gateway_stage_seconds_total{bank="B02",stage="ledger"} 10.0
            """);
        Scrape steady = member(1, 6000, 125, 9).since(member(1, 5000, 100, 7));
        Scrape restarted = member(2, 200, 5, 1).since(member(1, 5000, 100, 7));
        ObjectNode report = Json.object().put("mean_ms", 34.0);

        new Breakdown(List.of(gateway), List.of(restarted, steady)).addTo(report);

        assertEquals(
                List.of(1.0, 3.0, 5.0, 25.0),
                List.of("caller", "gather", "trip", "vote").stream()
                        .map(stage -> report.path("stages_ms").path(stage).asDouble())
                        .toList());
        assertEquals("{\"silent\":2}", report.path("view_changes").toString());
    }

    private static Scrape member(int life, int operations, int voteSeconds, int silentLeaders) {
        return Scrape.parse("""
            # HELP meridian_stage_operations_total Operations whose stages were timed
            process_start_time_seconds 1.79%dE9
            meridian_stage_operations_total %d.0
            meridian_stage_seconds_total{stage="vote"} %d.0
            meridian_view_changes_total{cause="silent"} %d.0
            meridian_view_changes_total{cause="slow"} 0.0
            meridian_view NaN
            """.formatted(life, operations, voteSeconds, silentLeaders));
    }
}
