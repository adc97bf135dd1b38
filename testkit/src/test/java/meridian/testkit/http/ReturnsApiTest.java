package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.select;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/// A pacs.004 pays back what was credited, once and never more.
class ReturnsApiTest extends FollowUpsOverHttp {
    private static final String NOT_FOUND = "PDNG unknown_without_uetr";

    @Test
    void partsGoBackToTheAccountThatPaidUpToItsAmountAndArrive() throws Exception {
        UUID id = pay(randomUUID(), "B01-1", "B02-1", "100");
        assertEquals("ACSC", send("B02", pacs004("M1", part("R&amp;1", id, "40"))));
        JsonNode told = next("B01", "pacs.004", id);
        assertEquals(
                List.of("B02", "40.00", "B01-1", "ACSC", id.toString()),
                fields(told, "from", "amount", "account", "status", "original_id"));
        assertEquals(List.of("R&1"), select(Json.text(told, "xml"), FLOWS + "pacs.004.001.10", "//RtrId", "."));
        wipeTheGateway();

        assertEquals(
                "ACSC, RJCT AM09, ACSC, RJCT AM09",
                send(
                        "B02",
                        pacs004(
                                "M2",
                                part("R&amp;1", id, "40.0"),
                                part("R2", id, "60.01"),
                                part("R3", id, "60"),
                                part("R4", id, "0.01"))));
        assertEquals(
                List.of("R3"),
                select(Json.text(next("B01", "pacs.004", ">R3<"), "xml"), FLOWS + "pacs.004.001.10", "//RtrId", "."));
        assertTrue(report("B02", pacs004("M3", part("R3", id, "1"))).contains("this id has already applied"));
        assertEquals(List.of("1000.00", "1000.00"), List.of(balance("B01-1"), balance("B02-1")));
    }

    @Test
    void ofPartsThatRaceAsManyArePaidAsFit() throws Exception {
        UUID id = pay(randomUUID(), "B01-2", "B02-2", "100");
        var racing = new ArrayList<FutureTask<String>>();
        for (int i = 0; i < 12; i++) {
            String sent = pacs004("M" + i, part("P" + i / 2, id, "30"));
            racing.add(new FutureTask<>(() -> send("B02", sent)));
        }
        racing.forEach(Thread::startVirtualThread);

        var statuses = new ArrayList<String>();
        for (int i = 0; i < racing.size(); i += 2) {
            statuses.add(racing.get(i).get());
            assertEquals(statuses.getLast(), racing.get(i + 1).get());
        }
        assertEquals(
                List.of("ACSC", "ACSC", "ACSC", "RJCT AM09", "RJCT AM09", "RJCT AM09"),
                statuses.stream().sorted().toList());
        assertEquals("990.00", balance("B01-2"));
    }

    @Test
    void onlyTheBankThatWasCreditedReturnsAndOnlyToWhoPaid() throws Exception {
        UUID id = randomUUID();
        assertEquals("RJCT NOOR", send("B02", pacs004("M", part("early", id, "1"))));
        var _ = pay(id, "B01-3", "B02-3", "10");
        UUID declined = pay(randomUUID(), "B01-3", "B02-3", "5000");
        String elsewhere = tag("RtrChain", tag("CdtrAcct", tag("Id", account("B01-4"))));

        assertEquals(
                "RJCT NOOR, RJCT NOOR, RJCT AGNT, RJCT AC03, PDNG other_payer, RJCT AM01, RJCT AM12, RJCT AM03, PDNG not_yet_due",
                send(
                        "B02",
                        pacs004(
                                "M",
                                part("early", id, "1"),
                                part("a", declined, "1"),
                                part("b", id, "1", agent("InstdAgt", "B03")),
                                part("c", id, "1", elsewhere),
                                part("d", id, "1", agent("InstgAgt", "B03")),
                                part("e", id, "0"),
                                part("f", id, "0.001"),
                                part("g", id, "1").replace("EUR", "USD"),
                                part("h", id, "1", tag("IntrBkSttlmDt", "2999-01-01")))));
        assertEquals("RJCT NOOR", send("B03", pacs004("M", part("i", id, "1"))));
        assertEquals("RJCT NOOR", send("B01", pacs004("M", part("i", id, "1"))));
        assertEquals("1010.00", balance("B02-3"));

        var _ = pay(id, "B03-3", "B02-3", "7");
        assertEquals(
                "PDNG ambiguous_original, ACSC, ACSC",
                send(
                        "B02",
                        pacs004(
                                "M",
                                part("j", id, "1"),
                                part("k", id, "7", agent("InstdAgt", "B03")),
                                part("l", id, "10", agent("InstdAgt", "B01")))));
        assertEquals(List.of("1000.00", "1000.00"), List.of(balance("B01-3"), balance("B03-3")));
    }

    @Test
    void aDeclinedReturnTakesNoRoomAndOneWithNoNamePaysOnceUnderAnyMsgId() throws Exception {
        UUID id = pay(randomUUID(), "B01-5", "B02-5", "30");
        change("freeze", "B02-5");
        assertEquals("RJCT AC06", send("B02", pacs004("M0", part("", id, "30"))));
        change("unfreeze", "B02-5");

        assertEquals("ACSC", send("B02", pacs004("M1", part("", id, "10"))));
        assertEquals("PDNG possible_duplicate", send("B02", pacs004("M2", part("", id, "10"))));
        String flag = tag("AppHdr", tag("PssblDplct", true));
        assertEquals("ACSC", send("B02", tag("Envelope", flag + pacs004("M1", part("", id, "10")))));
        assertEquals("PDNG possible_duplicate", send("B02", tag("Envelope", flag + pacs004("M3", part("", id, "10")))));
        assertEquals("ACSC", send("B02", pacs004("M1", part("", id, "10"))));
        String date = tag("IntrBkSttlmDt", "2027-01-05");
        assertEquals(
                "PDNG possible_duplicate",
                send("B02", pacs004("M4", part("", id, "10", date))),
                "a copy that has gained a date");
        assertEquals("ACSC", send("B02", pacs004("M5", part("R", id, "10", date))));
        assertEquals("990.00", balance("B01-5"));

        var racing = new ArrayList<FutureTask<String>>();
        for (int i = 0; i < 6; i++) {
            String sent = pacs004("N" + i, part("", id, "1"));
            racing.add(new FutureTask<>(() -> send("B02", sent)));
        }
        racing.forEach(Thread::startVirtualThread);
        var statuses = new ArrayList<String>();
        for (var each : racing) statuses.add(each.get());
        assertEquals(5, Collections.frequency(statuses, "PDNG possible_duplicate"), statuses.toString());
        assertEquals("991.00", balance("B01-5"));
    }

    @Test
    void moreReturnsThanMemoryHoldsAllArriveAfterARestart() throws Exception {
        UUID id = pay(randomUUID(), "B03-11", "B02-11", "60");
        String remark = tag("RtrRsnInf", tag("AddtlInf", "x".repeat(105)).repeat(1500));
        for (int first = 0; first < 60; first += 15) {
            String[] parts = IntStream.range(first, first + 15)
                    .mapToObj(i -> part("R" + i, id, "1", remark))
                    .toArray(String[]::new);
            assertEquals(String.join(", ", Collections.nCopies(15, "ACSC")), send("B02", pacs004("M", parts)));
        }
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        var arrived = new HashSet<String>();
        var ack = new AtomicLong();
        SmallLedger.await("every return", () -> {
            JsonNode page = ledger.asBank("B03", "/v1/inbox?ack=" + ack, null).json();
            ack.set(page.path("ack").asLong(0));
            for (JsonNode message : page.path("messages")) {
                if (message.path("original_id").asString("").equals(id.toString()))
                    arrived.add(Json.text(message, "id"));
            }
            return arrived.size() == 60;
        });
    }

    @Test
    void aPaymentWithNoUetrIsFoundByItsTxIdOrItsPlace() throws Exception {
        String sent =
                transaction(randomUUID(), "B01-6", "B02-6", "9").replaceFirst("<UETR>.*</UETR>", tag("TxId", "T6"));
        String paid = post("B01", "/v1/pacs.008", pacs008("M", sent)).text();
        String byPlace = tag(
                "OrgnlClrSysRef",
                select(paid, "pacs.002.001.10", "//ClrSysRef", ".").getFirst());
        String byName = tag("OrgnlTxId", "T6")
                + tag("OrgnlTxRef", tag("IntrBkSttlmDt", "2027-01-05") + agent("DbtrAgt", "B01"));

        assertEquals(
                "ACSC, ACSC, PDNG unknown_without_uetr",
                send("B01", pacs028(byName, byPlace, byName.replace("-05", "-04"))));
        assertEquals("PDNG not_settled", send("B03", pacs028(byPlace)));
        assertEquals(NOT_FOUND, send("B03", pacs004("M", part("a", byPlace, "1"))));
        assertEquals(NOT_FOUND, send("B02", pacs004("M", part("z", tag("OrgnlClrSysRef", "99999999/0"), "1"))));
        assertEquals(NOT_FOUND, send("B02", pacs004("M", part("z", byPlace.replace("</", "777</"), "1"))));
        assertEquals(
                "ACSC, ACSC, RJCT AM09",
                send("B02", pacs004("M", part("a", byName, "4"))) + ", "
                        + send("B02", pacs004("M", part("b", byPlace, "4"), part("c", byPlace, "4"))));
        for (String renamed : List.of(part("a", byPlace, "1"), part("b", byName, "1")))
            assertTrue(report("B02", pacs004("N", renamed)).contains("this id has already applied"));
        assertEquals("999.00", balance("B01-6"));
    }

    @Test
    void aPaymentThatHadAUetrIsReturnedByItsTxId() throws Exception {
        assertEquals("ACSC", send("B03", withTxId(pacs009(randomUUID(), "B03-15"), "T15")));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", byTxId("T15"), "1"))));
    }

    @Test
    void ofEqualPartsOfOneMessageOnlyTheOneThatIsPaidSaysSo() throws Exception {
        UUID id = pay(randomUUID(), "B01-16", "B02-16", "30");
        String sent = pacs004("M", part("", id, "10"), part("", id, "10"), part("R", id, "1"), part("R", id, "1"));
        for (int i = 0; i < 2; i++)
            assertEquals("ACSC, PDNG possible_duplicate, ACSC, PDNG possible_duplicate", send("B02", sent));
        assertEquals("981.00", balance("B01-16"));
    }

    @Test
    void aPostedHoldIsReturned() throws Exception {
        assertHoldIsReturned(randomUUID(), () -> true);
    }

    @Test
    void soIsOneThatHasTakenTheIdOfAnOffer() throws Exception {
        UUID id = randomUUID();
        String offer = withBothNames(id, "T18", 18, "2").replace("B03", "B01");
        SmallLedger.await(
                "the offer is made",
                () -> ledger.asBank("B01", "/v1/messages?timeout_ms=50", offer)
                        .text()
                        .contains("under_way"));
        String ticket = Json.text(next("B02", "pacs.008", id), "ticket");

        assertHoldIsReturned(
                id, () -> ledger.asBank("B02", "/v1/inbox/" + ticket, null).status() == 200);
    }

    private void assertHoldIsReturned(UUID id, Callable<Boolean> mayBePosted) throws Exception {
        String hold = "{'kind':'hold','id':'%s','from':'B01-18','to':'B02-18','amount':'1','expires_ms':%d}"
                .formatted(id, System.currentTimeMillis() + 600_000);
        String posting = "{'kind':'post_hold','id':'%s','from':'B01-18','to':'B02-18','hold':'%s','amount':'1'}"
                .formatted(randomUUID(), id);
        assertEquals(
                "applied",
                post("B01", "/v1/operations", hold.replace('\'', '"')).field("status"));
        SmallLedger.await("it may be posted", mayBePosted);
        assertEquals(
                "applied",
                post("B02", "/v1/operations", posting.replace('\'', '"')).field("status"));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", id, "1"))));
    }

    @Test
    void aReturnByTxIdStaysPaidWhateverIsPaidUnderThatLater() throws Exception {
        String early = pacs004("M", part("early", byTxId("T19"), "1"));
        String timely = pacs004("M", part("R", byTxId("T19"), "5"));
        assertEquals(NOT_FOUND, send("B02", early));
        UUID id = randomUUID();
        assertEquals("ACSC", sendUnasked("B03", withBothNames(id, "T19", 19, "8")));
        assertEquals(NOT_FOUND, send("B03", timely));
        assertEquals("ACSC", send("B02", timely));
        assertTrue(report("B02", pacs004("N", part("R", id, "1"))).contains("this id has already applied"));
        assertEquals("RJCT AM09", send("B02", pacs004("N", part("S", id, "4"))));
        assertEquals("ACSC", sendUnasked("B03", withBothNames(randomUUID(), "T19", 19, "8")));
        wipeTheGateway();

        assertEquals(List.of("PDNG ambiguous_original", "ACSC"), List.of(send("B02", early), send("B02", timely)));
        assertEquals("PDNG ambiguous_original", send("B02", pacs004("M", part("late", byTxId("T19"), "1"))));
        assertEquals("989.00", balance("B03-19"));
    }
}
