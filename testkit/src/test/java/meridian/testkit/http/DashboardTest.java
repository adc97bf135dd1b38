package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.testkit.live.LiveCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The Grafana dashboard's queries, put to a real Prometheus that scrapes a ledger while it pays.
class DashboardTest {
    private static final Pattern IN_LEGEND = Pattern.compile("\\{\\{(\\w+)}}");
    private static final Pattern VARIABLE = Pattern.compile("label_values\\((.+), (\\w+)\\)");

    private record Query(String expression, List<String> labels) {}

    @Test
    void everyQueryGivesNumbersWithTheLabelsThatItsLegendNames(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir);
                var http = HttpClient.newHttpClient()) {
            ledger.editGateway(settings -> settings.putObject("floors").put("B01-1", "500.00"));
            String address = ledger.freeAddress().toString();
            Process prometheus = startPrometheus(ledger, address, dir);
            try {
                for (Query query : queries()) {
                    SmallLedger.await(query + " has an answer", () -> {
                        String transfer = LiveCluster.transfer(UUID.randomUUID(), "B01-1", "B02-1", "0.01");
                        assertEquals(
                                200,
                                ledger.asBank("B01", "/v1/transfers", transfer).status());
                        return isAnswered(query, http, address);
                    });
                }
            } finally {
                prometheus.destroyForcibly().waitFor();
            }
        }
    }

    private static List<Query> queries() throws IOException {
        JsonNode dashboard = JsonMapper.shared().readTree(Files.readString(Path.of("../deploy/grafana/meridian.json")));
        var queries = new ArrayList<Query>();
        var variables = new ArrayList<String>();
        for (JsonNode variable : dashboard.at("/templating/list")) {
            if (!variable.get("type").asString().equals("query")) continue;
            var parts = VARIABLE.matcher(variable.get("query").asString());
            assertTrue(parts.matches());
            queries.add(new Query(parts.group(1), List.of(parts.group(2))));
            variables.add(variable.get("name").asString());
        }
        assertFalse(dashboard.get("panels").isEmpty());
        for (JsonNode panel : dashboard.get("panels")) {
            for (JsonNode target : panel.get("targets")) {
                String expression = target.get("expr").asString().replace("$__rate_interval", "20s");
                for (String variable : variables) expression = expression.replace("$" + variable, ".+");
                var labels =
                        IN_LEGEND.matcher(target.get("legendFormat").asString()).results();
                queries.add(new Query(
                        expression, labels.map(label -> label.group(1)).toList()));
            }
        }
        return queries;
    }

    private static boolean isAnswered(Query query, HttpClient http, String address) throws Exception {
        URI uri = URI.create("http://" + address + "/api/v1/query?query=" + URLEncoder.encode(query.expression, UTF_8));
        try {
            var answer = http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
            if (answer.statusCode() == 503) return false;
            assertEquals(200, answer.statusCode(), query + ": " + answer.body());
            JsonNode all = JsonMapper.shared().readTree(answer.body()).at("/data/result");
            return !all.isEmpty()
                    && all.valueStream()
                            .allMatch(series -> series.at("/value/1").asString().matches("-?[0-9].*")
                                    && query.labels.stream().allMatch(series.get("metric")::has));
        } catch (ConnectException _) {
            return false;
        }
    }

    private static Process startPrometheus(SmallLedger ledger, String address, Path dir) throws IOException {
        var targets = Stream.of("core-1", "core-2", "core-3", "core-4", SmallLedger.WATCHER, SmallLedger.GATEWAY)
                .map(process -> "'" + URI.create(ledger.url(process)).getAuthority() + "'")
                .toList();
        Path settings = Files.writeString(
                dir.resolve("prometheus.yml"),
                "scrape_configs: [{job_name: meridian, scrape_interval: 1s, static_configs: [{targets: " + targets
                        + "}]}]");
        try {
            return new ProcessBuilder(
                            "prometheus",
                            "--config.file=" + settings,
                            "--storage.tsdb.path=" + dir.resolve("series"),
                            "--web.listen-address=" + address)
                    .redirectErrorStream(true)
                    .redirectOutput(dir.resolve("prometheus.log").toFile())
                    .start();
        } catch (IOException _) {
            return abort("Prometheus is not installed");
        }
    }
}
