package meridian.replica.signing;

import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Vote;
import meridian.replica.storage.Annals;
import org.junit.jupiter.api.Test;

/// What a member keeps so that a fork with an early certificate can be traced.
class JournalRecordsTest extends GuardRig {
    @Test
    void aDecisionIsStoredWithItsFinalizationAndTheHeadersUpToThat() {
        notarize(first);
        guard.decide(first, finalization(second), List.of(second.header()), () -> {});
        platform.runTasks();
        guard = restart();
        assertEquals(finalization(second), journal.decision(1));
        assertEquals(second.header(), journal.header(second.hash()));
    }

    @Test
    void aFinalizationOutlivesItsSegmentAndLaterDecisionsOnCommitCertificates() {
        guard.decide(first, finalization(first), List.of(), () -> {});
        Block last = first;
        for (int i = 0; i < 100; i++) {
            last = child(last);
            guard.keep(last);
            guard.decide(last, new Certificate<>(result(last, null), List.of()), List.of(), () -> {});
            log(last);
        }
        guard = restart();
        assertEquals(finalization(first), journal.decision(1));
        assertTrue(journaled.size() < 30, "old segments were dropped");
    }

    @Test
    void aStartRecoversEveryBlockThatTheBlockLogLacksAndNoneThatWasReleased() {
        Block third = child(second);
        List.of(first, second).forEach(this::notarize);
        log(first);
        notarize(third);
        for (int life = 0; life < 2; life++) {
            guard = restart();
            assertEquals(List.of(second, third), journaled);
            assertEquals(
                    List.of(second.header(), third.header()), journal.contents().headers());
            journal.afterSync(journal.durable(), () -> {});
            platform.runTasks();
        }
    }

    @Test
    void anEpochsLastFinalizationAndItsVoidBlockStayForGood() {
        List.of(first, second).forEach(this::notarize);
        guard.decide(second, finalization(second), List.of(), () -> {});
        var next = committee.renewed(0, 2);
        assertTrue(guard.enter(next, 0, first.hash(), warrants::add));
        log(first);
        Block last = child(ChainEnd.ofEpoch(next, first.hash()), 1);
        for (int i = 0; i < 50; i++, last = child(last)) {
            assertTrue(notarize(last));
            log(last);
        }
        var annals = new Annals(platform.disk(), platform.random());
        assertEquals(finalization(second), annals.finalization(1));
        assertEquals(second.header(), annals.header(second.hash()));
        assertNull(annals.header(first.hash()));
    }

    @Test
    void theHeadersOfAnUndoneBranchEnterTheAnnalsBeforeTheRecordLetsGo() {
        Block above = child(rival);
        List.of(rival, above).forEach(this::notarize);
        log(first);
        log(second);
        log(child(second));
        assertEquals(List.of(), journal.contents().headers());
        assertEquals(rival.header(), journal.header(rival.hash()));
        assertEquals(above.header(), journal.header(above.hash()));
    }

    @Test
    void aBlockThatWasExecutedButLeftBehindByAStateTransferEntersTheAnnals() {
        notarize(rival);
        journal.executed(rival.hash());
        journal.restored(second.hash());
        log(second);
        assertEquals(rival.header(), new Annals(platform.disk(), platform.random()).header(rival.hash()));
    }

    @Test
    void theFenceDestroysTheKeyButNotWhatItBacked() {
        backTwoAndDecideOne();
        journal.fence(_ -> {});
        platform.runTasks();
        assertEquals(finalization(first), journal.decision(1));
        assertEquals(second.header(), journal.header(second.hash()));
    }

    @Test
    void norDoesReplacingTheKeyOfAStoppedNode() {
        backTwoAndDecideOne();
        SigningRecord.replace(platform, Ed25519.SCHEME);
        var annals = new Annals(platform.disk(), platform.random());
        assertEquals(finalization(first), annals.finalization(1));
        assertEquals(second.header(), annals.header(second.hash()));
    }

    private void backTwoAndDecideOne() {
        List.of(first, second).forEach(this::notarize);
        guard.decide(first, finalization(first), List.of(), () -> {});
        platform.runTasks();
    }

    private void log(Block block) {
        journal.executed(block.hash());
        journal.release(block.height());
        platform.runTasks();
    }

    private static Certificate<Vote> finalization(Block block) {
        return new Certificate<>(vote(FINALIZE, block), List.of());
    }
}
