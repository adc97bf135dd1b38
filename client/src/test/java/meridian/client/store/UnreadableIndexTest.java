package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class UnreadableIndexTest {
    @Test
    void aBadSectorIsDamageAndAFullDiskIsNot() {
        assertTrue(IndexFolder.isDamage(ioError("While pread offset 0 len 53: index/000009.sst: Input/output error")));
        assertFalse(IndexFolder.isDamage(ioError("While appending to file: index/LOG: No space left on device")));
    }

    @Test
    void aFailedSyncIsNoDamage() {
        assertFalse(IndexFolder.isDamage(ioError("While fdatasync: ready/index/000009.sst: Input/output error")));
    }

    private static RocksDBException ioError(String message) {
        return new RocksDBException(message, new Status(Status.Code.IOError, Status.SubCode.None, message));
    }
}
