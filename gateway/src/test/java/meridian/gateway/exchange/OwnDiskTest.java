package meridian.gateway.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.crypto.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Two of four members are on the gateway's disk, so the third decides.
class OwnDiskTest {
    private static final Hash LEDGER = new Hash(1, 2, 3, 4);

    @TempDir
    Path sandbox;

    @BeforeEach
    void placeTwoMembers() throws IOException {
        Files.createDirectory(blocksOf("a", LEDGER));
        Files.createDirectory(blocksOf("b", LEDGER));
    }

    @Test
    void itHoldsTheLedgerIfAQuorumKeepsItsBlocksThere() throws IOException {
        assertFalse(diskOf("gateway").holdsLedger());
        Files.createDirectory(blocksOf("c", LEDGER));
        assertTrue(diskOf("gateway").holdsLedger());
        assertEquals(Spool.UNNAMED, diskOf("gateway").name());
    }

    @Test
    void neitherAnotherLedgersFolderCountsNorOneThatLeadsToAnotherDisk() throws IOException {
        Files.createDirectory(blocksOf("c", Hash.ZERO));
        Files.createSymbolicLink(blocksOf("d", LEDGER), Path.of("/dev"));
        assertFalse(diskOf("gateway").holdsLedger());
    }

    @Test
    void soItDoesIfTheMembersAreInTheFolderOfABankBesideItsOwn() throws IOException {
        Path data =
                Files.createDirectories(sandbox.resolve("Birch/c/data/blocks")).resolveSibling("ledger-" + LEDGER);
        Files.createFile(data);
        Path own = Files.createDirectories(sandbox.resolve("Alder/gateway/data/Alder"));
        Files.createFile(sandbox.resolve("Alder/genesis.json"));

        assertTrue(new OwnDisk(own, sandbox.resolve("Alder/payment.key"), LEDGER, () -> List.of("a", "b", "c", "d"))
                .holdsLedger());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void twoProcessesOnOneDiskGiveItOneName() throws IOException {
        assertNotEquals(Spool.UNNAMED, diskOf("gateway").name());
        assertEquals(diskOf("gateway").name(), diskOf("spare").name());
    }

    private Path blocksOf(String member, Hash ledger) throws IOException {
        Path data = Files.createDirectories(sandbox.resolve(member + "/data"));
        Files.createFile(data.resolve("ledger-" + ledger));
        return data.resolve("blocks");
    }

    private OwnDisk diskOf(String process) throws IOException {
        Path data = Files.createDirectories(sandbox.resolve(process + "/data/B01"));
        return new OwnDisk(data, Path.of("/payment.key"), LEDGER, () -> List.of("a", "b", "c", "d"));
    }
}
