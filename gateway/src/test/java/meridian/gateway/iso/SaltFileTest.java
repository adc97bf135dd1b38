package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.gateway.iso.legacy.Legacy;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SaltFileTest {
    private static final Hash CONTENT = new Hash(1, 2, 3, 4);

    @Test
    void gatewaysThatShareAPaymentKeySealAlikeAlsoAfterItIsReplaced(@TempDir Path writer, @TempDir Path spare)
            throws IOException {
        Path key = newKeyIn(writer);
        Seal seal = SaltFile.open("B01", key).seal(CONTENT);
        assertEquals(
                seal,
                SaltFile.open("B01", Files.copy(key, spare.resolve("key"))).seal(CONTENT));
        assertEquals(seal, SaltFile.open("B01", newKeyIn(writer)).seal(CONTENT));
        assertNotEquals(seal, SaltFile.open("B02", key).seal(CONTENT));
    }

    @Test
    void anAdoptedSecretSealsAndIsKeptBehindTheOwn(@TempDir Path folder) throws IOException {
        var adopted = new Hash(5, 6, 7, 8);
        SaltKeys keys = SaltFile.open("B01", newKeyIn(folder));
        Hash own = keys.secrets().getFirst();
        keys.adopt(adopted);

        assertEquals(new SaltKeys(List.of(adopted)).seal(CONTENT), keys.seal(CONTENT));
        assertEquals(
                List.of(own, adopted),
                SaltFile.open("B01", newKeyIn(folder)).secrets().subList(0, 2));
    }

    @Test
    void aRotatedKeyTakesTheSecretToAGatewayThatGetsOnlyTheKey(@TempDir Path writer, @TempDir Path fresh)
            throws IOException {
        Path key = newKeyIn(writer);
        Seal seal = SaltFile.open("B01", key).seal(CONTENT);
        var rotated = KeyFile.read(newKeyIn(writer)).key();
        SaltFile.attach("B01", key);

        Path copy = Files.copy(key, fresh.resolve("key"));
        assertEquals(rotated, KeyFile.read(copy).key());
        assertEquals(seal, SaltFile.open("B01", copy).seal(CONTENT));
        assertEquals(seal, SaltFile.open("B01", newKeyIn(fresh)).seal(CONTENT));
    }

    @Test
    void aGatewayThatLacksTheSecretSaysSoAndRejectsNothing(@TempDir Path old, @TempDir Path fresh) throws IOException {
        var from = new AccountId(0, 1);
        UUID id = UUID.randomUUID();
        var agent = new Agent("", "B01", "");
        var identity = new Identity(id, "", 0, agent, agent, "", "", false);
        var sent = new Instruction(
                identity,
                Instruction.Twins.NONE,
                CONTENT,
                CONTENT,
                Variants.NONE,
                from,
                from,
                5,
                Operation.NO_DEADLINE,
                null);
        Seal seal = SaltFile.open("B01", newKeyIn(old)).seal(CONTENT);
        var applied = Answer.certified(Outcome.APPLIED, 7, 0, true, Basis.COMMIT);
        var stored = new Stored(
                new Operation.Transfer(id, from, from, 5, Operation.NO_DEADLINE, seal.reference(), false),
                applied,
                0,
                false);
        var genesis = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
        var earlier = Legacy.assumed(Payers.of(genesis), 0, null);
        Path key = newKeyIn(fresh);
        assertEquals(
                "pending (salt_key_missing)",
                Likeness.judge(sent, stored, SaltFile.open("B01", key), earlier)
                        .answer()
                        .describe());

        Files.write(fresh.resolve("B01.salt"), Files.readAllBytes(old.resolve("B01.salt")), StandardOpenOption.APPEND);
        assertEquals(
                new Settlement(id, applied, seal.salt()),
                Likeness.judge(sent, stored, SaltFile.open("B01", key), earlier));
    }

    private static Path newKeyIn(Path folder) throws IOException {
        Path key = folder.resolve("key");
        Files.deleteIfExists(key);
        KeyFile.create(key);
        return key;
    }
}
