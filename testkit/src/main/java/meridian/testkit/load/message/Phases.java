package meridian.testkit.load.message;

import meridian.testkit.load.message.Trace.Fact;
import meridian.testkit.load.report.Waits;
import tools.jackson.databind.node.ObjectNode;

/// The parts of the waits of a group of payments that were paid. The status and the credit travel side by side.
final class Phases {
    private final Waits dueToOffer = new Waits(2);
    private final Waits verdictToStatus = new Waits(2);
    private final Waits verdictToCredit = new Waits(2);

    void add(Trace trace, int payment, long dueNanos) {
        long verdictNanos = trace.get(payment, Fact.VERDICT_AT);
        dueToOffer.addFinished(trace.get(payment, Fact.OFFER_AT) - dueNanos);
        verdictToStatus.addFinished(trace.get(payment, Fact.STATUS_AT) - verdictNanos);
        verdictToCredit.addFinished(trace.get(payment, Fact.OUTCOME_AT) - verdictNanos);
    }

    void addTo(ObjectNode figures) {
        ObjectNode json = figures.putObject("phases");
        put(json.putObject("due_to_offer"), dueToOffer);
        put(json.putObject("verdict_to_status"), verdictToStatus);
        put(json.putObject("verdict_to_credit"), verdictToCredit);
    }

    private static void put(ObjectNode json, Waits waits) {
        json.put("p50_ms", waits.percentileMs(50))
                .put("p90_ms", waits.percentileMs(90))
                .put("p99_ms", waits.percentileMs(99))
                .put("max_ms", waits.maxMs());
    }
}
