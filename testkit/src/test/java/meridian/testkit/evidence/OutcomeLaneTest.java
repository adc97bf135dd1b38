package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.protocol.vote.Outcome.Grade.LOCKED;
import static meridian.protocol.vote.Outcome.Grade.VOTED;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.outcome;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.rivalResult;
import static meridian.testkit.evidence.Members.rivalVote;
import static meridian.testkit.evidence.Members.signed;
import static meridian.testkit.evidence.Members.vote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Tip;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Only gateways are sent OUTCOMEs, so their counterparts must find them there.
class OutcomeLaneTest {
    private final Witnesses world = new Witnesses();
    private final Party member = world.node("member", List.of(), "standby");
    private final Party standby = world.node("standby", List.of(), "member", "watcher");
    private final Party watcher = world.node("watcher", List.of(), "standby");
    private final Party gateway = world.gateway(0, "member");

    @Test
    void outcomesThatComeTrueNeverLeaveTheGateway() {
        for (int height = 1; height <= 50; height++) {
            for (int seat = 0; seat < 7; seat++) {
                gateway.sees(signed(outcome(VOTED, 1, result(height)), seat));
                gateway.sees(signed(outcome(LOCKED, 1, result(height)), seat));
            }
            gateway.witness.settled(result(height));
            world.pass(ofMillis(50));
        }
        world.pass(ofSeconds(3));
        assertTrue(gateway.sentBytes < 4000, gateway.sentBytes + " bytes");
    }

    @Test
    void outcomesThatWereUndoneAccuseNobodyAndHaltNothing() {
        var tip = new Tip(new Rank(1, 5), rivalResult(5).block());
        for (int seat = 0; seat < 5; seat++) {
            gateway.sees(signed(outcome(VOTED, 1, rivalResult(5)), seat));
            member.sees(signed(new Nullify(1, 1, new Rank(1, 4), tip), seat), signed(vote(FINALIZE, 2, 5), seat));
            for (Party party : List.of(gateway, member)) party.sees(signed(result(5), seat), signed(result(9), seat));
        }
        settle(5, 2);
        settle(9, 2);
        world.pass(ofSeconds(5));
        for (Party party : List.of(member, standby, watcher, gateway)) {
            assertEquals(List.of(), party.findings());
            assertNull(party.halt);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "LOCKED, false, finalize_and_skip",
        "LOCKED, true, finalize_and_skip",
        "VOTED, false, vote_and_skip",
        "VOTED, true, vote_and_skip"
    })
    void aNullifyMeetsTheOutcomeThatItDenies(Outcome.Grade grade, boolean nullifyFirst, String offence) {
        var lock = new Rank(1, grade == LOCKED ? 4 : 5);
        var tip = new Tip(new Rank(1, grade == LOCKED ? 5 : 4), result(5).block());
        Runnable denial = () -> member.sees(signed(new Nullify(1, 1, lock, tip), 2));
        Runnable outcome = () -> gateway.sees(signed(outcome(grade, 1, result(5)), 2));
        settle(5, 1);
        (nullifyFirst ? denial : outcome).run();
        world.pass(ofSeconds(20));
        (nullifyFirst ? outcome : denial).run();
        assertWatcherProves("core-3 " + offence);
    }

    @Test
    void aGatewayHearsOfANullifyOnlyOnceItDeniesAFinalBlock() {
        settle(4, 1);
        member.sees(signed(
                new Nullify(
                        1, 1, new Rank(1, 4), new Tip(new Rank(1, 4), result(4).block())),
                2));
        world.pass(ofSeconds(3));
        assertTrue(gateway.sentBytes < 200, gateway.sentBytes + " bytes");

        settle(5, 1);
        gateway.sees(signed(outcome(LOCKED, 1, result(5)), 2));
        assertWatcherProves("core-3 finalize_and_skip");
    }

    @Test
    void aTipOnARivalBlockMeetsTheOutcomeOfThatHeight() {
        gateway.sees(signed(outcome(VOTED, 1, result(5)), 2));
        settle(5, 1);
        world.pass(ofSeconds(5));
        member.sees(signed(new Nullify(1, 1, new Rank(1, 4), new Tip(new Rank(1, 5), Hash.ZERO)), 2));
        assertWatcherProves("core-3 vote_and_skip");
    }

    @Test
    void aRivalOutcomeMeetsAVoteThatOnlyAMemberHas() {
        member.sees(signed(vote(NOTARIZE, 1, 5), 2));
        gateway.sees(signed(outcome(LOCKED, 1, rivalResult(5)), 2));
        settle(5, 1);
        assertWatcherProves("core-3 two_blocks");
    }

    @Test
    void aRivalVoteMeetsAnOutcomeThatOnlyAGatewayHas() {
        gateway.sees(signed(outcome(VOTED, 1, result(5)), 2));
        settle(5, 1);
        world.pass(ofSeconds(5));
        member.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        assertWatcherProves("core-3 two_blocks");
    }

    @Test
    void aFalseOutcomeMeetsItsSignersLaterHistory() {
        gateway.sees(signed(outcome(LOCKED, 1, falseResult(5)), 2));
        member.sees(signed(result(9), 2));
        settle(5, 1);
        settle(9, 1);
        assertWatcherProves("core-3 two_histories");
    }

    private void settle(long height, long view) {
        List.of(member, standby, watcher).forEach(node -> node.witness.settled(result(height), view));
        gateway.witness.settled(result(height));
    }

    private void assertWatcherProves(String finding) {
        world.pass(ofSeconds(5));
        assertEquals(List.of(finding), watcher.findings());
    }
}
