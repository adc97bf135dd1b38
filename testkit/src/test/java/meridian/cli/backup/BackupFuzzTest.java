package meridian.cli.backup;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.protocol.crypto.Hash;
import meridian.testkit.fuzz.Fuzzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFuzzTest {
    @Test
    void aChangedListNamesNoFileOutsideTheBackup(@TempDir Path folder) throws Exception {
        Path data = folder.resolve("data");
        for (String file : List.of("blocks/0001.log", "epochs/0001.log", "snapshots/state-9", "signing/key")) {
            Files.createDirectories(data.resolve(file).getParent());
            Files.createFile(data.resolve(file));
        }
        Backup good = Backup.make(data, folder.resolve("backup"), null);
        good.seal(Hash.ZERO, "core-1", "the state at height 9");
        Path list = good.folder().resolve("backup.txt");

        Fuzzer.text(List.of(Files.readAllBytes(list)), CommandFailure.class, input -> {
            Files.write(list, input);
            assertTrue(good.files()
                    .containsAll(Backup.open(good.folder(), Hash.ZERO).files()));
        });
    }
}
