package meridian.node;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import meridian.node.platform.FileDisk;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.replica.port.Disk;
import meridian.replica.signing.SigningRecord;
import meridian.replica.storage.RecordLog;
import meridian.server.process.Resources;
import meridian.transport.process.FolderLock;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandInTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path home;

    @BeforeEach
    void theVolumeHasAKey() {
        makeKey(FileDisk.at(home.resolve("volume")));
    }

    @Test
    void anOrdinaryStartLeavesNothingBesideTheIdentityKey() {
        assertNull(offeredTo("volume"));
        assertFalse(Files.exists(home.resolve("core-1.stand-in")));
    }

    @Test
    void theVolumeIsOfferedTheRecordAsTheLastStartWithoutItLeftIt() {
        PublicKey fresh = start("empty", (disk, _) -> makeKey(disk));
        List<String> names = start("empty", (disk, _) -> {
            Disk journal = journalIn(disk);
            journal.delete(journal.list().getFirst());
            try (var file = journal.open("spare")) {
                journal.rename("spare", "next");
                file.write(0, ByteBuffer.allocate(7));
            }
            return journal.list();
        });

        assertEquals(fresh, offeredTo("volume"));
        Disk journal = start("volume", (_, offered) -> journalIn(requireNonNull(offered)));
        assertEquals(names, journal.list());
        try (var file = journal.open("next")) {
            assertEquals(7, file.size());
        }
    }

    @Test
    void butNotOnceACopyOfThatFolderHasRun() throws IOException {
        start("empty", (disk, _) -> makeKey(disk));
        try (var entries = Files.walk(home.resolve("empty"))) {
            for (Path entry : entries.toList())
                Files.copy(
                        entry,
                        home.resolve("copy").resolve(home.resolve("empty").relativize(entry)));
        }

        assertNull(offeredTo("copy"));
        assertNull(offeredTo("volume"));
    }

    @Test
    void norOnceACeremonyHasDestroyedItsKey() {
        start("empty", (disk, _) -> makeKey(disk));
        makeKey(FileDisk.at(home.resolve("empty")));

        assertNull(offeredTo("volume"));
    }

    @Test
    void norWhileThatStartRuns() {
        PublicKey fresh = start("empty", (disk, _) -> {
            PublicKey key = makeKey(disk);
            assertNull(offeredTo("volume"));
            return key;
        });

        assertEquals(fresh, offeredTo("volume"));
    }

    @Test
    void norOnceItHasRunWithoutItsSecondNames() {
        PublicKey fresh = start("empty", (disk, _) -> makeKey(disk));
        try (var _ = FolderLock.acquire(home.resolve("core-1.stand-in"))) {
            assertNull(offeredTo("empty"));
        }

        assertNull(offeredTo("volume"));
        assertEquals(fresh, SigningRecord.keyIn(FileDisk.at(home.resolve("empty")), Ed25519.SCHEME));
    }

    /// That release replaces a last segment which is empty, so the second names show no gap.
    @Test
    void norOnceItHasRunUnderAReleaseThatKnowsOfNone() {
        start("empty", (disk, _) -> {
            PublicKey key = makeKey(disk);
            RecordLog.open(journalIn(disk), 4096, random).close();
            return key;
        });
        try (var log = RecordLog.open(journalIn(FileDisk.at(home.resolve("empty"))), 4096, random)) {
            log.append(new byte[] {1});
            log.sync();
        }

        assertNull(offeredTo("volume"));
    }

    private @Nullable PublicKey offeredTo(String folder) {
        return start(folder, (_, offered) -> Optional.ofNullable(offered))
                .map(offered -> SigningRecord.keyIn(offered, Ed25519.SCHEME))
                .orElse(null);
    }

    private <T> T start(String folder, BiFunction<Disk, @Nullable Disk, T> life) {
        Path data = home.resolve(folder);
        try (var resources = new Resources()) {
            resources.add(FolderLock.acquire(data));
            FileDisk disk = FileDisk.at(data);
            return life.apply(disk, new StandIn(home.resolve("identity.key"), "core-1", data, disk).attach(resources));
        }
    }

    private PublicKey makeKey(Disk disk) {
        return SigningRecord.create(disk, Ed25519.SCHEME, random);
    }

    private static Disk journalIn(Disk disk) {
        return disk.folder(SigningRecord.FOLDER).folder("journal");
    }
}
