package meridian.replica.membership;

import static meridian.protocol.act.Complaint.Reason.SILENT;
import static meridian.protocol.act.Complaint.Reason.SLOW;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signer;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

class SeatRulesTest {
    private final Consortium ledger = new Consortium(1);

    @Test
    void swapEndsTheEpochAtItsBlockAndKeepsTheLeader() {
        assertTrue(ledger.execute(3, ledger.swap("node-1", "node-8")));

        Committee next = ledger.roster().committee();
        assertEquals(2, next.epoch());
        assertEquals(2, next.firstHeight());
        assertEquals("node-3", next.member(0).name());
        assertEquals(Role.STANDBY, ledger.roster().roleOf("node-1"));
        assertEquals(Role.CORE, ledger.roster().roleOf("node-8"));
    }

    @Test
    void tooFewComplaintsEvictNobody() {
        ledger.assertRefused("fewer than 4 members complain", ledger.swap("node-1", "node-8", 3, SILENT));

        var complaint = new Complaint("node-1", SILENT);
        var attestations =
                new ArrayList<>(ledger.swap("node-1", "node-8", 3, SILENT).attestations());
        attestations.set(6, ledger.attest("node-8", complaint));
        ledger.assertRefused("fewer than 4 members complain", new Act.Swap("node-1", "node-8", attestations));
        attestations.set(5, attestations.getFirst());
        ledger.assertRefused("attests twice", new Act.Swap("node-1", "node-8", attestations));
        attestations.set(5, ledger.attest("node-9", complaint));
        ledger.assertRefused("would not be in the new committee", new Act.Swap("node-1", "node-8", attestations));
        attestations.set(5, ledger.statement("node-7", complaint).signedBy(ledger.identity("node-2"), ledger.domain));
        ledger.assertRefused("stale or forged", new Act.Swap("node-1", "node-8", attestations));
    }

    @Test
    void liarsCannotKeepADeadMemberSeatedBySayingNothing() {
        var attestations =
                new ArrayList<>(ledger.swap("node-1", "node-8", 4, SILENT).attestations());
        attestations.subList(4, 6).clear();

        ledger.enact(new Act.Swap("node-1", "node-8", attestations));
    }

    @Test
    void aMemberCannotSpoilASwapByVoidingItsOwnAttestation() {
        var swap = ledger.swap("node-1", "node-8");
        ledger.enact(newIdentityOf(7));

        ledger.enact(swap);
    }

    @Test
    void aStandbyThatSpoilsItsOwnSwapIsPassedOver() {
        var ready = List.of("node-8", "node-9");
        ledger.enact(newIdentityOf(8));

        assertEquals(Optional.of(new Move("node-1", "node-9")), ledger.replacement("node-1", ready));
    }

    @Test
    void aSuspendedBankTakesNoNewVotingKey() {
        ledger.enact(ledger.approved(new Change.SuspendBank("B01", true), 10));

        ledger.assertRefused("is suspended", ledger.newVotingKey("node-1"));
    }

    @Test
    void historyUnderVersion1IsJudgedAsItWas() {
        ledger.underVersion1();
        ledger.assertRefused("fewer than 5 members complain", ledger.swap("node-1", "node-8", 4, SILENT));
        var swap = ledger.swap("node-1", "node-8");
        ledger.enact(newIdentityOf(7));
        ledger.assertRefused("stale or forged", swap);
        ledger.enact(ledger.approved(new Change.SuspendBank("B01", true), 10));
        for (int i = 0; i <= EpochAllowance.BURST; i++) {
            ledger.pass(Duration.ofMinutes(1));
            ledger.rekey("node-1");
        }
        assertTrue(ledger.records().allowances().byName().keySet().stream().noneMatch(name -> name.contains("epochs")));
    }

    private Act newIdentityOf(int number) {
        String node = "node-" + number;
        return ledger.alone(
                Consortium.bank(number),
                new Change.ReplaceNodeKey(node, ProvenKey.of(ledger.newKey(), node, ledger.domain)));
    }

    @Test
    void complaintsCannotBeSavedForLater() {
        var old = ledger.swap("node-1", "node-8");
        ledger.pass(Duration.ofSeconds(5));
        ledger.assertRefused("stale or forged", old);

        var ofEarlierEpoch = ledger.swap("node-1", "node-8");
        ledger.enact(ledger.newVotingKey("node-1"));
        ledger.assertRefused("stale or forged", ofEarlierEpoch);
    }

    @Test
    void onlyAStandbyThatIsReadyWithItsKeyInForceIsSeated() {
        var swap = ledger.swap("node-1", "node-8");
        ledger.assertRefused(
                "has not said that it is ready",
                new Act.Swap("node-1", "node-8", swap.attestations().subList(0, 6)));
        ledger.enact(ledger.newVotingKey("node-8"));
        ledger.assertRefused("stale or forged", swap);
    }

    @Test
    void noBankGetsASecondSeat() {
        ledger.enact(ledger.approved(
                new Change.AdmitBank(ledger.newBank("B15", Role.STANDBY, "one", "two")
                        .description()
                        .bank()),
                10));
        ledger.enact(ledger.swap("node-1", "one"));
        ledger.assertRefused("with no seat", ledger.swap("node-2", "two"));
    }

    @Test
    void aBlockEndsItsEpochOnce() {
        ledger.execute(
                1, ledger.swap("node-1", "node-8"), ledger.newVotingKey("node-2"), ledger.swap("node-3", "node-9"));

        assertEquals(2, ledger.roster().committee().epoch());
        assertEquals(1, ledger.state.enactments().size());
    }

    @Test
    void swapsAreLimitedInRateAndSlownessMostUnderVersion4() {
        var _ = ledger.underVersion(4);
        ledger.enact(ledger.swap("node-1", "node-8", 5, SLOW));
        ledger.assertRefused("too many swaps for slowness", ledger.swap("node-2", "node-9", 5, SLOW));
        for (int i = 2; i <= 4; i++) ledger.enact(ledger.swap("node-" + i, "node-" + (7 + i)));
        ledger.assertRefused("too many swaps", ledger.swap("node-5", "node-12"));
        ledger.pass(Duration.ofSeconds(3));
        ledger.enact(ledger.swap("node-5", "node-12"));
    }

    @Test
    void swapsForSlownessComeInABurstAndThenSlowly() {
        for (int i = 1; i <= 3; i++) ledger.enact(ledger.swap("node-" + i, "node-" + (7 + i), 5, SLOW));
        ledger.pass(Duration.ofSeconds(3));
        ledger.assertRefused("too many swaps for slowness", ledger.swap("node-4", "node-11", 5, SLOW));
        ledger.enact(ledger.swap("node-4", "node-11"));
    }

    @Test
    void liarsCannotMakeSlownessUrgent() {
        ledger.enact(ledger.swap("node-1", "node-8", 5, SLOW));
        for (int i = 6; i <= 7; i++) ledger.enact(ledger.swap("node-" + i, "node-" + (4 + i), 5, SLOW));
        var attestations =
                new ArrayList<>(ledger.swap("node-2", "node-9", 5, SLOW).attestations());
        for (int i = 0; i < 2; i++)
            attestations.set(i, ledger.attest("node-" + (i + 3), new Complaint("node-2", SILENT)));
        ledger.assertRefused("too many swaps for slowness", new Act.Swap("node-2", "node-9", attestations));
    }

    @Test
    void onlyANodeItselfReplacesItsVotingKey() {
        var fresh = ProvenKey.of(ledger.newKey(), "node-1", ledger.domain);
        ledger.assertRefused("not signed by node-1", ledger.newVotingKey("node-1", fresh, ledger.identity("node-2")));
        ledger.assertRefused(
                "not proved to belong to node-2", ledger.newVotingKey("node-2", fresh, ledger.identity("node-2")));

        var act = ledger.newVotingKey("node-1", fresh, ledger.identity("node-1"));
        ledger.enact(act);
        Committee next = ledger.roster().committee();
        assertEquals(2, next.epoch());
        assertEquals(fresh.key(), next.member(next.seatOf("node-1")).votingKey());
        ledger.assertRefused("not in force", act);
    }

    @Test
    void aLiarCannotEndEpochsAtWill() {
        for (int i = 0; i < 4; i++) ledger.enact(ledger.newVotingKey("node-1"));
        ledger.assertRefused("too many voting keys", ledger.newVotingKey("node-1"));
        ledger.enact(ledger.newVotingKey("node-2"));
    }

    @Test
    void aCheatIsConvictedOnceAndReplacedWithoutComplaints() {
        var conviction = ledger.conviction(ledger.voter("node-1"), ledger.domain);
        ledger.enact(conviction);
        assertEquals(Role.CONVICTED, ledger.roster().roleOf("node-1"));
        assertTrue(ledger.roster().isSeated("node-1"));

        ledger.enact(ledger.swap("node-3", "node-9"));
        ledger.assertRefused("its case is closed", conviction);

        ledger.enact(ledger.swap("node-1", "node-8", 0, SILENT));
        ledger.assertRefused("its case is closed", conviction);
        ledger.assertRefused("in good standing", ledger.swap("node-2", "node-1"));
    }

    @Test
    void changingItsKeyDoesNotSaveACheat() {
        ledger.enact(ledger.newVotingKey("node-1"));
        ledger.enact(ledger.conviction(ledger.voter("node-1"), ledger.domain));
        assertTrue(ledger.roster().requireBank("B01").barred());
    }

    @Test
    void forgedAndOtherLedgersProofsConvictNobody() {
        Signer honest = ledger.voter("node-1");
        ledger.assertRefused("not signed by that key", ledger.conviction(honest, new Consortium(2).domain));
        var byAnother = ledger.conviction(ledger.voter("node-2"), ledger.domain);
        ledger.assertRefused("not signed by that key", new Act.Conviction(honest.key(), byAnother.proof()));
    }

    @Test
    void noDamageToAnActStopsExecution() {
        // With no attestation to spare, so that every byte counts.
        var needed = ledger.swap("node-1", "node-8", 6, SILENT).attestations().subList(2, 7);
        var acts = List.of(
                new Act.Swap("node-1", "node-8", needed),
                ledger.newVotingKey("node-1"),
                ledger.conviction(ledger.voter("node-1"), ledger.domain),
                ledger.alone("B01", new Change.MoveNode("node-1", new Address("elsewhere", 2))));
        for (Act act : acts) {
            byte[] bytes = act.toBytes().array();
            for (int at = 0; at < bytes.length; at++) {
                assertTrue(ledger.state
                        .refusalOf(new Bytes(Arrays.copyOf(bytes, at)), ledger.now)
                        .isPresent());
                byte[] damaged = bytes.clone();
                damaged[at] ^= (byte) 0x41;
                assertTrue(
                        ledger.state.refusalOf(new Bytes(damaged), ledger.now).isPresent(), act + " at " + at);
            }
        }
    }
}
