package meridian.replica.availability;

import static meridian.replica.pool.Batches.MILLI;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.ConsensusMessage.HoldingChanges;
import meridian.protocol.message.ConsensusMessage.HoldingChanges.OfBank;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Batches;
import meridian.replica.pool.Heads;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class AvailabilityGateTest {
    private static final int BANKS = 6;

    private final Holdings holdings = new Holdings(Batches.committee(7), 0);
    private final AvailabilityGate gate = new AvailabilityGate(Timing.DEFAULT, 2, holdings);
    private final BatchPool pool = new BatchPool();
    private final Heads heads = Batches.headsAfter(BANKS, List.of());
    private final Batch batch = Batches.chain(0, 1, 1).getFirst();

    @Test
    void pastItsAllowanceAStreamWaitsForAQuorum() {
        assertTrue(gate.lets(batch, AvailabilityGate.ALLOWED_BATCHES - 1, 0));
        assertFalse(gate.lets(batch, AvailabilityGate.ALLOWED_BATCHES, 0));
        quorumHolds();
        assertTrue(gate.lets(batch, AvailabilityGate.ALLOWED_BATCHES, 0));
    }

    @Test
    void changesToWhatMembersHoldCountLikeWholeLists() {
        var changes = new HoldingChanges(List.of(new OfBank(0, batch.header().sequence()), new OfBank(60_000, 1)));
        for (int seat = 1; seat <= 4; seat++) holdings.heard(seat, List.of(0L));
        assertFalse(gate.lets(batch, AvailabilityGate.ALLOWED_BATCHES, 0));
        for (int seat = 1; seat <= 5; seat++) holdings.heard(seat, changes);
        assertTrue(gate.lets(batch, AvailabilityGate.ALLOWED_BATCHES, 0));
    }

    @Test
    void liarsAloneCannotMakeABankLateAndLatenessPasses() {
        fetchedBy(2, List.of(batch));
        assertTrue(gate.lets(batch, 0, 0));
        fetchedBy(3, List.of(batch));
        assertFalse(gate.lets(batch, 0, 0));
        assertTrue(gate.lets(batch, 0, 10_000 * MILLI));
    }

    @Test
    void aLateBankKeepsItsFullRateForWhatAQuorumHolds() {
        fetchedBy(3, List.of(batch));
        quorumHolds();
        assertTrue(gate.lets(batch, 100, 0));
    }

    @Test
    void whatMembersSayTheyHoldOfAForkedChainCountsForNothing() {
        quorumHolds();
        fetchedBy(3, List.of(batch));
        assertFalse(gate.lets(batch, 0, 0));
    }

    @Test
    void aLateBatchIsSentAheadOnceAndGivenTimeToArrive() {
        List<Batch> large = Batches.chain(0, 1, 4000);
        Batches.pool(pool, large, 0);
        fetchedBy(3, large);
        assertEquals(large, gate.sendAhead(pool, heads, false, 0));
        assertEquals(List.of(), gate.sendAhead(pool, heads, false, MILLI));
        assertFalse(gate.lets(large.getFirst(), 0, MILLI));
        assertTrue(gate.lets(large.getFirst(), 0, 20 * MILLI));
    }

    @Test
    void underCongestionNothingIsSentAheadThatMayStillArriveByItself() {
        Batches.pool(pool, List.of(batch), 0);
        fetchedBy(3, List.of(batch));
        assertEquals(List.of(), gate.sendAhead(pool, heads, true, 30 * MILLI));
        assertEquals(List.of(batch), gate.sendAhead(pool, heads, true, 60 * MILLI));
    }

    @Test
    void membersThatLackManyBanksAtOnceBlameNone() {
        fetchedBy(
                3,
                IntStream.range(0, BANKS)
                        .mapToObj(bank -> Batches.chain(bank, 1, 1).getFirst())
                        .toList());
        assertTrue(gate.lets(batch, 0, 0));
    }

    private void fetchedBy(int members, List<Batch> batches) {
        for (int seat = 1; seat <= members; seat++) gate.fetched(batches, seat, BANKS, 0);
    }

    private void quorumHolds() {
        for (int seat = 1; seat <= 4; seat++)
            holdings.heard(seat, List.of(batch.header().sequence()));
    }
}
