package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.statusesWithReasons;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.table.Table;
import meridian.testkit.http.SmallLedger.Answer;
import org.junit.jupiter.api.Test;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/// Damage in the middle of the index of credits shows only when a look-up meets it, long after the gateway has started.
class DamagedCreditsTest extends FollowUpsOverHttp {
    /// They fill several blocks of a table.
    private static final long CREDITS = 200;

    @Test
    void aLookUpThatMeetsDamageLeavesNoCreditForgotten() throws Exception {
        List<UUID> ids = Stream.generate(UUID::randomUUID).limit(CREDITS).toList();
        String[] payments =
                ids.stream().map(id -> transaction(id, "B01-1", "B02-1", "1")).toArray(String[]::new);
        var _ = sendUnasked("B01", pacs008("M", payments));
        assertEquals("ACSC", send("B02", pacs028(quote(ids.getLast()) + agent("InstdAgt", "B01"))));
        ledger.stop(GATEWAY);
        flipABitInTheCredits();
        ledger.start(GATEWAY);

        String returns = pacs004("M", ids.stream().map(id -> part("R", id, "1")).toArray(String[]::new));

        assertEquals(
                Map.of("ACSC", CREDITS),
                sendUntilFinal(returns).stream().collect(groupingBy(each -> each, counting())));
        assertEquals("1000.00", balance("B02-1"));
    }

    /// Damage to another table would show at the start.
    private void flipABitInTheCredits() throws Exception {
        try (Stream<Path> files = Files.walk(directory.resolveSibling(GATEWAY))) {
            List<Path> tables = files.filter(file -> file.toString().matches(".*/store\\.[^/]*/.*\\.sst"))
                    .filter(DamagedCreditsTest::isOfCredits)
                    .toList();
            assertFalse(tables.isEmpty());
            for (Path table : tables) {
                byte[] bytes = Files.readAllBytes(table);
                bytes[bytes.length / 2] ^= 1;
                Files.write(table, bytes);
            }
        }
    }

    private static boolean isOfCredits(Path table) {
        try (var options = new Options();
                var reader = new SstFileReader(options)) {
            reader.open(table.toString());
            return new String(reader.getTableProperties().getColumnFamilyName(), US_ASCII).equals(Table.CREDITS.name());
        } catch (RocksDBException e) {
            throw new AssertionError(e);
        }
    }

    private List<String> sendUntilFinal(String message) throws Exception {
        var statuses = new ArrayList<String>();
        ledger.awaitServing(GATEWAY);
        SmallLedger.await("every return has a final status", () -> {
            Answer answer = ledger.asBank("B02", "/v1/messages?timeout_ms=3000", message);
            if (answer.status() != 200 || answer.text().contains("PDNG")) return false;
            return statuses.addAll(statusesWithReasons(answer.text()));
        });
        return statuses;
    }
}
