package meridian.testkit.evidence;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.EvidenceMessage.ResultDigest;
import meridian.protocol.vote.Commit;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What the evidence lane carries for one gateway at a swap, it carries for a thousand at the same moment.
class SwapReportsTest {
    @Test
    void aNewcomerGetsNoOldDigestsAndAGatewayNoCopyOfTheHandover() {
        Consortium consortium = Simulation.withSeed(104).cores(4).standbys(1).start();
        SimGateway gateway = consortium.bank(0).gateway();
        SimNode newcomer = consortium.node("standby-1");
        consortium.runFor(ofSeconds(5));
        long heightBefore = gateway.core().status().height();
        var sent = new ArrayList<Report>();
        var received = new ArrayList<Report>();
        consortium.network().watch(envelope -> {
            if (!(envelope.message() instanceof Report report)) return;
            if (envelope.isFrom(gateway) && envelope.isTo(newcomer)) sent.add(report);
            if (envelope.isTo(gateway)) received.add(report);
        });

        consortium.members().getLast().kill();
        consortium.awaitNextCommittee();
        consortium.runFor(ofSeconds(6));

        long lowest = sent.stream()
                .flatMap(report -> report.results().stream())
                .mapToLong(ResultDigest::height)
                .min()
                .orElseThrow();
        assertAll(
                () -> assertTrue(lowest > heightBefore, "a digest of height " + lowest),
                () -> assertEquals(0, endsIn(received)),
                () -> assertTrue(endsIn(sent) >= 3 && endsIn(sent) <= 4, endsIn(sent) + " COMMITs"));
    }

    private static long endsIn(List<Report> reports) {
        return reports.stream()
                .flatMap(report -> report.strays().stream())
                .filter(stray -> stray.statement() instanceof Commit commit && commit.endsEpoch())
                .count();
    }
}
