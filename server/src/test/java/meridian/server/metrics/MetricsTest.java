package meridian.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.micrometer.core.instrument.Tags;
import java.nio.file.Path;
import meridian.server.http.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
    @Test
    void oneBanksScrapeHasItsOwnSeriesAndTheProcesssButNoOtherBanks(@TempDir Path dir) {
        var metrics = new Metrics(dir);
        metrics.gauge("paid", "Payments", Tags.of("bank", "B1"), () -> 1);
        metrics.gauge("paid", "Payments", Tags.of("bank", "B10"), () -> 2);
        metrics.latency("write", "Writes", Tags.of("area", "x", "bank", "B10"));

        String text =
                new String(((Response.Bytes) metrics.scrapeOnly("bank", "B1").body()).content(), UTF_8);
        assertTrue(text.contains("meridian_paid{bank=\"B1\"} 1") && text.contains("meridian_disk_free_bytes "), text);
        assertFalse(text.contains("B10"), text);
    }
}
