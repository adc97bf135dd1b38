package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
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
    void aCertificateIsInTheFileAtOnceAndUntilItIsRemoved() throws IOException {
        var newest = new Certificate<>(commit(7), SIGNATURES);
        try (var file = new EarlyFile(folder, Runnable::run)) {
            assertTrue(file.add(early(9)) && file.add(early(8)) && file.add(early(10)));
            file.remove(9);
            file.keepIfNewest(newest);
            file.keepIfNewest(new Certificate<>(commit(6), SIGNATURES));
            assertEquals(
                    List.of(
                            ResultCertificate.of(newest),
                            ResultCertificate.of(early(8)),
                            ResultCertificate.of(early(10))),
                    EarlyFile.read(folder));
        }
        try (var file = new EarlyFile(folder, Runnable::run)) {
            file.remove(8);
            assertEquals(List.of(early(10)), file.all());
        }
    }

    @Test
    void aFullFileRefusesMoreAndLosesNone() throws IOException {
        try (var file = new EarlyFile(folder, Runnable::run)) {
            int stored = 0;
            while (file.add(early(stored + 1))) stored++;
            assertEquals(stored, file.all().size());
            file.remove(1);
            assertTrue(file.add(early(1000)));
            assertFalse(file.add(early(1001)));
        }
    }

    @Test
    void aSlotThatAPowerLossToreIsEmpty() throws IOException {
        try (var file = new EarlyFile(folder, Runnable::run)) {
            assertTrue(file.add(early(8)) && file.add(early(9)));
        }
        byte[] bytes = Files.readAllBytes(folder.resolve("early"));
        bytes[5000] ^= 1;
        Files.write(folder.resolve("early"), bytes);
        try (var file = new EarlyFile(folder, Runnable::run)) {
            assertEquals(List.of(early(9)), file.all());
        }
    }

    private static Certificate<Outcome> early(long height) {
        return new Certificate<>(new Outcome(Outcome.Grade.LOCKED, 1, Hash.ZERO, commit(height)), SIGNATURES);
    }

    private static Commit commit(long height) {
        return new Commit(1, height, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }
}
