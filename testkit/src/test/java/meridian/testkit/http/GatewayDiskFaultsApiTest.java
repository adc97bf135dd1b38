package meridian.testkit.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import tools.jackson.databind.JsonNode;

/// What a bank's system sees after faults of its gateway's real files.
class GatewayDiskFaultsApiTest extends FollowUpsOverHttp {
    private static final int PAYER = 2;

    /// Release 5.0.0 could store an offer's rejection without the credit that caused it, and then read on past that
    /// credit. The index is harmed twice, as by going back to that release in between.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCreditThatTheIndexHasForgottenIsFoundAgain(boolean hasReadOn) throws Exception {
        for (int round = 0; round < 2; round++) {
            UUID id = randomUUID();
            assertEquals("ACSC", send("B03", pacs009(id, "B03-1")));
            JsonNode credit = next("B02", "pacs.009", id);
            long height = credit.path("height").asLong();
            long later = awaitBlockAfter(height);
            ledger.stop(GATEWAY);
            Verdict reused = Verdict.rejected("AM05", "id_reused");
            var rejection = new Fate(
                    PAYER,
                    id,
                    new Ticket.Ref(1, 1),
                    800,
                    reused,
                    null,
                    0,
                    true,
                    height,
                    credit.path("index").asInt(),
                    Reference.NONE);
            Path store = only("B02", "store.*");
            if (round == 0) DurableFiles.deleteTree(store);
            String former = store.getFileName().toString().replace("store.1", "credits.2");
            try (var index = RocksDB.open(store.resolveSibling(former).toString())) {
                byte[] key = ByteBuffer.allocate(16)
                        .putLong(id.getMostSignificantBits())
                        .putLong(id.getLeastSignificantBits())
                        .array();
                index.put(key, new Writer().list(List.of(rejection)).toBytes());
                index.put(
                        new byte[] {0},
                        new Writer().u64(hasReadOn ? later : height).i64(0).toBytes());
                // That release would have moved the position past this copy of it.
                index.put(new byte[] {1}, new Writer().u64(height).i64(0).toBytes());
            }
            ledger.start(GATEWAY);

            assertEquals("ACSC", send("B02", pacs004("R", part("R" + id.hashCode(), id, "1"))));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoSoundMarkEveryCreditIsStillOwed(boolean isDeleted) throws Exception {
        UUID id = randomUUID();
        String sent = withBothNames(id, "T" + isDeleted, 2, "3");
        assertEquals("ACSC", offerAndJudge(sent.replace("B03", "B01"), id, verdict(id, "ACCP", "")));
        var _ = next("B02", "pacs.002", id);
        ledger.stop(GATEWAY);
        DurableFiles.deleteTree(directory.resolveSibling("gateway-backups/kept"));
        for (Path file : filesIn(only("B02", "store.*"), "*.{log,sst}")) {
            if (isDeleted) Files.delete(file);
            else zero(file);
        }
        ledger.start(GATEWAY);

        assertEquals("ACSC", next("B02", "pacs.002", id).path("status").asString());
    }

    @Test
    void aMessageThatIsDamagedOnTheGatewaysDiskComesFromTheBackupStore() throws Exception {
        UUID id = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(id, "B03-3")));
        ledger.stop(GATEWAY);
        for (String bank : List.of("B02", "B03")) {
            for (Path letter : filesIn(only(bank, "store.*"), "*.{log,sst}")) zero(letter);
            for (Path letter : filesIn(only(bank, "letters.*"), "*")) zero(letter);
        }
        ledger.start(GATEWAY);

        var _ = next("B02", "pacs.009", id);
    }

    @Test
    void aPlannedStopLeavesTheWaitingMessagesWhereTheLastReleaseLooksForThem() throws Exception {
        UUID id = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(id, "B03-4")));

        ledger.askGatewayToStop();
        var left = new StringBuilder();
        for (Path folder : all("B03", "letters.*")) {
            for (Path file : filesIn(folder, "PAID-*")) left.append(Files.readString(file, ISO_8859_1));
        }
        ledger.stop(GATEWAY);
        ledger.start(GATEWAY);

        assertTrue(left.toString().contains(id.toString()));
    }

    @Test
    void aPassingErrorDeletesNoIndexOfHolds() throws Exception {
        String lookup = "/v1/holds/" + randomUUID();
        ledger.awaitServing(GATEWAY);
        assertEquals(404, ledger.asBank("B01", lookup, null).status());
        ledger.stop(GATEWAY);
        Path index = only("B01", "store.*");
        String identity = Files.readString(index.resolve("IDENTITY"));
        try (var _ = obstructed(index)) {
            ledger.start(GATEWAY);
            ledger.awaitServing(GATEWAY);
            assertEquals(503, ledger.asBank("B01", lookup, null).status());
        }

        assertEquals(404, ledger.asBank("B01", lookup, null).status());
        assertEquals(identity, Files.readString(index.resolve("IDENTITY")));
    }

    @Test
    void norOneOfDays() throws Exception {
        String report = "/v1/days/1/positions";
        ledger.awaitServing(GATEWAY);
        int status = ledger.asBank("B01", report, null).status();
        SmallLedger.await("the index of days", () -> !all("B01", "store.*").isEmpty());
        ledger.stop(GATEWAY);
        Path index = only("B01", "store.*");
        String identity = Files.readString(index.resolve("IDENTITY"));
        try (var _ = obstructed(index)) {
            ledger.start(GATEWAY);
            ledger.awaitServing(GATEWAY);
            assertEquals(status, ledger.asBank("B01", report, null).status());
        }

        assertEquals(identity, Files.readString(index.resolve("IDENTITY")));
    }

    private long awaitBlockAfter(long height) throws Exception {
        long later = Long.parseLong(
                post("B01", "/v1/transfers/" + randomUUID() + "/cancel", "").field("height"));
        assertTrue(later > height);
        return later;
    }

    /// Its list of files is a link to itself, which cannot be opened, as with too many open files.
    private AutoCloseable obstructed(Path index) throws IOException {
        Path list = filesIn(index, "MANIFEST-*").getFirst();
        Path away = Files.move(list, directory.resolveSibling("away"));
        Files.createSymbolicLink(list, list);
        return () -> Files.move(away, list, REPLACE_EXISTING);
    }

    private static void zero(Path file) throws IOException {
        Files.write(file, new byte[(int) Files.size(file)]);
    }

    private Path only(String bank, String glob) throws IOException {
        List<Path> found = all(bank, glob);
        assertEquals(1, found.size(), found.toString());
        return found.getFirst();
    }

    private List<Path> all(String bank, String glob) throws IOException {
        return filesIn(directory.resolveSibling(GATEWAY).resolve(bank), glob);
    }

    private static List<Path> filesIn(Path folder, String glob) throws IOException {
        var found = new ArrayList<Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            files.forEach(found::add);
        }
        return found;
    }
}
