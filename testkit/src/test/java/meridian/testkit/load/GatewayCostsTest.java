package meridian.testkit.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import meridian.protocol.json.Json;
import meridian.server.http.Response;
import meridian.server.metrics.Metrics;
import meridian.testkit.load.report.GatewayCosts;
import meridian.testkit.load.report.GatewayCosts.Usage;
import meridian.testkit.load.report.Scrape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

class GatewayCostsTest {
    @Test
    void aProcessSaysHowMuchItHasAllocated(@TempDir Path data) {
        var metrics = new Metrics(data);
        Scrape before = scrape(metrics);
        var taken = new byte[10_000_000];

        assertTrue(scrape(metrics).since(before).allocatedBytes() >= taken.length);
    }

    @Test
    void theLargestBanksFiguresAreThoseOfItsProcess() {
        ObjectNode json = costsOf(new Usage(Set.of("A"), 3, 300e6), new Usage(Set.of("B"), 5, 500e6));

        assertEquals(1.0, json.at("/gateways/largest_bank/cpu_ms_per_payment").asDouble());
        assertEquals(
                100, json.at("/gateways/largest_bank/allocated_kb_per_payment").asLong());
        assertEquals(200, json.at("/gateways/allocated_kb_per_payment").asLong());
    }

    @Test
    void aReleaseThatDoesNotCountItsHeapHasNoFigure() {
        assertFalse(costsOf(new Usage(Set.of("A", "B"), 3, 0)).path("gateways").has("allocated_kb_per_payment"));
    }

    private static ObjectNode costsOf(Usage... processes) {
        ObjectNode json = Json.object();
        new GatewayCosts(List.of(processes), 1).addTo(json, List.of("A", "B"), bank -> bank == 0 ? 3000 : 1000);
        return json;
    }

    private static Scrape scrape(Metrics metrics) {
        return Scrape.parse(new String(((Response.Bytes) metrics.scrape().body()).content(), UTF_8));
    }
}
