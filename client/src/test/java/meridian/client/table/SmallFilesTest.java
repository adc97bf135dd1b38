package meridian.client.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallFilesTest {
    private static final int BACKUPS = 120;

    @Test
    void backupsOfAGrowingLogDoNotEachLeaveAFile(@TempDir Path folder) throws IOException {
        try (var store = new TableFolder(folder.resolve("store"))) {
            Tables tables = store.open();
            for (int number = 0; number < BACKUPS; number++) {
                tables.write(new TableChanges().put(Table.MIRROR, rowOf(number), rowOf(-number)));
                store.copyTo(tables, folder.resolve("copy"), _ -> true);
                DurableFiles.deleteTree(folder.resolve("copy"));
            }

            for (int number = 0; number < BACKUPS; number++)
                assertArrayEquals(rowOf(-number), tables.get(Table.MIRROR, rowOf(number)));
            int files = Salvage.filesIn(store.path(), "*.sst").size();
            assertTrue(files < BACKUPS / 3, files + " files");
        }
    }

    private static byte[] rowOf(long number) {
        return new Writer().i64(number).toBytes();
    }
}
