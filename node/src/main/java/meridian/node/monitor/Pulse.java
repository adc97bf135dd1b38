package meridian.node.monitor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.message.MonitorMessage.Vitals;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;
import meridian.replica.seat.OrderingReport.TermReport;

/// Makes a member's [Vitals] of its last few reports. It takes medians, so that one pause gives nobody a bad name.
final class Pulse {
    private static final int REPORTS = 5;

    private final Deque<TermReport> reports = new ArrayDeque<>();

    Vitals take(TermReport now, long diskWaitMicros) {
        reports.removeIf(report -> report.epoch() != now.epoch());
        reports.add(now);
        if (reports.size() > REPORTS) reports.remove();
        StageTotals lately = now.stages().since(reports.element().stages());
        List<Long> stageMicros = lately.operations() == 0
                ? List.of()
                : Stage.AT_MEMBER.stream()
                        .map(stage -> Math.round(lately.meanSecondsIn(stage) * 1e6))
                        .toList();
        List<Lateness> members = now.lateness().stream()
                .filter(_ -> reports.size() > REPORTS / 2) // Or a term's first moment would be its median.
                .map(member -> Medians.lateness(
                        member.member(),
                        reports.stream().map(TermReport::lateness).toList()))
                .toList();
        return new Vitals(Medians.of(reports, TermReport::syncNanos) / 1000, diskWaitMicros, stageMicros, members);
    }
}
