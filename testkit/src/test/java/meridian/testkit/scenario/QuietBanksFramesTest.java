package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import meridian.protocol.message.ClientMessage;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// Among many banks, a member writes a frame only for a statement that may complete a caller's certificate.
class QuietBanksFramesTest {
    @Test
    void mostCommitsRideWithAnotherFrame() {
        assertEquals(2, framesForEachBatch(0), 0.4);
    }

    @Test
    void withTwoMembersGoneABatchTakesAboutOneFrame() {
        assertEquals(1, framesForEachBatch(2), 0.4);
    }

    private static double framesForEachBatch(int gone) {
        var consortium = Simulation.withSeed(1).cores(7).standbys(0).banks(70).found();
        consortium.startAll();
        for (SimBank bank : consortium.banks()) consortium.await(bank + " to serve", bank.gateway()::isServing);
        consortium.voters().reversed().subList(0, gone).forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        var traffic = new Traffic(consortium, Traffic.Mix.TRANSFERS);
        for (SimBank bank : consortium.banks()) traffic.start(List.of(bank), 20);
        consortium.runFor(ofMillis(200));
        var frames = new HashMap<Class<?>, Integer>();
        consortium.network().meter((message, _) -> frames.merge(message.getClass(), 1, Integer::sum));
        consortium.runFor(ofMillis(500));
        double results = frames.getOrDefault(ClientMessage.Executed.class, 0);
        int announcements = frames.getOrDefault(ClientMessage.Certified.class, 0);
        assertEquals(0, announcements, "certificates sent to banks that have just had COMMITs");
        int batches = frames.getOrDefault(ClientMessage.Submit.class, 0);
        traffic.stop();
        traffic.pending().forEach(consortium::awaitCertificate);
        return results / batches;
    }
}
