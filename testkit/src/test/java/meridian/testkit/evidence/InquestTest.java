package meridian.testkit.evidence;

import static java.time.Duration.ofSeconds;
import static meridian.protocol.vote.Outcome.Grade.LOCKED;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.testkit.evidence.Members.COMMITTEE;
import static meridian.testkit.evidence.Members.GENESIS;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.outcome;
import static meridian.testkit.evidence.Members.resultOf;
import static meridian.testkit.evidence.Members.rivalResult;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.Test;

/// Seats 0 to 2 lie. Seat 3 has signed COMMITs on one branch, and seat 5 an early certificate on the other.
class InquestTest {
    private static final ChainEnd START = ChainEnd.ofEpoch(COMMITTEE, Hash.ZERO);

    private final Witnesses world = new Witnesses();
    private final Party committer = world.node("core-4", List.of(), "core-6", "watcher");
    private final Party signer = world.node("core-6", List.of(), "core-4", "watcher");
    private final Party watcher = world.node("watcher", List.of(), "core-4");
    private final Party gateway = world.gateway(0, "core-4", "core-6");

    private final List<BlockHeader> kept = grow(1);
    private final List<BlockHeader> lost = grow(2);

    @Test
    void aHigherEarlyCertificateConvictsThroughTheHeadersThatItsSignerHasUndone() {
        commitUpTo(2);
        gateway.witness.unsettled(early(lost.get(6)));
        world.pass(ofSeconds(10));
        assertEquals(List.of(), watcher.findings());

        signer.unlogged.addAll(lost);
        assertThreeAreConvicted("two_branches");
    }

    @Test
    void aLowerOneConvictsThroughTheBlockLogAndIsAForkThatHaltsItsGateway() {
        commitUpTo(7);
        gateway.witness.unsettled(early(lost.get(2)));
        assertThreeAreConvicted("two_branches");
        assertNotNull(gateway.fork);
    }

    @Test
    void aSignerThatHasLostItsSeatIsReachedThroughTheMembers() {
        Party member = world.node("core-5", List.of(), "core-4", "standby");
        Party standby = world.node("standby", List.of(), "core-4", "watcher");
        committer.witness.follow(GENESIS, List.of(new Peer.Node("standby"), new Peer.Node("watcher")));
        standby.unlogged.addAll(lost);
        commitUpTo(2);
        world.gateway(1, "core-5").witness.unsettled(early(lost.get(6)));
        assertThreeAreConvicted("two_branches");
        assertNotNull(member.halt);
    }

    @Test
    void otherPeersCertificatesCannotCrowdOneOut() {
        commitUpTo(2);
        signer.unlogged.addAll(lost);
        var forgeries = LongStream.range(100, 100 + EvidenceMessage.MAX_DECISIONS)
                .<Certificate<?>>mapToObj(height -> certificate(outcome(LOCKED, 1, rivalResult(height)), 0, 1, 2))
                .toList();
        gateway.witness.unsettled(early(lost.get(6)));
        for (int second = 0; second < 4; second++) {
            for (Peer liar : List.of(new Peer.Node("core-1"), new Peer.Gateway(7, 0))) {
                signer.witness.receive(liar, new EvidenceMessage.Decisions(forgeries));
                committer.witness.receive(liar, new EvidenceMessage.Decisions(forgeries));
            }
            world.pass(ofSeconds(1));
        }
        assertEquals(3, signer.findings().size());
    }

    @Test
    void aCertificateOfTooFewSignersIsNoFork() {
        commitUpTo(7);
        var few = certificate(early(lost.get(2)).statement(), 0, 1, 5, 6);
        committer.witness.receive(gateway.peer, new EvidenceMessage.Decisions(List.of(few)));
        world.pass(ofSeconds(5));
        assertNull(committer.halt);
        assertEquals(List.of(), committer.findings());
    }

    @Test
    void oneThatIsOnlyLateAccusesNobodyAndIsForgottenOnceItHasItsCommits() {
        commitUpTo(2);
        signer.unlogged.addAll(kept);
        kept.subList(2, 7).forEach(header -> gateway.witness.unsettled(early(header)));
        world.pass(ofSeconds(10));
        commitUpTo(7);
        kept.subList(2, 7).forEach(header -> gateway.witness.settled(resultIn(header)));
        world.pass(ofSeconds(5));

        long sentBytes = gateway.sentBytes + committer.sentBytes;
        world.pass(ofSeconds(1));
        assertTrue(gateway.sentBytes + committer.sentBytes - sentBytes < 500);
        for (Party party : List.of(committer, signer, watcher, gateway)) {
            assertEquals(List.of(), party.findings());
            assertNull(party.halt);
        }
    }

    private void commitUpTo(int height) {
        committer.decision = certificate(kept.get(height - 1).vote(FINALIZE), 0, 1, 2, 3, 4);
        for (Party node : List.of(committer, signer, watcher)) {
            for (BlockHeader header : kept.subList(node.log.size(), height)) {
                node.log.add(header);
                node.accepts(certificate(resultIn(header), 0, 1, 2, 3, 4));
            }
        }
    }

    private void assertThreeAreConvicted(String offence) {
        world.pass(ofSeconds(6));
        assertEquals(
                Stream.of("core-1 ", "core-2 ", "core-3 ")
                        .map(name -> name + offence)
                        .toList(),
                watcher.findings());
        assertNotNull(watcher.halt);
    }

    private static Certificate<Outcome> early(BlockHeader header) {
        return certificate(outcome(LOCKED, 1, resultIn(header)), 0, 1, 2, 5, 6);
    }

    private static Commit resultIn(BlockHeader header) {
        return resultOf(header.hash(), header.height());
    }

    private static List<BlockHeader> grow(long timeMillis) {
        return Stream.iterate(
                        START.child(timeMillis, List.of(), List.of()),
                        parent -> ChainEnd.at(parent).child(timeMillis, List.of(), List.of()))
                .limit(7)
                .toList();
    }
}
