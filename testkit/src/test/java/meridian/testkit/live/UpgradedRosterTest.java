package meridian.testkit.live;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.testkit.TestPorts;
import meridian.transport.process.FolderLock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/// What a bank that has joined, or that is suspended, paid before agents were claimed. Oak joins before the upgrade.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UpgradedRosterTest {
    private static LiveCluster cluster;
    private static Path dir;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        dir = folder;
        cluster = LiveCluster.ofFour(dir.resolve("cluster"));
        Path oak = dir.resolve("Oak");
        String node = "watcher-Oak=127.0.0.1:" + TestPorts.freeBase();
        Launcher.run("genesis", "describe", "--bank", "Oak", "--node", node, "--dir", oak)
                .succeeded();
        enact("admit " + oak.resolve("Oak.bank.json"));

        cluster.kill("gateway-1");
        Path files = cluster.files().dir();
        for (String bank : List.of("B03", "B04"))
            Files.delete(files.resolve("gateway-1/data/" + bank).resolve(FolderLock.FORMAT));
        Files.writeString(files.resolve("directory.csv"), "type,identifier,target\nmember,OLD,B04\n");
        cluster.run("start gateway-1").succeeded();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void noOtherBankPaysForTheNameOfOneThatJoinedBeforeTheUpgrade() throws Exception {
        for (String agent :
                List.of(",\"agent_other_id\":\"Oak\"", ",\"agent_bic\":\"CUSTDEFF\",\"agent_member_id\":\"Oak\"")) {
            assertSays("ask_former_bank", send("B03", randomUUID(), agent));
        }
        assertSays("applied", send("B03", randomUUID(), ",\"agent_other_id\":\"Elm\""));
    }

    /// A transaction with no agent claims nothing, like those of earlier releases.
    @Test
    @Order(Integer.MAX_VALUE)
    void aSuspendedBankAnswersForWhatItPaidAndUsesNoIdUp() throws Exception {
        UUID paid = randomUUID();
        assertSays("applied", send("B04", paid, ""));
        String balance = cluster.balance("B02-1");
        enact("suspend B04");
        LiveCluster.eventually(
                "B04 knows",
                () -> send("B04", randomUUID(), "B04-1", "B02-2", "").contains("bank_suspended"));

        String agent = ",\"agent_member_id\":\"OLD\"";
        assertSays("applied", send("B04", paid, agent));
        assertSays("agent_not_registered", send("B04", randomUUID(), agent));
        assertEquals(balance, cluster.balance("B02-1"));
    }

    private static void assertSays(String word, String answer) {
        assertTrue(answer.contains('"' + word + '"'), answer);
    }

    private static String send(String bank, UUID id, String agent) throws Exception {
        return send(bank, id, bank + "-1", "B02-1", agent);
    }

    private static String send(String bank, UUID id, String from, String to, String agent) throws Exception {
        String body = """
                [{"id":"%s","content":"%s","from":"%s","to":"%s","amount":"1.00"%s}]
                """.formatted(id, "ab".repeat(32), from, to, agent);
        return cluster.post(bank, "/v1/pacs.008/transactions", body).json().toString();
    }

    private static void enact(String change) throws Exception {
        Path proposal = dir.resolve(randomUUID() + ".json");
        cluster.run("propose " + change + " --out", proposal).succeeded();
        for (String bank : List.of("B01", "B02", "B03", "B04"))
            cluster.run("approve --bank " + bank, proposal).succeeded();
        cluster.run("enact", proposal).succeeded();
    }
}
