package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A liar has put its own conviction, by votes of version 2, into a block of 1.0.0. That release refused it, and 2.0.0
/// enacted it if the block was still under way at the upgrade.
class TwoReleasesTest {
    private final Workbench bench =
            new Workbench(1, 1, 7, OpeningBalances.generated(7, 7, 1000), Parameters.defaults(), Parallel.ONE_THREAD);
    private final List<Bytes> acts = List.of(new Act.Conviction(
                    bench.ledger().roster().committee().member(0).votingKey(),
                    new Misbehaviour(voteFor(Hash.ZERO), voteFor(bench.genesis().hash()), null))
            .toBytes());
    private final Block block = inAnOldHeader(acts);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theBlockReplaysAsTheReleaseThatCertifiedItRanIt(boolean isEnacted, boolean audits) {
        // A header that admits the act leaves the same state as 2.0.0 did.
        Commit known = withStateOf(isEnacted ? bench.block(List.of(), acts) : block);
        Ledger ledger = bench.ledger();

        Commit own = (audits ? ledger.audit(block, known) : ledger.replay(block, known)).commit();

        assertEquals(known, own);
        assertTrue(ledger.checkStateRoot());
        assertEquals(isEnacted, ledger.roster().bank(0).barred());
    }

    @Test
    void anyOtherResultIsStillFoundWrong() {
        Commit wrong = withStateRoot(Hash.ZERO);

        assertNotEquals(wrong, bench.reloaded().audit(block, wrong).commit());
        assertNotEquals(wrong, bench.reloaded().replay(block, wrong).commit());
    }

    /// The block also closes the day, which the new bank's feed shows too.
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void soDoesOneThatAdmitsABankWithATreasuryKey(boolean isEnacted, boolean audits) {
        List<Bytes> admission = List.of(admissionOf("Fir", "FIRBDEFF", false));
        List<Batch> closing = IntStream.range(0, 7)
                .mapToObj(bank -> bench.batch(bank, List.of(new Operation.CloseDay(new UUID(bank, 1), 1))))
                .toList();
        Commit last = bench.ledger().commit();
        Block old = Block.of(1, 1, 2, last.block(), bench.timeMs(), closing, admission);
        byte[] second = bench.block(closing, admission).encoded();
        second[0]--;
        Commit ran = bench.reloaded()
                .execute(isEnacted ? Reader.decode(second, Block::read) : old)
                .commit();
        var known = new Commit(
                1, 2, ran.timeMillis(), old.hash(), ran.resultsRoot(), ran.stateRoot(), ran.historyRoot(), null);
        Ledger ledger = bench.ledger();

        assertEquals(known, (audits ? ledger.audit(old, known) : ledger.replay(old, known)).commit());
        assertTrue(ledger.checkStateRoot());
        assertEquals(2, ledger.summary().day());
        assertEquals(isEnacted, ledger.roster().bankNamed("Fir") != null);
    }

    /// Liars can still have a view inherit a block with the header of an earlier release.
    @Test
    void anOldHeaderAdmitsNoBankThatThisReleaseProposed() {
        bench.switchRules(2);
        bench.ledger().execute(inAnOldHeader(List.of(admissionOf("Fir", "FIRBDEFF", true))));

        assertNull(bench.ledger().roster().bankNamed("Fir"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noHeaderAdmitsASecondBankWithOneBic(boolean isMarked) {
        bench.switchRules(2);
        Bytes second = admissionOf("Elm", "FIRBDEFF", isMarked);
        bench.ledger().execute(bench.block(List.of(), List.of(admissionOf("Fir", "FIRBDEFF", isMarked))));
        bench.ledger().execute(inAnOldHeader(List.of(second)));

        assertNotNull(bench.ledger().roster().bankNamed("Fir"));
        assertNull(bench.ledger().roster().bankNamed("Elm"), "two banks have one BIC");
    }

    private Block inAnOldHeader(List<Bytes> ordered) {
        Commit last = bench.ledger().commit();
        return Block.of(1, 1, last.height() + 1, last.block(), bench.timeMs(), List.of(), ordered);
    }

    private Bytes admissionOf(String name, String bic, boolean isMarked) {
        var watcher = new BankSecrets.NodePlan(
                "watcher-" + name, Role.WATCHER, new Address(name.toLowerCase(Locale.ROOT), 1));
        BankSecrets bank = BankSecrets.create(
                name, bic, List.of(watcher), _ -> fail(), Workbench.SCHEME, new SplittableRandom(name.hashCode()));
        var change = new Change.AdmitBank(bank.description().bank());
        return bench.approved(new Proposal(1, bench.timeMs() + 60_000, change, isMarked));
    }

    private Commit withStateOf(Block executed) {
        return withStateRoot(bench.reloaded().execute(executed).commit().stateRoot());
    }

    private Commit withStateRoot(Hash root) {
        Commit plain = bench.reloaded().execute(block).commit();
        return new Commit(
                1, 2, plain.timeMillis(), plain.block(), plain.resultsRoot(), root, plain.historyRoot(), null);
    }

    private Signed<Vote> voteFor(Hash voted) {
        return bench.certify(new Vote(Vote.Kind.NOTARIZE, 1, 1, 1, voted))
                .signed()
                .getFirst();
    }
}
