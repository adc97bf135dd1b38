package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import meridian.client.core.port.Answered;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyFileTest {
    private static final List<Certificate.SeatSignature> SIGNATURES = Collections.nCopies(
            Committee.MAX_SIZE, new Certificate.SeatSignature(0, Reader.decode(new byte[64], Signature::read)));

    private final Path folder;

    EarlyFileTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @Test
    void aCertificateIsInTheFileUntilItIsRemoved() throws IOException {
        var newest = new Certificate<>(commit(7), SIGNATURES);
        try (var file = new EarlyFile(folder)) {
            add(file, 9);
            add(file, 8);
            file.remove(9);
            file.keepIfNewest(newest);
            file.keepIfNewest(new Certificate<>(commit(6), SIGNATURES));
            add(file, 10);
        }
        assertEquals(
                List.of(ResultCertificate.of(newest), ResultCertificate.of(early(8)), ResultCertificate.of(early(10))),
                EarlyFile.read(folder));
        try (var file = new EarlyFile(folder)) {
            file.remove(8);
            assertEquals(List.of(early(10)), file.all());
        }
    }

    @Test
    void aFullFileRefusesMoreAndLosesNone() throws IOException {
        try (var file = new EarlyFile(folder)) {
            int stored = 0;
            while (file.add(early(stored + 1)) != null) stored++;
            assertEquals(stored, file.all().size());
            file.remove(1);
        }
        try (var file = new EarlyFile(folder)) {
            add(file, 1000);
            assertNull(file.add(early(1001)));
        }
    }

    @Test
    void aSlotThatAPowerLossToreIsEmpty() throws IOException {
        try (var file = new EarlyFile(folder)) {
            add(file, 8);
            add(file, 9);
        }
        byte[] bytes = Files.readAllBytes(folder.resolve("early"));
        assertEquals(Optional.empty(), EarlyFile.damageIn(folder));
        bytes[5000] ^= 1;
        Files.write(folder.resolve("early"), bytes);
        assertTrue(EarlyFile.damageIn(folder).orElseThrow().contains("spoiled 1 of"));
        try (var file = new EarlyFile(folder)) {
            assertEquals(List.of(early(9)), file.all());
        }
    }

    @Test
    void anEarlyAnswerNeedsNoSecondSyncForItsHeight() throws IOException {
        try (var file = new EarlyFile(folder)) {
            file.foresee(new Answered(0, 8));
            add(file, 8);
            assertEquals(new Answered(0, 8), EarlyFile.answeredIn(folder));
            assertTrue(file.sync(new Answered(0, 8)).isDone());
        }
    }

    @Test
    void aTornWriteOfAnAnsweredHeightLeavesTheOneBefore() throws IOException {
        byte[] before = {};
        for (long height = 5; height <= 7; height++) {
            try (var file = new EarlyFile(folder)) {
                before = Files.readAllBytes(EarlyFile.in(folder));
                file.sync(new Answered(0, height)).join();
            }
        }
        byte[] bytes = Files.readAllBytes(EarlyFile.in(folder));
        bytes[Arrays.mismatch(before, bytes)] ^= 1;
        Files.write(EarlyFile.in(folder), bytes);
        assertEquals(new Answered(0, 6), EarlyFile.answeredIn(folder));
    }

    @Test
    void aFailedWriteIsSeen() throws IOException {
        var channel = new AtomicReference<FileChannel>();
        try (var file = new EarlyFile(folder, opened -> channel.updateAndGet(_ -> opened))) {
            requireNonNull(channel.get()).close();
            assertThrows(CompletionException.class, () -> add(file, 8));
        }
    }

    @Test
    void aTornWriteOfTheNewestCommitCertificateLeavesTheOneBefore() throws IOException {
        for (long height = 6; height <= 7; height++) {
            try (var file = new EarlyFile(folder)) {
                file.keepIfNewest(new Certificate<>(commit(height), SIGNATURES));
            }
        }
        byte[] bytes = Files.readAllBytes(folder.resolve("early"));
        bytes[bytes.length - 4500] ^= 1;
        Files.write(folder.resolve("early"), bytes);
        assertEquals(commit(6), EarlyFile.read(folder).getFirst().commit());
    }

    @Test
    void aCertificateOfAVoidedEpochDoesNotStayTheNewest() throws IOException {
        var voided = new Commit(3, 500, 1000, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        var later = new Commit(2, 20, 2000, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        for (Commit commit : List.of(voided, later)) {
            try (var file = new EarlyFile(folder)) {
                file.keepIfNewest(new Certificate<>(commit, SIGNATURES));
            }
        }

        assertEquals(
                List.of(later),
                EarlyFile.read(folder).stream().map(each -> each.commit()).toList());
    }

    private static void add(EarlyFile file, long height) {
        requireNonNull(file.add(early(height))).join();
    }

    private static Certificate<Outcome> early(long height) {
        return new Certificate<>(new Outcome(Outcome.Grade.LOCKED, 1, Hash.ZERO, commit(height)), SIGNATURES);
    }

    private static Commit commit(long height) {
        return new Commit(1, height, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }
}
