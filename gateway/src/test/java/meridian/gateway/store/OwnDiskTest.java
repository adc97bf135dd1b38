package meridian.gateway.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import meridian.gateway.letter.Note;
import meridian.protocol.crypto.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Two of four members are on the gateway's disk, so the third decides.
class OwnDiskTest {
    private static final Hash LEDGER = new Hash(1, 2, 3, 4);
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d");

    @TempDir
    Path sandbox;

    @BeforeEach
    void placeTwoMembers() throws IOException {
        SandboxFile.write(
                sandbox,
                MEMBERS.stream().map(name -> Path.of(name, "settings.json")).toList());
        Files.createDirectory(blocksOf("a", LEDGER));
        Files.createDirectory(blocksOf("b", LEDGER));
    }

    @Test
    void itHoldsTheLedgerIfAQuorumKeepsItsBlocksThere() throws IOException {
        assertFalse(diskOf("gateway").holdsLedger());
        Files.createDirectory(blocksOf("c", LEDGER));
        assertTrue(diskOf("gateway").holdsLedger());
        assertEquals(Note.UNNAMED_DISK, diskOf("gateway").name());
    }

    @Test
    void neitherAnotherLedgersFolderCountsNorOneThatLeadsToAnotherDisk() throws IOException {
        Files.createDirectory(blocksOf("c", Hash.ZERO));
        Files.createSymbolicLink(blocksOf("d", LEDGER), Path.of("/dev"));
        assertFalse(diskOf("gateway").holdsLedger());
    }

    @Test
    void norDoesAFolderThatAMemberHasLeftBehind() throws IOException {
        Files.createDirectory(blocksOf("c", LEDGER));
        setData("c", "elsewhere");
        assertFalse(diskOf("gateway").holdsLedger());
    }

    /// As after a move, or in a copy of the whole sandbox.
    @Test
    void norOneThatIsLeftBehindWithItsSettings() throws IOException {
        Path blocks = Files.createDirectory(blocksOf("c", LEDGER));
        Path segment = Files.createFile(blocks.resolve("1.seg"));
        Path letters = logOfMessages();
        FileTime first = Files.getLastModifiedTime(sandbox.resolve("a/data/blocks"));
        Files.setLastModifiedTime(letters, first);
        var earlier = FileTime.from(first.toInstant().minusSeconds(60));
        Files.setLastModifiedTime(blocks, earlier);
        assertTrue(diskOf("gateway").holdsLedger());

        Files.setLastModifiedTime(segment, earlier);
        assertFalse(diskOf("gateway").holdsLedger());
    }

    @Test
    void whatHeldForAnOldMessageDoesNotHoldForTheNext() throws IOException {
        var moved = Files.getLastModifiedTime(Files.createDirectory(blocksOf("c", LEDGER)));
        OwnDisk disk = diskOf("gateway");
        assertTrue(disk.holdsLedger());

        Path letters = logOfMessages();
        Files.setLastModifiedTime(letters, FileTime.from(moved.toInstant().plusSeconds(60)));
        assertFalse(disk.holdsLedger());
    }

    @Test
    void noFoldersMakeASandboxWithoutASoundSetting() throws IOException {
        Files.createDirectory(blocksOf("c", LEDGER));
        Files.writeString(sandbox.resolve(SandboxFile.NAME), "{");
        assertFalse(diskOf("gateway").holdsLedger());
        Files.delete(sandbox.resolve(SandboxFile.NAME));
        assertFalse(diskOf("gateway").holdsLedger());
    }

    @Test
    void oneSettingCanCoverTheFoldersOfSeveralBanks() throws IOException {
        Files.createDirectory(blocksOf("c", LEDGER));
        Path own = Files.createDirectories(sandbox.resolve("Alder/gateway/data/Alder"));
        Path key = sandbox.resolve("Alder/banks/Alder/payment.key");

        assertTrue(new OwnDisk(own, key, LEDGER, () -> MEMBERS).holdsLedger());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void twoProcessesOnOneDiskGiveItOneName() throws IOException {
        assertNotEquals(Note.UNNAMED_DISK, diskOf("gateway").name());
        assertEquals(diskOf("gateway").name(), diskOf("spare").name());
        assertTrue(diskOf("gateway").mayBe(diskOf("spare").name()));
        assertFalse(diskOf("gateway").mayBe(diskOf("spare").name() + 1));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aProcessOnATmpfsIsNoSecondDiskForEither() throws IOException {
        var inMemory = new OwnDisk(Path.of("/dev/shm"), Path.of("/payment.key"), LEDGER, () -> MEMBERS);
        assertTrue(diskOf("gateway").mayBe(inMemory.name()));
        assertTrue(inMemory.mayBe(diskOf("gateway").name()));
    }

    /// LXC and systemd-nspawn give each container a file of its own, and other systems have none.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledOnOs(OS.LINUX)
    void norIsOneThatCannotSeeWhichMachineItIsOn(boolean hasItsOwnId) throws IOException {
        Path boot = sandbox.resolve("boot_id");
        if (hasItsOwnId) Files.writeString(boot, "of a container");
        var contained = new OwnDisk(sandbox, Path.of("/payment.key"), LEDGER, () -> MEMBERS, boot);

        assertTrue(diskOf("gateway").mayBe(contained.name()));
        assertTrue(contained.mayBe(diskOf("gateway").name()));
        assertTrue(contained.mayBe(contained.name()));
    }

    private Path blocksOf(String member, Hash ledger) throws IOException {
        Path data = Files.createDirectories(sandbox.resolve(member + "/data"));
        Files.createFile(data.resolve("ledger-" + ledger));
        setData(member, "data");
        return data.resolve("blocks");
    }

    private void setData(String member, String folder) throws IOException {
        Files.writeString(
                sandbox.resolve(member, "settings.json"),
                "{\"name\":\"%s\",\"data\":\"%s\"}".formatted(member, folder));
    }

    private OwnDisk diskOf(String process) throws IOException {
        Path data = Files.createDirectories(sandbox.resolve(process + "/data/B01"));
        return new OwnDisk(data, sandbox.resolve("banks/B01/payment.key"), LEDGER, () -> MEMBERS);
    }

    private Path logOfMessages() throws IOException {
        return Files.createFile(Files.createDirectories(sandbox.resolve("gateway/data/B01/store.1-B01"))
                .resolve("1.log"));
    }
}
