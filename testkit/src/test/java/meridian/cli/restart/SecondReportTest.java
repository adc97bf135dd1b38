package meridian.cli.restart;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.consortium.OwnBank;
import meridian.client.store.EarlyFiles;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import meridian.replica.restart.Report;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A bank names its gateway's folder only when it reports again.
class SecondReportTest {
    private final Consortium consortium = Simulation.withSeed(1).start();

    @Test
    void aSecondReportPresentsTheGatewayThatTheFirstForgot(@TempDir Path folder, @TempDir Path gateway)
            throws IOException, InterruptedException {
        consortium.runFor(ofSeconds(1));
        var certificate = requireNonNull(
                consortium.leader().replica().follower().blocks().holdings().newest());
        EarlyFiles.write(gateway, certificate);
        List<Commit> held = List.of(certificate.statement());
        assertEquals(held, presented(bankIn(folder, "Careful"), List.of(gateway)));

        OwnBank forgetful = bankIn(folder, "Forgetful");
        assertEquals(List.of(), presented(forgetful, List.of()));

        assertEquals(
                held, presented(forgetful, List.of(gateway)), "the second report leaves out the gateway's certificate");
        Report.Signed second = Withdrawal.reportOf(forgetful);
        assertEquals(second, Withdrawal.report(forgetful, List.of(), OptionalLong.empty()));
        assertEquals(second, Withdrawal.report(forgetful, List.of(gateway), OptionalLong.empty()));

        Report.Signed third = Withdrawal.report(forgetful, List.of(), OptionalLong.of(7));
        assertEquals(OptionalLong.of(7), third.report().highestSeen());
        assertEquals(third, Withdrawal.report(forgetful, List.of(), OptionalLong.empty()));
    }

    private static List<Commit> presented(OwnBank bank, List<Path> gateways) throws IOException, InterruptedException {
        return Withdrawal.report(bank, gateways, OptionalLong.empty()).report().backing().results().stream()
                .map(ResultCertificate::commit)
                .toList();
    }

    /// A bank with its governance key here, and no process.
    private OwnBank bankIn(Path folder, String name) throws IOException {
        var file = new ClusterFile(
                ClusterFile.VERSION, "genesis.json", 1, 20_000, false, null, null, List.of(), List.of(), List.of());
        var bank = new OwnBank(
                new Cluster(folder, file), name, consortium.genesis().domain(Ed25519.SCHEME));
        KeyFile.create(Files.createDirectories(bank.folder()).resolve("governance.key"));
        return bank;
    }
}
