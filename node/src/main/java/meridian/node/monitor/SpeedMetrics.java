package meridian.node.monitor;

import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import meridian.protocol.json.Json;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.message.MonitorMessage.Vitals;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;
import meridian.replica.seat.OrderingReport;
import meridian.server.metrics.Metrics;

/// The metrics that say where the time goes. Call [#update] before each scrape.
final class SpeedMetrics {
    private final MultiGauge voteLateness;
    private final MultiGauge commitLateness;
    private final MultiGauge roundTrips;
    private final MultiGauge slow;
    private StageTotals stages = StageTotals.NONE;
    private Map<Doubt, Long> viewChanges = Map.of();

    SpeedMetrics(Metrics metrics) {
        metrics.stages("stage", Stage.AT_MEMBER, Tags.empty(), () -> stages);
        for (Doubt cause : Doubt.values()) {
            metrics.counter(
                    "view.changes",
                    "Views that ended while this node voted",
                    Tags.of("cause", Json.nameOf(cause)),
                    () -> viewChanges.getOrDefault(cause, 0L));
        }
        metrics.counter(
                "views.skipped",
                "Views that ended while this node voted, for any cause",
                Tags.empty(),
                () -> viewChanges.values().stream().mapToLong(Long::longValue).sum());
        voteLateness = metrics.gauges("member.vote.lateness.seconds", "Of its NOTARIZE, beyond the round trip");
        commitLateness = metrics.gauges("member.commit.lateness.seconds", "Of its COMMIT, beyond the round trip");
        roundTrips = metrics.gauges("member.round.trip.seconds", "From heartbeats");
        slow = metrics.gauges("member.slow", "1 while the members' vitals show it to be slow");
    }

    void update(Observation seen) {
        OrderingReport.TermReport term = seen.ordering().term();
        if (term != null) stages = term.stages();
        viewChanges = seen.ordering().viewChanges();
        Vitals own = seen.speed().vitals().get(seen.name());
        List<Lateness> members = own == null ? List.of() : own.members();
        if (members.isEmpty() && term != null) members = term.lateness();
        show(voteLateness, members, Lateness::voteMicros);
        show(commitLateness, members, Lateness::commitMicros);
        show(roundTrips, members, Lateness::roundTripMicros);
        List<Speed.Slow> findings = seen.speed().findings();
        slow.register(
                members.stream()
                        .map(member ->
                                row(member, findings.stream().anyMatch(one -> one.names(member.member())) ? 1 : 0))
                        .toList(),
                true);
    }

    private static void show(MultiGauge gauge, List<Lateness> members, ToLongFunction<Lateness> micros) {
        gauge.register(
                members.stream()
                        .map(member -> row(member, micros.applyAsLong(member) / 1e6))
                        .toList(),
                true);
    }

    private static MultiGauge.Row<Number> row(Lateness member, double value) {
        return MultiGauge.Row.of(Tags.of("member", member.member()), value);
    }
}
