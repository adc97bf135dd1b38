package meridian.replica.membership;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.agent.AgentEntry.EARLIEST;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.AgentPlan;
import meridian.protocol.act.Change;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.Limits;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// No two gateways may ever find different banks for one agent and date.
class AgentRulesTest {
    private static final AgentKey OFFICE = AgentKey.bic("OAKKDEFF");
    private static final AgentKey BRANCH = AgentKey.bic("OAKKDEFF123");
    private static final AgentKey SORT_CODE = AgentKey.member("GBDSC", "200000");

    private Consortium ledger = new Consortium(1);

    @Test
    void aFirstEntryHoldsForEveryDateAndAMoveTakesTwoDays() {
        ledger.enact(entering(SORT_CODE, EARLIEST, "B01"));
        assertEquals("B01", register().bankOn(SORT_CODE, EARLIEST));
        assertNull(register().bankOn(AgentKey.member("200000"), day(0)));
        assertNull(register().bankOn(AgentKey.member("DEBLZ", "200000"), day(0)));

        ledger.assertRefused("only from " + day(2), entering(SORT_CODE, day(1), "B02"));
        ledger.assertRefused("only from " + day(2), entering(SORT_CODE, EARLIEST, null));
        ledger.enact(entering(SORT_CODE, day(2), "B02"));
        ledger.enact(entering(SORT_CODE, day(4), null));

        assertEquals("B01", register().bankOn(SORT_CODE, day(1)));
        assertEquals("B02", register().bankOn(SORT_CODE, day(3)));
        assertNull(register().bankOn(SORT_CODE, day(4)));
    }

    @Test
    void aBranchGoesWithItsHeadOfficeAndLeavesItOnlyWithNotice() {
        ledger.enact(entering(OFFICE, EARLIEST, "B01"));
        ledger.assertRefused("only from", entering(BRANCH, EARLIEST, "B02"));
        ledger.enact(entering(BRANCH, day(2), "B02"));

        assertEquals("B01", register().bankOn(BRANCH, day(1)));
        assertEquals("B02", register().bankOn(BRANCH, day(2)));
    }

    @Test
    void aBranchOfABanksOwnBicNeedsNoNoticeOnlyInTheSwitchsBlock() {
        ledger.underVersion(2).enact(admitting("Oak", "OAKKDEFF"));
        ledger.enact(ledger.approved(new Change.SwitchRules(3, 4), 14));
        Act early = entering(BRANCH, EARLIEST, "B02");
        assertEquals(Optional.empty(), ledger.refusalOf(early));
        assertEquals(4, ledger.state.firstHeightFor(early.toBytes()));
        ledger.execute(1);

        ledger.execute(1, early);

        assertEquals("Oak", register().bankOn(OFFICE, EARLIEST));
        assertEquals("B02", register().bankOn(BRANCH, EARLIEST));
        ledger.assertRefused("only from", entering(AgentKey.bic("OAKKDEFF456"), EARLIEST, "B02"));
    }

    @Test
    void aBanksOwnNamesNeverMoveAndNoEntryNamesAnUnknownBank() {
        ledger.enact(admitting("Oak", "OAKKDEFF"));

        for (AgentKey own :
                List.of(OFFICE, AgentKey.member("Oak"), AgentKey.member("B01"), AgentKey.member("bank:Elm")))
            ledger.assertRefused("never moves", entering(own, day(5), "B02"));
        ledger.assertRefused("no bank called Elm", entering(SORT_CODE, EARLIEST, "Elm"));
        assertEquals("Oak", register().bankOn(AgentKey.member("bank:Oak"), EARLIEST));
        assertEquals("B01", register().bankOn(AgentKey.member("B01"), EARLIEST));
    }

    @Test
    void anAdmittedBankGetsABicThatAnotherHasServedOnlyWithNoticeAndThenForGood() {
        ledger.enact(entering(OFFICE, EARLIEST, "B01"));
        ledger.enact(entering(OFFICE, day(9), "B02"));

        ledger.enact(admitting("Oak", "OAKKDEFF"));

        assertEquals("B01", register().bankOn(OFFICE, day(1)));
        assertEquals("Oak", register().bankOn(OFFICE, day(2)));
        assertEquals("Oak", register().bankOn(OFFICE, day(9)));
    }

    @Test
    void noLaterRegisterNamesAnotherBankForADateThatAStaleOneMaySettle() {
        var random = new SplittableRandom(1);
        var keys = List.of(OFFICE, BRANCH, AgentKey.bic("OAKKDEFF456"), SORT_CODE, AgentKey.member("Oak"));
        for (int history = 0; history < 12; history++) {
            ledger = new Consortium(history);
            var views = new ArrayList<AgentView>();
            for (int step = 0; step < 25; step++) {
                ledger.pass(Duration.ofHours(random.nextInt(14)));
                String bank = random.nextInt(6) == 0 ? null : Consortium.bank(1 + random.nextInt(3));
                LocalDate from = random.nextInt(3) == 0 ? EARLIEST : day(random.nextInt(1, 4));
                ledger.execute(
                        1,
                        step == history
                                ? admitting("Oak", "OAKKDEFF")
                                : entering(keys.get(random.nextInt(keys.size())), from, bank));
                views.add(new AgentView(register(), CutOver.NONE, ledger.now.timeMillis()));
            }
            for (AgentView stale : views) {
                for (AgentKey key : keys) {
                    for (LocalDate date : List.of(EARLIEST, stale.lastDay().minusDays(1), stale.lastDay())) {
                        String then = stale.register().bankOn(key, date);
                        if (then != null) assertEquals(then, register().bankOn(key, date), key + " on " + date);
                    }
                }
            }
        }
    }

    @Test
    void tenThousandAgentsAreEnactedInAnyOrderOfTheirPartsAndThenNeedNoEntry() {
        var wanted = new LinkedHashMap<AgentKey, Optional<String>>();
        for (int i = 0; i < 10_000; i++)
            wanted.put(
                    AgentKey.bic("%04dDEFF%s"
                            .formatted(i % 3334, List.of("XXX", "100", "200").get(i / 3334))),
                    Optional.of(Consortium.bank(1 + i % 13)));

        List<Change.RegisterAgents> parts = AgentPlan.inParts(AgentPlan.entries(register(), wanted, day(2), false));
        for (Change part : parts.reversed()) {
            Act act = ledger.approved(part, 14);
            assertTrue(act.toBytes().size() <= Limits.ACT_BYTES);
            ledger.enact(act);
        }

        assertEquals(6, parts.size());
        wanted.forEach((key, bank) -> assertEquals(bank.get(), register().bankOn(key, EARLIEST)));
        assertEquals(List.of(), AgentPlan.entries(register(), wanted, day(2), false));
    }

    @Test
    void aPlanKeepsABranchWhoseHeadOfficeMovesAndOverrulesAMoveThatIsStillToCome() {
        ledger.enact(entering(OFFICE, EARLIEST, "B01"));
        ledger.enact(entering(SORT_CODE, EARLIEST, "B01"));
        ledger.enact(entering(SORT_CODE, day(9), "B03"));
        var wanted = Map.of(OFFICE, Optional.of("B02"), BRANCH, Optional.of("B01"), SORT_CODE, Optional.of("B02"));

        ledger.enact(
                ledger.approved(new Change.RegisterAgents(AgentPlan.entries(register(), wanted, day(2), false)), 14));

        for (LocalDate date : List.of(day(2), day(9)))
            wanted.forEach((key, bank) -> assertEquals(bank.get(), register().bankOn(key, date)));
    }

    @Test
    void proposalsLeaveRoomForAdmissions() {
        var entries = IntStream.range(0, AgentRegister.MAX_ENTRIES - 4000)
                .mapToObj(i -> new AgentEntry(AgentKey.member("" + i), EARLIEST, "B01"))
                .toList();
        ledger.state = new MembershipState(
                ledger.domain,
                ledger.roster(),
                ledger.records(),
                requireNonNull(ledger.state.agents()).with(register().with(entries)));

        ledger.assertRefused("is full", entering(SORT_CODE, EARLIEST, "B01"));
        ledger.enact(admitting("Oak", "OAKKDEFF"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " 1", "1\n2", "1\u0085"})
    void anIdentifierIsPlainText(String id) {
        assertThrows(MalformedException.class, () -> new AgentEntry(AgentKey.member(id), EARLIEST, "B01"));
    }

    private Act entering(AgentKey key, LocalDate firstDay, @Nullable String bank) {
        return ledger.approved(new Change.RegisterAgents(List.of(new AgentEntry(key, firstDay, bank))), 14);
    }

    private Act admitting(String name, String bic) {
        BankDescription bank = ledger.newBank(name, Role.WATCHER, "watcher-" + name)
                .description()
                .bank();
        return ledger.approved(
                new Change.AdmitBank(new BankDescription(
                        name,
                        bic,
                        bank.paymentKey(),
                        bank.gatewayKey(),
                        bank.governanceKey(),
                        bank.treasuryKey(),
                        bank.nodes())),
                14);
    }

    private LocalDate day(int fromToday) {
        return AgentRegister.dayOf(ledger.now.timeMillis()).plusDays(fromToday);
    }

    private AgentRegister register() {
        return requireNonNull(ledger.state.agents()).register();
    }
}
