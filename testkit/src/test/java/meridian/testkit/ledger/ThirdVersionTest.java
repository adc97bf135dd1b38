package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.UUID;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.roster.Parameters;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;

/// What version 3 of the rules executes otherwise, whatever a leader orders.
class ThirdVersionTest {
    private static final AccountId ALICE = new AccountId(0, 1);
    private static final AccountId BOB = new AccountId(1, 1);

    private final Workbench bench =
            new Workbench(2, 1, 7, OpeningBalances.generated(7, 70, 1000), Parameters.defaults(), Parallel.ONE_THREAD);
    private long ids;

    @Test
    void theSwitchsBlockIsNeverExecutedAheadAndIsTheLastOfEveryChain() {
        bench.switchRules();
        var last = bench.block(List.of(bench.batch(0, List.of(transfer(BOB, false)))), List.of());
        assertNull(bench.ledger().speculate(last));
        assertTrue(bench.ledger().execute(last).batchResults().getFirst().isApplied());

        ChainHead head = bench.ledger().bank(0).head();
        for (Ledger ledger : List.of(bench.reloaded(), bench.ledger())) {
            var block = bench.block(List.of(after(head), after(head.closed()), earlierOpening(head)), List.of());
            assertTrue(ledger.execute(block).batchResults().stream().noneMatch(BatchResult::isApplied));
        }

        bench.execute(List.of(bench.opening(0)));
        assertEquals(Outcome.APPLIED, bench.run(0, transfer(BOB, false)));
    }

    /// Only the bank itself could post a hold or make an issue, and none of its batches applies.
    @Test
    void noTransferOrHoldCreditsASuspendedBank() {
        bench.switchRules();
        bench.execute(List.of());
        bench.execute(List.of(bench.opening(0)));
        String name = bench.ledger().roster().nameOfBank(1);
        bench.govern(new Change.SuspendBank(name, true));

        assertEquals(Outcome.PAYEE_BANK_SUSPENDED, bench.run(0, transfer(BOB, false)));
        assertEquals(
                List.of(Outcome.LINKED_DECLINED, Outcome.PAYEE_BANK_SUSPENDED),
                bench.run(0, List.of(transfer(new AccountId(2, 1), true), transfer(BOB, false))));
        assertEquals(
                Outcome.PAYEE_BANK_SUSPENDED,
                bench.run(0, new Operation.Hold(id(), ALICE, BOB, 1, bench.timeMs() + 1000, Reference.NONE)));

        bench.govern(new Change.SuspendBank(name, false));
        assertEquals(Outcome.APPLIED, bench.run(0, transfer(BOB, false)));
    }

    private Operation transfer(AccountId to, boolean linked) {
        return new Operation.Transfer(id(), ALICE, to, 1, Operation.NO_DEADLINE, Reference.NONE, linked);
    }

    private Batch after(ChainHead head) {
        return Batch.after(
                head, bench.domain(), bench.payer(0), 0, Operations.pack(0, List.of(transfer(BOB, false))), 1);
    }

    private Batch earlierOpening(ChainHead head) {
        var header = BatchHeader.opening(0, bench.payer(0).key(), head.opening(), Hash.ZERO);
        var signature = bench.domain().sign(bench.payer(0), header);
        return new Batch.Fields(0, header.key(), 0, head.opening(), 0, Hash.ZERO.encoded(), signature).hashed();
    }

    private UUID id() {
        return new UUID(1, ++ids);
    }
}
