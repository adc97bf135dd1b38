package meridian.testkit.load.message;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.testkit.load.message.Ending.Kind;
import meridian.testkit.load.message.Script.Range;
import meridian.testkit.load.message.Trace.Fact;
import meridian.testkit.load.report.BankWaits;
import meridian.testkit.load.report.Period;
import meridian.testkit.load.report.Report;
import meridian.testkit.load.report.Waits;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/// The figures of a run's single payments, or of its lines of files.
final class Tally {
    private final Script script;
    private final Trace trace;
    private final Timing timing;
    private final Period period;
    private final long stoppedNanos;
    private final Waits all = new Waits(3);
    private final Waits late = new Waits(2);
    private final Waits held = new Waits(2);
    private final BankWaits payers;
    private final BankWaits payees;
    private final Phases phases = new Phases();
    private final List<Phases> phasesOfPayers;
    private final List<Phases> phasesOfPayees;
    private final List<Waits> timeline;
    private final Map<Kind, Long> endings = new EnumMap<>(Kind.class);

    // Payments that ended in the period, other than by a time-out, whenever they were due.
    private final long[] servedByStep;
    private final long[] sidesServedByBank;

    private long timedOutThoughAnswered;
    private long resends;
    private long unfinishedInWarmup;
    private long timedOutInWarmup;
    private long openOffers;

    /// @param stoppedNanos when the run gave up on what had not ended
    Tally(Script script, Trace trace, Period period, long stoppedNanos) {
        this.script = script;
        this.trace = trace;
        this.period = period;
        this.stoppedNanos = stoppedNanos;
        timing = new Timing(script, trace);
        payers = new BankWaits(script.banks());
        payees = new BankWaits(script.banks());
        phasesOfPayers = Stream.generate(Phases::new).limit(script.banks()).toList();
        phasesOfPayees = Stream.generate(Phases::new).limit(script.banks()).toList();
        timeline = Stream.generate(() -> new Waits(2)).limit(period.steps()).toList();
        servedByStep = new long[period.steps()];
        sidesServedByBank = new long[script.banks()];
    }

    void add(Range payments) {
        for (int payment = payments.first(); payment < payments.end(); ) {
            Range message = script.messageOf(payment);
            long longestThoughtNanos = timing.longestThoughtNanos(message);
            for (; payment < message.end(); payment++) add(payment, longestThoughtNanos);
        }
    }

    private void add(int payment, long longestThoughtNanos) {
        int payer = script.payerOf(payment);
        int payee = script.payeeOf(payment);
        long dueNanos = script.dueNanos(payment);
        boolean isMeasured = period.contains(dueNanos);
        resends += Math.max(0, trace.get(payment, Fact.SENDS) - 1);
        Consumer<Waits> count;
        if (timing.hasEnded(payment)) {
            long waitNanos = timing.waitNanos(payment, longestThoughtNanos);
            count = waits -> waits.addFinished(waitNanos);
            countEnding(payment, payer, payee, isMeasured);
        } else {
            count = waits -> waits.addUnfinished(timing.waitSoFarNanos(payment, stoppedNanos));
            if (!isMeasured) unfinishedInWarmup++;
        }
        if (!isMeasured) return;
        List.of(all, payers.of(payer), payees.of(payee), timeline.get(period.stepOf(dueNanos)))
                .forEach(count);
        late.addFinished(trace.get(payment, Fact.PAYER_LATE) + trace.get(payment, Fact.PAYEE_LATE));
        held.addFinished(trace.get(payment, Fact.HELD));
        if (!timing.hasEveryPhase(payment)) return;
        for (Phases group : List.of(phases, phasesOfPayers.get(payer), phasesOfPayees.get(payee)))
            group.add(trace, payment, dueNanos);
    }

    private void countEnding(int payment, int payer, int payee, boolean isMeasured) {
        Kind kind = Ending.numbered(trace.get(payment, Fact.STATUS)).kind();
        if (isMeasured) endings.merge(kind, 1L, Long::sum);
        if (trace.has(payment, Fact.OFFER_AT) && !trace.has(payment, Fact.OUTCOME)) openOffers++;
        long endNanos = timing.endNanos(payment);
        if (kind == Kind.TIMED_OUT) {
            if (!isMeasured) timedOutInWarmup++;
            else if (timing.wasAnsweredInTime(payment)) timedOutThoughAnswered++;
        } else if (period.contains(endNanos)) {
            servedByStep[period.stepOf(endNanos)]++;
            sidesServedByBank[payer]++;
            sidesServedByBank[payee]++;
        }
    }

    /// A payment that the bank sent and one that it received count as one.
    double servedAt(int bank) {
        return sidesServedByBank[bank] / 2.0;
    }

    long offered() {
        return all.offered();
    }

    Waits late() {
        return late;
    }

    Waits held() {
        return held;
    }

    /// These three include the warm-up.
    long unfinished() {
        return all.unfinished() + unfinishedInWarmup;
    }

    long timedOut() {
        return endings.getOrDefault(Kind.TIMED_OUT, 0L) + timedOutInWarmup;
    }

    long openOffers() {
        return openOffers;
    }

    ObjectNode toJson(List<String> banks) {
        boolean isPayeeWorse = payees.worstP99Ms() > payers.worstP99Ms();
        BankWaits worse = isPayeeWorse ? payees : payers;
        long served = 0;
        for (long some : servedByStep) served += some;
        ObjectNode json = Json.object()
                .put("seconds", period.seconds())
                .put("offered", Report.rounded(all.offered() / period.seconds()))
                .put("certified_per_second", Report.rounded(served / period.seconds()))
                .put("worst_bank_p99_ms", worse.worstP99Ms())
                .put("worst_bank", worse.nameOfWorst(banks))
                .put("worst_bank_as", isPayeeWorse ? "payee" : "payer")
                .put("mean_ms", all.meanMs())
                .put("p999_ms", all.percentileMs(99.9))
                .put("paid", endings.getOrDefault(Kind.PAID, 0L))
                .put("declined", endings.getOrDefault(Kind.DECLINED, 0L))
                .put("rejected_by_payee", endings.getOrDefault(Kind.REJECTED, 0L))
                .put("timed_out", endings.getOrDefault(Kind.TIMED_OUT, 0L))
                .put("timed_out_though_answered", timedOutThoughAnswered)
                .put("timed_out_in_warmup", timedOutInWarmup)
                .put("unfinished_in_warmup", unfinishedInWarmup)
                .put("open_offers", openOffers)
                .put("retried", resends);
        phases.addTo(Report.putWaits(json, all));
        ArrayNode byBank = json.putArray("banks");
        for (int bank = 0; bank < banks.size(); bank++) {
            ObjectNode row = byBank.addObject().put("bank", banks.get(bank));
            row.put("offered", Report.rounded(payers.of(bank).offered() / period.seconds()));
            phasesOfPayers.get(bank).addTo(Report.putWaits(row, payers.of(bank)));
            phasesOfPayees.get(bank).addTo(Report.putWaits(row.putObject("as_payee"), payees.of(bank)));
        }
        ArrayNode points = json.putArray("timeline");
        double stepSeconds = period.stepNanos() / 1e9;
        for (int step = 0; step < timeline.size(); step++) {
            ObjectNode point = points.addObject()
                    .put("at_s", step * period.stepNanos() / 1e9)
                    .put("offered", Report.rounded(timeline.get(step).offered() / stepSeconds))
                    .put("certified_per_second", Report.rounded(servedByStep[step] / stepSeconds));
            Report.putWaits(point, timeline.get(step));
        }
        return json;
    }
}
