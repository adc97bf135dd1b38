package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import meridian.client.ClientSettings;
import meridian.protocol.genesis.Genesis;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/// Tests that send pacs.008 to one [SmallLedger], which they share.
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MessagesOverHttp {
    SmallLedger ledger;
    Path directory;

    @BeforeAll
    void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir, ClientSettings.DEFAULT, rules());
        directory = dir.resolve("directory.csv");
    }

    int rules() {
        return Genesis.LATEST_RULES;
    }

    @AfterAll
    void stop() {
        ledger.close();
    }

    Answer reload(String rows) throws Exception {
        Files.writeString(directory, "type,identifier,target\n" + rows);
        return ledger.asBank("B01/operate", "/v1/directory/reload", "");
    }

    Answer post(String bank, String path, String body) throws Exception {
        ledger.awaitServing(GATEWAY);
        return ledger.asBank(bank, path + "?timeout_ms=60000", body);
    }

    void cancel(String bank, UUID id) throws Exception {
        assertEquals(
                "cancelled", post(bank, "/v1/transfers/" + id + "/cancel", "").field("status"));
    }

    void change(String kind, String account) throws Exception {
        String body = "{\"kind\":\"%s\",\"id\":\"%s\",\"account\":\"%s\"}".formatted(kind, randomUUID(), account);
        assertEquals("applied", post(bankOf(account), "/v1/operations", body).field("status"));
    }

    String balance(String account) throws Exception {
        return ledger.asBank(bankOf(account), "/v1/accounts/" + account + "?timeout_ms=60000", null)
                .field("balance");
    }

    private static String bankOf(String account) {
        return account.substring(0, account.indexOf('-'));
    }

    static String withRefOf(JsonNode offer, String verdict) {
        String ref = "<AcctSvcrRef>" + offer.path("ref").asString() + "</AcctSvcrRef>";
        return verdict.replace("</TxInfAndSts>", ref + "</TxInfAndSts>");
    }
}
