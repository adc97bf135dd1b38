package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Plots.assertServes;
import static meridian.testkit.scenario.Plots.isVote;
import static meridian.testkit.scenario.Plots.statementsOf;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Faults of signing and restart that other ledgers have shipped. The checker fails any of these at once if an honest
/// key forms an offence, or a node is fenced without cause.
class SigningAndRestartTest {
    @Test
    void aNotarizationThatArrivesAfterTheTimeoutGetsNoFinalizeEvenAfterARestart() {
        var consortium = Simulation.withSeed(1).start();
        // Doubts from the uneven start lapse first, so that only one member leaves the view.
        consortium.runFor(ofSeconds(1));
        SimNode late = consortium.voters().getLast();
        List<Statement> signed = statementsOf(consortium, late);
        var notarizations = consortium.network().hold(sent -> sent.isTo(late) && isVote(sent, Vote.Kind.NOTARIZE));
        var doubts = consortium.network().spreadDoubt(sent -> sent.isTo(late));
        consortium.startTraffic(50);
        consortium.await("its NULLIFY", () -> signed.stream().anyMatch(Nullify.class::isInstance));
        doubts.end();
        consortium.runFor(ofMillis(300));
        // Its witness may pass on a vote from before the NULLIFY, which is no new signature.
        List<Statement> earlierVotes =
                signed.stream().takeWhile(said -> !(said instanceof Nullify)).toList();
        signed.clear();

        notarizations.end();
        consortium.runFor(ofSeconds(1));
        late.restart();
        consortium.runFor(ofSeconds(2));

        assertEquals(1, consortium.view());
        signed.removeAll(earlierVotes);
        assertFalse(signed.stream().anyMatch(said -> said instanceof Vote vote && vote.height() > lockHeight(signed)));
        consortium.leader().kill();
        assertServes(consortium);
    }

    @Test
    void fiveMembersThatEachSyncedANullifyThatNobodyReceivedResume() {
        var consortium = Simulation.withSeed(2).cores(7).start();
        List<SimNode> five = consortium.voters().subList(1, 6);
        var signed = five.stream().map(node -> statementsOf(consortium, node)).toList();
        var lost = consortium.network().drop(sent -> sent.carries(Nullified.class));
        consortium.voters().getFirst().kill();
        consortium.leader().kill();
        consortium.await(
                "five NULLIFYs",
                () -> signed.stream().allMatch(each -> each.stream().anyMatch(Nullify.class::isInstance)));

        five.forEach(Host::cutPower);
        lost.end();
        five.forEach(Host::start);

        assertServes(consortium);
    }

    @Test
    void anOldCertificateAmongNewerVotesNeverTakesARestartedMemberBack() {
        var consortium = Simulation.withSeed(3).start();
        SimNode node = consortium.node("core-4");
        var old = new ArrayList<Message>();
        consortium.network().tap((_, message) -> {
            if (message instanceof ViewEnded && old.isEmpty()) old.add(message);
        });
        consortium
                .network()
                .alter(sent -> sent.isTo(node) && Plots.isHeartbeat(sent) && !old.isEmpty()
                        ? List.of(sent.message(), old.getFirst())
                        : List.of(sent.message()));
        consortium.network().spreadDoubt(sent -> Plots.isHeartbeat(sent));
        List<Statement> signed = statementsOf(consortium, node);

        for (int changes = 0; changes < 20; changes++) {
            consortium.await("it to vote", node::isVoting);
            node.dieAfterDiskChanges(changes, true);
            consortium.await("its death", () -> !node.isUp());
            long viewBefore = signed.stream()
                    .mapToLong(SigningAndRestartTest::viewOf)
                    .max()
                    .orElse(0);
            node.start();
            consortium.await("it to vote again", node::isVoting);
            assertTrue(requireNonNull(node.replica().orderingReport().term()).view() >= viewBefore);
        }
        assertTrue(consortium.view() > 20);
    }

    @Test
    void aMembersOwnLosingVoteDoesNotOverrideTheFinalizedBlock() {
        var consortium = Simulation.withSeed(4).cores(7).start();
        SimNode leader = consortium.leader();
        SimNode loser = consortium.voters().getLast();
        consortium.network().drop(sent -> sent.isFrom(leader) && sent.carries(Proposal.class) && !sent.isTo(loser));
        consortium.runFor(ofMillis(20));
        List<Statement> signed = statementsOf(consortium, loser);
        var payment = consortium.bank(0).account(0).pay(consortium.bank(1).account(1), 5);
        consortium.await("its vote", () -> !signed.isEmpty());
        var losing = (Vote) signed.getFirst();
        loser.cutPower();
        leader.kill();
        consortium.awaitCertificate(payment);

        loser.start();
        consortium.voters().getFirst().kill();
        assertServes(consortium);

        assertNotEquals(
                losing.block(), consortium.chain().commitAt(losing.height()).block());
        consortium.awaitCaughtUp(loser);
    }

    @Test
    void aWipedMemberThatCrashesWhileItSyncsStaysFenced() {
        var consortium = Simulation.withSeed(5).start();
        consortium.startTraffic(50);
        consortium.runFor(ofSeconds(1));
        SimNode node = consortium.voters().getFirst();
        var oldKey = consortium.roster().requireNode(node.name()).votingKey();
        node.wipe();

        for (int changes = 0; changes < 60; changes += 3) {
            node.dieAfterDiskChanges(changes, changes % 2 == 0);
            node.start();
            consortium.await("its death", () -> {
                assertNotEquals(oldKey, node.replica().orderingReport().votingKey());
                return !node.isUp();
            });
        }
        node.start();

        consortium.await("it to vote with a fresh key", node::isVoting);
        assertTrue(node.holdsKeyInForce());
    }

    @Test
    void aMemberThatTheQuorumNeedsSurvivesPowerLossBetweenAnyTwoWrites() {
        var consortium = Simulation.withSeed(6).start();
        consortium.node("core-4").kill();
        var traffic = consortium.startTraffic(40);
        for (int changes = 0; changes < 36; changes++) {
            SimNode node = consortium.node("core-" + (1 + changes % 3));
            node.dieAfterDiskChanges(changes, true);
            consortium.await("its death", () -> !node.isUp());
            node.start();
            assertServes(consortium);
        }
        traffic.stop();
        consortium.within(Plots.PROMISED).awaitAnswers(traffic.pending());
    }

    @Test
    void nothingCertifiedIsLostWhenEveryMachineDropsItsUnsyncedWritesAtOnce() {
        var consortium = Simulation.withSeed(7).standbys(1).sites(3).start();
        var bank = consortium.bank(0);
        consortium.startTraffic(30);
        var certified = new ArrayList<Payment>();
        for (int round = 0; round < 8; round++) {
            certified.add(consortium.awaitCertificate(bank.account(0).pay(bank.account(7), 1)));
            consortium.hosts().forEach(Host::kill);
            consortium.nodes().forEach(node -> node.disk().loseAllUnsynced());
            bank.gateway().wipe();
            consortium.startAll();
            assertServes(consortium);
        }

        for (Payment payment : certified) {
            var found = bank.awaitRead(
                    gateway -> gateway.receipt(payment.operation().id()));
            assertEquals(
                    payment.answer().height(), requireNonNull(found.receipt()).height());
        }
        assertEquals(certified.size(), bank.account(7).certifiedBalance());
    }

    /// In a committee of one, no peer can fill the gap.
    @Test
    void aSnapshotNeverOutlivesTheBlocksBeneathIt() {
        var consortium = Simulation.withSeed(8)
                .cores(1)
                .tuned(tuning -> tuning.with(tuning.follower().withSizes(500, 1, 16 << 10)))
                .start();
        consortium.startTraffic(5);
        for (int round = 0; round < 20; round++) {
            long height = consortium.height();
            consortium.await(
                    "a new snapshot on every node",
                    () -> consortium.nodes().stream()
                            .allMatch(node -> node.replica().follower().snapshots().offers().stream()
                                    .anyMatch(offer -> offer.height() > height)));
            consortium.nodes().forEach(Host::kill);
            consortium.nodes().forEach(node -> node.disk().loseAllUnsynced());
            consortium.startAll();
            assertServes(consortium);
        }

        consortium.requireEveryBlockHeld();
    }

    private static long lockHeight(List<Statement> signed) {
        return signed.stream()
                .filter(Nullify.class::isInstance)
                .mapToLong(said -> ((Nullify) said).lock().height())
                .min()
                .orElseThrow();
    }

    private static long viewOf(Statement statement) {
        return switch (statement) {
            case Vote vote -> vote.view();
            case Nullify nullify -> nullify.view();
            default -> 0;
        };
    }
}
