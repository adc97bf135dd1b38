package meridian.testkit.evidence;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.vote.Outcome.Grade.LOCKED;
import static meridian.protocol.vote.Outcome.Grade.VOTED;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.protocol.vote.Vote.Kind.PROPOSE;
import static meridian.testkit.evidence.Members.COMMITTEE;
import static meridian.testkit.evidence.Members.GENESIS;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.ending;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.outcome;
import static meridian.testkit.evidence.Members.recorded;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.resultOf;
import static meridian.testkit.evidence.Members.rivalResult;
import static meridian.testkit.evidence.Members.rivalVote;
import static meridian.testkit.evidence.Members.signed;
import static meridian.testkit.evidence.Members.vote;
import static meridian.testkit.evidence.ProofTest.ofVersionOne;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.evidence.Offence;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Anchor;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

class OutcomeOffencesTest {
    private static final Rank LOW = new Rank(1, 2);

    /// The key is upgraded in view 1. Its branch of view 2 is dropped, and another block 6 ends the epoch.
    @Test
    void nothingThatAnHonestKeySignsAroundAnUndoIsAnOffence() {
        var tip = new Tip(new Rank(2, 8), rivalResult(8).block());
        List<Statement> honest = List.of(
                ofVersionOne(vote(NOTARIZE, 1, 5)),
                ofVersionOne(rivalVote(FINALIZE, 1, 5)),
                new Nullify(1, 1, 1, new Rank(1, 5), null),
                rivalVote(NOTARIZE, 2, 6),
                rivalVote(FINALIZE, 2, 6),
                outcome(VOTED, 2, rivalResult(6)),
                outcome(LOCKED, 2, rivalResult(6)),
                outcome(VOTED, 2, rivalResult(7)),
                outcome(VOTED, 2, rivalResult(8)),
                rivalVote(NOTARIZE, 2, 41),
                new Nullify(1, 2, new Rank(2, 6), tip),
                vote(PROPOSE, 3, 5),
                outcome(LOCKED, 3, result(5)),
                new Nullify(1, 3, new Rank(3, 5), tip),
                vote(NOTARIZE, 4, 6),
                new Nullify(1, 4, new Rank(4, 4), new Tip(new Rank(4, 5), Hash.ZERO)),
                result(5),
                ending(6),
                new Nullify(2, 9, new Rank(0, 6)));
        for (Statement one : honest) {
            for (Statement other : honest) assertNull(Offence.of(one, other), one + " and " + other);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anOutcomeIsAVoteOfItsViewButNotAgainstVersionOneOrAProposal(Outcome.Grade grade) {
        Outcome outcome = outcome(grade, 1, result(5));
        for (Statement rival : List.of(
                rivalVote(NOTARIZE, 1, 5),
                rivalVote(FINALIZE, 1, 5),
                outcome(LOCKED, 1, rivalResult(5)),
                outcome(VOTED, 1, rivalResult(5)))) {
            assertEquals(Offence.TWO_BLOCKS, proved(Misbehaviour.of(signed(rival, 2), signed(outcome, 2))));
        }
        for (Statement other : List.of(
                rivalVote(PROPOSE, 1, 5),
                ofVersionOne(rivalVote(NOTARIZE, 1, 5)),
                ofVersionOne(rivalVote(FINALIZE, 1, 5)))) {
            assertNull(Misbehaviour.of(signed(other, 2), signed(outcome, 2)));
        }
    }

    @ParameterizedTest
    @EnumSource
    void anOutcomeBindsTheResultOfItsBlockAndNotOfItsHeight(Outcome.Grade grade) {
        var lie = signed(outcome(grade, 1, falseResult(5)), 2);
        assertEquals(Offence.TWO_RESULTS, proved(Misbehaviour.of(lie, signed(result(5), 2))));
        assertEquals(Offence.TWO_RESULTS, proved(Misbehaviour.of(lie, signed(outcome(LOCKED, 2, result(5)), 2))));
        var later = signed(result(77), 2);
        assertEquals(Offence.TWO_HISTORIES, proved(Misbehaviour.ofHistory(lie, later, recorded(5, 77))));

        var undone = signed(outcome(grade, 1, rivalResult(5)), 2);
        var kept = signed(outcome(grade, 1, result(5)), 2);
        for (var honest : List.of(undone, kept)) {
            assertNull(Misbehaviour.of(honest, later, Members.pathOf(5, 77)));
            for (int height = 4; height <= 6; height++)
                assertNull(Misbehaviour.ofHistory(honest, later, recorded(height, 77)));
        }
        var invented = new Anchor.Earlier(falseResult(5), recorded(5, 77).proof());
        assertNull(Misbehaviour.ofHistory(kept, later, invented));
    }

    @Test
    void aNullifyOfEitherVersionMayNotDenyAnOutcome() {
        for (Nullify denial : List.of(new Nullify(1, 3, LOW), new Nullify(1, 1, 3, LOW, null))) {
            assertEquals(Offence.FINALIZE_AND_SKIP, skip(LOCKED, denial));
            assertEquals(Offence.VOTE_AND_SKIP, skip(VOTED, denial));
        }
        Hash block = result(5).block();
        for (Tip tip : List.of(
                new Tip(new Rank(1, 9), block), new Tip(new Rank(2, 4), block), new Tip(new Rank(2, 5), Hash.ZERO))) {
            assertEquals(Offence.VOTE_AND_SKIP, skip(VOTED, new Nullify(1, 2, new Rank(2, 9), tip)));
        }
    }

    @Test
    void aHigherTipDeniesAnOutcomeOnlyIfItsOwnHeadersLeaveTheBlockOut() {
        ChainEnd start = ChainEnd.ofEpoch(COMMITTEE, Hash.ZERO);
        BlockHeader parent = start.child(1, List.of(), List.of());
        BlockHeader child = ChainEnd.at(parent).child(1, List.of(), List.of());
        var fork = new Fork(List.of(child.compact()), null);
        var nullify = signed(new Nullify(1, 1, LOW, new Tip(child.rank(), child.hash())), 2);
        var rival = signed(outcome(VOTED, 1, rivalResult(1)), 2);
        assertEquals(Offence.VOTE_AND_SKIP, proved(Misbehaviour.of(rival, nullify, fork)));

        assertNull(Misbehaviour.of(signed(outcome(VOTED, 1, resultOf(parent.hash(), 1)), 2), nullify, fork));
        assertNull(Misbehaviour.of(signed(rivalVote(NOTARIZE, 1, 1), 2), nullify, fork));
        for (Nullify other : List.of(
                new Nullify(1, 1, LOW, new Tip(child.rank(), Hash.ZERO)),
                new Nullify(1, 2, LOW, new Tip(new Rank(2, 2), child.hash())),
                new Nullify(2, 1, LOW, new Tip(child.rank(), child.hash())))) {
            assertNull(Misbehaviour.of(rival, signed(other, 2), fork));
        }
    }

    @Test
    void aForkWithAnEarlyCertificateNeedsAllItsSignersAndATrueHistory() {
        var early = certificate(outcome(VOTED, 1, rivalResult(5)), 0, 1, 2, 3, 4, 5);
        var later = certificate(result(77), 2, 3, 4, 5, 6);
        for (LedgerFork fork : List.of(
                new LedgerFork(early, certificate(result(5), 2, 3, 4, 5, 6)),
                new LedgerFork(early, certificate(ending(4), 2, 3, 4, 5, 6)),
                new LedgerFork(early, certificate(outcome(LOCKED, 2, result(5)), 2, 3, 4, 5, 6)),
                new LedgerFork(early, later, recorded(5, 77)))) {
            assertTrue(Reader.decode(fork.encoded(), LedgerFork::read).isValid(GENESIS));
        }
        var agreeing = certificate(outcome(LOCKED, 1, result(5)), 0, 1, 2, 3, 4);
        for (LedgerFork fork : List.of(
                new LedgerFork(certificate(early.statement(), 0, 1, 2, 3, 4), later, recorded(5, 77)),
                new LedgerFork(early, later),
                new LedgerFork(early, later, recorded(6, 77)),
                new LedgerFork(agreeing, later, recorded(5, 77)),
                new LedgerFork(
                        agreeing,
                        later,
                        new Anchor.Earlier(falseResult(5), recorded(5, 77).proof())))) {
            assertFalse(fork.isValid(GENESIS));
        }
    }

    @Test
    void aForkThatTheFirstReleaseStoredStillOpens() {
        var one = certificate(result(5), 0, 1, 2, 3, 4);
        var other = certificate(falseResult(5), 2, 3, 4, 5, 6);
        byte[] stored = new Writer().put(one).put(other).toBytes();
        assertEquals(new LedgerFork(one, other), Reader.decode(stored, LedgerFork::read));
    }

    private static Offence skip(Outcome.Grade grade, Nullify nullify) {
        return proved(Misbehaviour.of(signed(nullify, 2), signed(outcome(grade, 2, result(5)), 2)));
    }

    /// As an outsider reads it from a file.
    private static Offence proved(@Nullable Misbehaviour proof) {
        ObjectNode file = new MisbehaviourFile(requireNonNull(proof), GENESIS).toJson();
        assertEquals(MisbehaviourFile.FORMAT, file.path("format").stringValue());
        return MisbehaviourFile.verify(Json.parse(Json.toBytes(file)), GENESIS)
                .proof()
                .offence();
    }
}
