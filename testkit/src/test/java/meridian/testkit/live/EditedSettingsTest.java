package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import meridian.cli.layout.HttpCertificate;
import meridian.protocol.json.Json;
import meridian.server.http.Token;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/// Commands go by a process's own settings, whatever `cluster.json` has said since its creation.
class EditedSettingsTest {
    private static final String GATEWAY = "gateway-1";
    private static final String PAY = "pay B01-1 B02-1 1.00";

    private final Path dir;
    private final LiveCluster cluster;

    EditedSettingsTest(@TempDir Path dir) throws IOException, InterruptedException {
        this.dir = dir;
        cluster = LiveCluster.ofFour(dir.resolve("cluster"));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aRestartReportHoldsWhatIsInTheDataFolderThatTheSettingsName() throws Exception {
        cluster.run(PAY).succeeded();
        cluster.run("down").succeeded();
        Path former = cluster.files().dataOf(cluster.files().node("core-1"));
        Path volume = Files.move(former, dir.resolve("volume"));
        edit("core-1", settings -> settings.put("data", volume.toString()));

        cluster.run("restart report --bank B01 --out", dir).succeeded();

        var report = Json.parse(Files.readAllBytes(dir.resolve("B01.report.json")));
        assertTrue(Json.integer(report, "certified_height") > 0, "the report holds no block");
        assertFalse(Files.exists(former));
    }

    @Test
    void commandsFollowARenewedCertificateAReplacedTokenAndADemandForCertificates() throws Exception {
        Path certificate = dir.resolve("http.pem");
        Path key = dir.resolve("http.key");
        HttpCertificate.create(List.of("bank.example"), certificate, key);
        cluster.run("down", GATEWAY).succeeded();
        edit(
                GATEWAY,
                settings -> settings.withObjectProperty("http")
                        .put("tls_certificate", certificate.toString())
                        .put("tls_key", key.toString()));
        cluster.run("up").succeeded();
        cluster.run(PAY).succeeded();

        Files.delete(key);
        HttpCertificate.create(List.of("bank.example"), certificate, key);
        cluster.run(PAY).succeeded();

        Path authority = dir.resolve("ca.pem");
        HttpCertificate.create(List.of("authority.example"), authority, dir.resolve("ca.key"));
        Path token = cluster.files().tokenFileOf("B01");
        Files.delete(token);
        Token.create(token);
        edit(GATEWAY, settings -> settings.withObjectProperty("http").put("client_ca", authority.toString()));
        Path log = cluster.files().logOf(cluster.files().process(GATEWAY));
        LiveCluster.eventually("it is taken up", () -> Files.readString(log).contains(authority.toString()));
        cluster.run(PAY).succeeded();

        edit(GATEWAY, settings -> settings.withObjectProperty("http").put("client_ca", "ca.pem"));
        Files.copy(authority, log.resolveSibling("ca.pem"));
        int port = URI.create(cluster.files().process(GATEWAY).url()).getPort() + 2;
        cluster.run("gateway add-spare B01 --port", port).succeeded();
        cluster.run("down gateway-2").succeeded();

        HttpCertificate.create(List.of("bank.example"), certificate, dir.resolve("not-yet-in-place.key"));
        cluster.run(PAY).succeeded();
    }

    @Test
    void aTypoInOneNodesSettingsKeepsNoOtherProcessFromStarting() throws Exception {
        cluster.run("down").succeeded();
        Files.writeString(cluster.files().settingsOf(cluster.files().node("core-1")), "{,");

        cluster.run("up").failedWith("core-1");

        LiveCluster.eventually("the others pay", () -> cluster.run(PAY).exitCode() == 0);
    }

    @Test
    void submitAndTheCeremonyUseTheFolderOfTheGatewaysGenesis() throws Exception {
        Path elsewhere = Files.createDirectory(dir.resolve("etc"));
        Path genesis = Files.copy(cluster.files().genesisFile(), elsewhere.resolve("genesis.json"));
        Files.writeString(elsewhere.resolve("directory.csv"), "type,identifier,target\niban,no IBAN,B02-1\n");
        cluster.run("down").succeeded();
        edit(GATEWAY, settings -> settings.put("genesis", genesis.toString()));
        Path message = Files.writeString(
                dir.resolve("message.xml"), pacs008("any", transaction(randomUUID(), "B01-1", "B02-1", "1")));

        cluster.run("submit --dry-run", message)
                .failedWith(elsewhere.resolve("directory.csv").toString());

        Files.delete(elsewhere.resolve("directory.csv"));
        cluster.run("restart report --out", dir).succeeded();
        cluster.run("start", GATEWAY).failedWith("restart_pending");
    }

    private void edit(String process, Consumer<ObjectNode> change) throws IOException {
        Path file = cluster.files().settingsOf(cluster.files().process(process));
        ObjectNode settings = Json.parse(Files.readAllBytes(file)).asObject();
        change.accept(settings);
        Files.write(file, Json.toBytes(settings));
    }
}
