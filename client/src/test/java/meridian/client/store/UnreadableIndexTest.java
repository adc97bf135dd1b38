package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class UnreadableIndexTest {
    @Test
    void aBadSectorIsDamageAndAFullDiskIsNot() {
        assertTrue(DiskFaults.isDamage(ioError("While pread offset 0 len 53: index/000009.sst: Input/output error")));
        assertFalse(DiskFaults.isDamage(ioError("While appending to file: index/LOG: No space left on device")));
    }

    @Test
    void aFailedSyncIsNoDamage() {
        assertFalse(DiskFaults.isDamage(ioError("While fdatasync: ready/index/000009.sst: Input/output error")));
    }

    /// A folder opens like a file, and then fails each read.
    @ParameterizedTest
    @ValueSource(strings = {"Input/output error", "Eingabe-/Ausgabefehler"})
    void aFailedReadIsDamageOnlyIfItFailsAgainInAnyLanguage(String cause, @TempDir Path index) throws IOException {
        Path sound = Files.write(index.resolve("000008.sst"), new byte[100]);
        Path bad = Files.createDirectory(index.resolve("000009.sst"));

        assertFalse(DiskFaults.isDamage(ioError("While pread offset 0 len 53: " + sound + ": " + cause)));
        assertTrue(DiskFaults.isDamage(ioError("While pread offset 0 len 53: " + bad + ": " + cause)));
        assertEquals(0, DiskFaults.read(bad).length);
        assertEquals(List.of(sound, bad), Folders.list(index));
    }

    private static RocksDBException ioError(String message) {
        return new RocksDBException(message, new Status(Status.Code.IOError, Status.SubCode.None, message));
    }
}
