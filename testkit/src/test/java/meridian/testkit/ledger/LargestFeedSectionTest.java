package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.Finding;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.roster.Parameters;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;

class LargestFeedSectionTest {
    private static final AccountId A = new AccountId(0, 1);
    private static final AccountId B = new AccountId(0, 2);
    private static final Reference REFERENCE = new Reference("ab".repeat(32));

    private long ids;

    /// Thirty banks, the default parameters, and one bank's ordinary operations.
    @Test
    void theFeedOfAFullBlockCanBeRead() {
        var balances = new OpeningBalances.Builder().add(A, 1_000_000).add(B, 0).build();
        var bench = new Workbench(1, 30, balances, Parameters.defaults(), Parallel.ONE_THREAD);
        var holds = new ArrayList<Operation>();
        var last = new ArrayList<Operation>();
        for (int i = 0; i < 20_000; i++) {
            boolean expires = i < 1024;
            UUID id = id();
            holds.add(new Operation.Hold(id, A, B, 1, bench.timeMs() + (expires ? 10 : 60_000), REFERENCE));
            if (!expires) last.add(new Operation.HoldDecision(Kind.POST_HOLD, id(), id, A, B, 1));
        }
        for (Batch batch : batches(bench, holds)) bench.execute(List.of(batch));
        for (int i = 0; i < 26_500; i++) last.add(new Operation.Transfer(id(), A, B, 1));
        bench.pass(100);

        var executed = bench.execute(batches(bench, last));

        FeedSection section = BlockFeeds.section(executed.block().batches(), executed.results(), 0);
        assertTrue(executed.block().sizeBytes() <= Limits.BLOCK_BYTES);
        assertEquals(section, FeedSection.read(new Reader(section.encoded())));
    }

    @Test
    void theLargestSectionFitsInAMessageAfterAFullPage() {
        assertTrue(FeedSection.MAX_BYTES + Finding.Chain.PAGE_BYTES + (256 << 10) < Limits.MESSAGE_BYTES);
    }

    private UUID id() {
        return new UUID(1, ++ids);
    }

    private static List<Batch> batches(Workbench bench, List<Operation> operations) {
        var batches = new ArrayList<Batch>();
        for (int from = 0; from < operations.size(); from += 5000)
            batches.add(bench.batch(0, operations.subList(from, Math.min(operations.size(), from + 5000))));
        return batches;
    }
}
