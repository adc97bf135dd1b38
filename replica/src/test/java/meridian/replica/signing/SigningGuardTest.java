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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.replica.pool.Batches;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// The voting rules, as `docs/protocol.md` numbers them. The key sits in seat 0, which opens view 1. The guard leaves
/// other members' signatures to its caller, so the certificates here have none.
class SigningGuardTest {
    private static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);
    private static final Hash BEFORE = new Hash(7, 7, 7, 7);

    private final MemoryPlatform platform = new MemoryPlatform();
    private final Committee committee =
            committeeWith(SigningRecord.create(platform.disk(), Ed25519.SCHEME, platform.random()));
    private final ChainEnd start = ChainEnd.ofEpoch(committee, BEFORE);
    private final Map<Hash, BlockHeader> headers = new HashMap<>();
    private final List<Statement> sent = new ArrayList<>();
    private final Block first = child(start, 1);
    private final Block second = child(first);
    private final Block rival = child(start, 2);
    private List<Block> journaled = List.of();
    private SigningGuard guard = restart();

    @Test
    void rule1ItProposesOneChainOnceItsClaimIsDurableAndNeverAfterARestart() {
        assertTrue(guard.lead(() -> {}));
        assertNull(guard.proposalBase());
        platform.runTasks();
        assertTrue(guard.propose(first.header()).isValid(DOMAIN, committee));
        assertThrows(IllegalStateException.class, () -> guard.propose(rival.header()));
        guard.propose(second.header());

        guard = restart();
        assertFalse(guard.lead(() -> {}));
        assertNull(guard.proposalBase());
    }

    @Test
    void rule1ItTakesATurnOnlyOnABlockThatItBacksAndThatHandsOverToIt() {
        guard.lead(() -> {});
        platform.runTasks();
        Block last = handing(start, 2);
        Block back = handing(ChainEnd.at(last.header()), 0);
        guard.propose(last.header());
        assertNull(guard.proposalBase());
        assertTrue(notarize(last));
        assertNull(guard.proposalBase());
        assertTrue(notarize(back));
        assertEquals(ChainEnd.at(back.header()), guard.proposalBase());
    }

    @Test
    void rule1ItTakesNoTurnOnAChainThatLeavesOutItsOwnProposals() {
        guard.lead(() -> {});
        platform.runTasks();
        guard.propose(handing(start, 2).header());
        assertTrue(lock(rival));
        assertNull(guard.proposalBase());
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
        Nullification opening = opening(1, second);
        guard.open(opening);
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
        guard.open(opening(1, first));
        nullify();
        var tip = new Tip(new Rank(1, 2), second.hash());
        var left = new Nullify(1, 1, new Rank(1, 1), tip);
        assertEquals(List.of(left, left, new Nullify(1, 2, new Rank(1, 1), tip)), sent);
    }

    @Test
    void rule5ItOnlyMovesToLaterViews() {
        guard.open(opening(3, first));
        guard.open(opening(1, first));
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
        guard.decide(second, () -> {});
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
        guard.decide(first, () -> {});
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
        guard.decide(first, () -> {});
        assertNull(guard.proposeAhead(end, ahead));
        platform.runTasks();
        assertNotNull(guard.proposeAhead(end, ahead));
        assertNull(guard.proposeAhead(end, ahead.with(2, List.of(), List.of())));

        guard = restart();
        assertNull(guard.proposeAhead(end, ahead));
        assertTrue(guard.enter(next, 0, first.hash()));
        assertFalse(guard.lead(() -> {}));
    }

    @Test
    void noVoteLeavesBeforeItsRecordAndOneBeyondTheRecordShowsAnOldDisk() {
        var signed = new ArrayList<Signed<Vote>>();
        SigningGuard old = restart();
        assertTrue(guard.notarize(first, signed::add));
        assertEquals(List.of(), signed);
        platform.runTasks();
        assertFalse(guard.hasForgotten(signed.getFirst()));
        assertTrue(old.hasForgotten(signed.getFirst()));
    }

    private SigningGuard restart() {
        platform.crash();
        var journal = new Journal(platform, Ed25519.SCHEME, 1 << 16);
        var opened = new ArrayList<Journal.Opened>();
        journal.open(opened::add);
        platform.runTasks();
        journaled = opened.getFirst().blocks();
        var fresh = new SigningGuard(DOMAIN, journal, opened.getFirst());
        assertTrue(fresh.enter(committee, 0, BEFORE));
        return fresh;
    }

    private boolean notarize(Block block) {
        boolean signed = guard.notarize(block, vote -> sent.add(vote.statement()));
        platform.runTasks();
        return signed;
    }

    private boolean lock(Block block) {
        boolean signed = guard.finalizeVote(notarization(block), headers::get, vote -> sent.add(vote.statement()));
        platform.runTasks();
        return signed;
    }

    private void nullify() {
        guard.nullify(vote -> sent.add(vote.vote().statement()));
        platform.runTasks();
    }

    private Block child(Block parent) {
        return child(ChainEnd.at(parent.header()), 1);
    }

    private Block child(ChainEnd end, long timeMillis) {
        return known(end.childBlock(timeMillis, List.of(), List.of(), end.proposer(), null));
    }

    private Block handing(ChainEnd end, int successor) {
        return known(end.childBlock(1, List.of(), List.of(), successor, null));
    }

    private Block known(Block block) {
        headers.put(block.hash(), block.header());
        return block;
    }

    private static Vote vote(Vote.Kind kind, Block block) {
        return block.header().vote(kind);
    }

    private static Certificate<Vote> notarization(Block block) {
        return new Certificate<>(vote(NOTARIZE, block), List.of());
    }

    private static Nullification opening(long view, Block lock) {
        var unsigned = Reader.decode(new byte[64], Signature::read);
        return new Nullification(
                List.of(new Signed<>(new Nullify(1, view, lock.header().rank()), 1, unsigned)), notarization(lock));
    }

    private static Commit result(Block block, @Nullable Committee next) {
        return new Commit(1, block.height(), 1, block.hash(), Hash.ZERO, Hash.ZERO, Hash.ZERO, next);
    }

    private static Committee committeeWith(PublicKey key) {
        var members = new ArrayList<>(Batches.committee(4).members());
        members.set(0, new Member("core-0", 0, "B0", key));
        return new Committee(1, 1, members);
    }
}
