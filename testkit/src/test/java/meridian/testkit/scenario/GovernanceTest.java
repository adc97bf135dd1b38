package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.roster.Bank;
import meridian.replica.membership.RulesVersion;
import meridian.replica.storage.StorageSettings.Retention;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// Banks change their keys and the consortium changes its rules while payments flow.
class GovernanceTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(7).standbys(1).start();

    @Test
    void aPaymentKeyIsRotatedUnderLoadWithAMemberDownAndNothingIsLost() {
        var traffic = consortium.startTraffic(50);
        consortium.voters().getFirst().kill();
        Bank bank = consortium.roster().bank(0);
        Signer fresh = consortium.domain().scheme().signer(BankSecrets.newSeed(new Random(1)));

        enact(
                new Change.AddKey(
                        bank.name(), Change.KeyKind.PAYMENT, ProvenKey.of(fresh, bank.name(), consortium.domain())),
                List.of(bank));
        var switched = consortium.bank(0).gateway().core().usePaymentKey(fresh, ofSeconds(5));
        consortium.await("the gateway signs with the new key", switched::isDone);
        assertFalse(switched.isCompletedExceptionally());
        enact(new Change.RevokeKey(bank.name(), bank.paymentKeys().getFirst()), List.of(bank));
        consortium.runFor(ofSeconds(1));
        traffic.stop();
        consortium.runFor(ofSeconds(1));

        assertTrue(traffic.paymentsOf(consortium.bank(0)).stream().allMatch(Payment::isCertified));
    }

    @Test
    void aWipedNodeCatchesUpFromArchivesWhoseIdentityKeysHaveAllChanged() {
        SimNode wiped = consortium.node("standby-1");
        for (SimNode node : consortium.nodes()) {
            Signer fresh = consortium.keyring().newKey(consortium.newDice());
            Bank bank = consortium
                    .roster()
                    .bank(consortium.roster().requireNode(node.name()).bank());
            enact(
                    new Change.ReplaceNodeKey(node.name(), ProvenKey.of(fresh, node.name(), consortium.domain())),
                    List.of(bank));
            node.configure(node.settings().withStorage(node.settings().storage().withRetention(Retention.ARCHIVE, 0)));
            node.useIdentityKey(fresh.key());
            consortium.awaitCaughtUp(node);
        }
        consortium.runFor(ofSeconds(3));

        wiped.wipe();
        wiped.start();

        consortium.within(ofSeconds(5)).awaitCaughtUp(wiped);
    }

    @Test
    void aKeyThatWasJustAddedIsTakenThoughTheNodeThatIsAskedIsBehind() {
        Bank bank = consortium.roster().bank(0);
        Signer fresh = consortium.keyring().newKey(consortium.newDice());
        SimNode standby = consortium.node("standby-1");
        consortium.network().delay(sent -> sent.isTo(standby) && sent.carries(FollowMessage.class), ofMillis(80));
        var added = new Change.AddKey(
                bank.name(), Change.KeyKind.PAYMENT, ProvenKey.of(fresh, bank.name(), consortium.domain()));
        Plots.enact(consortium, consortium.leader(), added, List.of(bank));
        var core = consortium.bank(0).gateway().core();

        var taken = core.usePaymentKey(fresh, ofSeconds(5));
        var unknown = core.usePaymentKey(consortium.keyring().newKey(consortium.newDice()), ofSeconds(5));
        consortium.within(ofSeconds(2)).await("both answers", () -> taken.isDone() && unknown.isDone());

        assertFalse(taken.isCompletedExceptionally());
        assertInstanceOf(IllegalArgumentException.class, unknown.exceptionNow());
    }

    @Test
    void aRevokedKeyPaysNothing() {
        var alice = consortium.accountHolding(100);
        Bank bank = consortium.roster().bank(alice.bank().index());
        alice.bank().gateway().expectToStop();
        enact(new Change.RevokeKey(bank.name(), bank.paymentKeys().getFirst()), List.of(bank));

        long operations = consortium.chain().operations();
        var payment = alice.pay(alice.bank().account(0), 1);
        consortium.runFor(ofSeconds(5));
        assertFalse(payment.isCertified());
        assertEquals(operations, consortium.chain().operations());
    }

    @Test
    void theLeadersBankHandsOverItsSeatWithoutWaitingForComplaints() {
        SimNode leader = consortium.leader();
        Bank bank = consortium
                .roster()
                .bank(consortium.roster().requireNode(leader.name()).bank());
        enact(new Change.RestNode(leader.name(), true), List.of(bank));

        assertEquals(
                Committee.NO_SEAT,
                consortium.within(ofSeconds(1)).awaitNextCommittee().seatOf(leader.name()));
    }

    @Test
    void nodesThatDoNotKnowTheRulesStopWithoutSigning() {
        long from = consortium.height() + 10;
        consortium.nodes().forEach(SimNode::expectToStop);
        enact(
                new Change.SwitchRules(RulesVersion.KNOWN + 1, from),
                consortium.roster().banks());

        consortium.await(
                "a quorum is gone",
                () -> consortium.members().stream().filter(SimNode::isUp).count() < 5);
        consortium.runFor(ofSeconds(3));
        assertEquals(from - 1, consortium.height());
        SimNode stopped = consortium.members().stream()
                .filter(node -> !node.isUp())
                .findFirst()
                .orElseThrow();
        assertTrue(
                String.valueOf(stopped.stopCause())
                        .contains("needs version " + (RulesVersion.KNOWN + 1) + " of the rules"),
                stopped.stopCause());
    }

    private void enact(Change change, List<Bank> approvers) {
        Plots.enact(consortium, consortium.node("standby-1"), change, approvers);
    }
}
