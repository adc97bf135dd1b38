package meridian.testkit.evidence;

import static java.time.Duration.ofSeconds;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.protocol.vote.Vote.Kind.PROPOSE;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.signed;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Vote;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.Test;

/// What holds where both halves of an offence reach honest parties and no proof follows, by a limit or a known bug.
class LimitsOfProofsTest {
    private final Witnesses world = new Witnesses();
    private final Party one = world.node("core-4", List.of(), "core-6");
    private final Party two = world.node("core-6", List.of(), "core-4");

    @Test
    void aFloodThatHidesItsSignersOwnPairHidesNoOtherMembers() {
        twoCheatAndOneOfThemFloods();

        assertTrue(one.findings().contains("core-5 two_blocks"), one.findings().toString());
    }

    @Test
    @KnownBug("only [core-5 two_blocks]")
    void aFloodDoesNotHideItsSignersOwnPair() {
        twoCheatAndOneOfThemFloods();

        ExpectedFailure.promise(
                () -> assertTrue(one.findings().contains("core-3 two_blocks"), "only " + one.findings()));
    }

    /// Neither block becomes final. An accomplice's disputes use up what is passed on at once.
    @Test
    void aFloodHidesNoProposalThatAnotherMemberVotedFor() {
        decideUpTo(5);
        for (int height = 7; height < 500; height++) bothSee(new Vote(PROPOSE, 1, 2, height, Hash.ZERO), 2);

        for (int dispute = 0; dispute < 120; dispute++) {
            bothSee(new Vote(NOTARIZE, 1, 2, 499 - dispute, new Hash(9, 9, 9, 9)), 1);
            if (dispute == 20) {
                isProposedTo(one, 3, new Hash(1, 1, 1, 1));
                isProposedTo(two, 5, new Hash(2, 2, 2, 2));
            }
            if (dispute >= 20) world.pass(Duration.ofMillis(100));
        }
        world.pass(ofSeconds(20));

        assertEquals(List.of("core-3 two_blocks"), one.findings());
    }

    /// Each block has one honest vote, which is fewer than f.
    @Test
    void norAVoteForABlockThatAnotherMemberVotedFor() {
        decideUpTo(5);
        for (int height = 7; height < 1000; height++) bothSee(new Vote(NOTARIZE, 1, 50, height, Hash.ZERO), 2);
        var left = new Vote(NOTARIZE, 1, 52, 6, new Hash(1, 1, 1, 1));
        var right = new Vote(NOTARIZE, 1, 52, 6, new Hash(2, 2, 2, 2));
        one.sees(signed(left, 2), signed(left, 3));
        two.sees(signed(right, 2), signed(right, 5));
        world.pass(ofSeconds(30));

        assertEquals(List.of("core-3 two_blocks"), one.findings());
    }

    private void bothSee(Vote vote, int seat) {
        one.sees(signed(vote, seat));
        two.sees(signed(vote, seat));
    }

    private static void isProposedTo(Party voter, int seat, Hash block) {
        voter.sees(signed(new Vote(PROPOSE, 1, 3, 6, block), 2));
        voter.sees(signed(new Vote(NOTARIZE, 1, 3, 6, block), seat));
    }

    /// No other member signs either vote, and the signer sends more than it is allowed.
    private void twoCheatAndOneOfThemFloods() {
        decideUpTo(5);
        for (int height = 7; height < 1000; height++) {
            one.sees(signed(new Vote(NOTARIZE, 1, 50, height, Hash.ZERO), 2));
            two.sees(signed(new Vote(NOTARIZE, 1, 51, height, Hash.ZERO), 2));
        }

        one.sees(signed(new Vote(NOTARIZE, 1, 52, 6, new Hash(1, 1, 1, 1)), 2));
        two.sees(signed(new Vote(NOTARIZE, 1, 52, 6, new Hash(2, 2, 2, 2)), 2));
        one.sees(signed(new Vote(NOTARIZE, 1, 52, 6, new Hash(3, 3, 3, 3)), 4));
        two.sees(signed(new Vote(NOTARIZE, 1, 52, 6, new Hash(4, 4, 4, 4)), 4));

        world.pass(ofSeconds(30));
    }

    /// It takes 2f+1 liars, so that no signer of the early certificate keeps the headers that would trace it.
    @Test
    void aForkWithAnEarlyCertificateOfLiarsAloneBlamesNoHonestMember() {
        for (Party party : List.of(one, two)) party.accepts(Members.certificate(result(5), 0, 1, 2, 4, 6));
        Party gateway = world.gateway(0, "core-4", "core-6");

        var early = Members.outcome(Outcome.Grade.LOCKED, 1, Members.rivalResult(9));
        gateway.witness.unsettled(Members.certificate(early, 0, 1, 2, 4, 6));

        world.pass(ofSeconds(30));
        for (Party party : List.of(one, two, gateway)) {
            assertTrue(party.findings().stream().noneMatch(found -> found.matches("core-[46] .*")));
        }
    }

    private void decideUpTo(int last) {
        for (Party party : List.of(one, two)) {
            for (int height = 1; height <= last; height++) party.witness.settled(result(height), 1);
        }
    }

    @Test
    void aVoteThatOnePartySawOutlivesItsRestartSecondsLater() {
        assertProvedAfterARestart(ofSeconds(3));
    }

    @Test
    void andOneThatFollowsAtOnce() {
        assertProvedAfterARestart(Duration.ofMillis(100));
    }

    private void assertProvedAfterARestart(Duration untilRestart) {
        decideUpTo(5);
        one.sees(signed(new Vote(NOTARIZE, 1, 52, 6, new Hash(1, 1, 1, 1)), 2));
        world.pass(untilRestart);
        one.cutOff = true;
        Party restarted = world.node("core-4", List.of(), "core-6");
        restarted.pages.putAll(one.pages);
        restarted.earlierMinutes.addAll(one.minutes);
        restarted.witness.settled(result(5), 1);
        two.sees(signed(new Vote(NOTARIZE, 1, 52, 6, new Hash(2, 2, 2, 2)), 2));
        world.pass(ofSeconds(30));

        assertEquals(List.of("core-3 two_blocks"), two.findings(), "nobody is charged");
    }
}
