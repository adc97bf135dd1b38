package meridian.replica.membership;

import static meridian.protocol.act.Complaint.Reason.CROWDED;
import static meridian.protocol.act.Complaint.Reason.SILENT;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Moment;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Role;
import org.junit.jupiter.api.Test;

/// Sixty-one seats in one site, and a standby in each of ten others. A swap must still fit in a block.
class LargestCommitteeTest {
    private static final int SEATS = Committee.MAX_SIZE;
    private static final int STANDBYS = 10;

    private final Consortium ledger = new Consortium(1, SEATS + 1, LargestCommitteeTest::nodesOf);
    private final SwapPlanner planner = new SwapPlanner(ledger.domain, new RollCall());

    /// The last bank has all the standbys, since only so many can govern.
    private static List<BankSecrets.NodePlan> nodesOf(int bank) {
        if (bank <= SEATS) return List.of(Consortium.plan(name(bank), Role.CORE, new Location("a")));
        return IntStream.rangeClosed(SEATS + 1, SEATS + STANDBYS)
                .mapToObj(i -> Consortium.plan(name(i), Role.STANDBY, new Location("site-" + i)))
                .toList();
    }

    private static String name(int number) {
        return "node-of-the-savings-bank-" + number;
    }

    @Test
    void theComplaintsOfCrowdingFitInOneSwap() {
        List<Move> reliefs = SwapPlanner.reliefs(ledger.state, ledger.now);
        attest(
                1,
                SEATS,
                reliefs.stream()
                        .map(move -> new Complaint(move.leaving(), CROWDED))
                        .distinct()
                        .toList());
        attest(SEATS + 1, SEATS + STANDBYS, List.of());

        assertEnacted(reliefs);
        assertTrue(reliefs.size() <= STANDBYS, reliefs.size() + " moves are judged in each round");
    }

    @Test
    void liarsThatPadTheirAttestationsCannotKeepADeadMemberSeated() {
        var padding = Collections.nCopies(SEATS, new Complaint("x".repeat(64), SILENT));
        attest(2, 20, padding);
        attest(21, SEATS, List.of(new Complaint(name(1), SILENT)));
        attest(SEATS + 1, SEATS + 1, padding);

        assertEnacted(List.of(new Move(name(1), name(SEATS + 1))));
    }

    private void attest(int first, int last, List<Complaint> complaints) {
        IntStream.rangeClosed(first, last)
                .forEach(i -> planner.add(ledger.attest(name(i), complaints.toArray(Complaint[]::new))));
    }

    private void assertEnacted(List<Move> moves) {
        Act swap = planner.plan(moves, ledger.state, new Moment(1, ledger.now.timeMillis()))
                .orElseThrow();
        assertTrue(swap.toBytes().size() <= Limits.ACT_BYTES, swap.toBytes().size() + " bytes");
        ledger.enact(swap);
    }
}
