package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static java.util.stream.Collectors.joining;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// B01 has sent far more transfers than its narrow window passes in a minute.
class OverloadedMessagesTest {
    private static final ClientSettings NARROW =
            ClientSettings.DEFAULT.withMaxBatchOperations(1).withWindowBatches(1);

    @Test
    void onlyNewMessagesAreRefusedAndTheirIdsStayUnused(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir, NARROW)) {
            ledger.awaitServing(SmallLedger.GATEWAY);
            String open = message(randomUUID(), "B01", "B02");
            String incoming = message(randomUUID(), "B02", "B01");
            var ref = new AtomicReference<>("");
            SmallLedger.await("an offer to B01", () -> {
                var _ = send(ledger, "B02", incoming);
                ref.set(ledger.asBank("B01", "/v1/inbox?timeout_ms=200", null)
                        .json()
                        .at("/messages/0/ref")
                        .asString(""));
                return !ref.get().isEmpty();
            });
            assertEquals(200, send(ledger, "B01", open).status());

            var _ = CompletableFuture.runAsync(() -> flood(ledger), Thread::startVirtualThread);
            SmallLedger.await("refusals", () -> {
                Answer one = ledger.asBank("B01", "/v1/transfers?timeout_ms=1", transfers(1));
                return one.status() == 429 && one.text().contains("earlier writes");
            });

            UUID refused = randomUUID();
            assertEquals(
                    429, send(ledger, "B01", message(refused, "B01", "B02")).status());
            assertEquals(200, send(ledger, "B01", open).status());
            assertEquals(
                    200, ledger.asBank("B01", "/v1/inbox?timeout_ms=0", null).status());
            Answer verdict = send(ledger, "B01", """
                    <FIToFIPmtStsRpt><TxInfAndSts><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>
                    <AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>""".formatted(ref.get()));
            assertEquals(200, verdict.status(), verdict.text());
            SmallLedger.await(
                    "the rejection", () -> send(ledger, "B02", incoming).text().contains("AC04"));
            Answer lookup = ledger.asBank("B01", "/v1/transfers/" + refused, null);
            assertTrue(lookup.status() == 404, lookup.text());
        }
    }

    private static Answer send(SmallLedger ledger, String bank, String xml) throws Exception {
        return ledger.asBank(bank, "/v1/messages?timeout_ms=500", xml);
    }

    /// It is stamped ahead, and so stays open for a minute.
    private static String message(UUID id, String payer, String payee) {
        return pacs008(id.toString().substring(0, 18), transaction(id, payer + "-1", payee + "-1", "1"))
                .replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + Instant.now().plusSeconds(55));
    }

    private static void flood(SmallLedger ledger) {
        try {
            var _ = ledger.asBank("B01", "/v1/transfers?timeout_ms=60000&label=" + randomUUID(), transfers(20_000));
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
    }

    private static String transfers(int count) {
        return Stream.generate(() -> "{\"id\": \"%s\", \"from\": \"B01-1\", \"to\": \"B03-2\", \"amount\": \"0.01\"}"
                                .formatted(randomUUID())
                        + " ".repeat(30))
                .limit(count)
                .collect(joining(",", "[", "]"));
    }
}
