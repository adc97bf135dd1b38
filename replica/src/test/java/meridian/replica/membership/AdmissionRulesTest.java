package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.chain.Limits;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.Test;

class AdmissionRulesTest {
    private static final Charter PARTICIPANT = Charter.asked(false, null);

    private final Consortium c = new Consortium(1);
    private int described;

    @Test
    void threeProposalsAdmit970BanksAndShrinkNobodysQuotas() {
        Quotas before = c.roster().quotasOf(0);
        var parts = Change.AdmitBanks.inParts(banks(970, PARTICIPANT));
        for (Change part : parts) {
            assertTrue(agreed(part).toBytes().size() <= Limits.ACT_BYTES);
            c.enact(agreed(part));
        }
        c.enact(agreed(new Change.AdmitBank(banks(1, Charter.EQUAL).getFirst())));

        assertEquals(3, parts.size());
        assertEquals(985, c.roster().banks().size());
        assertEquals(11, Approval.needed(c.roster()));
        assertEquals(before, c.roster().quotasOf(0));
        assertEquals(before, c.roster().quotasOf(984));
        assertEquals(6_000_000 + 970 * 2_000 + before.accounts(), c.roster().allAccounts());
    }

    @Test
    void theLargestRosterLeavesRoomInAMessageAndOneMoreBankIsRefused() {
        Change.AdmitBanks.inParts(banks(Roster.MAX_BANKS - 14, PARTICIPANT))
                .forEach(part -> assertTrue(c.execute(1, agreed(part))));

        assertTrue(c.state.encoded().length < Limits.MESSAGE_BYTES / 4);
        c.assertRefused("at most 4096 banks", agreed(new Change.AdmitBanks(banks(1, PARTICIPANT))));
    }

    @Test
    void aListWithOneBadBankAdmitsNone() {
        var twice = new ArrayList<>(banks(2, PARTICIPANT));
        twice.add(twice.getFirst());
        c.assertRefused("two banks are called", agreed(new Change.AdmitBanks(twice)));
        twice.set(2, c.newBank("p0", Role.STANDBY).description().bank());
        c.assertRefused("only in case", agreed(new Change.AdmitBanks(twice)));
    }

    @Test
    void aParticipantChangesItsKeysButHasNoVoteAndNoNodeUntilItGoverns() {
        c.enact(agreed(new Change.AdmitBanks(banks(1, PARTICIPANT))));
        var voters = new ArrayList<>(List.of("P0"));
        IntStream.rangeClosed(1, 10).mapToObj(Consortium::bank).forEach(voters::add);
        Act vote = c.approvedBy(new Change.SetParameter(Parameter.SILENCE_MILLIS, 9000), voters);
        var node = new Change.AddNode(
                "P0",
                c.newBank("X", Role.STANDBY, "node-x")
                        .description()
                        .bank()
                        .nodes()
                        .getFirst());

        c.assertRefused("has no vote", vote);
        c.assertRefused("a participant has no node", agreed(node));
        c.assertRefused("a participant has no node", agreed(new Change.SetClass("B14", false)));
        for (int i = 0; i < 8; i++) c.enact(newTreasuryKey());
        c.assertRefused("too many daily acts", newTreasuryKey());

        c.enact(agreed(new Change.SetClass("P0", true)));
        c.enact(vote);
        c.enact(agreed(node));
    }

    @Test
    void aParticipantRevokesItsKeysWithoutDrawingOnItsRation() {
        c.enact(agreed(new Change.AdmitBanks(banks(1, PARTICIPANT))));
        Bank bank = c.roster().requireBank("P0");

        c.enact(c.alone("P0", new Change.RevokeKey("P0", bank.paymentKeys().getFirst())));
        for (int i = 0; i < 8; i++) c.enact(newTreasuryKey());
        c.assertRefused("too many daily acts", newTreasuryKey());
        c.enact(c.alone("P0", new Change.RevokeKey("P0", bank.gatewayKeys().getFirst())));

        assertEquals(List.of(), c.roster().requireBank("P0").gatewayKeys());
    }

    @Test
    void aParticipantCanReplaceItsKeysThoughTheOthersHaveFilledTheirRoom() {
        c.enact(agreed(new Change.AdmitBanks(banks(1, PARTICIPANT))));
        var unexpired = new TreeMap<String, Long>();
        for (int i = 0; i < 16_384; i++) unexpired.put("another's " + i, Long.MAX_VALUE);
        MembershipRecords old = c.records();
        c.remembering(new MembershipRecords(
                old.answerable(), old.allowances(), new Deadlines(unexpired), old.rules(), old.enactments()));
        var revocation = c.alone(
                "P0",
                new Change.RevokeKey(
                        "P0", c.roster().requireBank("P0").paymentKeys().getFirst()));

        c.enact(revocation);
        c.assertRefused("already taken effect", revocation);
        for (int i = 0; i < 3; i++) c.enact(newTreasuryKey());

        c.assertRefused("too many late acts", newTreasuryKey());
    }

    @Test
    void aReadmissionRestoresTheRationThatAThiefHasUsedUp() {
        c.enact(agreed(new Change.AdmitBanks(banks(1, PARTICIPANT))));
        for (int i = 0; i < 8; i++) c.enact(newTreasuryKey());

        described = 0;
        c.enact(agreed(new Change.ReadmitBank(banks(1, PARTICIPANT).getFirst())));

        for (int i = 0; i < 8; i++) c.enact(newTreasuryKey());
        c.assertRefused("too many daily acts", newTreasuryKey());
    }

    @Test
    void atMost64GovernAndTheQuotasMustFitInASnapshot() {
        c.enact(agreed(new Change.AdmitBanks(banks(1, PARTICIPANT))));
        c.enact(agreed(new Change.AdmitBanks(banks(50, Charter.EQUAL))));

        c.assertRefused("at most 64 banks govern", agreed(new Change.AdmitBanks(banks(1, Charter.EQUAL))));
        c.assertRefused("at most 64 banks govern", agreed(new Change.SetClass("P0", true)));
        c.assertRefused("no snapshot could hold", agreed(new Change.SetQuotas("P0", new Quotas(600_000_000, 0, 0))));
    }

    @Test
    void anOlderLedgerAdmitsEqualBanksPast64AndAllKeepTheirVotesAfterTheSwitch() {
        c.underVersion(2);
        for (Change change : List.of(
                new Change.AdmitBank(banks(1, PARTICIPANT).getFirst()),
                new Change.AdmitBanks(banks(1, Charter.EQUAL)),
                new Change.SetClass("B14", false),
                new Change.ScheduleDays(null),
                new Change.SetQuotas("B14", Quotas.OF_A_PARTICIPANT)))
            c.assertRefused("needs version 3", agreed(change));
        banks(52, Charter.EQUAL).forEach(bank -> assertTrue(c.execute(1, agreed(new Change.AdmitBank(bank)))));
        assertEquals(6_000_000 / 66, c.roster().quotasOf(0).accounts());

        c.enact(agreed(new Change.SwitchRules(3, c.now.height() + 3)));
        while (!c.state.hasNewForms()) c.execute(1);
        c.enact(agreed(new Change.AdmitBanks(banks(2, PARTICIPANT))));

        assertEquals(45, Approval.needed(c.roster()));
        assertEquals(6_000_000 / 66, c.roster().quotasOf(0).accounts());
        c.assertRefused("at most 64 banks govern", agreed(new Change.AdmitBanks(banks(1, Charter.EQUAL))));
    }

    private Act newTreasuryKey() {
        return c.alone(
                "P0", new Change.AddKey("P0", Change.KeyKind.TREASURY, ProvenKey.of(c.newKey(), "P0", c.domain)));
    }

    private Act agreed(Change change) {
        return c.approvedBy(
                change,
                c.roster().governors().stream()
                        .map(Bank::name)
                        .limit(Approval.needed(c.roster()))
                        .toList());
    }

    private List<BankDescription> banks(int count, Charter charter) {
        return IntStream.range(0, count)
                .mapToObj(_ -> c.newBank("P" + described++, Role.STANDBY)
                        .description()
                        .bank()
                        .with(charter))
                .toList();
    }
}
