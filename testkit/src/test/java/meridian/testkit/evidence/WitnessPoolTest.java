package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.ending;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.forged;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.signed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.witness.WitnessPool.Share;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.Test;

/// Two gateways in one process, and one honest member.
class WitnessPoolTest {
    private static final Peer HONEST = new Peer.Node("core-1");
    private static final Peer LIAR = new Peer.Node("core-3");
    private static final List<String> PROOF = List.of("core-3 two_results");

    private final Witnesses world = new Witnesses();
    private final Party member = world.node("core-1", List.of());
    private final Party first = world.gateway(0, "core-1");
    private final Party second = world.gateway(1, "core-1");
    private final Share one = world.host(first);
    private final Share two = world.host(second);

    @Test
    void whatManyGatewaysAreSentTakesItsSendersRoomOnce() {
        Signed<Commit> same = signed(result(5), 2);
        for (int i = 0; i < 10_000; i++) assertTrue(push(i % 2 == 0 ? one : two, LIAR, same));
        one.settled(result(5));
        world.pass(ofSeconds(5));

        assertEquals(0, second.sentBytes);
    }

    @Test
    void aStatementThatFoundNoRoomIsNoRepeat() {
        Signed<Commit> genuine = signed(result(5), 2);
        long height = 1000;
        while (push(one, LIAR, new Signed<>(Members.rivalResult(height), 2, genuine.signature()))) height++;

        assertFalse(push(one, LIAR, genuine));
        assertFalse(push(two, LIAR, genuine));
        assertTrue(push(two, HONEST, signed(result(5), 0)));
    }

    @Test
    void whatTwoNeighboursWereShownMeetsWithoutAnyNode() {
        member.cutOff = true;
        one.settled(result(5));
        push(one, LIAR, signed(result(5), 2));
        world.pass(ofSeconds(30));
        push(two, LIAR, signed(falseResult(5), 2));
        world.pass(ofSeconds(2));
        Party late = world.gateway(2, "core-1");
        var _ = world.host(late);
        world.pass(ofSeconds(1));

        for (Party party : List.of(first, second, late)) assertEquals(PROOF, party.findings());
    }

    @Test
    void aMembersStrayMeetsWhatAGatewayThatHasClosedWasShown() {
        one.settled(result(5));
        push(one, LIAR, signed(result(5), 2));
        one.leave();
        first.cutOff = true;
        member.sees(signed(falseResult(5), 2));
        world.pass(ofSeconds(5));

        assertEquals(PROOF, member.findings());
    }

    @Test
    void aStrayLeavesByWhicheverGatewayHearsFromTheMember() {
        second.cutOff = true;
        member.accepts(certificate(result(5), 0, 1, 2, 3, 4));
        push(two, LIAR, signed(falseResult(5), 2));
        world.pass(ofSeconds(2));
        push(one, HONEST, signed(result(6), 0));
        world.pass(ofSeconds(3));

        assertEquals(PROOF, member.findings());
    }

    @Test
    void aForgerCannotHideAStatementByShowingItFirst() {
        var forger = new Peer.Node("standby-1");
        one.settled(result(5));
        push(one, LIAR, signed(result(5), 2));
        for (int height = 10; height < 200; height++) push(one, forger, forged(falseResult(height), height % 7));
        world.pass(ofMillis(1001));
        push(one, forger, signed(falseResult(5), 2));
        push(two, LIAR, signed(falseResult(5), 2));
        world.pass(ofSeconds(5));

        assertEquals(PROOF, first.findings());
    }

    @Test
    void neighboursOnTwoBranchesBothHalt() {
        member.cutOff = true;
        assertTrue(one.admit(LIAR, new ClientMessage.Certified(certificate(result(5), 0, 1, 2, 3, 4))));
        one.settled(result(5));
        world.pass(ofSeconds(1));
        assertTrue(two.admit(LIAR, new ClientMessage.Certified(certificate(falseResult(5), 2, 3, 4, 5, 6))));
        two.settled(falseResult(5));
        world.pass(ofSeconds(2));

        for (Party party : List.of(first, second)) {
            assertNotNull(party.fork);
            assertNotNull(party.halt);
        }
    }

    @Test
    void aGatewayThatFollowedOtherCommitteesIsJudgedByItsOwn() {
        member.cutOff = true;
        Commit end = ending(6);
        var keepsAllSeats = new Commit(
                1,
                6,
                0,
                end.block(),
                end.resultsRoot(),
                end.stateRoot(),
                end.historyRoot(),
                Members.COMMITTEE.next(List.of(), List.of(), 0, 7));
        one.follow(Members.GENESIS.extend(Handover.of(certificate(ending(5), 0, 1, 2, 3, 4))));
        two.follow(Members.GENESIS.extend(Handover.of(certificate(keepsAllSeats, 0, 1, 2, 3, 4))));
        for (Commit of : List.of(result(9), falseResult(9))) {
            var later = new Commit(2, 9, 0, of.block(), of.resultsRoot(), of.stateRoot(), of.historyRoot(), null);
            push(two, new Peer.Node("core-7"), signed(later, 6));
        }
        world.pass(ofSeconds(2));

        assertEquals(List.of("core-7 two_results"), second.findings());
    }

    private static boolean push(Share gateway, Peer from, Signed<Commit> signed) {
        return gateway.admit(from, new ClientMessage.Executed(signed, List.of()));
    }
}
