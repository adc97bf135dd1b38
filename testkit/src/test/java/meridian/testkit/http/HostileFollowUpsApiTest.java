package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.gateway.store.CreditIndex;
import org.junit.jupiter.api.Test;

/// No number of resends or of namesakes harms another bank.
class HostileFollowUpsApiTest extends FollowUpsOverHttp {
    private static long heapInUse() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /// Each call makes 7 MB of offers from its padded header.
    @Test
    void resendsOfAnOpenBulkAreNotKept() throws Exception {
        String[] transactions = Stream.generate(() -> transaction(randomUUID(), "B03-1", "B01-1", "1"))
                .limit(40)
                .toArray(String[]::new);
        String bulk = pacs008("M", transactions)
                .replace(STAMP, Instant.now().plusSeconds(50).toString())
                .replace("</GrpHdr>", tag("Padding", "x".repeat(180_000)) + "</GrpHdr>");
        ledger.awaitServing(GATEWAY);
        long before = heapInUse();

        for (int call = 0; call < 40; call++)
            SmallLedger.await(
                    "an answer",
                    () -> ledger.asBank("B03", "/v1/messages?timeout_ms=50", bulk)
                            .text()
                            .contains("under_way"));

        long kept = heapInUse() - before;
        assertTrue(kept < 140 << 20, kept + " bytes are kept");
    }

    /// As many payments to B02 as its index reads of one name, all with B03's `TxId`.
    private void crowdFrom(String bank) throws Exception {
        String namesake = withBothNames(randomUUID(), "T", 3, "0.01")
                .replace("B03-3", bank.equals("B03") ? "B03-3" : "unlisted")
                .replace("<Dbtr/>", agent("InstgAgt", bank) + "<Dbtr/>")
                .replace("pacs.008", "pacs.009")
                .replace("FIToFICstmrCdtTrf", "FICdtTrf");
        String crowd = IntStream.rangeClosed(1, CreditIndex.MOST_OF_A_NAME)
                .mapToObj(cents -> namesake.replaceFirst("<UETR>[^<]*", "<UETR>" + randomUUID())
                        .replace(">0.01<", ">" + BigDecimal.valueOf(cents, 2) + "<"))
                .collect(Collectors.joining());
        SmallLedger.await(
                "the crowd is paid", () -> send(bank, tag("File", crowd)).matches("[ACS, ]+"));
    }

    @Test
    void aCrowdOfNamesakesHidesNoPaymentAndHasNoReturnRejected() throws Exception {
        crowdFrom("B01");
        assertEquals("ACSC", sendUnasked("B03", withBothNames(randomUUID(), "T", 2, "9")));
        assertEquals("ACSC", send("B02", pacs028(byTxId("T") + agent("InstdAgt", "B03"))));
        assertEquals("ACSC", send("B02", pacs004("M", part("R", byTxId("T"), "9"))));

        crowdFrom("B03");
        assertEquals("ACSC", sendUnasked("B03", withBothNames(randomUUID(), "T", 4, "7")));
        String ofTheLast = tag("RtrChain", tag("CdtrAcct", tag("Id", tag("Othr", tag("Id", "B03-4")))));
        assertEquals("PDNG ambiguous_original", send("B02", pacs004("M", part("S", byTxId("T"), "7", ofTheLast))));
    }
}
