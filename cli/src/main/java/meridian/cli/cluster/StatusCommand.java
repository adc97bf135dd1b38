package meridian.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@AutoService(Subcommand.class)
@Command(
        name = "status",
        description =
                "Show the height, the committee, each process's lag and build, every alarm, what is slow, and why progress has stopped.")
public final class StatusCommand implements Subcommand {

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Option(names = "--json", description = "Print JSON, with all that each node reports.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        Cluster cluster = dir.open();
        try (var http = new ClusterHttp(cluster)) {
            JsonNode status = new Survey(cluster, http).toJson();
            if (json) Terminal.out().println(status.toPrettyString());
            else print(status, cluster.gateways().size() == 1, Terminal.out());
        }
        return 0;
    }

    private static void print(JsonNode status, boolean isOneBanks, PrintWriter out) {
        if (status.path("epoch").asLong() > 0)
            out.println("Height " + status.path("height") + ", epoch " + status.path("epoch"));
        if (!status.path("committee").isEmpty()) out.println("Committee: " + listed(status.path("committee")));
        if (status.path("banks").asInt(0) > status.path("governors").asInt(0))
            out.println("Banks: " + status.path("banks") + ", of which " + status.path("governors") + " govern");
        JsonNode stall = status.path("stalled");
        if (stall.isObject()) {
            // The other banks' nodes may well be running.
            boolean isUnseen = isOneBanks
                    && text(stall, "reason").equals(Survey.NO_NODE)
                    && status.path("gateways").valueStream().noneMatch(StatusCommand::isUp);
            out.println((isUnseen ? "UNKNOWN (" : "STOPPED (") + text(stall, "reason") + "): " + text(stall, "detail"));
            if (!stall.path("call").isEmpty()) out.println("Banks to call: " + listed(stall.path("call")));
        }
        for (JsonNode alarm : status.path("alarms"))
            out.println("ALARM (" + text(alarm, "code") + "): " + text(alarm, "detail"));
        for (JsonNode slow : status.path("slow"))
            out.println("SLOW (" + text(slow, "cause") + "): " + text(slow, "detail"));
        printFigures("Stages in ms", status.path("stages_ms"), out);
        printFigures("View changes", status.path("view_changes"), out);
        printShortestDisk(status, out);
        out.println();
        printAligned(rowsOf(status), out);
    }

    /// A disk that grows comes before any that stays flat.
    private static void printShortestDisk(JsonNode status, PrintWriter out) {
        status.path("nodes")
                .valueStream()
                .filter(node -> node.path("storage").hasNonNull("seconds_left"))
                .min(Comparator.comparing(
                                (JsonNode node) -> node.at("/storage/flat").asBoolean())
                        .thenComparingLong(
                                node -> node.at("/storage/seconds_left").asLong()))
                .ifPresent(node -> {
                    String left = spelled(
                            Duration.ofSeconds(node.at("/storage/seconds_left").asLong()));
                    out.println(
                            node.at("/storage/flat").asBoolean()
                                    ? "Disks: none grows; if that ends, " + text(node, "name") + " is full in " + left
                                    : "Disks: the first to fill is that of " + text(node, "name") + ", in " + left);
                });
    }

    private static String spelled(Duration time) {
        if (time.toDays() >= 2) return time.toDays() + " days";
        return time.toHours() >= 2 ? time.toHours() + " hours" : time.toMinutes() + " minutes";
    }

    private static void printFigures(String title, JsonNode figures, PrintWriter out) {
        if (figures.isEmpty()) return;
        out.println(title + ": "
                + figures.propertyStream()
                        .map(figure -> figure.getKey() + " " + figure.getValue())
                        .collect(joining(", ")));
    }

    private static List<List<String>> rowsOf(JsonNode status) {
        var rows = new ArrayList<List<String>>();
        rows.add(List.of("NAME", "BANK", "ROLE", "HEIGHT", "LAG", "BUILD", "RULES", "STATE"));
        for (JsonNode node : status.path("nodes")) {
            rows.add(List.of(
                    text(node, "name"),
                    text(node, "bank"),
                    text(node, "role"),
                    text(node, "height"),
                    text(node, "lag"),
                    text(node, "build"),
                    text(node, "rules_known"),
                    stateOf(node)));
        }
        for (JsonNode gateway : status.path("gateways")) {
            String state = gateway.path("serving").asBoolean()
                    ? "up"
                    : isUp(gateway) ? "up, not serving: " + text(gateway, "problem") : down(gateway);
            rows.add(List.of(
                    text(gateway, "name"),
                    "",
                    "gateway",
                    "",
                    "",
                    text(gateway, "build"),
                    text(gateway, "rules_known"),
                    state));
        }
        return rows;
    }

    private static void printAligned(List<List<String>> rows, PrintWriter out) {
        IntUnaryOperator width = column ->
                rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
        String format = "%%-%ds  %%-%ds  %%-%ds  %%%ds  %%%ds  %%-%ds  %%%ds  %%s"
                .formatted(IntStream.range(0, 7).map(width).boxed().toArray());
        rows.forEach(row -> out.println(format.formatted(row.toArray())));
    }

    private static String stateOf(JsonNode node) {
        if (!isUp(node)) return down(node);
        if (node.hasNonNull("stalled")) return "up, " + text(node.path("stalled"), "reason");
        return node.path("fenced").asBoolean(false) ? "up, fenced" : "up";
    }

    private static String down(JsonNode process) {
        return process.has("stopped") ? "DOWN: " + text(process, "stopped") : "DOWN";
    }

    private static boolean isUp(JsonNode process) {
        return process.path("up").asBoolean();
    }

    private static String listed(JsonNode names) {
        return names.valueStream().map(JsonNode::asString).collect(joining(", "));
    }

    private static String text(JsonNode object, String field) {
        return object.hasNonNull(field) ? object.get(field).asString() : "-";
    }
}
