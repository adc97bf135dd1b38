package meridian.testkit.load.report;

import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.json.Json;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;

/// What a benchmark takes from one process's `/metrics`. A gateway process's banks are added up.
///
/// @param startSeconds when the process began, and its counters with it
/// @param allocatedBytes zero for a release that does not count them
/// @param viewChanges by cause
public record Scrape(
        double startSeconds,
        double cpuSeconds,
        double allocatedBytes,
        StageTotals stages,
        Map<String, Long> viewChanges) {
    private static final Pattern SAMPLE = Pattern.compile("(?m)^(\\w+)(\\{.*})? (\\S+)$");
    private static final Pattern LABEL = Pattern.compile("\\b(?:stage|cause)=\"(\\w+)\"");

    public static Scrape parse(String metrics) {
        double startSeconds = 0;
        double cpuSeconds = 0;
        double allocatedBytes = 0;
        long operations = 0;
        var seconds = new EnumMap<Stage, Double>(Stage.class);
        var viewChanges = new TreeMap<String, Long>();
        for (Matcher sample = SAMPLE.matcher(metrics); sample.find(); ) {
            switch (sample.group(1)) {
                case "process_start_time_seconds" -> startSeconds = valueOf(sample);
                case "process_cpu_time_ns_total" -> cpuSeconds = valueOf(sample) / 1e9;
                case "meridian_heap_allocated_bytes_total" -> allocatedBytes = valueOf(sample);
                case "meridian_stage_operations_total", "meridian_gateway_stage_operations_total" ->
                    operations += Math.round(valueOf(sample));
                case "meridian_stage_seconds_total", "meridian_gateway_stage_seconds_total" -> {
                    for (Stage stage : Stage.values()) {
                        if (Json.nameOf(stage).equals(labelOf(sample)))
                            seconds.merge(stage, valueOf(sample), Double::sum);
                    }
                }
                case "meridian_view_changes_total" -> viewChanges.put(labelOf(sample), Math.round(valueOf(sample)));
                default -> {}
            }
        }
        return new Scrape(startSeconds, cpuSeconds, allocatedBytes, new StageTotals(operations, seconds), viewChanges);
    }

    private static double valueOf(Matcher sample) {
        return Double.parseDouble(sample.group(3));
    }

    private static String labelOf(Matcher sample) {
        Matcher label = LABEL.matcher(sample.group());
        return label.find() ? label.group(1) : "";
    }

    /// What the process has counted since then, or since it restarted.
    public Scrape since(Scrape earlier) {
        if (startSeconds != earlier.startSeconds) return this;
        var changes = new TreeMap<>(viewChanges);
        changes.replaceAll((cause, count) -> count - earlier.viewChanges.getOrDefault(cause, 0L));
        return new Scrape(
                startSeconds,
                cpuSeconds - earlier.cpuSeconds,
                allocatedBytes - earlier.allocatedBytes,
                stages.since(earlier.stages),
                changes);
    }

    long allViewChanges() {
        return viewChanges.values().stream().mapToLong(Long::longValue).sum();
    }
}
