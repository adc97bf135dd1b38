package meridian.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.Departure;
import meridian.replica.follower.Divergence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinningTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Genesis genesis = Genesis.found(
            "EUR",
            2,
            new OpeningState(0, 0, Hash.ZERO),
            Parameters.defaults(),
            List.of(BankSecrets.create(
                            "Fir",
                            null,
                            List.of(new BankSecrets.NodePlan("core", Role.CORE, new Address("localhost", 1))),
                            _ -> newKey(),
                            Ed25519.SCHEME,
                            random)
                    .description()),
            Ed25519.SCHEME);
    private final Roster founding = genesis.roster();
    private final Roster rotated = founding.with(founding.requireNode("core").withIdentityKey(newKey()));
    private final Path data;

    PinningTest(@TempDir Path data) {
        this.data = data;
    }

    @Test
    void aChangeOfSeatsIsWrittenLaterAndNeverOverARevocation() {
        Pinning pinning = started(0);
        var later = new ArrayList<Runnable>();
        pinning.writeSeatsOn(later::add);
        pinning.reached(commit(1, 0), founding);
        Roster second = founding.with(List.of(), founding.committee().renewed(0, 6));
        Roster third = second.with(List.of(), second.committee().renewed(0, 8));
        Roster revoking = third.with(rotated.requireNode("core"));

        pinning.reached(commit(5, 0), second);
        assertEquals(founding, started(0).roster());
        later.removeFirst().run();
        assertEquals(second, started(0).roster());

        pinning.reached(commit(7, 0), third);
        pinning.reached(commit(10, 0), revoking);
        assertEquals(revoking, started(0).roster());
        later.removeFirst().run();
        assertEquals(revoking, started(0).roster());
    }

    @Test
    void aRevokedKeyStaysOutWhileTheNodeStartsAndReplays() {
        started(0).reached(commit(10, 0), rotated);

        Pinning again = started(0);
        assertEquals(rotated, again.roster());
        again.reached(commit(5, 0), founding);
        assertEquals(rotated, again.roster());
    }

    @Test
    void aVoidedRosterOnlyLeadsToThePeersAndThenGivesWayToALowerOne() throws IOException {
        started(0)
                .reached(
                        commit(1000, 0),
                        founding.with(founding.requireNode("core").withAddress(new Address("moved", 1))));
        Files.createFile(data.resolve(Departure.PENDING + 2));
        AbandonedBranch.setAside(data, false);

        Pinning pinning = started(0);
        assertEquals(
                new Address("moved", 1), pinning.roster().requireNode("core").address());
        pinning.tell(_ -> {}, () -> true);
        pinning.reached(commit(10, 0), rotated);

        assertEquals(rotated, pinning.roster());
        assertEquals(rotated, started(0).roster());
    }

    @Test
    void noFileBringsARevokedKeyBack() {
        started(0).reached(commit(10, 0), rotated);
        assertNotEquals(
                founding.requireNode("core").identityKey(),
                started(99).roster().requireNode("core").identityKey());
    }

    @Test
    void aFileWithAFalseHeightGivesWayToTheRunningLedger() {
        Pinning pinning = started(Long.MAX_VALUE);
        var told = new ArrayList<Roster>();
        pinning.tell(told::add, () -> true);
        pinning.reached(commit(10, 0), rotated);
        assertEquals(List.of(rotated), told);
    }

    @Test
    void aFileStaysWhileTheNodeIsBehindWhateverTimeItsOwnBlocksHave() {
        var pinning = new Pinning(data, genesis, new RosterFile(genesis.hash(), 99, rotated, List.of()));
        pinning.reached(commit(10, Long.MAX_VALUE), founding);
        assertEquals(rotated, pinning.roster());
    }

    @Test
    void aNodeWithBlocksAndNoRecordOfTheirRosterKnowsItsPeersOnlyOnceItHasLoaded() throws IOException {
        assertTrue(started(0).isKnown());
        Files.createDirectory(data.resolve("blocks"));
        Pinning upgraded = started(0);
        assertFalse(upgraded.isKnown());

        upgraded.reached(commit(10, 0), founding);
        assertTrue(upgraded.isKnown());
        assertTrue(started(0).isKnown());

        Files.writeString(data.resolve("pinned"), "damaged");
        assertFalse(started(0).isKnown());
    }

    @Test
    void aFetchedStateRevokesItsKeysBeforeItIsLoaded() {
        started(0).fetched(commit(10, 0), rotated);

        assertEquals(rotated, started(0).roster());
    }

    @Test
    void anUnprovedStateSaysWhomToAskUntilTheNodeHasPassedIt() {
        Pinning pinning = started(0);
        var told = new ArrayList<Roster>();
        pinning.tell(told::add, () -> false);
        pinning.fetching(commit(20, 0), rotated);
        assertEquals(List.of(rotated), told);

        pinning.fetching(commit(15, 0), founding);
        pinning.fetched(commit(15, 0), founding);
        assertEquals(rotated, pinning.roster());
        pinning.reached(commit(20, 0), founding);
        assertEquals(founding, told.getLast());
    }

    @Test
    void anUnprovedStateLeavesNothingBehind() {
        Pinning pinning = started(0);
        pinning.fetching(commit(20, 0), rotated);
        assertEquals(founding, started(0).roster());

        pinning.diverged(new Divergence(10, null, null));
        assertEquals(founding, pinning.roster());
    }

    @Test
    void norDoesItBringARevokedKeyBack() {
        Pinning pinning = started(0);
        pinning.reached(commit(10, 0), rotated);
        pinning.fetching(commit(5, 0), founding);
        assertEquals(rotated, pinning.roster());

        pinning.fetching(commit(20, 0), founding);
        assertNotEquals(
                founding.requireNode("core").identityKey(),
                pinning.roster().requireNode("core").identityKey());
    }

    @Test
    void theLaterOfAFileAndAnUnprovedStateCounts() {
        Pinning pinning = started(30);
        pinning.fetching(commit(20, 0), rotated);
        assertEquals(founding, pinning.roster());
        pinning.fetching(commit(40, 0), rotated);
        assertEquals(rotated, pinning.roster());
    }

    private Pinning started(long heightOfFile) {
        return new Pinning(data, genesis, new RosterFile(genesis.hash(), heightOfFile, founding, List.of()));
    }

    private static Commit commit(long height, long timeMillis) {
        return new Commit(1, height, timeMillis, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }

    private PublicKey newKey() {
        return Ed25519.SCHEME.signer(BankSecrets.newSeed(random)).key();
    }
}
