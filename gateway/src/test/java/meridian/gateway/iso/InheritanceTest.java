package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Roster;
import meridian.transport.process.FolderLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InheritanceTest {
    @TempDir
    Path folder;

    /// The first three are what a kill can leave of this release's first start.
    @ParameterizedTest
    @CsvSource({"lock, false", "lock format-3, false", "lock format-3 index, false", "lock index, true"})
    void onlyAFolderOfAnEarlierReleaseHasOneAndKeepsItOnceItIsOpened(String files, boolean has) throws IOException {
        for (String name : files.split(" ", -1)) Files.createFile(folder.resolve(name));

        assertEquals(has, !start("OLD").equals(Inheritance.NONE));
        FolderLock.acquire(folder).upgraded().close();
        assertEquals(has, !start("OLD").equals(Inheritance.NONE));
    }

    @Test
    void theNoteKeepsTheDirectoryOfEveryStartUntilTheFolderIsUpgraded() throws IOException {
        Files.createFile(folder.resolve("index"));
        prepare("FAILED", false);
        prepare("OLD", false);
        FolderLock.acquire(folder).upgraded().close();
        start("LATER");

        assertEquals(List.of("FAILED", "OLD"), noted());
    }

    @Test
    void aCopyInAnOldFolderStaysAsItIs() throws IOException {
        Path file = Files.createFile(folder.resolve("upgraded"));
        start("OLD").banksAtUpgrade(roster());
        byte[] copy = Files.readAllBytes(file);
        Files.createFile(folder.resolve("index"));

        start("LATER");
        assertArrayEquals(copy, Files.readAllBytes(file));
    }

    @Test
    void aSparesOwnNoteCountsOnlyOnceItIsRenamed() throws IOException {
        Files.createFile(folder.resolve("index"));
        prepare("OLD", true);
        FolderLock.acquire(folder).upgraded().close();
        assertFalse(start("LATER").hasNote());
        assertNotEquals(Inheritance.NONE, start("LATER"));

        Files.move(folder.resolve("upgraded-as-spare"), folder.resolve("upgraded"));
        assertTrue(start("LATER").hasNote());
        assertEquals(List.of("OLD"), noted());
    }

    @Test
    void aDamagedNoteIsWrittenAnewOnlyOnceItIsEmptied() throws IOException {
        Path file = Files.createFile(folder.resolve("upgraded"));
        start("OLD");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("OLD", "ODD"), ISO_8859_1);
        start("LATER");
        assertNull(UpgradeNote.read(file));

        Files.write(file, new byte[0]);
        start("OLD");
        start("LATER");
        assertEquals(List.of("OLD"), noted());
    }

    @Test
    void theFirstConfirmedRosterCountsAcrossARestart() throws IOException {
        Files.createFile(folder.resolve("upgraded"));
        Roster roster = roster();
        assertEquals(roster.banks(), start("OLD").banksAtUpgrade(roster));

        assertFalse(start("LATER").lacksRoster());
        assertEquals(List.of("OLD"), noted());
    }

    private Inheritance start(String member) throws IOException {
        prepare(member, false);
        return new UpgradeFiles(folder).inheritance();
    }

    /// What a start does before it opens the folder, with a directory that has this member id.
    private void prepare(String member, boolean isSpare) throws IOException {
        Roster roster = roster();
        String rows = "type,identifier,target\nmember," + member + ","
                + roster.bank(0).name() + "\n";
        Path file = Files.writeString(folder.resolve(Directory.NAME), rows);
        new UpgradeFiles(folder)
                .prepare(isSpare, () -> DirectoryFile.open(file, folder, roster).whenRead(roster));
    }

    private List<String> noted() throws IOException {
        return requireNonNull(UpgradeNote.read(folder.resolve("upgraded"))).rows().stream()
                .map(row -> row.identifier().memberId())
                .toList();
    }

    private static Roster roster() throws IOException {
        return Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
    }
}
