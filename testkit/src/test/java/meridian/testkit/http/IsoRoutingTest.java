package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Whom a pacs.008 pays, and which ones pay nobody. Each test has accounts of its own.
class IsoRoutingTest extends MessagesOverHttp {
    @Test
    void oneNumberAtTwoSortCodesWaitsUntilBothCustomersAreListed() throws Exception {
        String message = pacs008("branches", toSortCode("GBDSC", "990001", "1"), toSortCode("GBDSC", "990002", "2"));
        String members = "member,990001,B02,GBDSC\nmember,990002,B02,GBDSC\n";
        list(members + "account,1234,B02-3\n");
        assertEquals(List.of("PDNG ambiguous_payee", "PDNG ambiguous_payee"), send(message));

        list(members + "account,1234,B02-3,,990001\naccount,1234,B02-4,,990002\n");
        assertEquals(List.of("ACSC", "ACSC"), send(message));
        assertEquals(List.of("RJCT CNOR"), send(pacs008("abroad", toSortCode("AUBSB", "990001", "4"))));

        list(members + "account,1234,B02-3\n");
        assertEquals(List.of("ACSC", "ACSC"), send(message));
        assertEquals(List.of("1001.00", "1002.00"), List.of(balance("B02-3"), balance("B02-4")));
    }

    @Test
    void whatIsSettledElsewhereOrWithAnotherBankIsRejected() throws Exception {
        String cover = pacs008("cover", transaction(randomUUID(), "B01-2", "B02-5", "1"))
                .replace("CLRG", "COVE");
        String through = "<InstdAgt><FinInstnId>" + member("B03") + "</FinInstnId></InstdAgt><Dbtr/>";
        String relayed = pacs008("relayed", transaction(randomUUID(), "B01-2", "B02-5", "1"))
                .replace("<Dbtr/>", through);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertEquals(List.of("RJCT AG03"), send(cover));
            assertEquals(List.of("RJCT AC03"), send(relayed));
        }
        assertEquals("1000.00", balance("B02-5"));
    }

    @Test
    void anInstantPaymentIsPaidOnlyWithinItsLimit() throws Exception {
        assertEquals(List.of("RJCT TM01"), send(instant(Instant.now().minusSeconds(3600))));
        assertEquals(List.of("ACSC"), send(instant(Instant.now().plusSeconds(3600))));
        assertEquals("1001.00", balance("B02-6"));
    }

    @Test
    void aGatewayCanHaveAnotherSchemesLimit() throws Exception {
        Path settings = ledger.settingsOf(GATEWAY);
        String usual = Files.readString(settings);
        String late = instant(Instant.now().minusSeconds(60)).replace("B02-6", "B02-7");

        restartWith(usual.replaceFirst("\\{", "{\"instant_limit_ms\": 1800000, \"stamp_zone\": \"Europe/Berlin\","));
        assertEquals(List.of("ACSC"), send(late));

        restartWith(usual);
        assertEquals(List.of("ACSC"), send(late));
        assertEquals(List.of("RJCT TM01"), send(instant(Instant.now().minusSeconds(60))));
    }

    private void restartWith(String settings) throws Exception {
        ledger.stop(GATEWAY);
        Files.writeString(ledger.settingsOf(GATEWAY), settings);
        ledger.start(GATEWAY);
    }

    private static String instant(Instant accepted) {
        return pacs008("instant", transaction(randomUUID(), "B01-3", "B02-6", "1"))
                .replace("</GrpHdr>", "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf></GrpHdr>")
                .replace("<ChrgBr>", "<AccptncDtTm>" + accepted + "</AccptncDtTm><ChrgBr>");
    }

    private static String toSortCode(String system, String code, String amount) {
        String agent = member(code).replace("<MmbId>", "<ClrSysId><Cd>" + system + "</Cd></ClrSysId><MmbId>");
        return transaction(randomUUID(), "B01-1", "B02-1", amount)
                .replace(member("B02"), agent)
                .replace(account("B02-1"), account("1234"));
    }

    private void list(String rows) throws Exception {
        Files.writeString(directory, "type,identifier,target,system,agent\n" + rows);
        assertEquals(
                200, ledger.asBank("B01/operate", "/v1/directory/reload", "").status());
    }

    private List<String> send(String message) throws Exception {
        return statusesWithReasons(post("B01", "/v1/pacs.008", message).text());
    }
}
