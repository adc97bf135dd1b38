package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.member;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.protocol.json.Json;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Money goes only where a verdict or a return says, and what cannot be read is never taken for absent.
class ConsentApiTest extends FollowUpsOverHttp {
    private static final String IBAN = "DE89370400440532013000";
    private static final String OTHER_IBAN = "GB29NWBK60161331926819";

    private static String fresh(String messageId, String transaction) {
        return pacs008(messageId, transaction).replace(STAMP, Instant.now().toString());
    }

    /// Returns once the call has ended with the offer open.
    private void offer(String bank, String xml) throws Exception {
        ledger.awaitServing(GATEWAY);
        SmallLedger.await(
                "an open offer",
                () -> ledger.asBank(bank, "/v1/messages?timeout_ms=300", xml)
                        .text()
                        .contains("under_way"));
    }

    private String refusal(String verdict) throws Exception {
        Answer answer = post("B02", "/v1/messages", verdict);
        return answer.status() == 200 ? "taken" : answer.status() + " " + answer.field("reason");
    }

    private static String naming(String part, String role, String id) {
        return tag(part, tag(role + "Acct", tag("Id", id)));
    }

    @Test
    void aResendAfterAChangeOfTheDirectoryPaysOnlyTheBankThatAccepted() throws Exception {
        for (int round = 0; round < 3; round++) {
            UUID id = randomUUID();
            String sent = fresh("M", transaction(id, "B01-1", "B02-1", "1"))
                    .replaceFirst(
                            "(?s)<CdtrAgt>.*</CdtrAgt>", tag("CdtrAgt", tag("FinInstnId", tag("BICFI", "COBADEFF"))))
                    .replace(account("B02-1"), tag("IBAN", IBAN));
            assertEquals(
                    200, reload("bic,COBADEFF,B02\niban," + IBAN + ",B02-1\n").status());
            offer("B01", sent);
            var offered = next("B02", "pacs.008", id);
            assertEquals(
                    200, reload("bic,COBADEFF,B03\niban," + IBAN + ",B03-55\n").status());
            offer("B01", sent);

            assertEquals("taken", refusal(withRefOf(offered, verdict(id, "ACCP", ""))));
            var _ = next("B02", "pacs.002", id);

            assertEquals("ACSC", send("B01", sent));
        }
        assertEquals(
                List.of("1003.00", "1000.00", "1000.00"),
                List.of(balance("B02-1"), balance("B03-1"), balance("B03-55")));
    }

    @Test
    void aLateVerdictAcceptsNoOtherOfferUnderItsUetr() throws Exception {
        UUID id = randomUUID();
        assertEquals(
                "RJCT MS03",
                offerAndJudge(fresh("FIRST", transaction(id, "B01-2", "B02-2", "10")), id, verdict(id, "RJCT", "")));
        String second = fresh("SECOND", transaction(id, "B03-2", "B02-3", "500"));
        offer("B03", second);
        String ref = tag("AcctSvcrRef", Json.text(next("B02", "pacs.008", "SECOND"), "ref"));

        for (String ofTheFirst : List.of(
                tag("OrgnlGrpInf", tag("OrgnlMsgId", "FIRST")),
                tag("OrgnlTxRef", "<IntrBkSttlmAmt Ccy='EUR'>10</IntrBkSttlmAmt>"),
                tag("OrgnlTxRef", agent("DbtrAgt", "B01")),
                naming("OrgnlTxRef", "Dbtr", account("B01-2")),
                agent("InstdAgt", "B01"))) {
            assertEquals("RJCT MS03", send("B02", verdict(id, "ACCP", ofTheFirst)), ofTheFirst);
            assertEquals("404 unknown_payment", refusal(verdict(id, "ACCP", ref + ofTheFirst)), ofTheFirst);
        }
        assertEquals("404 ambiguous_payment", refusal(verdict(id, "ACCP", "")));
        String ofARecall = tag("OrgnlGrpInf", tag("OrgnlMsgId", "SECOND") + tag("OrgnlMsgNmId", "camt.056.001.08"));
        assertEquals("404 unknown_payment", refusal(verdict(id, "ACCP", ofARecall)));
        assertEquals("400 unknown_bank", refusal(verdict(id, "ACCP", ref + agent("InstdAgt", "B77"))));

        assertEquals("PDNG rejected", send("B02", verdict(id, "RJCT", agent("InstdAgt", "B03"))));
        assertEquals("RJCT MS03", send("B03", second));
    }

    @Test
    void aLateVerdictAcceptsNoOtherOfferAfterARestartEither() throws Exception {
        UUID id = randomUUID();
        assertEquals(
                "RJCT MS03",
                offerAndJudge(fresh("M", transaction(id, "B01-2", "B02-2", "10")), id, verdict(id, "RJCT", "")));
        var _ = next("B02", "pacs.002", id);
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);
        offer("B03", fresh("M", transaction(id, "B03-2", "B02-3", "500")));
        String ref = tag("AcctSvcrRef", Json.text(next("B02", "pacs.008", id), "ref"));

        assertEquals("404 ambiguous_payment", refusal(verdict(id, "ACCP", "")));
        assertEquals("PDNG rejected", send("B02", verdict(id, "RJCT", ref)));
    }

    @Test
    void norAtAGatewayThatHasNoTraceOfTheFirstOffer() throws Exception {
        UUID id = randomUUID();
        String first = fresh("M", transaction(id, "B01-2", "B02-2", "10"));
        assertEquals("RJCT MS03", offerAndJudge(first, id, verdict(id, "RJCT", "")));
        wipeTheGateway();
        offer("B03", first.replace("B01", "B03"));
        var _ = next("B02", "pacs.008", id);

        assertEquals("400 missing_ref", refusal(verdict(id, "ACCP", "")));
        assertEquals("PDNG rejected", send("B02", verdict(id, "RJCT", "")));
    }

    @Test
    void aReturnMayQuoteTheCreditorOfItsOfferOrTheAccountThatWasCreditedAndNoOther() throws Exception {
        UUID id = randomUUID();
        String diverting = verdict(id, "ACCP", naming("OrgnlTxRef", "Cdtr", account("B02-16")));
        assertEquals("ACSC", offerAndJudge(fresh("M", transaction(id, "B01-15", "B02-15", "9")), id, diverting));

        var answers = new LinkedHashMap<String, String>();
        answers.put(naming("OrgnlTxRef", "Cdtr", account("B02-15")), "ACSC");
        answers.put(naming("OrgnlTxRef", "Cdtr", account("B02-16")), "ACSC");
        answers.put(tag("OrgnlTxRef", agent("CdtrAgt", "B02")), "ACSC");
        answers.put(tag("OrgnlGrpInf", tag("OrgnlMsgId", "M")), "ACSC");
        answers.put(naming("OrgnlTxRef", "Cdtr", account("B02-17")), "PDNG conflicting_identifiers");
        answers.put(naming("OrgnlTxRef", "Cdtr", account("4711")), "PDNG unknown_account");
        answers.put(naming("RtrChain", "Cdtr", account("4711")), "PDNG unknown_account");
        answers.put(tag("OrgnlTxRef", agent("CdtrAgt", "B03")), "PDNG conflicting_identifiers");
        answers.put(tag("OrgnlTxRef", agent("CdtrAgt", "B77")), "PDNG conflicting_identifiers");
        answers.put(tag("OrgnlGrpInf", tag("OrgnlMsgId", "other")), "PDNG conflicting_identifiers");
        assertReturnsGet(answers, id);

        wipeTheGateway();
        answers.put(naming("OrgnlTxRef", "Cdtr", account("B02-15")), "PDNG conflicting_identifiers");
        answers.put(tag("OrgnlTxRef", agent("CdtrAgt", "B77")), "PDNG unknown_bank");
        assertReturnsGet(answers, id);
    }

    @Test
    void theSameNumberAtAnotherMemberIdIsAnotherAccount() throws Exception {
        String rows = "member,991,B02,,\nmember,992,B02,,\naccount,55,B02-18,,991\naccount,55,B02-19,,992\n";
        Files.writeString(directory, "type,identifier,target,system,agent\n" + rows);
        assertEquals(
                200, ledger.asBank("B01/operate", "/v1/directory/reload", "").status());
        UUID id = randomUUID();
        String sent = fresh("M", transaction(id, "B01-18", "B02-18", "3"))
                .replace("B02-18", "55")
                .replace(member("B02"), member("991"));
        String other = tag("OrgnlTxRef", agent("CdtrAgt", "992") + tag("CdtrAcct", tag("Id", account("55"))));
        assertEquals("ACSC", offerAndJudge(sent, id, verdict(id, "ACCP", other)));
        assertEquals("1003.00", balance("B02-19"));

        UUID second = randomUUID();
        assertEquals(
                "ACSC",
                offerAndJudge(sent.replace(id.toString(), second.toString()), second, verdict(second, "ACCP", "")));
        assertReturnsGet(Map.of(other, "PDNG conflicting_identifiers", other.replace("992", "991"), "ACSC"), second);
    }

    @Test
    void aReturnMayRepeatItsOfferWhateverTheDirectorySaysByNow() throws Exception {
        String rows = "iban," + IBAN + ",B01-20\niban," + OTHER_IBAN + ",B02-20\n";
        assertEquals(200, reload(rows).status());
        UUID id = randomUUID();
        String sent = fresh("M", transaction(id, "B01-20", "B02-20", "9"))
                .replace(account("B01-20"), tag("IBAN", IBAN))
                .replace(account("B02-20"), tag("IBAN", OTHER_IBAN));
        assertEquals("ACSC", offerAndJudge(sent, id, verdict(id, "ACCP", "")));
        assertEquals(200, reload(rows.replace("-20", "-21")).status());

        var answers = new LinkedHashMap<String, String>();
        answers.put(naming("OrgnlTxRef", "Dbtr", tag("IBAN", IBAN)), "ACSC");
        answers.put(naming("RtrChain", "Cdtr", tag("IBAN", IBAN)), "ACSC");
        answers.put(naming("RtrChain", "Dbtr", tag("IBAN", OTHER_IBAN)), "ACSC");
        answers.put(naming("RtrChain", "Cdtr", account("B01-21")), "RJCT AC03");
        assertReturnsGet(answers, id);
        assertEquals(List.of("994.00", "1000.00"), List.of(balance("B01-20"), balance("B01-21")));

        // The gateway that had the offer would pay it, so no other may reject it.
        wipeTheGateway();
        answers.replaceAll((_, _) -> "PDNG conflicting_identifiers");
        assertReturnsGet(answers, id);
    }

    /// Sends one with each of these additions.
    private void assertReturnsGet(Map<String, String> answers, UUID payment) throws Exception {
        for (var each : answers.entrySet()) {
            String name = randomUUID().toString().replace("-", "");
            assertEquals(
                    each.getValue(), send("B02", pacs004("M", part(name, payment, "1", each.getKey()))), each.getKey());
        }
    }

    @Test
    void anAcceptanceCreditsTheAccountThatItNamesOrIsNotTaken() throws Exception {
        assertEquals(
                200,
                reload("account,8765,B02-5\niban," + IBAN + ",B02-5\niban," + OTHER_IBAN + ",B03-5\n")
                        .status());
        for (String named : List.of(account("8765"), tag("IBAN", IBAN), account("B02-5"))) {
            UUID id = randomUUID();
            String sent = fresh("M", transaction(id, "B01-4", "B02-4", "1"));
            offer("B01", sent);
            var offered = next("B02", "pacs.008", id);
            for (String unknown : List.of(
                    account("b02-5"), account("B03-5"), account("4711"), tag("IBAN", OTHER_IBAN), "", named + named))
                assertEquals(
                        "400 unknown_account",
                        refusal(withRefOf(offered, verdict(id, "ACCP", naming("OrgnlTxRef", "Cdtr", unknown)))),
                        unknown);

            assertEquals(
                    "taken", refusal(withRefOf(offered, verdict(id, "ACCP", naming("OrgnlTxRef", "Cdtr", named)))));
            assertEquals("ACSC", send("B01", sent));
        }
        assertEquals(List.of("1000.00", "1003.00"), List.of(balance("B02-4"), balance("B02-5")));
    }

    @Test
    void aVerdictAndAReturnMayRepeatTheAccountsOfAnOfferThatNoDirectoryHas() throws Exception {
        UUID id = randomUUID();
        String sent = fresh(
                "M",
                transaction(id, "B01-6", "B02-6", "2").replace("B01-6", "111").replace("B02-6", "222"));

        assertEquals(
                "ACSC", offerAndJudge(sent, id, verdict(id, "ACCP", naming("OrgnlTxRef", "Cdtr", account("222")))));
        var _ = next("B02", "pacs.002", id);
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);
        assertEquals(
                "PDNG unknown_account",
                send("B02", pacs004("M", part("R", id, "1", naming("RtrChain", "Cdtr", account("112"))))));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", id, "1", naming("RtrChain", "Cdtr", account("111"))))));

        assertEquals(List.of("999.00", "1001.00"), List.of(balance("B01-99"), balance("B02-99")));
    }

    @Test
    void aReturnThatNamesAnotherRecipientInAnyWayIsNotPaid() throws Exception {
        assertEquals(
                200,
                reload("account,8765,B01-8\niban," + IBAN + ",B01-7\niban," + OTHER_IBAN + ",B03-7\n")
                        .status());
        UUID id = pay(randomUUID(), "B01-7", "B02-7", "50");
        var answers = new LinkedHashMap<String, String>();
        answers.put(naming("RtrChain", "Cdtr", tag("IBAN", OTHER_IBAN)), "RJCT AC03");
        answers.put(naming("RtrChain", "Cdtr", account("8765")), "RJCT AC03");
        answers.put(naming("OrgnlTxRef", "Dbtr", account("8765")), "RJCT AC03");
        answers.put(tag("RtrChain", agent("CdtrAgt", "B03")), "RJCT AGNT");
        answers.put(tag("RtrChain", tag("Cdtr", agent("Agt", "B03"))), "RJCT AGNT");
        answers.put(tag("OrgnlTxRef", tag("Cdtr", agent("Agt", "B03"))), "PDNG conflicting_identifiers");
        answers.put(tag("InstdAgt", tag("FinInstnId", tag("Nm", "Some bank"))), "PDNG unknown_bank");
        answers.put(tag("OrgnlTxRef", agent("DbtrAgt", "B03")), "PDNG conflicting_identifiers");
        answers.put(naming("RtrChain", "Dbtr", account("B02-8")), "PDNG conflicting_identifiers");
        answers.put(tag("RtrChain", agent("CdtrAgt", "B77")), "PDNG unknown_bank");
        answers.put(naming("RtrChain", "Cdtr", account("b01-8")), "PDNG unknown_account");
        answers.put(naming("RtrChain", "Cdtr", account("4711")), "PDNG unknown_account");
        answers.put("<OrgnlIntrBkSttlmAmt Ccy='EUR'>51</OrgnlIntrBkSttlmAmt>", "PDNG other_amount");
        assertReturnsGet(answers, id);
        assertEquals("950.00", balance("B01-7"));

        String right = pacs004("M", part("right", id, "1", naming("RtrChain", "Cdtr", tag("IBAN", IBAN))));
        assertEquals("ACSC", send("B02", right));
        assertEquals(200, reload("iban," + IBAN + ",B01-8\n").status());
        assertEquals("ACSC", send("B02", right));
        assertEquals("951.00", balance("B01-7"));
    }

    @Test
    void aReturnThatNamesTwoPaymentsPaysBackNeither() throws Exception {
        UUID one = randomUUID();
        assertEquals("ACSC", sendUnasked("B03", withBothNames(one, "one", 10, "5")));
        String paid = post("B03", "/v1/pacs.008", withBothNames(randomUUID(), "two", 11, "5"))
                .text();
        String placeOfTwo = tag(
                "OrgnlClrSysRef",
                select(paid, "pacs.002.001.10", "//ClrSysRef", ".").getFirst());

        for (String both : List.of(
                byTxId("one") + placeOfTwo,
                byTxId("none") + placeOfTwo,
                quote(one) + placeOfTwo,
                quote(one) + byTxId("two"))) {
            assertEquals("PDNG conflicting_identifiers", send("B02", pacs004("M", part("R", both, "1"))), both);
            assertEquals("PDNG conflicting_identifiers", send("B03", pacs028(both)), both);
        }

        assertEquals(
                "ACSC, ACSC",
                send(
                        "B02",
                        pacs004(
                                "M",
                                part("R", quote(one) + byTxId("one"), "1"),
                                part("R", byTxId("two") + placeOfTwo, "2"))));
        assertEquals(List.of("996.00", "997.00"), List.of(balance("B03-10"), balance("B03-11")));
    }

    @ParameterizedTest
    @CsvSource({
        "2026-01-05T09:00:00.123456789012Z, RJCT TM01",
        "2026-01-05T24:00:00Z, RJCT TM01",
        "2027-01-05T09:00:00+0000, RJCT DT01",
        "yesterday, RJCT DT01"
    })
    void noSpellingOfAnOldStampEscapesTheDeadlineOrUndoesAPayment(String stamp, String status) throws Exception {
        String paid = pacs009(randomUUID(), "B03-12")
                .replace("</Cdtr>", "</Cdtr>" + tag("CdtrAcct", tag("Id", account("B02-12"))));
        assertEquals("ACSC", send("B03", paid));
        String restamped = paid.replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + stamp);

        assertEquals("ACSC", send("B03", restamped));
        assertEquals(status, send("B03", restamped.replaceFirst("<UETR>[^<]*", "<UETR>" + randomUUID())));
    }

    @Test
    void aRecallFromAnAgentThatNamesNoBankIsRefused() throws Exception {
        String recall =
                camt056("B01", "B03").replace(agent("Agt", "B01"), tag("Agt", tag("FinInstnId", tag("Nm", "B02"))));
        assertEquals("unknown_bank", post("B01", "/v1/messages", recall).field("reason"));
    }

    @Test
    void aUetrDoesNotExcuseAnyOtherIdentifierOfItsTransaction() throws Exception {
        UUID id = randomUUID();
        assertEquals(
                "ACSC",
                sendUnasked(
                        "B03",
                        withBothNames(id, "T13", 13, "5")
                                .replace("<EndToEndId>", tag("InstrId", "I") + "<EndToEndId>")));

        for (String name : List.of("OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId")) {
            String wrong = tag(name, "other") + quote(id);
            assertEquals("PDNG conflicting_identifiers", send("B02", pacs004("M", part("R", wrong, "1"))), name);
            assertEquals("PDNG conflicting_identifiers", send("B03", pacs028(wrong)), name);
        }

        String right = tag("OrgnlInstrId", "I")
                + tag("OrgnlEndToEndId", "R&amp;D &lt;1&gt;")
                + tag("OrgnlTxId", "T13")
                + quote(id);
        assertEquals(
                List.of("ACSC", "ACSC"),
                List.of(send("B03", pacs028(right)), send("B02", pacs004("M", part("R", right, "1")))));
    }

    /// A third bank has paid, or has offered and not been answered.
    @ParameterizedTest
    @CsvSource({"0.01, true, ACSC", "0.01, false, ACSC", "7.50, true, RJCT AM05"})
    void onlyMostOfAPaymentsAmountUnderItsUetrStopsIt(String amount, boolean isPaid, String status) throws Exception {
        UUID id = randomUUID();
        if (isPaid) {
            var _ = pay(id, "B01-14", "B02-14", amount);
        } else {
            offer(
                    "B01",
                    pacs008("M", transaction(id, "B01-14", "B02-14", amount))
                            .replace(STAMP, Instant.now().plusSeconds(50).toString()));
            var _ = next("B02", "pacs.008", id);
        }

        assertEquals(
                status,
                send(
                        "B03",
                        pacs009(id, "B03-14")
                                .replace("</Cdtr>", "</Cdtr>" + tag("CdtrAcct", tag("Id", account("B02-14"))))));
    }
}
