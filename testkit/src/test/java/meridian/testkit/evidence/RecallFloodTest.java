package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.forged;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.signed;
import static meridian.testkit.evidence.Members.vote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.LongFunction;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.EvidenceMessage.Dispute;
import meridian.protocol.message.EvidenceMessage.Marks;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.EvidenceMessage.ResultDigest;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// What peers can make a node read from its block log, where each read takes [Witnesses#READ_TIME].
class RecallFloodTest {
    private static final int FLOOD_SECONDS = 15;
    private static final long CHEATED_HEIGHT = 190;

    private final Witnesses world = new Witnesses();
    private final Party node = world.node("node", List.of());

    @BeforeEach
    void forgetAllButTheLatestResult() {
        node.witness.settled(result(199));
        node.stored.put(CHEATED_HEIGHT, certificate(result(CHEATED_HEIGHT), 0, 1, 2, 3, 4));
        world.pass(ofSeconds(1));
    }

    @Test
    void forgedStatementsForOldHeightsCostNoRead() {
        flood(new Peer.Gateway(6, 1), height -> new Dispute(List.of(forged(vote(NOTARIZE, 1, height), 0))));
        flood(new Peer.Node("core-7"), height -> new Dispute(List.of(forged(falseResult(height), 0))));

        assertEquals(List.of(), node.recalls);
    }

    @Test
    void digestsOfOldResultsGetUnderATenthOfTheStorageLoopAndHideNoOldFalseCommit() {
        flood(
                new Peer.Node("watcher"),
                height -> new Report(
                        new Marks(1, 0, 0, 0), List.of(), List.of(), List.of(new ResultDigest(1, height, Hash.ZERO))));
        assertTrue(node.recalls.size() * Witnesses.READ_TIME.toMillis() < FLOOD_SECONDS * 1000 / 10);

        node.sees(signed(falseResult(CHEATED_HEIGHT), 2));
        world.pass(ofSeconds(2));

        assertEquals(List.of("core-3 two_results"), node.findings());
    }

    @Test
    void aMemberThatFillsItsShareIsNotHeardByTheHostEither() {
        var member = new Peer.Node("core-7");
        var message = new Dispute(List.of(signed(result(199), 6)));
        int admitted = 0;
        while (node.witness.admit(member, message)) admitted++;

        assertEquals(4096, admitted);
        assertTrue(node.witness.admit(new Peer.Node("core-1"), message));
    }

    private void flood(Peer from, LongFunction<EvidenceMessage> about) {
        for (int i = 0; i < 50 * FLOOD_SECONDS; i++) {
            node.witness.receive(from, about.apply(i % 150 + 1));
            world.pass(ofMillis(20));
        }
    }
}
