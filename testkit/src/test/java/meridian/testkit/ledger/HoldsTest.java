package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.roster.Parameters;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;

class HoldsTest {
    private static final AccountId ALICE = new AccountId(0, 1);
    private static final AccountId BOB = new AccountId(1, 1);
    private static final long LIFE_MS = Duration.ofDays(31).toMillis();

    private Workbench bench = ledger(2);

    @Test
    void aHoldKeepsItsReferenceHoweverItEndsAlsoAtANodeThatRestarted() {
        List<Operation.Hold> holds = List.of(hold(10, "aa"), hold(10, ""), hold(10, "bb"), hold(0, "cc".repeat(32)));
        bench.run(0, holds);
        Ledger restarted = bench.reloaded();
        bench.pass(1);

        ExecutedBlock block = bench.execute(List.of(bench.batch(
                1,
                List.of(
                        decision(Kind.POST_HOLD, holds.get(0), ""),
                        decision(Kind.POST_HOLD, holds.get(1), ""),
                        decision(Kind.VOID_HOLD, holds.get(2), "")))));

        assertEquals(block.commit(), restarted.execute(block.block()).commit());
        BlockResults stored = BlockResults.read(new Reader(block.results().encoded()));
        BlockFeeds.of(block.block(), stored);
        for (int bank = 0; bank < 2; bank++) {
            assertEquals(
                    holds.stream().map(Operation.Hold::reference).toList(),
                    BlockFeeds.section(block.block().batches(), stored, bank).entries().stream()
                            .map(FeedEntry::reference)
                            .toList());
        }
    }

    @Test
    void aDecisionMayRepeatOnlyTheHoldsOwnReference() {
        Operation.Hold hold = hold(10, "aa");
        bench.run(0, hold);
        assertEquals(Outcome.UNKNOWN_HOLD, bench.run(1, decision(Kind.POST_HOLD, hold, "ab")));
        assertEquals(Outcome.APPLIED, bench.run(1, decision(Kind.POST_HOLD, hold, "aa")));
    }

    @Test
    void aHoldThatWouldOutlastTheLongestLifeIsDeclined() {
        long inMicroseconds = 999 * bench.timeMs();
        assertEquals(
                List.of(Outcome.APPLIED, Outcome.EXPIRY_TOO_FAR, Outcome.EXPIRY_TOO_FAR),
                bench.run(0, List.of(hold(LIFE_MS, ""), hold(LIFE_MS + 1, ""), hold(inMicroseconds, ""))));
    }

    @Test
    void holdsFromBeforeTheSwitchEndOneLifeAfterIt() {
        bench = ledger(1);
        bench.run(
                0,
                IntStream.range(0, 1500)
                        .mapToObj(_ -> hold(999 * bench.timeMs(), "aa"))
                        .toList());
        bench.pass(2 * LIFE_MS);
        bench.switchRules();
        twoBlocks();

        bench.pass(LIFE_MS);
        assertEquals(1500, twoBlocks());
        bench.pass(1);
        assertEquals(0, twoBlocks());
    }

    /// Gives what is held after them.
    private long twoBlocks() {
        bench.execute(List.of());
        bench.execute(List.of());
        return bench.ledger().proveAccount(ALICE).state().orElseThrow().held();
    }

    private Operation.Hold hold(long lifeMs, String reference) {
        return new Operation.Hold(UUID.randomUUID(), ALICE, BOB, 1, bench.timeMs() + lifeMs, new Reference(reference));
    }

    private static Operation decision(Kind kind, Operation.Hold hold, String reference) {
        return new Operation.HoldDecision(kind, UUID.randomUUID(), hold.id(), ALICE, BOB, 1, new Reference(reference));
    }

    private static Workbench ledger(int rulesVersion) {
        return new Workbench(
                rulesVersion,
                1,
                4,
                OpeningBalances.generated(4, 4, 10_000),
                Parameters.defaults(),
                Parallel.ONE_THREAD);
    }
}
