package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;

import meridian.client.GatewayState;
import meridian.replica.follower.FollowerSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Service resumes in time with the spacing of snapshots that real processes have.
class BlackoutTest {
    /// A small block takes about a kilobyte.
    private static final long NANOS_PER_STORED_BYTE = 5000;

    private static final long USUAL_WORK = FollowerSettings.defaults().snapshotWork();

    @Test
    void membersThatShareCoresResumeWithinTenSecondsOfABlackout() {
        Plots.assertServes(afterABlackout(USUAL_WORK, 20));
    }

    /// Twelve times the setting gives a small ledger the unit of work that 15 million accounts have, though not
    /// their count of blocks.
    @Test
    void soDoThoseOfALargeLedger() {
        Plots.assertServes(afterABlackout(12 * USUAL_WORK, 20));
    }

    @Test
    void alsoJustBeforeTheirNextSnapshotIsWritten() {
        Plots.assertServes(afterABlackout(12 * USUAL_WORK, 24));
    }

    @Test
    void aLargeLedgerHasASnapshotFromItsFirstSeconds() {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .idleAccounts(1_300_000)
                .tuned(tuning -> tuning.with(tuning.follower()
                        .withSizes(USUAL_WORK, FollowerSettings.defaults().chunkLevel(), 16 << 10)))
                .start();
        Plots.assertServes(consortium);
        var deadline = consortium.within(Plots.PROMISED);
        for (var member : consortium.members()) {
            deadline.await(
                    member + " to have a snapshot",
                    () -> !member.replica().follower().snapshots().offers().isEmpty());
        }

        consortium.members().forEach(Host::cutPower);
        consortium.members().forEach(Host::start);

        Plots.assertServes(consortium);
    }

    /// Without one it restarts from its genesis, which is far slower with many accounts. That time is not simulated.
    @Test
    void aYoungLedgerHasASnapshotToRestartFrom() {
        Consortium consortium = withSnapshotsEvery(USUAL_WORK);
        Plots.assertServes(consortium);
        consortium.runFor(Plots.PROMISED);

        var snapshots = consortium.leader().replica().follower().snapshots().offers();
        assertFalse(snapshots.isEmpty(), "it has no snapshot");
    }

    /// The quorum forms at each point of an opener's rounds of questions, and two members stay without a state.
    @ParameterizedTest
    @ValueSource(ints = {1, 700, 1400, 2100, 2800, 3500, 4200, 4900, 5600, 6300, 7000, 7700})
    void anOpenerDoesNotWaitForMembersThatHaveNoStateYet(int quorumAfterMillis) {
        Consortium consortium =
                Simulation.withSeed(quorumAfterMillis).cores(7).banks(7).start();
        var traffic = consortium.startTraffic(100);
        consortium.runFor(ofSeconds(2));
        traffic.stop();
        var members = consortium.members();
        consortium.hosts().forEach(Host::cutPower);

        for (int seat = 0; seat < members.size(); seat++) {
            members.get(seat).start();
            members.get(seat).holdUp("snapshot", seat < 5 ? ofMillis(quorumAfterMillis) : ofSeconds(60));
        }
        consortium.banks().forEach(bank -> bank.gateway().start());
        consortium.runFor(ofMillis(quorumAfterMillis));

        var deadline = consortium.within(ofSeconds(2));
        consortium.banks().stream()
                .map(bank -> bank.account(0).pay(bank.account(1), 1))
                .toList()
                .forEach(deadline::awaitCertificate);
    }

    /// Members first finalize what their journals hold, so an opening follows on batches that its gateway must fetch.
    /// It may first have to wait for the end of one question that it asked in the outage.
    @ParameterizedTest
    @ValueSource(ints = {3000, 3300, 3600, 3900, 4200, 4500, 6000, 6300, 6600, 7000})
    void theFailuresOfTheOutageDoNotDelayAnOpener(int quorumAfterMillis) {
        Consortium consortium =
                Simulation.withSeed(quorumAfterMillis).cores(4).banks(7).start();
        var traffic = consortium.startTraffic(5000);
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::cutPower);
        traffic.stop();

        consortium.hosts().forEach(Host::start);
        consortium.members().subList(0, 2).forEach(member -> member.holdUp("snapshot", ofMillis(quorumAfterMillis)));
        consortium.runFor(ofMillis(quorumAfterMillis));
        long before = consortium.height();
        consortium.within(Plots.PROMISED).await("new blocks", () -> consortium.height() > before);

        consortium
                .within(ofMillis(400))
                .await(
                        "every gateway to write",
                        () -> consortium.banks().stream()
                                .allMatch(bank -> bank.gateway().core().status().state() == GatewayState.WRITING));
    }

    /// A cold process with many banks reads what the members send this late.
    @ParameterizedTest
    @ValueSource(ints = {300, 600, 900})
    void aGatewayOpensThoughItHearsEveryMemberLate(int lateMillis) {
        Consortium consortium = Simulation.withSeed(1).cores(4).banks(2).start();
        consortium.runFor(ofSeconds(2));
        var bank = consortium.banks().getFirst();
        consortium.hosts().forEach(Host::cutPower);

        consortium.network().delay(sent -> sent.isTo(bank.gateway()), ofMillis(lateMillis));
        consortium.hosts().forEach(Host::start);

        consortium
                .within(Plots.PROMISED)
                .await(
                        "its gateway to write",
                        () -> bank.gateway().core().status().state() == GatewayState.WRITING);
    }

    /// On twelve shared cores, cold members took about 5 ms to replay each small block.
    private static Consortium afterABlackout(long snapshotWork, int afterSeconds) {
        Consortium consortium = withSnapshotsEvery(snapshotWork);
        var traffic = consortium.startTraffic(100);
        consortium.runFor(ofSeconds(afterSeconds));
        traffic.stop();
        consortium.members().forEach(Host::cutPower);

        var cold = new Costs(0, 0, 0, 0, 0, NANOS_PER_STORED_BYTE, 0);
        consortium.members().forEach(member -> member.limitCores(1, cold));
        consortium.members().forEach(Host::start);
        return consortium;
    }

    private static Consortium withSnapshotsEvery(long snapshotWork) {
        return Simulation.withSeed(1)
                .cores(4)
                .banks(2)
                .tuned(tuning -> tuning.with(tuning.follower().withSizes(snapshotWork, 1, 16 << 10)))
                .start();
    }
}
