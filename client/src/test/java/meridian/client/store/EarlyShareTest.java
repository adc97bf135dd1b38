package meridian.client.store;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executors;
import meridian.client.core.port.Answered;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyShareTest {
    private static final List<Certificate.SeatSignature> SIGNATURES =
            List.of(new Certificate.SeatSignature(0, Reader.decode(new byte[64], Signature::read)));

    private final ConcurrentMap<SharedEarlyFile.Place, SharedEarlyFile> process = new ConcurrentHashMap<>();
    private final Path data;

    EarlyShareTest(@TempDir Path data) {
        this.data = data;
    }

    @Test
    void oneSyncServesEveryBankAndACertificateStaysWhileAnyHoldsIt() throws IOException {
        try (var a = open("a");
                var b = open("b")) {
            assertSame(requireNonNull(a.add(early(8))), b.add(early(8)));
            a.remove(8);
            a.remove(8);
            for (long height = 9; height <= 11; height++) add(a, height);
            assertEquals(List.of(8L, 9L, 10L, 11L), heightsIn("b"));
        }
        assertEquals(List.of(9L, 10L, 11L), heightsIn("a"));
        assertEquals(List.of(8L), heightsIn("b"));
    }

    @Test
    void aFolderThatAnEarlierReleaseMayOpenHasAFileOfItsOwnUntilTheSwitch() throws IOException {
        try (var a = new EarlyShare(folder("a"), Hash.ZERO, process, false);
                var b = new EarlyShare(folder("b"), Hash.ZERO, process, false)) {
            add(a, 8);
            add(b, 9);
            b.keepIfNewest(new Certificate<>(commit(7, 0), SIGNATURES));
            a.share();
            assertFalse(isShared());

            b.share();
            assertTrue(isShared());
            assertEquals(List.of(7L, 8L, 9L), heightsIn("b"));
            assertEquals(List.of(early(9)), b.all());
        }
    }

    @Test
    void afterACrashTwoFoldersGoToTwoProcessesAndNeitherWritesToTheOthers() throws IOException {
        try (var crashed = open("a")) {
            add(crashed, 8);
        }
        Files.createLink(EarlyFile.in(folder("b")), EarlyFile.in(folder("a")));

        try (var a = open("a")) {
            a.remove(8);
            add(a, 9);
        }
        try (var b = new EarlyShare(folder("b"), Hash.ZERO, new ConcurrentHashMap<>(), true)) {
            assertEquals(List.of(early(8)), b.all());
        }
        assertEquals(List.of(9L), heightsIn("a"));
    }

    @Test
    void anAnsweredHeightStaysWithItsFolderAsTheBankJoinsAndLeaves() throws IOException {
        try (var a = open("a")) {
            a.sync(new Answered(0, 7)).join();
            try (var b = new EarlyShare(folder("b"), Hash.ZERO, process, false)) {
                b.sync(new Answered(0, 9)).join();
                b.share();
                assertEquals(new Answered(0, 9), EarlyFile.answeredIn(folder("b")));
                b.sync(new Answered(1, 4)).join();
            }
            assertFalse(isShared());
        }
        try (var b = open("b")) {
            assertEquals(new Answered(1, 4), b.answered());
        }
    }

    @Test
    void aRivalResultIsNeverTakenForTheNeighbours() throws IOException {
        try (var a = open("a");
                var b = new EarlyShare(folder("b"), Hash.ZERO, process, false);
                var c = open("c")) {
            add(a, 8);
            assertNull(c.add(early(8, 1)));

            requireNonNull(b.add(early(8, 1))).join();
            b.share();
            assertFalse(isShared());
            assertEquals(commit(8, 1), EarlyFile.read(folder("b")).getFirst().commit());
        }
    }

    @Test
    void banksOfTwoLedgersShareNothing() throws IOException {
        try (var _ = open("a");
                var _ = new EarlyShare(folder("b"), Sha256.of("other", _ -> {}), process, true)) {
            assertFalse(isShared());
        }
    }

    @Test
    void aBankThatRemovesNothingLeavesItsNeighboursRoom() throws IOException {
        try (var a = open("a");
                var b = open("b")) {
            long height = 1;
            while (a.add(early(height)) != null) height++;
            add(b, height);
            assertTrue(heightsIn("b").contains(height));
        }
    }

    @Test
    void whatIsSyncedIsInEachBanksFolderWhileBanksComeAndGo() throws Exception {
        var banks = new ArrayList<Callable<Boolean>>();
        for (String name : List.of("a", "b", "c", "d")) banks.add(() -> comesAndGoes(name));
        try (var threads = Executors.newCachedThreadPool()) {
            for (var each : threads.invokeAll(banks)) assertTrue(each.get());
        }
    }

    private boolean comesAndGoes(String name) throws IOException {
        for (long height = 1; height <= 30; height++) {
            try (var bank = open(name)) {
                if (height > 1 && !bank.all().contains(early(height - 1))) return false;
                if (!bank.all().contains(early(height))) add(bank, height);
                bank.remove(height - 1);
                if (!heightsIn(name).contains(height)) return false;
            }
        }
        return true;
    }

    private EarlyShare open(String bank) throws IOException {
        return new EarlyShare(folder(bank), Hash.ZERO, process, true);
    }

    private Path folder(String bank) throws IOException {
        return Files.createDirectories(data.resolve(bank));
    }

    private boolean isShared() throws IOException {
        return Files.isSameFile(EarlyFile.in(folder("a")), EarlyFile.in(folder("b")));
    }

    private List<Long> heightsIn(String bank) throws IOException {
        return EarlyFile.read(folder(bank)).stream()
                .map(each -> each.commit().height())
                .toList();
    }

    private static void add(EarlyShare bank, long height) {
        requireNonNull(bank.add(early(height))).join();
    }

    private static Certificate<Outcome> early(long height) {
        return early(height, 0);
    }

    private static Certificate<Outcome> early(long height, long timeMillis) {
        return new Certificate<>(
                new Outcome(Outcome.Grade.LOCKED, 1, Hash.ZERO, commit(height, timeMillis)), SIGNATURES);
    }

    private static Commit commit(long height, long timeMillis) {
        return new Commit(1, height, timeMillis, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }
}
