package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Receipt;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import tools.jackson.databind.JsonNode;

/// The stored vectors stand for files that banks already hold, so a format that changes without a new version fails
/// here. Those of a release never change, and `-Dmeridian.writeVectors` writes those of `5` again.
class VectorsTest {
    private static final Path FOLDER = Path.of("../docs/formats/vectors");
    private static final Path SECOND_FOLDER = FOLDER.resolve("2");
    private static final Path THIRD_FOLDER = FOLDER.resolve("3");
    private static final Path RESIZED_FOLDER = FOLDER.resolve("resized");
    private static final String EARLY = Vectors.EARLY_CERTIFICATES + ".json";

    @Test
    void filesMadeEarlierAndFilesMadeNowGetTheirVerdicts() throws IOException {
        Map<String, byte[]> fresh = Vectors.all();
        assertVerdicts(new TreeMap<>(fresh));
        assertVerdicts(storedIn(FOLDER));
        assertVerdicts(storedIn(SECOND_FOLDER));
        assertVerdicts(storedIn(THIRD_FOLDER));
        assertVerdicts(storedIn(RESIZED_FOLDER));
    }

    @Test
    void onlyGovernorsCountInTheFilesOfALedgerWithParticipants() throws IOException {
        assertVerdicts(new TreeMap<>(Vectors.withParticipants()));
        assertVerdicts(storedIn(FOLDER.resolve("participants")));
    }

    @Test
    void onlyItsFoundersRestartALedgerAtItsGenesis() throws IOException {
        assertVerdicts(new TreeMap<>(Vectors.restartedAtGenesis()));
        assertVerdicts(storedIn(FOLDER.resolve("4")));
    }

    @Test
    void aReceiptOfVersionFiveShowsItsRulesAndItsCheck() throws IOException {
        Path folder = FOLDER.resolve("5");
        Map<String, byte[]> fresh = Vectors.withWindow();
        if (Boolean.getBoolean("meridian.writeVectors")) {
            for (var vector : fresh.entrySet()) write(folder.resolve(vector.getKey()), vector.getValue());
        }
        assertVerdicts(new TreeMap<>(fresh));
        assertVerdicts(storedIn(folder));
    }

    private static void write(Path path, byte[] bytes) throws IOException {
        Files.createDirectories(path.getParent());
        Files.write(path, bytes);
    }

    private static NavigableMap<String, byte[]> storedIn(Path folder) throws IOException {
        var stored = new TreeMap<>(Map.of("genesis.json", Files.readAllBytes(folder.resolve("genesis.json"))));
        if (folder.equals(SECOND_FOLDER)) stored.put(EARLY, Files.readAllBytes(folder.resolve(EARLY)));
        for (String verdict : List.of("valid", "invalid")) {
            try (var files = Files.list(folder.resolve(verdict))) {
                for (Path file : files.toList())
                    stored.put(verdict + "/" + file.getFileName(), Files.readAllBytes(file));
            }
        }
        return stored;
    }

    private static void assertVerdicts(NavigableMap<String, byte[]> vectors) {
        byte[] early = vectors.remove(EARLY);
        var first = vectors.pollFirstEntry();
        assertEquals("genesis.json", first.getKey());
        Genesis genesis = Genesis.fromJson(first.getValue());
        if (early != null) assertEarlyVerdicts(Json.parse(early), genesis);
        vectors.forEach((name, bytes) -> {
            var json = Json.parse(bytes);
            Executable verify = switch (Json.text(json, "format")) {
                case Receipt.FORMAT -> () -> Receipt.verify(json, genesis, Workbench.SCHEME);
                case MisbehaviourFile.FORMAT, MisbehaviourFile.FIRST_FORMAT ->
                    () -> MisbehaviourFile.verify(json, EpochChain.of(genesis, Workbench.SCHEME));
                default -> () -> BalanceProof.verify(json, genesis, Workbench.SCHEME);
            };
            if (name.startsWith("valid/")) assertDoesNotThrow(verify, name);
            else assertThrows(MalformedException.class, verify, name);
        });
    }

    private static void assertEarlyVerdicts(JsonNode json, Genesis genesis) {
        EpochChain epochs = EpochChain.of(genesis, Workbench.SCHEME)
                .extend(Json.texts(json, "handovers", 16, hex -> decode(hex, Handover::read)));
        for (String verdict : List.of("valid", "invalid")) {
            json.required(verdict).forEachEntry((name, hex) -> {
                Certificate<Outcome> certificate = decode(hex.stringValue(), Certificate::readOutcome);
                assertEquals(verdict.equals("valid"), certificate.isValid(epochs.domain(), epochs.current()), name);
            });
        }
    }

    private static <T> T decode(String hex, Function<Reader, T> read) {
        return Reader.decode(HexFormat.of().parseHex(hex), read);
    }
}
