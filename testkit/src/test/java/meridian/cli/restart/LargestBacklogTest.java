package meridian.cli.restart;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The quorum is lost while as much is final and uncertified as the voters allow.
class LargestBacklogTest {
    private static final int BACKLOG_BYTES = 32 << 20;

    private final Consortium consortium = Simulation.withSeed(1).standbys(1).start();
    private final SimAccount alice = consortium.accountHolding(100);
    private final SimAccount bob = consortium.accountHolding(0);

    @Test
    void theCeremonySucceedsAndItsFilesCanBeSignedAndRead(@TempDir Path folder) throws IOException {
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);
        consortium.voters().subList(0, 2).forEach(SimNode::wipe);
        List<Block> chain = chainWithBacklog();
        var ceremony = new Ceremony(consortium, consortium.newDice()).reporting(report -> holding(chain, report));

        assertTrue(ceremony.hold());

        consortium.awaitCertificate(alice.pay(bob, 60));
        consortium.nodes().forEach(consortium::awaitCaughtUp);
        assertEquals(60, bob.certifiedBalance());
        assertTrue(consortium.committee().firstHeight() > chain.getLast().height());
        assertFilesHold(ceremony.plan(), folder);
    }

    private void assertFilesHold(Plan plan, Path folder) throws IOException {
        var files = new RestartFiles(consortium.domain().ledger());
        Path file = Files.write(
                folder.resolve("plan"), Json.toBytes(files.toJson(new RestartFiles.PlanFile(plan, List.of()))));
        assertTrue(Files.size(file) < 3L * BACKLOG_BYTES, "each block is in the plan once");
        Report report = files.readPlan(file).plan().reports().getFirst().report();
        assertArrayEquals(plan.reports().getFirst().report().encoded(), report.encoded());

        // The simulator's own signatures have no limit on size.
        var domain = new SigningDomain(consortium.domain().ledger(), Ed25519.SCHEME);
        Signer key = Ed25519.SCHEME.signer(new byte[Ed25519.SEED_BYTES]);
        var signed = new Report.Signed(report, domain.sign(key, report));
        Report.Signed read = files.readReport(Files.write(file, Json.toBytes(files.toJson(signed))));
        assertTrue(domain.verify(key.key(), read.report(), read.signature()));
    }

    private static Report holding(List<Block> chain, Report report) {
        List<Block> tail = chain.subList((int) report.certifiedHeight(), chain.size());
        return new Report(
                report.bank(), report.timeMillis(), report.certificate(), tail, report.backing(), report.offers());
    }

    /// The added batches are signed but follow no head, so they take their room and cost execution nothing.
    private List<Block> chainWithBacklog() {
        var chain = new ArrayList<>(LongStream.rangeClosed(1, consortium.chain().height())
                .mapToObj(consortium.chain()::blockAt)
                .toList());
        int bank = alice.bank().index();
        Signer key = consortium
                .keyring()
                .signerOf(consortium.roster().bank(bank).paymentKeys().getFirst());
        var transfer = new Operation.Transfer(new UUID(1, 1), alice.id(), bob.id(), 1);
        byte[] packed = Operations.pack(bank, Collections.nCopies(Limits.BATCH_OPERATIONS, transfer));
        Batch batch = Batch.after(
                new ChainHead(1, Hash.ZERO, Hash.ZERO),
                consortium.domain(),
                key,
                bank,
                packed,
                Limits.BATCH_OPERATIONS);
        List<Batch> full = Collections.nCopies(Limits.BLOCK_BYTES / batch.sizeBytes(), batch);
        for (long bytes = 0; bytes < BACKLOG_BYTES; bytes += chain.getLast().sizeBytes()) {
            Block last = chain.getLast();
            chain.add(Block.of(
                    1,
                    last.header().view(),
                    last.height() + 1,
                    last.hash(),
                    last.header().timeMillis(),
                    full,
                    List.of()));
        }
        return chain;
    }
}
