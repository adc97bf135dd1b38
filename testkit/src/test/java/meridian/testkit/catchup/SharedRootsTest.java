package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.replica.follower.FollowerSettings;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// One bank makes the blocks so large that most commits carry no root over the accounts.
class SharedRootsTest {
    private static final int BATCH_TRANSFERS = 700;
    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    private final Consortium consortium =
            Stories.plan(1).cores(4).standbys(1).watchers(1).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);
    private final RogueGateway giant = consortium.turnRogue(consortium.bank(3));
    private ChainHead head = consortium.chain().headOf(giant.bank());
    private boolean isFlooding = true;

    @Test
    void readsStayProvenAndFreshAndNodesStillRestartAndFetchTheState() {
        consortium.runFor(ofMillis(100));
        flood();
        long readsBegunWithoutRoot = 0;
        for (int paid = 1; paid <= 4; paid++) {
            consortium.awaitCertificate(alice.pay(bob, 1));
            if (consortium.runUntil(ofMillis(100), () -> !consortium.chain().isRooted())) readsBegunWithoutRoot++;
            var read = alice.bank().gateway().balance(alice.id(), consortium.height());
            consortium.within(ofMillis(150)).await("the read", read::isDone);
            assertEquals(100 - paid, read.join().state().orElseThrow().balance());
        }
        assertTrue(readsBegunWithoutRoot > 0);

        SimNode watcher = consortium.node("watcher-1");
        SimNode standby = consortium.node("standby-1");
        watcher.cutPower();
        standby.wipe();
        standby.loseOpeningBalances();
        isFlooding = false;
        watcher.start();
        standby.start();
        Stories.awaitCurrent(consortium, ofSeconds(10), List.of(watcher, standby));
    }

    @Test
    void aStandbyStopsAtARootForAReadThoughItsRunsOfBlocksEndElsewhere() {
        for (SimNode node : consortium.nodes()) {
            node.configure(FollowerSettings.defaults());
            node.restart();
        }
        consortium.awaitService();
        consortium.runFor(ofSeconds(1));
        // Three batches in 12 ms, so that a run holds many blocks and few of them have a root.
        for (int millis = 0; millis < 12; millis += 4) consortium.after(ofMillis(millis), this::flood);
        for (int reads = 0; reads < 15; reads++) {
            consortium.runFor(ofMillis(7));
            var read = alice.bank().gateway().balance(alice.id(), 1);
            // After that the gateway would ask a member too.
            consortium.within(ofMillis(99)).await("the read", read::isDone);
            assertEquals(100, read.join().state().orElseThrow().balance());
        }
    }

    /// Its transfers are large, and cheap to decline.
    private void flood() {
        if (!isFlooding) return;
        var account = new AccountId(giant.bank(), 1);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, LONG_REFERENCE, false);
        Batch batch = giant.sign(head, Collections.nCopies(BATCH_TRANSFERS, transfer));
        head = requireNonNull(head.after(batch));
        giant.submit(batch, consortium.members());
        consortium.after(ofMillis(12), this::flood);
    }
}
