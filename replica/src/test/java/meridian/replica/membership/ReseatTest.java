package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Consent;
import meridian.protocol.act.Reseating;
import meridian.protocol.act.Word;
import meridian.protocol.committee.Member;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

/// Acts that change several seats at once. Nodes 1 to 7 sit, and 8 to 14 stand by.
class ReseatTest {
    private static final List<String> NONE = List.of();

    private Consortium ledger = new Consortium(1);

    @Test
    void twoSwapsEndOneEpochAndAreListedEach() {
        ledger.enact(reseat(nodes(1, 2), nodes(8, 9), nodes(3, 9)));

        assertEquals(2, ledger.roster().committee().epoch());
        assertEquals(nodes(3, 9), members());
        assertEquals(
                List.of(
                        "node-8 takes the seat of node-1, which was silent",
                        "node-9 takes the seat of node-2, which was silent"),
                ledger.state.enactments().stream()
                        .map(done -> done.deed().describe())
                        .toList());
        assertTrue(nodes(1, 2).stream().allMatch(ledger.state.lostSeats(ledger.now)::isOnProbation));
    }

    @Test
    void eachOfSeveralSwapsNeedsWhatItWouldAlone() {
        var ofOneOnly = Stream.concat(
                reseat(nodes(1, 1), NONE, nodes(3, 4)).attestations().stream(),
                reseat(nodes(1, 2), NONE, nodes(5, 9)).attestations().stream());
        ledger.assertRefused(
                "fewer than 4 members complain of node-2",
                new Act.Reseat(new Reseating(nodes(1, 2), nodes(8, 9)), ofOneOnly.toList()));
        ledger.assertRefused("node-9 has not said", reseat(nodes(1, 2), nodes(8, 9), nodes(3, 8)));
        ledger.assertRefused("node-2 would not be in", reseat(nodes(1, 2), nodes(8, 9), nodes(2, 9)));
        ledger.assertRefused("leaves twice", reseat(List.of("node-1", "node-1"), nodes(8, 9), nodes(3, 9)));
        ledger.assertRefused("at most one seat", reseat(nodes(1, 2), List.of("node-8", "node-8"), nodes(3, 8)));
        ledger.assertRefused("from 1 to 2 swaps", reseat(nodes(1, 3), nodes(8, 10), nodes(4, 10)));
        ledger.assertRefused("from 1 to 2 swaps", reseat(NONE, NONE, nodes(1, 7)));

        ledger.enact(reseat(nodes(1, 2), nodes(8, 9), nodes(3, 9)));
        ledger.assertRefused("too many swaps", reseat(nodes(3, 4), nodes(10, 11), nodes(5, 11)));
    }

    @Test
    void theSizeChangesOnlyAsOrderedAndToSeatsThatMoreThanFMembersHaveSigned() {
        var seats = new Reseating(NONE, nodes(8, 10));
        ledger.assertRefused("not ordered 10", resize(seats, nodes(1, 3)));
        order(10);

        ledger.assertRefused("consent of f+1", reseat(NONE, nodes(8, 10), nodes(1, 10)));
        ledger.assertRefused("f+1 members", resize(seats, nodes(1, 2)));
        ledger.assertRefused("f+1 members", resize(seats, List.of("node-1", "node-2", "node-2")));
        ledger.assertRefused("stale or forged", resize(seats, nodes(6, 8)));
        ledger.assertRefused("makes no swap", resize(new Reseating(nodes(1, 1), nodes(8, 11)), nodes(2, 4)));
        Act.Resize signed = resize(seats, nodes(1, 3));
        ledger.assertRefused("other seats", new Act.Resize(new Reseating(NONE, nodes(9, 11)), signed.consents()));
        ledger.pass(Duration.ofSeconds(5));
        ledger.assertRefused("stale", signed);

        ledger.enact(resize(seats, nodes(1, 3)));
        assertEquals(nodes(1, 10), members());
        ledger.assertRefused("changes no seat", resize(new Reseating(NONE, NONE), nodes(1, 4)));
    }

    @Test
    void underVersion3TheCommitteeGrowsOnlyAsOrderedAndWhenReady() {
        ledger.underVersion(3);
        ledger.assertRefused("not ordered 13", reseat(NONE, nodes(8, 13), nodes(1, 13)));
        ledger.assertRefused("approv", ledger.approved(new Change.Resize(13), 9));
        order(13);

        assertEquals(7, members().size());
        ledger.assertRefused("needs version 4", resize(new Reseating(NONE, nodes(8, 13)), nodes(1, 3)));
        ledger.assertRefused("not ordered 10", reseat(NONE, nodes(8, 10), nodes(1, 10)));
        ledger.assertRefused("makes no swap", reseat(nodes(1, 1), nodes(8, 14), nodes(2, 14)));
        ledger.assertRefused("node-13 has not said", reseat(NONE, nodes(8, 13), nodes(1, 12)));
        ledger.assertRefused("fewer than 2f+1", reseat(NONE, nodes(8, 13), nodes(6, 13)));
        Act stale = reseat(NONE, nodes(8, 13), nodes(1, 13));
        ledger.pass(Duration.ofSeconds(5));
        ledger.assertRefused("stale", stale);

        ledger.enact(reseat(NONE, nodes(8, 13), nodes(5, 13)));
        assertEquals(nodes(1, 13), members());
        ledger.enact(ledger.conviction(ledger.voter("node-13"), ledger.domain));
    }

    @Test
    void anOrderCanBeReplacedOrCalledOff() {
        ledger.assertRefused("already has 7", ledger.approved(new Change.Resize(7), 10));
        ledger.assertRefused("only 14 have a node", ledger.approved(new Change.Resize(16), 10));
        order(13);
        order(10);
        ledger.assertRefused("not ordered 13", resize(new Reseating(NONE, nodes(8, 13)), nodes(1, 3)));
        order(7);
        ledger.assertRefused("not ordered 10", resize(new Reseating(NONE, nodes(8, 10)), nodes(1, 3)));
        for (int seats : new int[] {-2, 0, 1, 8, 12, 64})
            assertThrows(MalformedException.class, () -> new Change.Resize(seats));
    }

    @Test
    void aRestartCeremonyCallsAnOrderOff() {
        order(13);
        var seats = nodes(1, 4).stream()
                .map(node -> new Act.Restart.Seat(node, ledger.newKey().key()));

        assertTrue(ledger.execute(Act.Restart.VIEW, new Act.Restart(seats.toList())));

        assertEquals(4, ledger.state.orderedSeats());
    }

    @Test
    void shrinkingFreesTheSeatsOfSilentMembersFirstAndPutsNobodyOnProbation() {
        order(4);

        ledger.enact(resize(chosenAmong(nodes(3, 7)), nodes(3, 5)));

        assertEquals(nodes(3, 6), members());
        assertFalse(ledger.state.lostSeats(ledger.now).isOnProbation("node-7"));
    }

    @Test
    void newcomersAreSpreadOverTheSitesTogether() {
        String sites = "aabbccd" + "dddeeab";
        ledger = new Consortium(
                1,
                14,
                i -> List.of(Consortium.plan(
                        "node-" + i, i <= 7 ? Role.CORE : Role.STANDBY, Location.parse(sites.substring(i - 1, i)))));
        order(10);
        var planner = plannerWith(reseat(nodes(5, 6), NONE, nodes(1, 14)));
        assertEquals(
                new Reseating(nodes(5, 6), List.of("node-11", "node-8")),
                planner.replace(nodes(5, 6), List.of(), nodes(8, 14), allAlike(), ledger.state, ledger.now)
                        .orElseThrow()
                        .seats());

        assertEquals(
                Set.of("node-10", "node-11", "node-12"),
                Set.copyOf(chosenAmong(nodes(1, 14)).joining()));
    }

    @Test
    void aSwapLeavesNoNeighboursInOneSite() {
        String sites = "abacdcb" + "dd";
        ledger = new Consortium(
                1,
                9,
                i -> List.of(Consortium.plan(
                        "node-" + i, i <= 7 ? Role.CORE : Role.STANDBY, Location.parse(sites.substring(i - 1, i)))));

        ledger.enact(reseat(
                List.of("node-2", "node-7"),
                nodes(8, 9),
                List.of("node-1", "node-3", "node-4", "node-5", "node-6", "node-8", "node-9")));

        assertEquals("acdcdad", SeatOrderTest.sitesBySeat(ledger.state.roster()));
    }

    @Test
    void beforeTheSwitchSeatsChangeOneAtATime() {
        ledger.underVersion(2);
        Act.Reseat both = reseat(nodes(1, 2), nodes(8, 9), nodes(3, 9));

        ledger.assertRefused("needs version 3", both);
        ledger.assertRefused("needs version 3", ledger.approved(new Change.Resize(13), 10));
        assertTrue(
                plannerWith(both)
                                .replace(nodes(1, 2), List.of(), nodes(8, 9), allAlike(), ledger.state, ledger.now)
                                .orElseThrow()
                        instanceof Act.Swap);
    }

    private void order(int seats) {
        ledger.enact(ledger.approved(new Change.Resize(seats), 10));
    }

    private Reseating chosenAmong(List<String> sound) {
        var ready = new TreeMap<String, Muster.Ready>();
        sound.forEach(node -> ready.put(node, new Muster.Ready(Set.copyOf(sound), false)));
        return new Muster(ready, new TreeMap<>(), ledger.state, ledger.now)
                .seats()
                .orElseThrow();
    }

    private Act.Resize resize(Reseating seats, List<String> consenting) {
        long epoch = ledger.roster().committee().epoch();
        var consents = consenting.stream()
                .map(node -> Word.Signed.by(
                        ledger.identity(node), new Consent(node, epoch, ledger.now, seats.hash()), ledger.domain));
        return new Act.Resize(seats, consents.toList());
    }

    private SwapPlanner plannerWith(Act.Reseat act) {
        var planner = new SwapPlanner(ledger.domain, new RollCall());
        act.attestations().forEach(planner::add);
        return planner;
    }

    /// All who attest complain of all who leave.
    private Act.Reseat reseat(List<String> leaving, List<String> joining, List<String> attesting) {
        var complaints = leaving.stream()
                .map(node -> new Complaint(node, Complaint.Reason.SILENT))
                .toArray(Complaint[]::new);
        return new Act.Reseat(
                new Reseating(leaving, joining),
                attesting.stream().map(node -> ledger.attest(node, complaints)).toList());
    }

    private List<String> members() {
        return ledger.roster().committee().members().stream().map(Member::name).toList();
    }

    private static List<String> nodes(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(i -> "node-" + i).toList();
    }

    private Comparison allAlike() {
        return new Comparison(ledger.roster(), 0, Map.of(), _ -> OptionalLong.empty(), _ -> false);
    }
}
