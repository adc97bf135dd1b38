package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.stage.Stage;
import meridian.protocol.stage.StageTotals;
import meridian.replica.seat.OrderingReport.TermReport;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// What members and gateways say of the time, on four members in four sites.
class StagesTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).sites(4).banks(4).start();

    @Test
    void aMembersStagesAndOneTripMakeUpTheGatewaysWaitForTheLedger() {
        Traffic traffic = consortium.startTraffic(50);
        consortium.runFor(ofSeconds(2));
        traffic.stop();
        consortium.runFor(ofSeconds(1));

        StageTotals atGateways = consortium.banks().stream()
                .map(bank -> bank.gateway().core().stages())
                .reduce(StageTotals.NONE, StageTotals::plus);
        for (SimNode member : consortium.members()) {
            TermReport term = termOf(member);
            double atMember = Stage.AT_MEMBER.stream()
                    .mapToDouble(term.stages()::meanSecondsIn)
                    .sum();
            double trip = atGateways.meanSecondsIn(Stage.LEDGER) + atGateways.meanSecondsIn(Stage.CONFIRM) - atMember;
            assertTrue(trip > 0 && trip < term.quorumRoundTripNanos() / 1e9, member + " leaves " + trip + " s");
            assertEquals(atGateways.operations(), term.stages().operations());
        }
    }

    @Test
    void onlyTheMembersWithSlowDisksAreLateThoughEveryQuorumWaitsForThem() {
        consortium.startTraffic(20);
        List<SimNode> slow = consortium.members().subList(1, 3);
        slow.forEach(node -> node.disk().slowSyncs(ofMillis(400)));
        consortium.runFor(ofSeconds(6));

        for (SimNode member : consortium.members()) {
            List<String> late = termOf(member).lateness().stream()
                    .filter(seen -> seen.voteMicros() > 20_000)
                    .map(Lateness::member)
                    .toList();
            assertEquals(slow.stream().map(SimNode::name).toList(), late, "as " + member + " sees it");
        }
    }

    private static TermReport termOf(SimNode member) {
        return requireNonNull(member.replica().orderingReport().term());
    }
}
