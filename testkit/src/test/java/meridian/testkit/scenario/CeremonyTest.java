package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Status;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Address;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Backing;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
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

    /// Block logs are otherwise synced only every 200 ms.
    @Test
    void aLedgerCanBeRestartedJustAfterItsFirstPayment() {
        Consortium young = Simulation.withSeed(1).found();
        young.startAll();
        SimBank bank = young.bank(0);
        young.awaitCertificate(bank.account(0).pay(bank.account(1), 1));
        young.runFor(ofMillis(30));
        loseTwoDisksInAPowerCut(young);

        assertTrue(new Ceremony(young, young.newDice()).hold());

        young.awaitService();
    }

    @Test
    void soCanOneWhoseFirstBlockNoNodeHasSynced() {
        Consortium young = Simulation.withSeed(1).found();
        young.startAll();
        young.await("the first certificate", () -> young.height() > 0);
        loseTwoDisksInAPowerCut(young);
        var ceremony = new Ceremony(young, young.newDice());

        assertTrue(ceremony.hold());
        young.awaitService();
    }

    private static void loseTwoDisksInAPowerCut(Consortium young) {
        young.hosts().forEach(Host::kill);
        young.nodes().forEach(node -> node.disk().loseAllUnsynced());
        young.members().subList(0, 2).forEach(SimNode::wipe);
    }

    /// As with the signing records of release 1.0.0, which hold no proofs. A COMMIT leaves before it is recorded.
    @Test
    void whatMembersHadDecidedIsKeptThoughNoReportCanProveIt() {
        consortium.runFor(ofSeconds(1));
        consortium.nodes().forEach(node -> node.holdUp("storage", ofSeconds(5)));
        var transfer = new Operation.Transfer(alice.bank().newId(), alice.id(), bob.id(), 60);
        var answer = alice.bank().gateway().submit(transfer, null, Await.COMMIT, ofSeconds(1));
        consortium.await("its COMMIT certificate", answer::isDone);
        assertTrue(answer.join().isApplied());

        restartAfterAPowerLoss(whole -> new Report(
                whole.bank(), whole.timeMillis(), whole.certificate(), whole.tail(), Backing.NONE, whole.offers()));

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
    void banksThatLostTheirVoteInTheLastBlocksAreNamedAndCompleteTheCeremony() {
        Consortium six = Simulation.withSeed(1).banks(6).start();
        six.runFor(ofSeconds(1));
        six.nodes().forEach(node -> node.holdUp("storage", ofSeconds(5)));
        for (String bank : List.of("B05", "B06")) {
            Plots.enact(
                    six,
                    six.leader(),
                    new Change.SetClass(bank, false),
                    six.roster().governors());
            six.await("a participant", () -> !six.roster().requireBank(bank).governs());
        }
        six.runFor(ofMillis(100));
        six.hosts().forEach(Host::cutPower);
        six.voters().subList(0, 2).forEach(SimNode::wipe);
        var ceremony = new Ceremony(six, six.newDice());

        assertTrue(ceremony.hold());

        assertEquals(6, ceremony.plan().reports().size());
        assertEquals(4, six.roster().governors().size());
        assertServes(six);
    }

    @Test
    void aGatewayThatRunsThroughTheCeremonyNeverCallsAKeptOutcomeUnknown() {
        Consortium five = Simulation.withSeed(1).banks(5).start();
        SimBank participant = five.bank(4);
        Plots.enact(
                five,
                five.leader(),
                new Change.SetClass("B05", false),
                five.roster().governors());
        participant.waitFor(Await.COMMIT);
        Payment paid =
                five.awaitCertificate(participant.account(0).pay(five.bank(0).account(1), 60));
        five.runFor(ofSeconds(1));
        five.nodes().forEach(Host::kill);
        five.voters().subList(0, 2).forEach(SimNode::wipe);
        assertTrue(new Ceremony(five, five.newDice()).hold());
        var gateway = participant.gateway();
        var onlyTheRestart =
                five.network().drop(sent -> sent.isTo(gateway) && !sent.carries(ClientMessage.Epochs.class));
        five.await("news of the restart", () -> gateway.core().status().state() == GatewayState.OPENING);

        var resent = gateway.submit(paid.operation(), null, ofSeconds(5));
        five.await("an answer", resent::isDone);
        assertEquals(Status.PENDING, resent.join().status());

        onlyTheRestart.end();
        five.awaitService();
        var again = gateway.submit(paid.operation(), null, ofSeconds(5));
        five.await("the outcome", again::isDone);
        assertEquals(Status.APPLIED, again.join().status());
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
        String resting = consortium.voters().getLast().name();
        enactWithNoCertificate(new Change.RestNode(resting, true));

        restartAfterAPowerLoss();

        assertFalse(consortium.roster().isSeated(resting));
    }

    /// A bank that has no copy of the ledger takes its nodes' keys and addresses from there.
    @Test
    void aPlanProvesTheRosterAfterItsUncertifiedBlocks() {
        String node = consortium.voters().getLast().name();
        var address = new Address(node, 77);
        enactWithNoCertificate(new Change.MoveNode(node, address));

        Plan plan = restartAfterAPowerLoss();

        Finding.Members ending = requireNonNull(plan.ending());
        assertEquals(address, ending.roster().requireNode(node).address());
        assertNotEquals(address, plan.banks().roster().requireNode(node).address());
        var stale = new Finding.Members(
                plan.banks().roster(), plan.banks().recordsHash(), plan.banks().state());
        var mixed = new Finding.Members(stale.roster(), ending.records(), ending.summary());
        var founding = EpochChain.of(consortium.genesis(), consortium.domain().scheme());
        for (Finding.Members other : Arrays.asList(stale, mixed, null)) {
            var forged = new Plan(plan.handovers(), plan.banks(), plan.reports(), plan.order(), plan.dropped(), other);
            assertThrows(MalformedException.class, () -> forged.check(founding));
        }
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

    private void enactWithNoCertificate(Change change) {
        consortium.runFor(ofSeconds(1));
        consortium
                .network()
                .drop(sent ->
                        sent.message().statements().stream().anyMatch(signed -> signed.statement() instanceof Commit));
        Plots.enact(consortium, consortium.leader(), change, consortium.roster().banks());
        consortium.runFor(ofMillis(50));
        consortium.hosts().forEach(Host::kill);
        consortium.network().heal();
    }

    private Plan restartAfterAPowerLoss() {
        return restartAfterAPowerLoss(UnaryOperator.identity());
    }

    private Plan restartAfterAPowerLoss(UnaryOperator<Report> retold) {
        consortium.hosts().forEach(Host::kill);
        consortium.nodes().forEach(node -> node.disk().loseAllUnsynced());
        lost.forEach(SimNode::wipe);
        var ceremony = new Ceremony(consortium, consortium.newDice()).reporting(retold);
        assertTrue(ceremony.hold());
        assertServes(consortium);
        return ceremony.plan();
    }
}
