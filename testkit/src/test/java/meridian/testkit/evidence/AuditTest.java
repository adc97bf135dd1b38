package meridian.testkit.evidence;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Parameters;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.audit.Alarm;
import meridian.replica.audit.Auditor;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.ledger.Workbench;
import meridian.testkit.storage.Doctored;
import org.junit.jupiter.api.Test;

/// Two sound heights, and a third that is doctored in one way after another.
class AuditTest {
    private static final OpeningBalances BALANCES = OpeningBalances.generated(7, 70, 10_000);

    private final Workbench bench = new Workbench(1, 7, BALANCES, Parameters.defaults(), Parallel.ONE_THREAD);
    private final List<byte[]> records = new ArrayList<>();
    private final EpochChain epochs;

    AuditTest() {
        store(bench.openings());
        store(bench.execute(List.of(payment())));
        epochs = EpochChain.of(bench.genesis(), Workbench.SCHEME);
    }

    @Test
    void aSoundHistoryPassesAlsoWhereAHeightLacksItsOwnCertificate() {
        ExecutedBlock third = bench.execute(List.of(payment()));
        records.add(new StoredBlock(third.block(), third.results(), null).encoded());
        store(bench.execute(List.of(payment())));
        Auditor auditor = auditor();
        assertEquals(Optional.empty(), auditor.check(records));
        assertEquals(4, auditor.certifiedHeight());
    }

    @Test
    void aCertifiedWrongStateIsNamedWithItsSigners() {
        ExecutedBlock third = bench.execute(List.of(payment()));
        Commit real = third.commit();
        var lie = new Commit(
                1, 3, real.timeMillis(), real.block(), real.resultsRoot(), Hash.ZERO, real.historyRoot(), null);
        BlockResults results = third.results();
        var doctored = new BlockResults(lie, results.history(), results.summary(), results.batches(), results.feeds());
        records.add(new StoredBlock(third.block(), doctored, bench.certify(lie)).encoded());
        assertEquals(5, assertThirdIsBad("another state").signers().size());
    }

    @Test
    void aStoredOutcomeThatIsNotTheCertifiedOneIsFound() {
        ExecutedBlock third = bench.execute(List.of(payment()));
        records.add(Doctored.declining(new StoredBlock(third.block(), third.results(), bench.certify(third.commit())))
                .encoded());
        assertEquals(List.of(), assertThirdIsBad("do not match their root").signers());
    }

    @Test
    void aCertifiedBatchWithAForgedSignatureIsFound() {
        Signer impostor = new Signer() {
            @Override
            public PublicKey key() {
                return bench.payer(0).key();
            }

            @Override
            public Signature sign(byte[] message) {
                return bench.payer(1).sign(message);
            }
        };
        store(bench.execute(List.of(
                Batch.opening(bench.domain(), impostor, 0, Hash.ZERO, Hash.ZERO, CurrentBranch.FOUNDING.id()))));
        assertThirdIsBad("not signed");
    }

    @Test
    void fourSignaturesAreNoCertificate() {
        ExecutedBlock third = bench.execute(List.of(payment()));
        var signatures = bench.certify(third.commit()).signatures().subList(0, 4);
        records.add(new StoredBlock(third.block(), third.results(), new Certificate<>(third.commit(), signatures))
                .encoded());
        assertThirdIsBad("2f+1");
    }

    @Test
    void aMissingBlockIsFound() {
        bench.execute(List.of(payment()));
        store(bench.execute(List.of(payment())));
        assertThirdIsBad("another height");
    }

    private Alarm assertThirdIsBad(String fault) {
        store(bench.execute(List.of()));
        Auditor auditor = auditor();
        Alarm alarm = auditor.check(records).orElseThrow();
        assertEquals(3, alarm.height());
        assertEquals(2, auditor.soundHeight());
        assertTrue(alarm.fault().contains(fault), alarm.describe());
        return alarm;
    }

    private Auditor auditor() {
        return new Auditor(
                Ledger.open(bench.genesis(), Workbench.SCHEME, BALANCES, Parallel.ONE_THREAD),
                epochs,
                Parallel.ONE_THREAD);
    }

    private Batch payment() {
        var id = new UUID(0, records.size());
        return bench.batch(0, List.of(new Operation.Transfer(id, new AccountId(0, 1), new AccountId(1, 1), 5)));
    }

    private void store(ExecutedBlock block) {
        records.add(new StoredBlock(block.block(), block.results(), bench.certify(block.commit())).encoded());
    }
}
