package meridian.testkit.load.report;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import meridian.protocol.json.Json;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Where a run's mean wait went, and why its leaders were replaced, by the word of the gateways and the members.
///
/// @param gateways what each counted during the run
/// @param nodes likewise
public record Breakdown(List<Scrape> gateways, List<Scrape> nodes) {
    /// The report must have its `mean_ms`.
    public void addTo(ObjectNode report) {
        addStages(report);
        // Every member counts the same changes, but one that was away has missed some.
        nodes.stream()
                .filter(node -> !node.viewChanges().isEmpty())
                .max(Comparator.comparingLong(Scrape::allViewChanges))
                .ifPresent(witness -> {
                    ObjectNode causes = report.putObject("view_changes");
                    witness.viewChanges().forEach((cause, count) -> {
                        if (count > 0) causes.put(cause, count);
                    });
                });
    }

    /// The members' stages stand in for the gateways' `ledger`. No clock spans two processes, so `caller` and `trip`
    /// are what is left over. `early` takes off what came after the callers had their answers.
    private void addStages(ObjectNode report) {
        StageTotals atGateways = sumOf(gateways);
        StageTotals atMembers = sumOf(nodes);
        if (atGateways.operations() == 0 || atMembers.operations() == 0) return;
        ObjectNode stages = report.putObject("stages_ms");
        double early = millis(atGateways, List.of(Stage.CONFIRM));
        put(stages, "caller", report.path("mean_ms").asDouble() - millis(atGateways, Stage.AT_GATEWAY) + early);
        for (Stage stage : List.of(Stage.GATHER, Stage.SIGN))
            put(stages, Json.nameOf(stage), millis(atGateways, List.of(stage)));
        put(stages, "trip", millis(atGateways, List.of(Stage.LEDGER)) + early - millis(atMembers, Stage.AT_MEMBER));
        for (Stage stage : Stage.AT_MEMBER) put(stages, Json.nameOf(stage), millis(atMembers, List.of(stage)));
        put(stages, "early", -early);
    }

    private static StageTotals sumOf(List<Scrape> scrapes) {
        return scrapes.stream().map(Scrape::stages).reduce(StageTotals.NONE, StageTotals::plus);
    }

    private static double millis(StageTotals totals, List<Stage> stages) {
        return 1000 * stages.stream().mapToDouble(totals::meanSecondsIn).sum();
    }

    private static void put(ObjectNode stages, String name, double millis) {
        stages.put(name, Math.round(millis * 100) / 100.0);
    }

    public static void print(JsonNode report, PrintWriter out) {
        if (report.has("stages_ms"))
            out.println("Mean " + report.path("mean_ms") + " ms: " + listed(report.path("stages_ms")));
        JsonNode changes = report.path("view_changes");
        if (changes.isObject()) out.println("View changes: " + (changes.isEmpty() ? "none" : listed(changes)));
    }

    private static String listed(JsonNode object) {
        return object.propertyStream()
                .map(field -> field.getKey() + " " + field.getValue())
                .collect(joining(", "));
    }
}
