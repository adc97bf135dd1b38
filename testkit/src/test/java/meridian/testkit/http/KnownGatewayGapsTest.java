package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.testkit.KnownBug;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/// The README's known issues that take a gateway process with several banks.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KnownGatewayGapsTest {
    private static SmallLedger ledger;
    private static Path directory;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir);
        directory = dir.resolve("directory.csv");
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @Test
    @Order(1)
    @KnownBug("paid again at the new bank")
    void aSettledMessageIsNotPaidAgainByABankThatNeverKnewItsDebtorsFormerBank() throws Exception {
        String message = pacs008(
                "moved",
                transaction(randomUUID(), "B01-1", "B02-1", "1")
                        .replace(member("B01"), member("SAVINGS"))
                        .replace(account("B01-1"), account("payer")));
        placeDebtorAt("B01");
        assertEquals(List.of("ACSC"), statuses(send("B01", message).text()));

        ledger.stop(GATEWAY);
        Files.delete(directory);
        Files.delete(directory.resolveSibling("directory-history.csv"));
        ledger.start(GATEWAY);
        placeDebtorAt("B03");
        var _ = send("B03", message);

        // The payee's own write puts its reads after both.
        assertEquals("applied", pay("B02", "B02-2", "B02-3", 60_000).field("status"));
        Answer payee = ledger.asBank("B02", "/v1/accounts/B02-1?timeout_ms=60000", null);
        assertEquals(200, payee.status());
        assertEquals("1001.00", payee.field("balance"), "paid again at the new bank");
    }

    private static void placeDebtorAt(String bank) throws Exception {
        Files.writeString(
                directory, "type,identifier,target\nmember,SAVINGS," + bank + "\naccount,payer," + bank + "-1\n");
        assertEquals(
                200,
                ledger.asBank(bank + "/operate", "/v1/directory/reload", "").status());
    }

    private static Answer send(String bank, String message) throws Exception {
        ledger.awaitServing(GATEWAY);
        return ledger.asBank(bank, "/v1/pacs.008?timeout_ms=60000", message);
    }

    private static Answer pay(String bank, String from, String to, int timeoutMillis) throws Exception {
        return ledger.asBank(
                bank, "/v1/transfers?timeout_ms=" + timeoutMillis, transfer(randomUUID(), from, to, "1.00"));
    }
}
