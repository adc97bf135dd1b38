package meridian.testkit.evidence;

import static meridian.protocol.vote.Outcome.Grade.VOTED;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.protocol.vote.Vote.Kind.PROPOSE;
import static meridian.testkit.evidence.Members.COMMITTEE;
import static meridian.testkit.evidence.Members.DOMAIN;
import static meridian.testkit.evidence.Members.GENESIS;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.ending;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.forged;
import static meridian.testkit.evidence.Members.outcome;
import static meridian.testkit.evidence.Members.pathOf;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.rivalVote;
import static meridian.testkit.evidence.Members.signed;
import static meridian.testkit.evidence.Members.vote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.evidence.Offence;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class ProofTest {
    private static final Misbehaviour TWO_BLOCKS =
            new Misbehaviour(signed(vote(NOTARIZE, 1, 5), 2), signed(rivalVote(NOTARIZE, 1, 5), 2), null);

    @Test
    void everyOffenceIsProvedByAFileAndTheGenesis() {
        var proofs = List.of(
                TWO_BLOCKS,
                twoBranches(),
                new Misbehaviour(signed(vote(FINALIZE, 1, 5), 2), signed(new Nullify(1, 3, new Rank(1, 4)), 2), null),
                new Misbehaviour(
                        signed(outcome(VOTED, 1, result(5)), 2), signed(new Nullify(1, 3, new Rank(1, 4)), 2), null),
                new Misbehaviour(signed(result(5), 2), signed(falseResult(5), 2), null),
                new Misbehaviour(signed(falseResult(5), 2), signed(result(77), 2), pathOf(5, 77)),
                new Misbehaviour(signed(ending(5), 2), signed(result(6), 2), null));
        assertEquals(
                List.of(Offence.values()),
                proofs.stream().map(Misbehaviour::offence).toList());
        for (Misbehaviour proof : proofs) {
            MisbehaviourFile file = verify(new MisbehaviourFile(proof, GENESIS).toJson());
            assertEquals(proof, file.proof());
            assertTrue(file.describe().startsWith("Bank B03 cheated: its node core-3 "), file.describe());
        }
    }

    @Test
    void nothingThatAnHonestMemberSignsIsAnOffence() {
        List<Statement> honest = List.of(
                vote(PROPOSE, 1, 5),
                vote(NOTARIZE, 1, 5),
                vote(FINALIZE, 1, 5),
                ofVersionOne(rivalVote(NOTARIZE, 1, 6)),
                ofVersionOne(vote(FINALIZE, 1, 6)),
                new Nullify(1, 1, new Rank(1, 6)),
                vote(NOTARIZE, 2, 6),
                rivalVote(FINALIZE, 2, 3),
                new Nullify(1, 2, new Rank(2, 3)),
                rivalVote(FINALIZE, 3, 9),
                result(5),
                ending(6),
                new Vote(NOTARIZE, 2, 1, 5, Hash.ZERO),
                new Nullify(2, 1, new Rank(0, 6)),
                new Commit(2, 7, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null));
        for (Statement one : honest) {
            for (Statement other : honest) assertNull(Offence.of(one, other), one + " and " + other);
        }
    }

    static Vote ofVersionOne(Vote vote) {
        return new Vote(vote.kind(), vote.epoch(), vote.view(), vote.height(), vote.block(), null);
    }

    private static Misbehaviour twoBranches() {
        ChainEnd start = ChainEnd.ofEpoch(GENESIS.current(), Hash.ZERO);
        BlockHeader lower = start.child(1, List.of(), List.of());
        BlockHeader higher = ChainEnd.at(start.child(2, List.of(), List.of())).child(2, List.of(), List.of());
        return new Misbehaviour(
                signed(lower.vote(PROPOSE), 2),
                signed(higher.vote(PROPOSE), 2),
                new Fork(List.of(higher.compact()), null));
    }

    @Test
    void noPathThroughAnHonestHistoryAccusesItsSigner() {
        for (int height = 1; height < 20; height++) {
            for (int leaf = 0; leaf < 20; leaf++) {
                assertFalse(pathOf(leaf, 20).separates(result(height), result(20)));
            }
        }
    }

    @Test
    void twoMembersStatementsAccuseNeither() {
        assertThrows(
                MalformedException.class,
                () -> new Misbehaviour(signed(result(5), 1), signed(falseResult(5), 2), null));
    }

    @Test
    void aForgedOrOtherLedgersProofProvesNothing() {
        var forgery = new Misbehaviour(signed(result(5), 2), forged(falseResult(5), 2), null);
        assertFalse(forgery.isValid(DOMAIN, COMMITTEE));

        var elsewhere = EpochChain.of(new SigningDomain(Hash.ZERO, Ed25519.SCHEME), COMMITTEE);
        ObjectNode file = new MisbehaviourFile(TWO_BLOCKS, GENESIS).toJson();
        assertThrows(MalformedException.class, () -> MisbehaviourFile.verify(file, elsewhere));
        file.put("ledger", Hash.ZERO.toString());
        assertThrows(MalformedException.class, () -> MisbehaviourFile.verify(file, elsewhere));
    }

    @ParameterizedTest
    @ValueSource(strings = {"summary", "bank", "culprit", "offence", "epoch", "remark"})
    void aFileCannotSayMoreThanItsSignatures(String field) {
        ObjectNode file = new MisbehaviourFile(TWO_BLOCKS, GENESIS).toJson().put(field, "B01");
        var refusal = assertThrows(MalformedException.class, () -> verify(file));
        assertTrue(String.valueOf(refusal.getMessage()).contains(field), refusal.getMessage());
    }

    @Test
    void aLaterEpochsProofCarriesTheHandoversThatLeadToIt() {
        EpochChain chain = GENESIS.extend(Handover.of(certificate(ending(5), 0, 1, 2, 3, 4)));
        var proof = new Misbehaviour(
                signed(new Vote(NOTARIZE, 2, 1, 9, Hash.ZERO), 1),
                signed(new Vote(NOTARIZE, 2, 1, 9, result(9).block()), 1),
                null);
        ObjectNode file = new MisbehaviourFile(proof, chain).toJson();
        assertEquals("core-2", verify(file).culprit().name());
        file.putArray("handovers");
        assertThrows(MalformedException.class, () -> verify(file));
    }

    private static MisbehaviourFile verify(JsonNode file) {
        return MisbehaviourFile.verify(Json.parse(Json.toBytes(file)), GENESIS);
    }
}
