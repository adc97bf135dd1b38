package meridian.testkit.load.report;

import java.io.PrintWriter;
import java.util.List;
import meridian.client.Basis;
import meridian.protocol.json.Json;
import meridian.testkit.load.check.Findings;
import meridian.testkit.load.traffic.FeedRead;
import meridian.testkit.load.traffic.Transcript;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// A benchmark's result as JSON, and that JSON as text. `docs/benchmarks.md` describes the fields.
public final class Report {
    private static final List<String> RATES_AND_WAITS =
            List.of("offered", "certified_per_second", "p50_ms", "p99_ms", "worst_bank_p99_ms", "max_ms");
    private static final String ROW = "%-8s %12s %10s %10s %10s %11s%n";

    private Report() {}

    /// For a run that failed before it measured anything.
    public static ObjectNode empty() {
        ObjectNode json = Json.object();
        RATES_AND_WAITS.forEach(field -> json.put(field, 0));
        return json.put("unfinished", 0).put("wrong", 0).put("checked", false);
    }

    /// Takes the banks' names by index.
    public static ObjectNode of(Figures figures, Transcript transcript, List<String> banks) {
        Waits all = figures.all();
        ObjectNode json = empty().put("offered", rounded(figures.offeredPerSecond()))
                .put("certified_per_second", rounded(figures.certifiedPerSecond()))
                .put("worst_bank_p99_ms", figures.byBank().worstP99Ms())
                .put("worst_bank", figures.byBank().nameOfWorst(banks))
                .put("mean_ms", all.meanMs())
                .put("p999_ms", all.percentileMs(99.9))
                .put("seconds", figures.period().seconds())
                .put("certified", all.finished())
                .put("declined", figures.declined())
                .put("rejected", figures.rejected())
                .put("retried", transcript.retried())
                .put("unfinished_in_warmup", figures.unfinishedInWarmup());
        putWaits(json, all);
        ObjectNode certificates = json.putObject("certificates");
        for (Basis basis : List.of(Basis.VOTED, Basis.LOCKED, Basis.COMMIT))
            certificates.put(basis.label(), figures.restingOn(basis));
        certificates.put("early_unconfirmed", transcript.unconfirmed());
        putWaits(
                json.putObject("small_banks")
                        .put("banks", figures.byBank().small().size()),
                figures.waitsOf(Figures.SMALL_BANKS));
        if (figures.reads().offered() + transcript.failedReads() > 0) {
            putWaits(json.putObject("reads"), figures.reads())
                    .put(
                            "per_second",
                            rounded(figures.reads().finished()
                                    / figures.period().seconds()))
                    .put("failed", transcript.failedReads());
        }
        ArrayNode byBank = json.putArray("banks");
        for (int bank = 0; bank < banks.size(); bank++) {
            Waits waits = figures.banks().get(bank);
            double offered = rounded(waits.offered() / figures.period().seconds());
            putWaits(byBank.addObject().put("bank", banks.get(bank)).put("offered", offered), waits);
        }
        putTimeline(json.putArray("timeline"), figures);
        return json;
    }

    /// Adds what the banks read of their feeds, and returns how many did not reach the run's last height.
    public static long addFeeds(ObjectNode json, List<FeedRead> feeds, Waits credits, long lastHeight) {
        if (feeds.isEmpty()) return 0;
        long behind =
                feeds.stream().filter(feed -> feed.throughHeight() < lastHeight).count();
        json.putObject("feeds")
                .put("entries", feeds.stream().mapToLong(FeedRead::entries).sum())
                .put("pages", feeds.stream().mapToLong(FeedRead::pages).sum())
                .put(
                        "failed_pages",
                        feeds.stream().mapToLong(FeedRead::failedPages).sum())
                .put("behind", behind)
                .put("p50_ms", credits.percentileMs(50))
                .put("p99_ms", credits.percentileMs(99))
                .put("max_ms", credits.maxMs());
        return behind;
    }

    public static void addFindings(ObjectNode json, Findings findings) {
        json.put("wrong", findings.count()).put("checked", true);
        findings.examples().forEach(json.putArray("wrong_examples")::add);
    }

    private static void putTimeline(ArrayNode points, Figures figures) {
        long stepNanos = figures.period().stepNanos();
        for (int step = 0; step < figures.timeline().size(); step++) {
            Waits waits = figures.timeline().get(step);
            ObjectNode point = points.addObject()
                    .put("at_s", step * stepNanos / 1e9)
                    .put("offered", rounded(waits.offered() * 1e9 / stepNanos))
                    .put("certified_per_second", rounded(figures.certifiedPerSecondIn(step)))
                    .put("worst_bank_p99_ms", figures.worstBankP99MsIn(step));
            putWaits(point, waits);
        }
    }

    public static ObjectNode putWaits(ObjectNode json, Waits waits) {
        return json.put("p50_ms", waits.percentileMs(50))
                .put("p99_ms", waits.percentileMs(99))
                .put("max_ms", waits.maxMs())
                .put("unfinished", waits.unfinished())
                .put("refused", waits.refused());
    }

    public static double rounded(double rate) {
        return Math.round(rate * 10) / 10.0;
    }

    /// Prints the headline figures.
    public static void printSummary(JsonNode json, PrintWriter out) {
        out.printf(
                "Offered %,.0f/s for %s s; certified %,.0f/s, of which %,d were declines%n",
                json.path("offered").asDouble(),
                json.path("seconds"),
                json.path("certified_per_second").asDouble(),
                json.path("declined").asLong());
        out.printf(
                "Wait: p50 %s ms, p99 %s ms, worst bank's p99 %s ms (%s), longest %s ms%n",
                json.path("p50_ms"),
                json.path("p99_ms"),
                json.path("worst_bank_p99_ms"),
                json.path("worst_bank").asString(),
                json.path("max_ms"));
        JsonNode certificates = json.path("certificates");
        out.printf(
                "Answers by certificate: %,d voted, %,d locked, %,d commit; %,d early answers not seen committed%n",
                certificates.path("voted").asLong(0),
                certificates.path("locked").asLong(0),
                certificates.path("commit").asLong(0),
                certificates.path("early_unconfirmed").asLong(0));
        Breakdown.print(json, out);
        JsonNode reads = json.path("reads");
        if (reads.isObject()) {
            out.printf(
                    "Reads: %,.0f/s, p99 %s ms, %s failed%n",
                    reads.path("per_second").asDouble(), reads.path("p99_ms"), reads.path("failed"));
        }
        JsonNode feeds = json.path("feeds");
        if (feeds.isObject()) {
            out.printf(
                    "Feeds: %,d entries in %,d pages; a credit was seen after p50 %s ms, p99 %s ms; %s banks ended behind%n",
                    feeds.path("entries").asLong(),
                    feeds.path("pages").asLong(),
                    feeds.path("p50_ms"),
                    feeds.path("p99_ms"),
                    feeds.path("behind"));
        }
        out.printf(
                "Unfinished %s, refused %s, sent again %s, wrong %s%n",
                json.path("unfinished"),
                json.path("refused"),
                json.path("retried"),
                json.path("checked").asBoolean() ? json.path("wrong") : "unknown");
    }

    /// Prints the figures of any transfers that ran beside messages.
    public static void printPlain(JsonNode json, PrintWriter out) {
        JsonNode plain = json.path("plain");
        if (plain.isObject()) {
            out.printf(
                    "Plain transfers: %,.0f/s, p50 %s ms, p99 %s ms, worst bank's p99 %s ms, longest %s ms%n",
                    plain.path("certified_per_second").asDouble(),
                    plain.path("p50_ms"),
                    plain.path("p99_ms"),
                    plain.path("worst_bank_p99_ms"),
                    plain.path("max_ms"));
        }
    }

    /// Prints the array `banks` or `timeline`, with the field that names its rows.
    public static void printTable(JsonNode rows, String nameField, PrintWriter out) {
        out.printf(ROW, nameField, "offered", "p50_ms", "p99_ms", "max_ms", "unfinished");
        for (JsonNode row : rows) {
            out.printf(
                    ROW,
                    row.path(nameField).asString(),
                    Math.round(row.path("offered").asDouble()),
                    row.path("p50_ms"),
                    row.path("p99_ms"),
                    row.path("max_ms"),
                    row.path("unfinished"));
        }
        out.println();
    }
}
