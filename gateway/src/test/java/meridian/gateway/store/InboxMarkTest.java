package meridian.gateway.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import meridian.gateway.exchange.ExchangeHost;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.letter.Note;
import meridian.protocol.crypto.Hash;
import meridian.transport.process.FolderStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InboxMarkTest {
    private static Spool spoolIn(Path data) {
        var shelf = new LetterShelf(
                FolderStore.madeOnDemand(data.resolve("store")),
                "letters",
                new SaltKeys(List.of(Hash.ZERO)),
                () -> true);
        return new FolderSpool(
                data.resolve("letters"), data.resolve("mark"), shelf, _ -> {}, _ -> false, () -> Note.UNNAMED_DISK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpgradeOwesAllThatTheFormerIndexMayHaveOwed(boolean hasPosition, @TempDir Path data) {
        Path former = data.resolve("former");
        try (var index = new RocksFates(former)) {
            assertEquals(FateStore.Position.START, index.position());
            if (hasPosition) index.write(Map.of(), List.of(), new FateStore.Position(70, 2));
        }
        ExchangeHost.retire(former, spoolIn(data));

        assertEquals(
                hasPosition ? new Spool.Mark(70, 0, 2) : new Spool.Mark(1, 0, 0),
                spoolIn(data).mark());
        assertFalse(Files.exists(former));
    }

    @Test
    void aDamagedMarkIsNeverBelieved(@TempDir Path data) throws IOException {
        assertTrue(spoolIn(data).putMark(new Spool.Mark(70, 3, 1)).join());
        assertTrue(spoolIn(data).putMark(new Spool.Mark(80, 0, 1)).join());
        byte[] sound = Files.readAllBytes(data.resolve("mark"));
        for (int at = 0; at < sound.length; at += 5) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
                Files.write(data.resolve("mark"), damaged);
                Files.write(data.resolve("copy-of-mark"), sound);
                assertEquals(new Spool.Mark(80, 0, 1), spoolIn(data).mark());
                Files.write(data.resolve("copy-of-mark"), damaged);
                assertEquals(new Spool.Mark(1, 0, 0), spoolIn(data).mark());
            }
        }
    }

    @Test
    void aMarkThatCannotBeOpenedJustNowIsNotTakenForNone(@TempDir Path data) throws IOException {
        Files.createSymbolicLink(data.resolve("mark"), data.resolve("mark"));
        assertThrows(UncheckedIOException.class, spoolIn(data)::mark);
    }

    @Test
    void anUpgradeOwesAllIfTheFormerIndexIsDamaged(@TempDir Path data) throws IOException {
        Path former = data.resolve("former");
        try (var index = new RocksFates(former)) {
            index.write(Map.of(), List.of(), new FateStore.Position(70, 2));
        }
        Files.writeString(former.resolve("CURRENT"), "damaged");
        ExchangeHost.retire(former, spoolIn(data));

        assertEquals(new Spool.Mark(1, 0, 0), spoolIn(data).mark());
    }
}
