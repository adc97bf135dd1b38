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

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// pacs.008 in and pacs.002 out. Each test has accounts of its own, on one running ledger.
class IsoApiTest extends MessagesOverHttp {
    private static final String IBAN = "DE89370400440532013000";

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

    @ParameterizedTest
    @CsvSource({"2999, ACSC", "2001, RJCT DT01"})
    void anExpiryWithNoOffsetIsHonouredWhileItCannotHavePassed(int year, String status) throws Exception {
        String expiry = "<AddtlDtTm><XpryDtTm>" + year + "-01-01T00:00:00</XpryDtTm></AddtlDtTm><ChrgBr>";
        String sent = transaction(randomUUID(), "B03-18", "B03-19", "1").replace("<ChrgBr>", expiry);

        assertEquals(
                List.of(status),
                statuses(post("B03", "/v1/pacs.008", pacs008("expiry", sent)).text()));
    }

    @Test
    void aChangedDirectoryNeitherRevivesARejectionNorRejectsAPayment() throws Exception {
        String early = byIban(randomUUID());
        String late = byIban(randomUUID());
        assertEquals(List.of("RJCT CNOR"), statuses(send(early).text()));

        assertEquals(
                200,
                reload("bic,COBADEFF,B02\niban,DE89 3704 0044 0532 0130 00,B02-3\naccount,0042,B01-3\n")
                        .status());
        assertEquals(List.of("RJCT CNOR"), statuses(send(early).text()));
        assertEquals(
                "bad_directory", reload("iban,DE88370400440532013000,B02-4\n").field("error"));
        assertEquals("bad_directory", reload("member,B01,B02\n").field("error"));
        assertEquals(List.of("ACSC"), statuses(send(late).text()));

        assertEquals(200, reload("").status());
        assertEquals(List.of("ACSC"), statuses(send(late).text()));
        assertEquals(List.of("PDNG"), statuses(send(named(late, "Another")).text()));
        assertEquals(
                200,
                reload("bic,COBADEFF,B02\niban," + IBAN + ",B02-4\naccount,0042,B01-3\n")
                        .status());
        assertEquals(List.of("ACSC"), statuses(send(late).text()));
        assertEquals(200, reload("").status());
        assertEquals("993.00", balance("B01-3"));
    }

    @Test
    void noBankRejectsATransactionWhoseDebtorMayBeAnothers() throws Exception {
        String unlisted = transaction(randomUUID(), "B03-17", "B02-17", "1").replace(member("B03"), member("UNLISTED"));
        assertStatuses(pacs008("unlisted", unlisted), "PDNG");
    }

    @Test
    void anotherTransactionUnderAUsedIdIsADuplicate() throws Exception {
        String invoice = transaction(randomUUID(), "B01-6", "B02-6", "10");
        String other = invoice.replace("</CdtTrfTxInf>", "<RmtInf><Ustrd>Invoice 2</Ustrd></RmtInf></CdtTrfTxInf>");
        assertStatuses(pacs008("two", invoice, other, invoice), "ACSC", "PDNG", "PDNG");
        assertStatuses(pacs008("again", named(invoice, "Another"), invoice), "PDNG", "ACSC");
        assertStatuses(pacs008("unpayable", invoice.replace("EUR", "USD")), "RJCT AM05");

        String january = pacs008("17", invoice.replaceAll("<UETR>.*</UETR>", ""));
        assertStatuses(january, "ACSC");
        assertStatuses(january.replace("2027-01-05", "2026-12-05"), "PDNG");
        assertStatuses(january.replace("T09:00", "T09:05"), "ACSC");
        assertEquals("980.00", balance("B01-6"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <CdtrAcct>.*</CdtrAcct> | ''                                                 | AC03
        <DbtrAcct>.*</DbtrAcct> | ''                                                 | AC02
        EUR                     | USD                                                | AM03
        >10<                    | >0<                                                | AM01
        >10<                    | >10.001<                                           | AM12
        <ChrgBr>                | <SttlmTmReq><RjctTm>10:00:00</RjctTm></SttlmTmReq>$0 | DT01
        """)
    void aRejectedIdNeverPays(String part, String replacement, String code) throws Exception {
        String whole = pacs008("final", transaction(randomUUID(), "B01-7", "B02-7", "10"));
        String flawed = whole.replaceAll(part, replacement);
        assertStatuses(flawed, "RJCT " + code);
        assertStatuses(whole, "RJCT AM05");
        assertStatuses(flawed, "RJCT " + code);
        assertEquals("1000.00", balance("B01-7"));
    }

    @Test
    void aTransactionSettlesOnlyWithinItsTimes() throws Exception {
        assertStatuses(timed("2020-01-01", "<RjctTm>10:00:00Z</RjctTm>"), "RJCT TM01");
        assertStatuses(timed("2999-01-01", "<FrTm>10:00:00+01:00</FrTm>"), "PDNG");
        assertStatuses(timed("2020-01-01", "<FrTm>10:00:00+01:00</FrTm>"), "ACSC");
        assertStatuses(timed("" + LocalDate.now(ZoneOffset.UTC), "<TillTm>23:59:59-12:00</TillTm>"), "ACSC");
        assertStatuses(timed("2999-01-01", "<TillTm>10:00:00Z</TillTm>"), "PDNG");
        assertStatuses(timed("2999-01-01", ""), "PDNG");
        assertStatuses(timed("01.02.2020", ""), "RJCT DT01");
        // Here that day has begun, and there not for at least two hours.
        LocalDate today = LocalDate.now(ZoneOffset.ofHours(14));
        assertStatuses(timed(today + "+14:00", ""), "ACSC");
        assertStatuses(timed(today + "-12:00", ""), "PDNG");
        assertEquals("997.00", balance("B01-8"));
    }

    @Test
    void anIdThatJsonPaidIsNeverSettledAndIsRejectedOnlyForAnotherAmount() throws Exception {
        UUID id = randomUUID();
        String plain = "{\"id\":\"%s\",\"from\":\"B01-9\",\"to\":\"B02-9\",\"amount\":\"5.00\"}".formatted(id);
        ledger.awaitServing(GATEWAY);
        assertEquals(
                "applied",
                ledger.asBank("B01", "/v1/transfers?timeout_ms=60000", plain).field("status"));

        assertStatuses(pacs008("old", transaction(id, "B01-9", "B02-9", "5")), "PDNG");
        assertStatuses(pacs008("old", transaction(id, "B01-9", "B02-8", "5")), "PDNG");
        assertStatuses(pacs008("old", transaction(id, "B01-9", "B02-9", "6")), "RJCT AM05");
        assertEquals("995.00", balance("B01-9"));
    }

    @Test
    void aTransactionWhoseIdTheBankCancelledIsRejectedAsCancelled() throws Exception {
        UUID id = randomUUID();
        cancel("B01", id);
        assertStatuses(pacs008("recalled", transaction(id, "B01-14", "B02-14", "1")), "RJCT DS02");
        assertEquals("1000.00", balance("B01-14"));
    }

    @Test
    void whatSubmitCannotMapKeepsItsIdAndIsRecognisedOnceItHasPaid() throws Exception {
        String fields = "[{\"id\":\"%s\",\"content\":\"%s\",\"from\":\"B01-11\",\"amount\":\"1.00\","
                        .formatted(randomUUID(), "ab".repeat(32))
                + "\"agent_member_id\":\"B01\",\"date\":\"\",\"created\":\"\",";
        String unmapped = fields + "\"obstacle\":\"unknown_payee_account\"}]";
        String path = "/v1/pacs.008/transactions?timeout_ms=60000";
        ledger.awaitServing(GATEWAY);
        assertTrue(ledger.asBank("B01", path, unmapped).text().contains("\"invalid\""));
        assertTrue(ledger.asBank("B01", path, fields + "\"to\":\"B02-11\"}]")
                .text()
                .contains("\"applied\""));
        assertTrue(ledger.asBank("B01", path, unmapped).text().contains("\"applied\""));
        assertEquals("999.00", balance("B01-11"));
    }

    @Test
    void aRecallBesideAPaymentIsRejectedByName() throws Exception {
        String recall = "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.056.001.08'><FIToFIPmtCxlReq>"
                + "<Assgnmt><Id>R1</Id></Assgnmt></FIToFIPmtCxlReq></Document>";
        String payment = pacs008("mixed", transaction(randomUUID(), "B01-10", "B02-10", "1"));
        String report = send("<File>" + payment + recall + "</File>").text();
        assertEquals(List.of("ACSC"), statuses(report));
        assertEquals(
                List.of("R1 camt.056.001.08 PDNG"),
                select(
                        report,
                        "pacs.002.001.10",
                        "//OrgnlGrpInfAndSts",
                        "concat(OrgnlMsgId, ' ', OrgnlMsgNmId, ' ', GrpSts)"));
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

    private void assertStatuses(String document, String... expected) throws Exception {
        assertEquals(List.of(expected), statuses(send(document).text()));
    }

    private static String named(String xml, String debtor) {
        return xml.replace("<Dbtr/>", "<Dbtr><Nm>" + debtor + "</Nm></Dbtr>");
    }

    private static String timed(String date, String times) {
        return pacs008("timed", transaction(randomUUID(), "B01-8", "B02-8", "1"))
                .replace(
                        "<ChrgBr>",
                        "<IntrBkSttlmDt>" + date + "</IntrBkSttlmDt><SttlmTmReq>" + times + "</SttlmTmReq><ChrgBr>");
    }

    private static String byIban(UUID uetr) {
        return pacs008("iban", transaction(uetr, "B01-3", "B02-3", "7"))
                .replace(member("B02"), "<BICFI>COBADEFF370</BICFI>")
                .replace(account("B01-3"), account("0042"))
                .replace(account("B02-3"), "<IBAN>" + IBAN + "</IBAN>");
    }

    private Answer send(String document) throws Exception {
        return post("B01", "/v1/pacs.008", document);
    }
}
