package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Objects;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.Sha256;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The switch to version 3 of the rules, before which a state is exactly that of release 3.0.0.
class SwitchTest {
    private static final Change NEW_FORM =
            new Change.RegisterAgents(List.of(new AgentEntry(AgentKey.member("404"), AgentEntry.EARLIEST, "B01")));

    @Test
    void aNewLedgerHasTheNewFormsAndNoCutOver() {
        var ledger = new Consortium(1);
        ledger.execute(1);

        var fromTheStart = new CutOver.Fifth(0, 0, CurrentBranch.FOUNDING);
        assertEquals(CutOver.NONE.withFourth(CutOver.NONE).withFifth(fromTheStart), cutOverOf(ledger));
        assertEquals(1, ledger.roster().committee().epoch());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nothingChangesUntilTheFirstBlockThatAnEarlierReleaseRefusesAndThatEndsTheEpoch(int rules) {
        var ledger = new Consortium(1).underVersion(rules);
        ledger.enact(ledger.approved(new Change.SwitchRules(3, 4), 10));
        MembershipState before = ledger.state;

        ledger.execute(1, ledger.approved(NEW_FORM, 14));
        ledger.execute(1, ledger.approved(NEW_FORM, 14));
        assertSame(before, ledger.state);
        assertFalse(before.hasNewForms());
        assertEquals(Sha256.of("membership-records/1", ledger.records()), before.recordsHash());

        ledger.execute(1);
        assertTrue(ledger.state.hasNewForms());
        assertEquals(new CutOver(4, ledger.now.timeMillis()), cutOverOf(ledger));
        assertEquals(2, ledger.roster().committee().epoch());
        assertEquals(5, ledger.roster().committee().firstHeight());
        assertFalse(ledger.execute(1));
        ledger.enact(ledger.approved(NEW_FORM, 10));
    }

    @Test
    void aSwapInTheSameBlockEndsOnlyOneEpoch() {
        var ledger = new Consortium(1).underVersion(2);
        ledger.enact(ledger.approved(new Change.SwitchRules(3, 2), 10));
        Act swap = ledger.swap("node-3", "node-8");

        ledger.execute(1, swap);

        assertTrue(ledger.roster().isSeated("node-8"));
        assertEquals(2, ledger.roster().committee().epoch());
    }

    @Test
    void aSwitchThatIsCalledOffLeavesNoTraceAndASecondOneMovesNoCutOver() {
        var ledger = new Consortium(1).underVersion(2);
        ledger.enact(ledger.approved(new Change.SwitchRules(3, 3), 10));
        ledger.enact(ledger.approved(new Change.SwitchRules(2, 3), 10));
        ledger.execute(1);
        assertFalse(ledger.state.hasNewForms());

        ledger.enact(ledger.approved(new Change.SwitchRules(3, 5), 10));
        ledger.execute(1, ledger.approved(new Change.SwitchRules(3, 7), 10));
        for (int i = 0; i < 3; i++) assertFalse(ledger.execute(1));
        assertEquals(5, cutOverOf(ledger).height());
        ledger.assertRefused("never go back", ledger.approved(new Change.SwitchRules(2, 100), 10));
    }

    private static CutOver cutOverOf(Consortium ledger) {
        return Objects.requireNonNull(ledger.state.agents()).cutOver();
    }
}
