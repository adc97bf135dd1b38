package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.wire.Reader;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// A bank sends more than the members can check, and none of it can be ordered. Members allow a leader for their own
/// lag in checking, so this must not build one up.
class HostileBankTest {
    private static final Duration CHECK_COST = Duration.ofNanos(200_000);
    private static final int BATCHES_PER_MILLISECOND = 40;

    private final Consortium consortium = Simulation.withSeed(1).banks(3).start();
    private final RogueGateway rogue = consortium.turnRogue(consortium.bank(2));

    @Test
    void aStreamOfForgeriesDoesNotKeepAFrozenLeaderInOffice() {
        Batch genuine = unorderable(1);
        byte[] forged = genuine.encoded();
        forged[forged.length - 1]++;
        assertLeavesAFrozenLeaderDespite(List.of(Reader.decode(forged, Batch::read), genuine));
    }

    @Test
    void norDoesAStreamOfRivalsThatAreWellSigned() {
        assertLeavesAFrozenLeaderDespite(List.of(unorderable(1), unorderable(2)));
    }

    @Test
    void aBankThatStuffsTheLeadersPoolCannotHaveItBlamedForItsBacklog() {
        new Traffic(consortium, Traffic.Mix.TRANSFERS).start(consortium.banks().subList(0, 2), 50);
        consortium.runFor(ofMillis(200));
        for (int id = 0; id < 2 * Limits.WINDOW_BATCHES; id++) {
            rogue.submit(unorderable(id), List.of(consortium.leader()));
            if (id % 1000 == 0) consortium.runFor(ofMillis(20));
        }
        consortium.runFor(ofMillis(200));
        ChainHead head = consortium.chain().headOf(rogue.bank());
        for (int id = 0; id < 900; id++) {
            Batch batch = rogue.sign(head, List.of(new Operation.Cancel(new UUID(1, id))));
            rogue.submit(batch, consortium.voters());
            head = requireNonNull(head.after(batch));
        }

        consortium.runFor(ofSeconds(3));

        assertEquals(1, consortium.view());
        assertEquals(head, consortium.chain().headOf(rogue.bank()));
    }

    @Test
    void largeBatchesThatAreOfNoUseAreSoonDroppedUnhashed() {
        SimNode member = consortium.leader();
        Batch large = rogue.sign(
                new ChainHead(1000, Hash.ZERO, Hash.ZERO),
                Collections.nCopies(Limits.BATCH_OPERATIONS, new Operation.Cancel(new UUID(0, 1))));
        IntPredicate isRead = bank -> member.replica().accepts(new Peer.Gateway(bank, 1), ClientMessage.Submit.class);

        for (int sent = 0; sent < 1000 && isRead.test(rogue.bank()); sent++) {
            rogue.submit(large, List.of(member));
            consortium.runFor(ofMillis(1));
        }

        assertFalse(isRead.test(rogue.bank()));
        assertTrue(isRead.test(0));
        consortium.runFor(ofMillis(100));
        assertTrue(isRead.test(rogue.bank()));
    }

    private void assertLeavesAFrozenLeaderDespite(List<Batch> batches) {
        consortium.members().forEach(member -> member.starve(CHECK_COST));
        stream(batches, consortium.now().plusSeconds(2));
        consortium.runFor(ofSeconds(2));
        long view = consortium.view();

        consortium.leader().pause();

        consortium.within(ofMillis(300)).await("another leader", () -> consortium.view() > view);
        assertServes(consortium);
    }

    private void stream(List<Batch> batches, Duration until) {
        for (int sent = 0; sent < BATCHES_PER_MILLISECOND; sent++)
            rogue.submit(batches.get(sent % batches.size()), consortium.members());
        if (consortium.now().compareTo(until) < 0) consortium.after(ofMillis(1), () -> stream(batches, until));
    }

    private Batch unorderable(int id) {
        return rogue.sign(new ChainHead(1000, Hash.ZERO, Hash.ZERO), List.of(new Operation.Cancel(new UUID(0, id))));
    }
}
