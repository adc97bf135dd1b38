package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.client.host.BankStore;
import meridian.protocol.json.Json;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Test;

class ReportsBackupApiTest extends MessagesOverHttp {
    @Test
    void aBankThatHasOnlyReportsGetsItsStoreBackAndStillTakesNoOffers() throws Exception {
        ledger.stop(GATEWAY);
        ledger.editGateway(settings -> settings.put("backup_interval_s", 1));
        ledger.start(GATEWAY);
        ledger.awaitServing(GATEWAY);
        long day = Long.parseLong(ledger.asBank("B01", "/v1/ledger", null).field("day"));
        for (String bank : List.of("B01", "B02")) {
            String vote = "{\"kind\":\"close_day\",\"id\":\"%s\",\"day\":%d}".formatted(randomUUID(), day);
            SmallLedger.await(
                    "a vote",
                    () -> ledger.asBank(bank + "/treasury", "/v1/operations", vote)
                                    .status()
                            == 200);
        }
        String statement = "/v1/days/" + day + "/statement?format=csv";
        SmallLedger.await(
                "a statement", () -> ledger.asBank("B03", statement, null).status() == 200);
        Path data = directory.resolveSibling(GATEWAY).resolve("B03");
        SmallLedger.await("a whole backup of the store", () -> Files.exists(data.resolve("last-backup-tables")));

        ledger.stop(GATEWAY);
        DurableFiles.deleteTree(data);
        ledger.start(GATEWAY);

        Path store = BankStore.folderIn(data, ledger.genesis().hash(), 2);
        SmallLedger.await("the store is restored unasked", () -> Files.exists(store.resolve("CURRENT")));
        SmallLedger.await(
                "a statement", () -> ledger.asBank("B03", statement, null).status() == 200);
        assertEquals(
                "unused",
                Json.text(ledger.asBank("B03", "/v1/status", null).json().path("inbox"), "state"));
    }
}
