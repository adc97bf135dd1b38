package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.statuses;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// pacs.008 in and pacs.002 out. Each test has accounts of its own, on one running ledger.
class IsoApiTest {
    private static final String IBAN = "DE89370400440532013000";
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
    void eachOutcomeHasItsStandardCodeAndAResendPaysNothingTwice() throws Exception {
        change("freeze", "B02-2");
        change("open", "B02-500");
        change("close", "B02-500");
        UUID paid = randomUUID();
        String message = pacs008(
                "codes",
                transaction(paid, "B01-1", "B02-1", "10.500"),
                transaction(paid, "B01-1", "B02-1", "11"),
                transaction(randomUUID(), "B01-1", "B02-1", "5000"),
                transaction(randomUUID(), "B01-999", "B02-1", "1"),
                transaction(randomUUID(), "B01-1", "B02-999", "1"),
                transaction(randomUUID(), "B01-1", "B02-500", "1"),
                transaction(randomUUID(), "B01-1", "B02-2", "1"),
                transaction(randomUUID(), "B01-1", "B02-1", "1").replace("EUR", "USD"),
                transaction(randomUUID(), "B01-1", "B02-1", "0.00"),
                transaction(randomUUID(), "B01-1", "B02-1", "1.005"),
                transaction(randomUUID(), "B01-1", "B99-1", "1"),
                transaction(randomUUID(), "B01-1", "B02-1", "1").replace(member("B02"), member("B03")),
                transaction(paid, "B01-1", "B02-1", "2").replaceAll("<UETR>.*</UETR>", ""));
        var expected = List.of(
                "ACSC",
                "RJCT AM05",
                "RJCT AM04",
                "RJCT AC02",
                "RJCT AC03",
                "RJCT AC04",
                "RJCT AC06",
                "RJCT AM03",
                "RJCT AM01",
                "RJCT AM12",
                "RJCT CNOR",
                "RJCT AC03",
                "ACSC");

        assertEquals(expected, statuses(send(message).text()));
        String again = send(message).text();
        assertEquals(expected, statuses(again));
        assertEquals(
                List.of("codes R&D <1> " + paid),
                select(
                        again,
                        "pacs.002.001.10",
                        "//TxInfAndSts[1]",
                        "concat(*/OrgnlMsgId, ' ', OrgnlEndToEndId, ' ', OrgnlUETR)"));
        assertEquals("987.50", balance("B01-1"));
    }

    @Test
    void aChangedDirectoryNeitherRevivesARejectionNorRejectsAPayment() throws Exception {
        String early = byIban(randomUUID());
        String late = byIban(randomUUID());
        assertEquals(List.of("RJCT CNOR"), statuses(send(early).text()));

        assertEquals(
                200,
                load("bic,COBADEFF,B02\niban,DE89 3704 0044 0532 0130 00,B02-3\naccount,0042,B01-3\n")
                        .status());
        assertEquals(List.of("RJCT DS02"), statuses(send(early).text()));
        assertEquals(
                "bad_directory", load("iban,DE88370400440532013000,B02-4\n").field("error"));
        assertEquals("bad_directory", load("member,B01,B02\n").field("error"));
        assertEquals(List.of("ACSC"), statuses(send(late).text()));

        assertEquals(200, load("").status());
        assertEquals(List.of("PDNG"), statuses(send(late).text()));
        assertEquals("993.00", balance("B01-3"));
    }

    @Test
    void aDocumentThatIsBrokenOrDebitsAnotherBankPaysNothing() throws Exception {
        String good = transaction(randomUUID(), "B01-4", "B02-4", "1");
        assertEquals(
                403,
                send(pacs008("foreign", good, transaction(randomUUID(), "B02-4", "B01-4", "1")))
                        .status());
        Answer broken = send(pacs008("broken", good, transaction(randomUUID(), "B01-4", "B02-4", "1,5")));
        assertEquals(400, broken.status());
        assertTrue(broken.field("message").startsWith("line 11: "), broken.text());
        String miscounted = pacs008("sum", good).replace("</NbOfTxs>", "</NbOfTxs><CtrlSum>2</CtrlSum>");
        assertEquals(List.of("RJCT AM10"), statuses(send(miscounted).text()));
        assertEquals("1000.00", balance("B01-4"));
    }

    @Test
    void withNoQuorumATransactionIsPendingAndSettlesOnceAfterwards() throws Exception {
        String message = pacs008(
                "outage",
                transaction(randomUUID(), "B01-5", "B02-5", "1"),
                transaction(randomUUID(), "B01-5", "B99-5", "1"));
        ledger.stop("core-3");
        ledger.stop("core-4");
        assertEquals(
                List.of("PDNG", "PDNG"),
                statuses(ledger.asBank("B01", "/v1/pacs.008?timeout_ms=300", message)
                        .text()));
        ledger.start("core-3");
        ledger.start("core-4");
        SmallLedger.await(
                "both are final", () -> !statuses(send(message).text()).contains("PDNG"));
        assertEquals(List.of("ACSC", "RJCT CNOR"), statuses(send(message).text()));
        assertEquals("999.00", balance("B01-5"));
    }

    private static String byIban(UUID uetr) {
        return pacs008("iban", transaction(uetr, "B01-3", "B02-3", "7"))
                .replace(member("B02"), "<BICFI>COBADEFF370</BICFI>")
                .replace(account("B01-3"), account("0042"))
                .replace(account("B02-3"), "<IBAN>" + IBAN + "</IBAN>");
    }

    private static Answer load(String rows) throws Exception {
        Files.writeString(directory, "type,identifier,target\n" + rows);
        return ledger.asBank("B01/operate", "/v1/directory/reload", "");
    }

    private static void change(String kind, String account) throws Exception {
        ledger.awaitServing(GATEWAY);
        String body = "{\"kind\":\"%s\",\"id\":\"%s\",\"account\":\"%s\"}".formatted(kind, randomUUID(), account);
        assertEquals(
                "applied",
                ledger.asBank("B02", "/v1/operations?timeout_ms=60000", body).field("status"));
    }

    private static Answer send(String document) throws Exception {
        ledger.awaitServing(GATEWAY);
        return ledger.asBank("B01", "/v1/pacs.008?timeout_ms=60000", document);
    }

    private static String balance(String account) throws Exception {
        return ledger.asBank("B01", "/v1/accounts/" + account + "?timeout_ms=60000", null)
                .field("balance");
    }
}
