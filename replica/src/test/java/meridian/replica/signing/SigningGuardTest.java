package meridian.replica.signing;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import org.junit.jupiter.api.Test;

/// The voting rules, as `docs/protocol.md` numbers them.
class SigningGuardTest extends GuardRig {
    @Test
    void rule1ItProposesOneChainOnceItsClaimIsDurableAndNeverAfterARestart() {
        assertTrue(guard.lead(() -> {}));
        assertNull(guard.proposalBase(null));
        platform.runTasks();
        assertTrue(guard.propose(first.header()).isValid(DOMAIN, committee));
        assertThrows(IllegalStateException.class, () -> guard.propose(rival.header()));
        guard.propose(second.header());

        guard = restart();
        assertFalse(guard.lead(() -> {}));
        assertNull(guard.proposalBase(null));
    }

    @Test
    void rule1ItTakesATurnOnlyOnABlockThatItBacksAndThatHandsOverToIt() {
        guard.lead(() -> {});
        platform.runTasks();
        Block last = handing(start, 2);
        Block back = handing(ChainEnd.at(last.header()), 0);
        guard.propose(last.header());
        assertNull(guard.proposalBase(null));
        assertTrue(notarize(last));
        assertNull(guard.proposalBase(null));
        assertTrue(notarize(back));
        assertEquals(ChainEnd.at(back.header()), guard.proposalBase(null));
    }

    @Test
    void rule1ItTakesNoTurnOnAChainThatLeavesOutItsOwnProposals() {
        guard.lead(() -> {});
        platform.runTasks();
        guard.propose(handing(start, 2).header());
        assertTrue(lock(rival));
        assertNull(guard.proposalBase(null));
    }

    @Test
    void rule2ItNotarizesActsOnlyInAHeaderOfThisRelease() {
        Block present = start.childBlock(1, List.of(), List.of(new Bytes(new byte[1])), 0, null);
        byte[] encoded = present.encoded();
        encoded[0]--;
        Block old = Reader.decode(encoded, Block::read);

        assertEquals(2, old.header().version());
        assertFalse(notarize(old));
        assertTrue(notarize(present));
    }

    @Test
    void rule2ItNotarizesOneChainFromTheViewsStartAlsoAcrossARestart() {
        assertFalse(notarize(second));
        assertTrue(notarize(first));
        guard = restart();
        assertEquals(List.of(first), journaled);
        assertFalse(notarize(rival));
        assertFalse(notarize(child(rival)));
        assertTrue(notarize(second));
        assertEquals(List.of(vote(NOTARIZE, first), vote(NOTARIZE, second)), sent);
    }

    @Test
    void rule2AHeaderMustRepeatItsAncestorsItsLineageAndWhoseTurnItIs() {
        notarize(first);
        ChainEnd end = ChainEnd.at(first.header());
        Peaks forged = Peaks.EMPTY.with(Descent.leaf(rival.hash()));
        assertFalse(notarize(child(new ChainEnd(1, 1, 1, end.block(), forged, end.lineage(), 0), 1)));
        assertFalse(notarize(child(new ChainEnd(1, 1, 1, end.block(), end.ancestors(), BEFORE, 0), 1)));
        assertFalse(notarize(child(new ChainEnd(1, 1, 1, end.block(), end.ancestors(), end.lineage(), 3), 1)));
        assertFalse(notarize(Block.of(1, 1, 2, first.hash(), 1, List.of(), List.of())));
    }

    @Test
    void rule2ALaterViewStartsFromTheHighestLockOfItsOpening() {
        var opening = opening(1, second);
        guard.open(opening.nullification());
        ChainEnd from = requireNonNull(guard.startOfView(opening));
        var below = new ChainEnd(1, 2, 1, first.hash(), Peaks.EMPTY, from.lineage(), from.proposer());
        assertFalse(notarize(below.childBlock(1, List.of(), List.of(), 1, opening)));
        assertTrue(notarize(from.childBlock(1, List.of(), List.of(), 1, opening)));
    }

    @Test
    void rule3ItFinalizesOnlyUpwardsAndOnlyWhatHeadersJoinToItsChain() {
        notarize(first);
        Block third = child(second);
        assertFalse(lock(child(rival)));
        headers.remove(second.hash());
        assertFalse(lock(third));
        headers.put(second.hash(), second.header());
        assertTrue(lock(third));
        assertFalse(lock(second));
        assertEquals(List.of(vote(NOTARIZE, first), vote(FINALIZE, third)), sent);
    }

    @Test
    void rule3ABlockBelowTheEndOfItsChainMustBeAnAncestor() {
        notarize(first);
        notarize(second);
        assertFalse(lock(rival));
        assertTrue(lock(first));
    }

    @Test
    void rule3AFalseRootOfAncestorsGetsNoFinalizeEvenFromAQuorum() {
        notarize(first);
        assertFalse(lock(child(new ChainEnd(1, 1, 1, first.hash(), Peaks.EMPTY.with(BEFORE), Hash.ZERO, 0), 1)));
    }

    @Test
    void rule4ItsNullifyNamesItsLockAndTipAndEndsItsVotingInTheView() {
        notarize(first);
        lock(first);
        notarize(second);
        sent.clear();
        nullify();
        guard = restart();
        assertFalse(notarize(child(second)));
        assertFalse(lock(second));
        nullify();
        guard.open(nullification(1, first));
        nullify();
        var tip = new Tip(new Rank(1, 2), second.hash());
        var left = new Nullify(1, 1, new Rank(1, 1), tip);
        assertEquals(List.of(left, left, new Nullify(1, 2, new Rank(1, 1), tip)), sent);
    }

    @Test
    void rule5ItOnlyMovesToLaterViews() {
        guard.open(nullification(3, first));
        guard.open(nullification(1, first));
        guard.reach(notarization(first));
        assertEquals(4, guard.view());
        assertFalse(notarize(first));
        guard.reach(new Certificate<>(new Vote(NOTARIZE, 1, 9, 5, BEFORE), List.of()));
        assertEquals(9, guard.view());
    }

    @Test
    void rule6FinalBlocksCarryItsChainOnButNeverToAnotherBranch() {
        notarize(first);
        guard.follow(child(rival).header());
        guard.follow(second.header());
        assertTrue(notarize(child(second)));
    }

    @Test
    void rule7ItCommitsOnlyADurableDecisionOnceAndNotPastTheEnd() {
        decide(second);
        assertNull(guard.commit(result(first, null)));
        platform.runTasks();
        assertNull(guard.commit(result(child(rival), null)));
        assertNull(guard.commit(result(child(second), null)));
        assertNotNull(guard.commit(result(first, committee.renewed(0, 2))));
        assertNull(guard.commit(result(first, null)));
        assertNull(guard.commit(result(second, null)));
    }

    @Test
    void rule8ItCommitsNothingInANewEpochUntilTheBlockLogHasTheHandover() {
        var handover =
                new Certificate<>(new Commit(0, 0, 0, BEFORE, Hash.ZERO, Hash.ZERO, Hash.ZERO, committee), List.of());
        guard.holdHandover(handover);
        decide(first);
        platform.runTasks();
        guard = restart();
        assertEquals(handover, guard.handover());
        assertNull(guard.commit(result(first, null)));
        guard.logged(0);
        assertNotNull(guard.commit(result(first, null)));
    }

    @Test
    void rule9ItProposesAheadOnceOnADurableEndAndNotAfterARestart() {
        Committee next = committee.renewed(0, 2);
        Commit end = result(first, next);
        BlockHeader ahead = child(ChainEnd.ofEpoch(next, first.hash()), 1).header();
        decide(first);
        assertNull(guard.proposeAhead(end, ahead));
        platform.runTasks();
        assertNotNull(guard.proposeAhead(end, ahead));
        assertNull(guard.proposeAhead(end, ahead.with(2, List.of(), List.of())));

        guard = restart();
        assertNull(guard.proposeAhead(end, ahead));
        assertTrue(guard.enter(next, 0, first.hash(), warrants::add));
        assertFalse(guard.lead(() -> {}));
    }

    @Test
    void noVoteLeavesBeforeItsRecordAndOneBeyondTheRecordShowsAnOldDisk() {
        var signed = new ArrayList<Signed<Vote>>();
        SigningGuard old = restart();
        assertTrue(guard.notarize(first, UNSIGNED, null, signed::add));
        assertEquals(List.of(), signed);
        platform.runTasks();
        assertFalse(guard.hasForgotten(signed.getFirst()));
        assertTrue(old.hasForgotten(signed.getFirst()));
    }
}
