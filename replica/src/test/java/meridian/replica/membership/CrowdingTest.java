package meridian.replica.membership;

import static meridian.protocol.act.Complaint.Reason.CROWDED;
import static meridian.protocol.act.Complaint.Reason.SLOW;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Location;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The seats begin as 2, 2, 2 and 1 in four sites, with a standby on each member's machine.
class CrowdingTest {
    private static final List<String> MACHINES = List.of("a/1", "a/2", "b/1", "b/2", "c/1", "c/2", "d/1");

    private final Consortium ledger = new Consortium(1);

    @BeforeEach
    void locate() {
        for (int i = 0; i < 14; i++) {
            var location = new Location(MACHINES.get(i % MACHINES.size()));
            ledger.enact(ledger.approved(new Change.LocateNode("node-" + (i + 1), location), 10));
        }
    }

    @Test
    void aReplacementKeepsSeatsOutOfAFullSiteBeforeItKeepsThemOffASharedMachine() {
        assertEquals("node-8", replacementOf("node-1", "node-10", "node-14", "node-8"));
        assertEquals("node-14", replacementOf("node-1", "node-10", "node-14"));
        assertEquals("node-10", replacementOf("node-1", "node-10"));
    }

    @Test
    void aSeatMovesForCrowdingOnlyIfThatEasesIt() {
        ledger.assertRefused("no better spread", crowded("node-1", "node-8"));
        ledger.enact(ledger.swap("node-1", "node-10"));
        assertEquals(new Crowding(1, 1), Crowding.of(ledger.roster()));

        assertEquals(new Move("node-10", "node-8"), reliefs().getFirst());
        ledger.assertRefused("no better spread", crowded("node-10", "node-12"));
        ledger.assertRefused("fewer than 4 members complain", ledger.swap("node-10", "node-8", 3, CROWDED));
        ledger.enact(crowded("node-10", "node-8"));
        assertEquals(new Crowding(0, 0), Crowding.of(ledger.roster()));
        assertEquals(List.of(), reliefs());
    }

    @Test
    void aNodeThatKeepsLosingItsSeatWaitsTwiceAsLongEachTimeUntilADayHasPassed() {
        for (int seconds : List.of(20, 40, 80)) assertReturnsAfter(ledger.swap("node-1", "node-10"), seconds);
        ledger.pass(Duration.ofDays(1));
        assertReturnsAfter(ledger.swap("node-1", "node-10"), 20);
    }

    @Test
    void aSlowNodeWaitsLonger() {
        assertReturnsAfter(ledger.swap("node-1", "node-10", 5, SLOW), 160);
    }

    @Test
    void aLiarCannotLengthenTheProbationOfAMemberThatCrashedByCallingItSlow() {
        var attestations = new ArrayList<>(ledger.swap("node-1", "node-10").attestations());
        attestations.set(0, ledger.attest("node-2", new Complaint("node-1", SLOW)));
        assertReturnsAfter(new Act.Swap("node-1", "node-10", attestations), 20);
    }

    @Test
    void liarsCannotTurnComplaintsOfCrowdingIntoOnesThatNeedNoRelief() {
        var attestations = new ArrayList<>(crowded("node-1", "node-8").attestations());
        for (int i = 0; i < 3; i++)
            attestations.set(i, ledger.attest("node-" + (i + 2), new Complaint("node-1", SLOW)));
        ledger.assertRefused("no better spread", new Act.Swap("node-1", "node-8", attestations));
    }

    /// A lying leader can use any complaint, so honest members name no more members than they must.
    @Test
    void theNewcomerThatCrowdedASiteIsTheOnlyOneAskedToLeave() {
        ledger.enact(ledger.swap("node-1", "node-10"));
        assertEquals(
                List.of("node-10"),
                reliefs().stream().map(Move::leaving).distinct().toList());
    }

    @Test
    void aBankThatAloneNamesASiteTakesNoSeat() {
        var unlocated = new Consortium(1);
        unlocated.enact(unlocated.approved(new Change.LocateNode("node-8", new Location("anywhere")), 10));
        assertEquals(List.of(), SwapPlanner.reliefs(unlocated.state, unlocated.now));
        unlocated.assertRefused("no better spread", unlocated.swap("node-7", "node-8", 5, CROWDED));
    }

    @Test
    void aLyingLeaderCannotSpreadTheSeatsToAStandbyThatMayBeAnywhere() {
        var partly = new Consortium(1);
        for (int i = 1; i <= 7; i++)
            partly.enact(partly.approved(new Change.LocateNode("node-" + i, new Location("a")), 10));
        partly.assertRefused("no better spread", partly.swap("node-7", "node-8", 5, CROWDED));
    }

    @Test
    void aBankCannotEndEpochsAtWillByRestingAndReturning() {
        ledger.enact(ledger.alone("B01", new Change.RestNode("node-1", true)));
        ledger.enact(ledger.swap("node-1", "node-10"));
        ledger.enact(ledger.alone("B01", new Change.RestNode("node-1", false)));
        ledger.assertRefused("too recently", crowded("node-10", "node-1"));
    }

    @Test
    void aNodeOnProbationFillsASeatOnlyIfNoOtherIsReady() {
        ledger.enact(ledger.swap("node-1", "node-10"));
        assertEquals("node-12", replacementOf("node-10", "node-1", "node-12"));
        assertEquals("node-1", replacementOf("node-10", "node-1"));
    }

    @Test
    void noBankCanCrowdOutAMemberByClaimingItsPlace() {
        ledger.assertRefused("approv", ledger.alone("B03", new Change.LocateNode("node-3", new Location("a/1"))));
        ledger.enact(ledger.alone("B03", new Change.MoveNode("node-3", new Address("1", 1))));
        assertEquals(new Crowding(0, 0), Crowding.of(ledger.roster()));
    }

    @Test
    void aSiteIsTheSameInEitherLetterCase() {
        assertEquals("east", Location.parse("East/Rack-3").site());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/1", "a/", "a/1/2", "new york", "=a"})
    void aMalformedLocationIsRefused(String text) {
        assertThrows(MalformedException.class, () -> Location.parse(text));
    }

    private void assertReturnsAfter(Act.Swap loss, int seconds) {
        String loser = loss.leaving();
        String standIn = loss.joining();
        ledger.enact(loss);
        ledger.pass(Duration.ofSeconds(seconds - 1));
        ledger.assertRefused("too recently", crowded(standIn, loser));
        ledger.pass(Duration.ofSeconds(1));
        ledger.enact(crowded(standIn, loser));
    }

    private Act.Swap crowded(String leaving, String joining) {
        return ledger.swap(leaving, joining, 5, CROWDED);
    }

    private List<Move> reliefs() {
        return SwapPlanner.reliefs(ledger.state, ledger.now);
    }

    private String replacementOf(String member, String... ready) {
        return ledger.replacement(member, List.of(ready)).orElseThrow().joining();
    }
}
