package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletionException;
import meridian.replica.port.Disk;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.replica.restart.StoppedReplica;
import meridian.replica.storage.BlockLog;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A ceremony's commands run with no peers, which would otherwise give a node the handovers that it has lost.
class DamagedHandoversTest extends SevenBanks {
    @BeforeEach
    void itsSnapshotIsOfTheSecondEpoch() {
        absent.getLast().kill();
        consortium.awaitNextCommittee();
        consortium.runFor(ofSeconds(1));
        honest.kill();
        empty("snapshots");
        honest.start();
        consortium.runFor(ofSeconds(3));
        honest.replica().follower().ensureSnapshot();
        consortium.runFor(ofSeconds(3));
        // So that it has the newest block.
        consortium.hosts().stream().filter(host -> !host.equals(honest)).forEach(Host::kill);
        consortium.runFor(ofSeconds(1));
        honest.kill();
        assertFalse(snapshots().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsBankSignsAndFinishesAndItKeepsItsSnapshot(boolean isUnreadable) {
        Plan plan = plan(honest, reports());
        List<String> before = snapshots();
        spoilHandovers(isUnreadable);

        honest.whileStopped(stopped -> confirmed(stopped, plan));
        assertEquals(before, snapshots());

        consortium.checker().restarted(finish(honest, plan, approvalsOf(plan, present)));
        consortium.startAll();
        consortium.awaitService();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsBankPlansFromTheCertificatesInItsBlocks(boolean isUnreadable) {
        List<Report.Signed> reports = reports();
        Plan sound = plan(honest, reports);
        List<String> before = snapshots();
        spoilHandovers(isUnreadable);

        assertEquals(sound.order(), plan(honest, reports).order());
        assertEquals(before, snapshots());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutThoseBlocksItSaysSoAtOnceAndTakesThemFromAnothersPlan(boolean isUnreadable) {
        List<Report.Signed> reports = reports();
        Plan plan = plan(honest, reports);
        List<String> before = snapshots();
        spoilHandovers(isUnreadable);
        BlockLog.FOLDERS.forEach(this::empty);

        var refusal = assertThrows(CompletionException.class, () -> plan(honest, reports));
        assertTrue(String.valueOf(refusal.getMessage()).contains("handovers"), refusal.getMessage());

        long epoch = honest.whileStopped(
                stopped -> rehearsal(stopped, plan).roster().committee().epoch());
        assertEquals(2, epoch);
        assertEquals(before, snapshots());
    }

    private List<Report.Signed> reports() {
        consortium.nodes().forEach(SimNode::expectFence);
        return consortium.nodes().stream()
                .map(node -> signed(report(node, StoppedReplica::replaceVotingKey)))
                .toList();
    }

    private void spoilHandovers(boolean isUnreadable) {
        Disk folder = honest.disk().disk().folder("epochs");
        for (String name : folder.list()) {
            try (var file = folder.open(name)) {
                if (isUnreadable) honest.disk().spoilLastSector("epochs/" + name);
                else file.write(Math.max(0, file.size() - 64), ByteBuffer.allocate(64));
            }
        }
    }

    private void empty(String name) {
        Disk folder = honest.disk().disk().folder(name);
        folder.list().forEach(folder::delete);
    }

    private List<String> snapshots() {
        return honest.disk().disk().folder("snapshots").list();
    }
}
