package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Recalls, and the public and the malformed samples of each kind of message.
class MessageKindsApiTest extends FollowUpsOverHttp {
    private static final Path STORIES = Path.of("../../shared/iso20022/flows/samples");

    @Test
    void aRecallWaitsForItsBankAndIsDeliveredOnceItsSystemHasIt() throws Exception {
        String recall = camt056("B01", "B03");
        Answer first = post("B01", "/v1/messages", recall);
        assertEquals("202 pending", first.status() + " " + first.field("status"));

        assertEquals(List.of("B01", first.field("ref")), fields(next("B03", "camt.056", "C&amp;1"), "from", "ref"));
        assertEquals("pending", post("B01", "/v1/messages", recall).field("status"), "its page has no ack yet");
        var ack = new AtomicLong();
        SmallLedger.await("its delivery", () -> {
            ack.set(ledger.asBank("B03", "/v1/inbox?ack=" + ack, null)
                    .json()
                    .path("ack")
                    .asLong());
            return post("B01", "/v1/messages", recall).field("status").equals("delivered");
        });
        assertFalse(ledger.asBank("B02", "/v1/inbox?timeout_ms=0", null).text().contains("C&amp;1"));
    }

    @Test
    void aMalformedMessageGetsItsCauseAndMovesNothing() throws Exception {
        UUID id = pay(randomUUID(), "B01-9", "B02-9", "10");
        String good = part("R", id, "1");
        var causes = new LinkedHashMap<String, String>();
        causes.put(pacs004("M", good, part("S", id, "-1")), "TxInf/RtrdIntrBkSttlmAmt is '-1'");
        causes.put(pacs004("M", good, part("S", tag("OrgnlUETR", "x"), "1")), "OrgnlUETR is not a UUID");
        causes.put(pacs004("M", good, part("S", tag("OrgnlTxId", "T"), "1")), "names no payment");
        causes.put(pacs004("M", good, part("S".repeat(36), id, "1")), "RtrId is longer");
        causes.put(pacs004("M", good, tag("TxInf", quote(id))), "RtrdIntrBkSttlmAmt is missing");
        causes.put(pacs004("M", good).replace("<NbOfTxs>1", "<NbOfTxs>2"), "NbOfTxs is 2");
        causes.put(pacs004("M", good).replace("</Document>", ""), "not well-formed");
        causes.put(pacs004("M", good).replace("PmtRtr", "Other"), "holds one PmtRtr");
        causes.put(pacs004("M"), "has no TxInf");
        causes.put(tag("PmtRtr", good), "GrpHdr is missing");
        causes.put(tag("Both", pacs004("M", good) + pacs028(id)), "mixed_messages");
        causes.put(tag("Both", pacs004("M", good) + "<LqdtyCdtTrf/>"), "this is a camt.050");
        causes.put(pacs028(), "has no TxInf");
        causes.put(pacs028(""), "names no payment");
        causes.put(camt056("B02", "B77"), "unknown_bank");
        causes.put(camt056("B02", "B01").replace(SUBJECT, ""), "Undrlyg is missing");
        causes.put(camt056("B02", "B01").replace(SUBJECT, "<Undrlyg/>"), "names no payment");
        causes.put(camt056("B02", "B01").replace("OrgnlTxId", "CxlId"), "names no payment");
        causes.put(camt056("B02", "B01").replace("OrgnlTxId", "OrgnlUETR"), "not a UUID");
        causes.put("<FICdtTrf/>", "has no CdtTrfTxInf");
        for (var cause : causes.entrySet()) {
            Answer answer = post("B02", "/v1/messages", cause.getKey());
            assertTrue(
                    answer.status() == 400 && answer.text().contains(cause.getValue()),
                    cause.getValue() + ": " + answer.text());
        }
        assertEquals(403, post("B02", "/v1/messages", camt056("B03", "B01")).status());
        assertEquals("1010.00", balance("B02-9"));
    }

    /// A public sample with this ledger's banks, currency and time, a new UETR and amounts of 3.
    private static String story(String file, UUID id, String payer, String payee) throws Exception {
        return Files.readString(STORIES.resolve(file + ".xml"))
                .replaceAll("(<(\\w+:)?(Orgnl)?UETR>)[^<]+", "$1" + id)
                .replaceAll("(<(\\w+:)?CreDtTm>)[^<]+", "$1" + Instant.now())
                .replaceAll("Ccy=\"...\">[^<]+", "Ccy=\"EUR\">3")
                .replaceAll("(?s)<ClrSysId>.*?</ClrSysId>", "")
                .replaceAll(
                        "<((?:\\w+:)?)BICFI>(" + payer + "|" + payee + ")</[^>]+>",
                        "<$1ClrSysMmbId><$1MmbId>$2</$1MmbId></$1ClrSysMmbId>")
                .replace(">" + payer + "<", ">B01<")
                .replace(">" + payee + "<", ">B02<");
    }

    @ParameterizedTest
    @CsvSource({
        "011104238, 021040078, a1-fedwire-pacs.008 a2-fedwire-camt.029 a3-fedwire-pacs.004",
        "011104238, 021040078, b1-fedwire-pacs.008 b2-fedwire-pacs.028",
        "CHASUS33XXX, ANBTUS44XXX, c1-cbpr-pacs.008 c3-cbpr-pacs.004",
        "MYMBGB2LXXX, INGBROBUXXX, d2-cbpr-camt.056 d3-cbpr-camt.029",
        "BOFSGB2L, BSCHESMM, e2-cbpr-pacs.009-cover",
        "BOFSGB2L, AAKRDK22, f-cbpr-pacs.009",
        "234567891, 000000032, k-rtp-camt.056",
        "000000010, 234567891, l-rtp-camt.029",
        "991000009, 992000008, m1-fednow-pacs.008 m5-fednow-pacs.028 m3-fednow-camt.056 m4-fednow-pacs.004"
    })
    void thePublicStoriesPlay(String payer, String payee, String files) throws Exception {
        assumeTrue(Files.isDirectory(STORIES), "the public samples are not beside the checkout");
        UUID id = randomUUID();
        assertEquals("PDNG not_settled", send("B02", pacs028(id)));
        for (String file : files.split(" ", -1)) {
            String xml = story(file, id, payer, payee);
            String type = file.split("-", -1)[2];
            boolean isReply = type.equals("pacs.004") || type.equals("camt.029");
            String from = isReply ? "B02" : "B01";
            String to = isReply ? "B01" : "B02";
            switch (type) {
                case "pacs.008" -> assertEquals("ACSC", offerAndJudge(xml, id, verdict(id, "ACCP", "")));
                case "pacs.028" -> assertEquals("ACSC", send(from, xml));
                case "pacs.004", "pacs.009" -> {
                    // Fedwire's return quotes a MsgId that its payment does not have.
                    String corrected = xml.replace("B1QDRCQR000902", "B1QDRCQR000400");
                    if (!corrected.equals(xml)) assertEquals("PDNG conflicting_identifiers", send(from, xml));
                    assertEquals("ACSC", send(from, corrected), file);
                    assertEquals(List.of("3.00", to + "-99"), fields(next(to, type, id), "amount", "account"));
                }
                default ->
                    assertEquals(
                            List.of(from),
                            fields(
                                    next(
                                            to,
                                            type,
                                            post(from, "/v1/messages", xml).field("ref")),
                                    "from"));
            }
        }
    }
}
