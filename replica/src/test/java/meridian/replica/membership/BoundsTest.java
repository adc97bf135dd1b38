package meridian.replica.membership;

import static meridian.protocol.act.Complaint.Reason.ABSENT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Plea;
import meridian.protocol.act.Word;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

/// How often liars can end an epoch, and how much they can make the ledger remember.
class BoundsTest {
    private static final Duration STEP = Duration.ofMinutes(10);
    private static final int STEPS_A_DAY = (int) Duration.ofDays(1).dividedBy(STEP);

    private final Consortium ledger = new Consortium(1);

    @Test
    void aMemberThatKeepsChangingItsKeyEndsFourEpochsADay() {
        Runnable liar = () -> tryTo(ledger.newVotingKey("node-1"));

        assertEquals(EpochAllowance.BURST + 3, epochsInADayOf(liar));
        assertEquals(4, epochsInADayOf(liar));
    }

    @Test
    void twoBanksThatPassASeatBackAndForthEndEightEpochsADay() {
        Runnable liars = () -> tryTo(
                ledger.roster().isSeated("node-1") ? ledger.swap("node-1", "node-8") : ledger.swap("node-8", "node-1"));

        assertTrue(epochsInADayOf(liars) <= 2 * (EpochAllowance.BURST + 4));
        assertEquals(8, epochsInADayOf(liars));
    }

    @Test
    void aMemberThatLosesOneDiskTooManyGivesUpItsSeatAndComesBackLater() {
        useUpEpochsOfNode1();
        ledger.assertRefused("too many epochs", ledger.newVotingKey("node-1"));

        ledger.enact(ledger.swap("node-1", "node-8", 5, ABSENT));
        ledger.rekey("node-1");
        ledger.assertRefused("too many epochs", ledger.swap("node-2", "node-1"));
        assertTrue(ledger.state.hasUsedUpItsEpochs(ledger.roster().requireBank("B01"), ledger.now));
        assertEquals(Optional.empty(), ledger.replacement("node-2", List.of("node-1")));

        ledger.pass(Duration.ofHours(12));
        ledger.enact(ledger.swap("node-2", "node-1"));
    }

    @Test
    void onADayWhenEveryBankFailsOftenADeadMemberStillFindsASuccessor() {
        for (int failure = 0; failure < 20 * EpochAllowance.BURST; failure++) {
            ledger.pass(Duration.ofSeconds(10));
            String dead = ledger.roster().committee().member(0).name();
            var standbys =
                    ledger.roster().nodes(Role.STANDBY).stream().map(Node::name).toList();
            var moves = ledger.replacement(dead, standbys).stream().toList();
            assertEquals(1, moves.size(), "after " + failure + " failures");
            ledger.enact(ledger.swap(dead, moves.getFirst().joining()));
        }

        assertEquals(
                ledger.roster().committee().faults(),
                ledger.roster().banks().stream()
                        .filter(bank -> ledger.state.hasUsedUpItsEpochs(bank, ledger.now))
                        .count());
    }

    @Test
    void liarsGainNoMoreFromAnHonestBankInDebtThanThatBankUsed() {
        useUpEpochsOfNode1();
        ledger.enact(ledger.swap("node-1", "node-8"));
        long before = ledger.roster().committee().epoch();

        for (int attempt = 0; attempt < 100; attempt++) {
            ledger.pass(Duration.ofMinutes(1));
            tryTo(ledger.newVotingKey("node-2"));
            tryTo(ledger.newVotingKey("node-3"));
        }

        assertEquals(2 * (EpochAllowance.BURST + 1), ledger.roster().committee().epoch() - before);
    }

    @Test
    void theConsortiumCanRestoreAnAllowanceAtOnce() {
        useUpEpochsOfNode1();

        ledger.enact(ledger.approved(new Change.SuspendBank("B01", false), 10));

        ledger.rekey("node-1");
    }

    @Test
    void aReprieveTakesFreshPleasOfThreeMembersAndGivesOneEpoch() {
        useUpEpochsOfNode1();
        ledger.assertRefused("f+1", new Act.Reprieve("B01", pleas("B01", 2, 3)));
        ledger.assertRefused("forged", new Act.Reprieve("B01", pleas("B01", 2, 3, 8)));
        ledger.assertRefused("another bank", new Act.Reprieve("B01", pleas("B02", 2, 3, 4)));
        var old = new Act.Reprieve("B01", pleas("B01", 2, 3, 4));
        ledger.pass(Duration.ofSeconds(5));
        ledger.assertRefused("stale", old);

        var reprieve = new Act.Reprieve("B01", pleas("B01", 2, 3, 4));
        ledger.enact(reprieve);
        ledger.rekey("node-1");

        ledger.assertRefused("too many epochs", ledger.newVotingKey("node-1"));
        ledger.assertRefused("stale", reprieve);
    }

    @Test
    void aReprieveDoesNotKeepTheConsortiumFromRestoringTheAllowance() {
        useUpEpochsOfNode1();
        ledger.enact(new Act.Reprieve("B01", pleas("B01", 2, 3, 4)));

        ledger.enact(ledger.approved(new Change.SuspendBank("B01", false), 10));

        ledger.rekey("node-1");
        ledger.rekey("node-1");
    }

    @Test
    void membersPleadASecondLaterForEachEpochOfDebt() {
        useUpEpochsOfNode1();
        var planner = new SwapPlanner(ledger.domain, new RollCall());
        var absent = List.of(new Complaint("node-1", ABSENT));
        for (int debt = 0; debt < 20; debt++) {
            ledger.pass(Duration.ofMinutes(1));
            Duration due = Duration.ofSeconds(debt);
            assertEquals(List.of(), planner.heldBack(absent, due.minusMillis(1), ledger.state, ledger.now));
            assertEquals(List.of("B01"), planner.heldBack(absent, due, ledger.state, ledger.now));
            ledger.enact(new Act.Reprieve("B01", pleas("B01", 2, 3, 4)));
            ledger.rekey("node-1");
        }
    }

    private List<Word.Signed<Plea>> pleas(String bank, int... nodes) {
        long epoch = ledger.roster().committee().epoch();
        return IntStream.of(nodes)
                .mapToObj(number -> new Plea("node-" + number, epoch, ledger.now, List.of(bank)))
                .map(plea -> Word.Signed.by(ledger.identity(plea.node()), plea, ledger.domain))
                .toList();
    }

    @Test
    void anyStandbyMayReplaceACheat() {
        useUpEpochsOfNode1();
        ledger.enact(ledger.swap("node-1", "node-8"));
        ledger.enact(ledger.conviction(ledger.voter("node-2"), ledger.domain));

        ledger.enact(ledger.swap("node-2", "node-1"));
    }

    @Test
    void aBanksOwnActsAreRationedByTheDay() {
        int enacted = 0;
        for (int minute = 0; minute < 100; minute++) {
            ledger.pass(Duration.ofMinutes(1));
            if (ledger.execute(1, move(minute + 2))) enacted++;
        }

        assertEquals(64 + 4, enacted);
    }

    @Test
    void theOldestKeysAndActsAreForgottenButNoKeyInOffice() {
        var keys = new ArrayList<>(ledger.roster().committee().members());
        for (int i = 0; i < 2 * MembershipRecords.MAX_ANSWERABLE; i++) {
            keys.add(new Member(
                    "node-2",
                    1,
                    "B02",
                    PublicKey.of(new Writer().u32(i).raw(new byte[28]).toBytes())));
        }
        var large = new Enactment(ledger.now, new Enactment.Restarted(Collections.nCopies(61, "n".repeat(32))));
        MembershipRecords old = ledger.records();
        ledger.remembering(new MembershipRecords(
                keys,
                old.allowances(),
                old.executed(),
                old.rules(),
                Collections.nCopies(MembershipRecords.MAX_ENACTMENTS, large)));

        ledger.rekey("node-1");

        MembershipRecords kept = ledger.records();
        assertEquals(MembershipRecords.MAX_ANSWERABLE, kept.answerable().size());
        assertTrue(kept.answerable().containsAll(ledger.roster().committee().members()));
        assertTrue(kept.answerable().contains(keys.getLast()));
        assertTrue(kept.enactments().getLast().deed() instanceof Enactment.Rekeyed);
        assertTrue(
                new Writer().list(kept.enactments()).size() <= MembershipRecords.MAX_ENACTMENT_BYTES + Integer.BYTES);
    }

    @Test
    void banksCannotFillTheListOfProposalsAgainstTheConsortium() {
        var unexpired = new TreeMap<String, Long>();
        for (int i = 0; i < 16_384; i++) unexpired.put("proposal " + i, Long.MAX_VALUE);
        MembershipRecords old = ledger.records();
        ledger.remembering(new MembershipRecords(
                old.answerable(), old.allowances(), new Deadlines(unexpired), old.rules(), List.of()));

        assertFalse(ledger.execute(1, move(2)));
        ledger.enact(ledger.approved(new Change.SuspendBank("B01", true), 10));
    }

    private Act move(int port) {
        return ledger.alone("B01", new Change.MoveNode("node-1", new Address("elsewhere", port)));
    }

    private void useUpEpochsOfNode1() {
        for (int i = 0; i < EpochAllowance.BURST; i++) {
            ledger.pass(Duration.ofMinutes(1));
            ledger.rekey("node-1");
        }
    }

    private void tryTo(Act act) {
        if (ledger.refusalOf(act).isEmpty()) ledger.enact(act);
    }

    private long epochsInADayOf(Runnable attempt) {
        long before = ledger.roster().committee().epoch();
        for (int step = 0; step < STEPS_A_DAY; step++) {
            attempt.run();
            ledger.pass(STEP);
        }
        return ledger.roster().committee().epoch() - before;
    }
}
