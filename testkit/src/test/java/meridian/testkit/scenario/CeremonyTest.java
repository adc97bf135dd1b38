package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.vote.Commit;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;

/// Two of four members lose their disks at the worst moment, and the banks restart the ledger.
class CeremonyTest {
    private final Consortium consortium = Simulation.withSeed(1).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final List<SimNode> lost = consortium.voters().subList(0, 2);

    @Test
    void aCertificateThatOnlyTheGatewayHeldSurvivesAPowerLossEverywhere() {
        consortium.runFor(ofSeconds(1));
        consortium.awaitCertificate(alice.pay(bob, 60));

        restartAfterAPowerLoss();

        assertEquals(60, bob.certifiedBalance());
    }

    /// No COMMIT of the swap reaches anyone, so the members go on to finalize blocks beyond it, which are void.
    @Test
    void aSwapThatWasNeverCertifiedIsKeptAndTheBlocksBeyondItAreNot() {
        consortium
                .network()
                .drop(sent -> sent.message().statements().stream()
                        .anyMatch(signed -> signed.statement() instanceof Commit commit && commit.endsEpoch()));
        var resting = new Change.RestNode(lost.getFirst().name(), true);
        Plots.enact(
                consortium, consortium.leader(), resting, consortium.roster().banks());
        consortium.await("the swap is final", () -> consortium.committee().epoch() > 1);
        Payment late = alice.pay(bob, 60);
        consortium.runFor(ofMillis(100));
        consortium.network().heal();

        restartAfterAPowerLoss();

        assertEquals(3, consortium.committee().epoch());
        consortium.awaitCertificate(late);
        assertEquals(60, bob.certifiedBalance());
    }

    @Test
    void aSwapWhoseHandoverOnlyTheSigningRecordsHeldIsKept() {
        consortium.runFor(ofSeconds(1));
        consortium.nodes().forEach(node -> node.holdUp("storage", ofSeconds(5)));
        consortium.awaitCertificate(alice.pay(bob, 60));
        var resting = new Change.RestNode(lost.getFirst().name(), true);
        Plots.enact(
                consortium, consortium.leader(), resting, consortium.roster().banks());
        consortium.await("the swap is final", () -> consortium.committee().epoch() > 1);
        consortium.runFor(ofMillis(100));

        restartAfterAPowerLoss();

        assertEquals(3, consortium.committee().epoch());
        assertEquals(60, bob.certifiedBalance());
    }

    @Test
    void aMemberThatAnUncertifiedActHasRestedGetsNoSeat() {
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(sent ->
                        sent.message().statements().stream().anyMatch(signed -> signed.statement() instanceof Commit));
        String resting = consortium.voters().getLast().name();
        Plots.enact(
                consortium,
                consortium.leader(),
                new Change.RestNode(resting, true),
                consortium.roster().banks());
        consortium.runFor(ofMillis(50));
        consortium.hosts().forEach(Host::kill);
        consortium.network().heal();

        restartAfterAPowerLoss();

        assertFalse(consortium.roster().isSeated(resting));
    }

    /// Only the ledger can end a rest, and it has stopped.
    @Test
    void aRestingMemberIsSeatedWhereTheCommitteeNeedsIt() {
        Consortium four = Simulation.withSeed(1).standbys(0).banks(4).start();
        four.runFor(ofSeconds(1));
        String resting = four.voters().getLast().name();
        Plots.enact(
                four,
                four.leader(),
                new Change.RestNode(resting, true),
                four.roster().banks());
        four.runFor(ofSeconds(1));
        assertTrue(four.roster().requireNode(resting).resting());
        four.hosts().forEach(Host::kill);
        four.members().subList(0, 2).forEach(SimNode::wipe);

        assertTrue(new Ceremony(four, four.newDice()).hold());

        four.awaitService();
        assertTrue(four.roster().isSeated(resting));
        assertFalse(four.roster().requireNode(resting).resting());
    }

    private void restartAfterAPowerLoss() {
        consortium.hosts().forEach(Host::kill);
        consortium.nodes().forEach(node -> node.disk().loseAllUnsynced());
        lost.forEach(SimNode::wipe);
        assertTrue(new Ceremony(consortium, consortium.newDice()).hold());
        assertServes(consortium);
    }
}
