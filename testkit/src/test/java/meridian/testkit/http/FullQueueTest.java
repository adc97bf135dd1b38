package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static java.util.stream.Collectors.joining;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.protocol.flow.Budget;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A write of any form that meets a full queue has the next refused by their heads. All are far too small to be refused
/// for their bytes.
class FullQueueTest {
    private static final ClientSettings NARROW = ClientSettings.DEFAULT
            .withMaxQueuedOperations(10)
            .withMaxBatchOperations(1)
            .withWindowBatches(1);

    @Test
    void messagesAndArraysAlikeAreThenRefusedWhole(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir, NARROW)) {
            for (String node : List.of("core-1", "core-2", "core-3", "core-4"))
                ledger.delaySyncs(node, Duration.ofMillis(20));
            for (String bank : List.of("B01", "B02")) {
                // A labelled write is never shed, so the queue stays full.
                String path = "/v1/transfers?timeout_ms=1000&label=" + randomUUID();
                assertEquals(
                        200, ledger.asBank(bank, path, transfers(bank, 2000)).status());
            }

            // This outlasts whatever the filling of the queues has done to the door.
            assertEquals(
                    200,
                    ledger.asBank("B03", "/v1/transfers", transfers("B03", 3)).status());
            String message = pacs008("M", transaction(randomUUID(), "B01-1", "B03-1", "1"));
            assertTrue(isSoonRefusedWhole(ledger, "B01", "/v1/pacs.008", message), "a message");
            assertTrue(isSoonRefusedWhole(ledger, "B02", "/v1/transfers", transfers("B02", 1)), "an array");
        }
    }

    @Test
    void workCountsInTheBudgetForAsLongAsItLivesAndIsRefusedBeyondIt(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(
                dir, ClientSettings.DEFAULT.withMaxBatchOperations(10).withWindowBatches(1))) {
            Budget budget = ledger.budget();
            Budget.Claim neighbours = budget.newShare().newClaim();
            neighbours.resize(budget.totalBytes());
            String file = transfers("B01", 5000);
            Answer refused = ledger.asBank("B01", "/v1/transfers", file);
            assertEquals(429, refused.status());
            assertTrue(refused.text().contains("did nothing"), refused.text());
            assertEquals(
                    200,
                    ledger.asBank("B02", "/v1/transfers", transfers("B02", 3)).status());

            neighbours.resize(budget.totalBytes() - (8 << 20));
            assertEquals(200, ledger.asBank("B02", "/v1/report", null).status());

            // Its head lets it in, but there is no room for all the ids under which its originals are sought.
            String bulk = pacs008(
                            "M",
                            Stream.generate(() -> transaction(randomUUID(), "B02-1", "B03-1", "0.01"))
                                    .limit(500)
                                    .toArray(String[]::new))
                    .replaceAll("<UETR>(.{30})[^<]*</UETR>", "<TxId>$1</TxId>")
                    .replaceAll("<IntrBkSttlmDt>[^<]*</IntrBkSttlmDt>", "");
            bulk = """
                    <Envelope><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02">
                    <PssblDplct>true</PssblDplct></AppHdr>%s</Envelope>""".formatted(bulk);
            neighbours.resize(budget.totalBytes() - 2L * 24 * bulk.length());
            assertEquals(429, ledger.asBank("B02", "/v1/pacs.008", bulk).status());

            neighbours.release();
            assertTrue(ledger.asBank("B01", "/v1/transfers?timeout_ms=1&label=" + randomUUID(), file)
                    .text()
                    .contains("pending"));
            SmallLedger.await(
                    "only the queue is charged",
                    () -> budget.heldBytes() > 0 && budget.heldBytes() < 2L * file.length());
            SmallLedger.await("all is given back", () -> budget.heldBytes() == 0);

            neighbours.resize(budget.totalBytes() - (8 << 20));
            assertEquals(429, ledger.asBank("B01", "/v1/report", null).status());
            neighbours.release();
            assertEquals(200, ledger.asBank("B01", "/v1/report", null).status());
        }
    }

    private static boolean isSoonRefusedWhole(SmallLedger ledger, String bank, String path, String body)
            throws Exception {
        for (int attempt = 0; attempt < 50; attempt++) {
            Answer answer = ledger.asBank(bank, path + "?timeout_ms=1000", body);
            if (answer.status() == 429) return attempt > 0 && answer.text().contains("did nothing");
        }
        return false;
    }

    private static String transfers(String bank, int count) {
        return Stream.generate(() -> "{\"id\":\"%s\",\"from\":\"%s-1\",\"to\":\"B03-2\",\"amount\":\"0.01\"}"
                        .formatted(randomUUID(), bank))
                .limit(count)
                .collect(joining(",", "[", "]"));
    }
}
