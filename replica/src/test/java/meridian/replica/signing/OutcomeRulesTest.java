package meridian.replica.signing;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.vote.Outcome.Grade.LOCKED;
import static meridian.protocol.vote.Outcome.Grade.VOTED;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.ClockReading;
import meridian.protocol.chain.Clocks;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import org.junit.jupiter.api.Test;

/// The rules for early certificates, as `docs/protocol.md` numbers them.
class OutcomeRulesTest extends GuardRig {
    private final Block third = child(second);

    @Test
    void rule10ALockIsHeldOnlyOnceItsBlockAndEveryAncestorAreStored() {
        lock(second);
        guard.keep(second);
        hold();
        assertFalse(guard.isLockHeld());
        assertEquals(List.of(), warranted(LOCKED));

        guard.keep(first);
        hold();
        assertEquals(List.of(1L, 2L), warranted(LOCKED));
        assertTrue(restart().isLockHeld());
    }

    @Test
    void rule10TheBlockLogCountsForAncestorsThatCameByCatchingUp() {
        guard.follow(first.header());
        notarize(second);
        lock(second);
        assertFalse(guard.isLockHeld());
        guard.logged(1);
        platform.runTasks();
        assertEquals(List.of(2L), warranted(LOCKED));
    }

    @Test
    void rule10TheHeldLockOutlivesALockOnABlockOfWhichItHasOnlyTheHeader() {
        notarize(first);
        lock(first);
        lock(second);
        platform.crash();
        Locks stored = requireNonNull(SigningRecord.open(platform, Ed25519.SCHEME, SEGMENT_BYTES))
                .marks()
                .locks();
        assertEquals(notarization(second), stored.lock());
        assertEquals(notarization(first), stored.held());
        assertEquals(List.of(1L), warranted(LOCKED));
    }

    @Test
    void rule11AVoteIsTheTipOnlyAboveAHeldLockOfItsView() {
        notarize(first);
        lock(second);
        notarize(third);
        assertNull(nullify().vote().statement().tip());
    }

    @Test
    void rule11ALockOfAnEarlierViewMakesNoTip() {
        notarize(first);
        lock(first);
        assertTrue(notarize(beginSecondView()));
        assertNull(nullify().vote().statement().tip());
    }

    @Test
    void rule11ATipComesWithThePROPOSEOfEachBlockAboveTheLockAlsoAfterARestart() {
        Block fourth = child(third);
        List.of(first, second, third).forEach(this::notarize);
        lock(first);
        notarize(fourth);
        lock(second);
        guard = restart();
        Trail trail = requireNonNull(nullify().trail());
        assertEquals(Trail.from(second.header()).with(third.header(), UNSIGNED).with(fourth.header(), UNSIGNED), trail);
        assertTrue(trail.isJoined(committee));
    }

    @Test
    void rule11NoTipLiesAboveABlockThatItPassedWithoutAVote() {
        notarize(first);
        lock(first);
        guard.keep(second);
        guard.follow(second.header());
        assertTrue(notarize(third));
        assertNull(nullify().vote().statement().tip());
    }

    @Test
    void rule11ATipThatIsLaterThanTheLockIsKeptWithTheClocksThatAllowIt() {
        notarize(first);
        lock(first);
        Block later = child(ChainEnd.at(first.header()), 2);
        assertTrue(notarize(later));
        assertEquals(List.of(), warranted(VOTED));

        Block top = child(ChainEnd.at(later.header()), 3);
        var clocks = new Clocks(List.of(guard.readClock(new ClockReading.Said(1, 0, 3))));
        assertTrue(guard.notarize(top, UNSIGNED, clocks, _ -> {}));
        platform.runTasks();
        assertEquals(List.of(2L, 3L), warranted(VOTED));
        for (int i = 0; i < 100; i++) {
            nullify();
            journal.release(top.height());
        }
        guard = restart();
        assertEquals(clocks, nullify().clocks());
    }

    @Test
    void rule11TheTipStopsThirtyTwoBlocksAboveTheLock() {
        notarize(first);
        lock(first);
        Block last = first;
        for (int i = 0; i < Tip.MAX_ABOVE_LOCK + 2; i++) {
            last = child(last);
            assertTrue(notarize(last));
        }
        assertEquals(
                33, requireNonNull(nullify().vote().statement().tip()).rank().height());
    }

    @Test
    void rule12ALockedOutcomeFollowsItsFinalizeAndNamesTheBlocksView() {
        notarize(first);
        SigningGuard old = guard;
        guard = restart();
        guard.finalizeVote(notarization(first), headers::get, _ -> assertEquals(List.of(), warranted(LOCKED)));
        assertEquals(List.of(), warranted(LOCKED));
        platform.runTasks();
        Signed<Outcome> signed = requireNonNull(warrants.getLast().sign(result(first, null)));
        assertTrue(signed.isValid(DOMAIN, committee));
        assertEquals(vote(FINALIZE, first), signed.statement().asVote());
        assertFalse(guard.hasForgotten(signed));
        assertTrue(old.hasForgotten(signed));
    }

    @Test
    void rule12AVotedOutcomeIsForTheTipOrAnAncestorAndFollowsTheTipsNotarize() {
        List.of(first, second).forEach(this::notarize);
        lock(first);
        assertEquals(List.of(), warranted(VOTED));
        guard.notarize(third, UNSIGNED, null, _ -> assertEquals(List.of(), warranted(VOTED)));
        assertEquals(List.of(), warranted(VOTED));
        platform.runTasks();
        assertEquals(List.of(2L, 3L), warranted(VOTED));
        Outcome signed =
                requireNonNull(warrants.getLast().sign(result(third, null))).statement();
        assertEquals(vote(Vote.Kind.NOTARIZE, third), signed.asVote());
        guard = restart();
        assertEquals(
                third.hash(), requireNonNull(nullify().vote().statement().tip()).block());
    }

    /// No member may ever have seen that FINALIZE, so none could show that a disk from before it is old.
    @Test
    void rule12ALockFromAnEarlierLifeGetsNoOutcome() {
        lock(first);
        guard = restart();
        guard.keep(first);
        hold();
        assertTrue(guard.isLockHeld());
        assertEquals(List.of(), warranted(LOCKED));
    }

    @Test
    void rule12AWarrantFitsOneBlockAndNoEndOfTheEpoch() {
        notarize(first);
        lock(first);
        Warrant warrant = warrants.getLast();
        assertNull(warrant.sign(result(rival, null)));
        assertNull(warrant.sign(result(first, committee.renewed(0, 2))));
        assertNull(warrant.sign(new Commit(2, 1, 1, first.hash(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null)));
        assertNotNull(warrant.sign(result(first, null)));
    }

    @Test
    void rule12BlocksThatAViewInheritsGetNoOutcomeInIt() {
        notarize(first);
        Block next = beginSecondView();
        notarize(next);
        lock(next);
        assertEquals(List.of(2L), warranted(LOCKED));
    }

    /// Its FINALIZE and an OUTCOME for the parent would together prove two branches.
    @Test
    void rule12AParentThatTheLocksAncestorsLeaveOutGetsNoOutcome() {
        Peaks others = Peaks.EMPTY.with(Descent.leaf(rival.hash()));
        Block twoFaced = child(new ChainEnd(1, 1, 1, first.hash(), others, Hash.ZERO, 0), 1);
        guard.keep(first);
        guard.keep(twoFaced);
        assertTrue(lock(twoFaced));
        assertEquals(List.of(2L), warranted(LOCKED));
    }

    @Test
    void rule12NoOutcomeInANewEpochUntilTheBlockLogHasTheHandover() {
        guard.holdHandover(
                new Certificate<>(new Commit(0, 0, 0, BEFORE, Hash.ZERO, Hash.ZERO, Hash.ZERO, committee), List.of()));
        notarize(first);
        lock(first);
        notarize(second);
        assertEquals(List.of(), warrants);
        guard.logged(0);
        lock(second);
        assertEquals(List.of(1L, 2L), warranted(LOCKED));
    }

    @Test
    void rule12WhatTheHandoverHeldBackIsWarrantedOnceTheVotesAreSyncedAndNeedsNoFurtherVote() {
        guard.holdHandover(
                new Certificate<>(new Commit(0, 0, 0, BEFORE, Hash.ZERO, Hash.ZERO, Hash.ZERO, committee), List.of()));
        notarize(first);
        lock(first);
        var warrantsBeforeTheVote = new ArrayList<Warrant>();
        guard.notarize(second, UNSIGNED, null, _ -> warrantsBeforeTheVote.addAll(warrants));
        guard.logged(0);
        platform.runTasks();
        assertEquals(List.of(), warrantsBeforeTheVote);
        assertEquals(List.of(1L), warranted(LOCKED));
        assertEquals(List.of(2L), warranted(VOTED));
    }

    @Test
    void theBackedHeightCoversLockAndTipFromTheStartAndFallsWithALaterView() {
        notarize(first);
        lock(first);
        List.of(second, third).forEach(this::notarize);
        guard = restart();
        assertEquals(3, guard.backedHeight(1));

        lock(beginSecondView());
        assertEquals(2, guard.backedHeight(1));
    }

    private Block beginSecondView() {
        var opening = opening(1, first);
        guard.open(opening.nullification());
        return known(requireNonNull(guard.startOfView(opening)).childBlock(1, List.of(), List.of(), 1, opening));
    }

    private void hold() {
        guard.holdLock();
        platform.runTasks();
    }

    private List<Long> warranted(Outcome.Grade grade) {
        return warrants.stream()
                .filter(each -> each.grade() == grade)
                .map(Warrant::height)
                .toList();
    }
}
