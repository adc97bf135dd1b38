package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.transport.process.FolderLock;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InheritanceTest {
    /// The first three are what a kill can leave of this release's first start.
    @ParameterizedTest
    @CsvSource({"lock, false", "lock format-3, false", "lock format-3 index, false", "lock index, true"})
    void onlyAFolderOfAnEarlierReleaseHasOneAndKeepsItOnceItIsOpened(String files, boolean has, @TempDir Path folder)
            throws IOException {
        for (String name : files.split(" ", -1)) Files.createFile(folder.resolve(name));
        DirectoryFile directory = DirectoryFile.forCommand(folder.resolve(Directory.NAME));

        assertEquals(has, !Inheritance.in(folder, directory).equals(Inheritance.NONE));
        FolderLock.acquire(folder).upgraded().close();
        assertEquals(has, !Inheritance.in(folder, directory).equals(Inheritance.NONE));
    }
}
