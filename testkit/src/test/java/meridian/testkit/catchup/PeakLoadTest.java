package meridian.testkit.catchup;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import org.junit.jupiter.api.Test;

/// One bank sends 35 MB a second.
class PeakLoadTest {
    private static final int BATCH_TRANSFERS = 1750;
    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    private final Consortium consortium =
            Stories.plan(1).cores(4).standbys(0).watchers(0).start();
    private final SimNode member = consortium.node("core-2");
    private final RogueGateway giant = consortium.turnRogue(consortium.bank(3));
    private ChainHead head = consortium.chain().headOf(giant.bank());
    private boolean isFlooding = true;

    @Test
    void atAPeakAMemberKeepsNoUndoAndDoesNotStandAsideForAHiccup() {
        SimAccount alice = consortium.accountHolding(100);
        SimAccount bob = consortium.accountHolding(0);
        flood();
        consortium.within(ofMillis(1500)).await("the peak", this::isAtPeak);
        consortium.runFor(ofMillis(50));
        long speculated = member.speculatedBlocks();
        consortium.awaitCertificate(alice.pay(bob, 1));
        assertEquals(speculated, member.speculatedBlocks());

        member.holdUp("execution", ofMillis(400));
        member.holdUp("ordering", ofMillis(150));
        assertFalse(consortium.runUntil(ofMillis(450), member.replica().catchup()::isAside));

        isFlooding = false;
        consortium.within(ofMillis(800)).await("its end", () -> !isAtPeak());
        consortium.awaitCertificate(alice.pay(bob, 1));
        assertTrue(member.speculatedBlocks() > speculated);
    }

    private boolean isAtPeak() {
        return member.replica().follower().status().isAtPeak();
    }

    /// Its transfers are large, and cheap to decline.
    private void flood() {
        if (!isFlooding) return;
        var account = new AccountId(giant.bank(), 1);
        var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, LONG_REFERENCE, false);
        Batch batch = giant.sign(head, Collections.nCopies(BATCH_TRANSFERS, transfer));
        head = requireNonNull(head.after(batch));
        giant.submit(batch, consortium.members());
        consortium.after(ofMillis(4), this::flood);
    }
}
