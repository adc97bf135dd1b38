package meridian.testkit.evidence;

import static java.time.Duration.ofSeconds;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.ending;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.rivalVote;
import static meridian.testkit.evidence.Members.signed;
import static meridian.testkit.evidence.Members.vote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.message.EvidenceMessage.Forked;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Epoch 1 ended at height 5, and its last seat changed hands. Its last three members have had themselves proved
/// cheats, so no witness looks at their statements any more. Two of them are still in office.
class HaltTest {
    private static final Certificate<Commit> END = certificate(ending(5), 0, 1, 4, 5, 6);

    private final Witnesses world = new Witnesses();
    private final Party node = world.node("node", List.of(), "watcher", "other-branch");
    private final Party watcher = world.node("watcher", List.of(), "node");
    private final Party gateway = world.gateway(0, "node");
    private final List<Party> parties = List.of(node, watcher, gateway);

    @BeforeEach
    void replaceOneOfThreeCheats() {
        for (long height = 1; height < 5; height++) node.stored.put(height, certificate(result(height), 0, 1, 4, 5, 6));
        node.stored.put(5L, END);
        for (Party party : parties) {
            party.witness.follow(Members.GENESIS.extend(Handover.of(END)), party.audience);
            party.witness.settled(END.statement());
        }
        for (int seat = 4; seat < 7; seat++) cheat(seat);
        world.pass(ofSeconds(100));
    }

    @Test
    void aCheatThatHasLeftOfficeNoLongerCountsButOneMoreInOfficeDoes() {
        for (Party party : parties) {
            assertEquals(3, party.findings().size());
            assertNull(party.halt);
        }

        cheat(3);
        world.pass(ofSeconds(5));

        for (Party party : parties) assertNotNull(party.halt);
    }

    @Test
    void cheatsAloneCannotFeignAFork() {
        Party liar = world.node("other-branch", List.of());
        node.sees(certificate(falseResult(5), 4, 5, 6).signed().toArray(Signed<?>[]::new));
        node.witness.receive(liar.peer, new Forked(new LedgerFork(END, certificate(falseResult(5), 4, 5, 6))));
        node.witness.receive(liar.peer, new Forked(new LedgerFork(END, certificate(result(4), 0, 1, 4, 5, 6))));
        world.pass(ofSeconds(5));

        for (Party party : parties) assertNull(party.halt);
    }

    /// The other branch has got as far as this height, and has no reason to send anything but its latest result.
    @ParameterizedTest
    @ValueSource(longs = {3, 5, 9})
    void aForkInThatEpochStillHaltsThoseWhoHaveLeftIt(long height) {
        Party other = world.node("other-branch", List.of(), "node");
        for (long at = 3; at <= height; at++) other.stored.put(at, certificate(falseResult(at), 2, 3, 4, 5, 6));
        other.witness.settled(falseResult(height));
        world.pass(ofSeconds(10));

        for (Party party : parties) {
            assertNotNull(party.fork, party.peer.toString());
            assertNotNull(party.halt);
        }
    }

    private void cheat(int seat) {
        node.sees(signed(vote(NOTARIZE, 1, 2), seat), signed(rivalVote(NOTARIZE, 1, 2), seat));
    }
}
