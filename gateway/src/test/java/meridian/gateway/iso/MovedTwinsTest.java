package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import meridian.gateway.iso.MovedTwins.Guarded;
import meridian.gateway.iso.UnsealedFile.Paid;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedTwinsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final AccountId FROM = new AccountId(0, 1);
    private static final AccountId TO = new AccountId(1, 1);
    private static final Paid PAID = new Paid(Ids.derived("old", Places.LAST), FROM, TO, 700);
    private static final Instruction MOVED = first("old", 700);

    @TempDir
    Path dir;

    @Test
    void onlyAnUnusedIdThatRepeatsWhatWasPaidNeedsASearch() {
        Instruction settled = first("settled", 700);
        var sent = List.of(first("other", 701), with(UUID.randomUUID(), "", 700), settled);

        Guarded guarded = new MovedTwins(known(), sent, _ -> true).guarded(Set.of(settled.id()), () -> {
            throw new AssertionError("it waits");
        });

        assertEquals(new Guarded(sent, 3), guarded);
    }

    @Test
    void aSearchGoesOnWhenItsCallerHasLeft() {
        UnsealedTransfers unsealed = known();
        guard(unsealed, Duration.ZERO, MOVED);
        assertEquals(List.of(), unsealed.under("waits behind it", PATIENCE));

        assertEquals(rejected(), guard(unsealed, Duration.ZERO, MOVED));
    }

    @Test
    void untilTheLedgerIsReadOnlyWhatComesBeforeADerivedIdIsCleared() {
        var mayRead = new CountDownLatch(1);
        var unsealed = UnsealedTransfers.in(file(0), sink -> {
            mayRead.await();
            sink.add(PAID);
        });
        Instruction withUetr = with(UUID.randomUUID(), "", 700);
        assertEquals(
                1, guard(unsealed, Duration.ZERO, withUetr, MOVED, withUetr).cleared());
        assertTrue(unsealed.explained(Twins.SEARCHING).answer().reason().contains("blocks of 1.0.0"));

        mayRead.countDown();
        assertEquals(rejected(), guard(unsealed, PATIENCE, MOVED));
        assertEquals(Twins.SEARCHING, unsealed.explained(Twins.SEARCHING));
    }

    @Test
    void whatWasPaidWithTidyIdentifiersIsFoundInAnotherSpacing() {
        var paid = new Paid(Ids.derived("A 1", 2), FROM, TO, 700);
        var unsealed = UnsealedTransfers.in(file(0), sink -> sink.add(paid));

        Guarded guarded = guard(unsealed, PATIENCE, first("A  1", 700));
        assertEquals(Obstacle.ID_REUSED, guarded.instructions().getFirst().obstacle());
    }

    @Test
    void aUetrThatLooksDerivedNeedsNoIdentifiers() {
        var sent = new Instruction(
                MOVED.id(),
                Hash.ZERO,
                Variants.NONE.withUetr(),
                FROM,
                TO,
                700,
                Operation.NO_DEADLINE,
                null,
                null,
                "",
                null);
        assertEquals(new Guarded(List.of(sent), 1), guard(known(), PATIENCE, sent));
    }

    @Test
    void whatCannotBeSearchedForIsNotPaid() {
        UnsealedTransfers unsealed = known();
        for (String identifiers : List.of("", "not those of its id")) {
            Guarded guarded = guard(unsealed, PATIENCE, with(MOVED.id(), identifiers, 700));
            assertEquals(
                    Obstacle.IDENTIFIERS_MISSING,
                    guarded.instructions().getFirst().obstacle());
        }
    }

    @Test
    void theLedgerIsReadOnlyOnce() {
        known();
        assertEquals(rejected(), guard(UnsealedTransfers.in(file(0), _ -> {}), PATIENCE, MOVED));
    }

    @Test
    void anotherBanksFileIsReplaced() throws Exception {
        file(1).write(_ -> {});
        assertEquals(rejected(), guard(known(), PATIENCE, MOVED));
    }

    @Test
    void aFileThatIsDamagedInUseClearsNothingAndIsReplaced() throws IOException {
        UnsealedTransfers unsealed = known();
        byte[] bytes = Files.readAllBytes(file(0).path());
        bytes[3] ^= 1;
        Files.write(file(0).path(), bytes);

        assertNull(unsealed.under("old", PATIENCE));
        assertEquals(rejected(), guard(unsealed, PATIENCE, MOVED));
    }

    private UnsealedFile file(int bank) {
        return new UnsealedFile(dir.resolve("unsealed"), Hash.ZERO, bank);
    }

    private UnsealedTransfers known() {
        var unsealed = UnsealedTransfers.in(file(0), sink -> sink.add(PAID));
        assertTrue(unsealed.areKnownWithin(PATIENCE));
        return unsealed;
    }

    private static Guarded guard(UnsealedTransfers unsealed, Duration patience, Instruction... sent) {
        return new MovedTwins(unsealed, List.of(sent), _ -> true).guarded(Set.of(), () -> patience);
    }

    private static Guarded rejected() {
        return new Guarded(List.of(MOVED.with(Obstacle.ID_REUSED)), 1);
    }

    private static Instruction first(String identifiers, long amount) {
        return with(Ids.derived(identifiers, 1), identifiers, amount);
    }

    private static Instruction with(UUID id, String identifiers, long amount) {
        return new Instruction(id, Hash.ZERO, FROM, TO, amount, Operation.NO_DEADLINE, null, null, identifiers);
    }
}
