package meridian.testkit.load.message;

import java.io.PrintWriter;
import meridian.testkit.load.report.Breakdown;
import meridian.testkit.load.report.Report;
import tools.jackson.databind.JsonNode;

/// The headline figures of a run of messages, as text.
public final class MessageSummary {
    private MessageSummary() {}

    public static void print(JsonNode json, PrintWriter out) {
        printKind("Single payments", json, out);
        if (json.has("lines")) printKind("Lines of files", json.path("lines"), out);
        if (!json.path("troubles").isEmpty()) out.println("Left open or timed out: " + json.path("troubles"));
        Report.printPlain(json, out);
        Breakdown.print(json, out);
        JsonNode gateways = json.path("gateways");
        if (gateways.isObject()) {
            out.printf(
                    "Gateways: %s cores, %s ms of CPU a payment, and %s at the largest bank%n",
                    gateways.path("cores"),
                    gateways.path("cpu_ms_per_payment"),
                    gateways.at("/largest_bank/cpu_ms_per_payment"));
        }
        JsonNode own = json.path("generator");
        out.printf(
                "Generator: %s cores, %s ms of CPU a payment; late by p99 %s ms, at most %s; a connection took p99 %s ms%n",
                own.path("cores"),
                own.path("cpu_ms_per_payment"),
                own.path("late_p99_ms"),
                own.path("late_max_ms"),
                own.path("held_p99_ms"));
        if (own.path("was_late").asBoolean())
            out.println("The generator itself was late, so these waits are too long. Give it more CPU.");
        if (!json.path("tls").asBoolean()) out.println("These gateways have no TLS, so a real one costs more.");
        out.println("Wrong " + (json.path("checked").asBoolean() ? json.path("wrong") : "unknown"));
    }

    private static void printKind(String title, JsonNode json, PrintWriter out) {
        out.printf(
                "%s: offered %,.0f/s for %s s, served %,.0f/s; %,d paid, %,d rejected by the payee, %,d declined%n",
                title,
                json.path("offered").asDouble(),
                json.path("seconds"),
                json.path("certified_per_second").asDouble(),
                json.path("paid").asLong(),
                json.path("rejected_by_payee").asLong(),
                json.path("declined").asLong());
        out.printf(
                "  Wait: p50 %s ms, worst bank's p99 %s ms (%s as %s), longest %s ms%n",
                json.path("p50_ms"),
                json.path("worst_bank_p99_ms"),
                json.path("worst_bank").asString(),
                json.path("worst_bank_as").asString(),
                json.path("max_ms"));
        out.printf(
                "  Timed out %s, of which the payee had answered %s in time; unfinished %s, sent again %s%n",
                json.path("timed_out"),
                json.path("timed_out_though_answered"),
                json.path("unfinished"),
                json.path("retried"));
    }
}
