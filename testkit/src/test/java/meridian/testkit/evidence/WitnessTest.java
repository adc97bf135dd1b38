package meridian.testkit.evidence;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.protocol.vote.Vote.Kind.FINALIZE;
import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static meridian.protocol.vote.Vote.Kind.PROPOSE;
import static meridian.testkit.evidence.Members.certificate;
import static meridian.testkit.evidence.Members.ending;
import static meridian.testkit.evidence.Members.falseResult;
import static meridian.testkit.evidence.Members.forged;
import static meridian.testkit.evidence.Members.result;
import static meridian.testkit.evidence.Members.rivalVote;
import static meridian.testkit.evidence.Members.signed;
import static meridian.testkit.evidence.Members.vote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.testkit.evidence.Witnesses.Party;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Two members, a standby, a watcher and two gateways. The watcher hears only from the standby.
class WitnessTest {
    private final Witnesses world = new Witnesses();
    private final Party one = world.node("one", List.of(), "two", "standby");
    private final Party two = world.node("two", List.of(), "one", "standby");
    private final Party standby = world.node("standby", List.of(), "one", "two", "watcher");
    private final Party watcher = world.node("watcher", List.of(), "standby");
    private final Party gateway = world.gateway(0, "one", "two");
    private final Party otherGateway = world.gateway(1, "one", "two");
    private final List<Party> nodes = List.of(one, two, standby, watcher);

    @Test
    void aCalmRunChecksAndForwardsNoStatement() {
        for (int height = 1; height <= 100; height++) {
            for (int seat = 0; seat < 7; seat++) {
                one.sees(forged(vote(NOTARIZE, 1, height), seat), signed(result(height), seat));
            }
            one.witness.settled(result(height));
            world.pass(ofMillis(50));
        }
        world.pass(ofSeconds(5));
        assertTrue(one.sentBytes < 4000, one.sentBytes + " bytes");
        assertEquals(List.of(), one.findings());
    }

    @Test
    void aVoteShownToOneMemberMeetsItsCounterpartHalfAMinuteLater() {
        two.sees(signed(vote(NOTARIZE, 1, 5), 2));
        settle(5);
        world.pass(ofSeconds(30));
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    /// The member has voted further in that view, as it nearly always has.
    @Test
    void aNullifyThatDeniesAFinalizeIsProvedLongAfterTheWindowHasForgottenThat() {
        decide(6);
        for (Vote own : List.of(vote(FINALIZE, 1, 5), vote(NOTARIZE, 1, 6)))
            two.witness.receive(new Peer.Node("core-3"), new Voted(signed(own, 2)));
        world.pass(ofSeconds(90));

        one.sees(signed(new Nullify(1, 200, new Rank(1, 5)), 2));
        world.pass(ofSeconds(5));
        assertEquals(List.of(), two.findings());

        one.sees(signed(new Nullify(1, 200, new Rank(1, 4)), 2));
        assertProvedWithinFiveSeconds("core-3 finalize_and_skip");
    }

    @Test
    void theStrayMayAlsoComeFirst() {
        one.sees(signed(rivalVote(FINALIZE, 1, 5), 2));
        settle(5);
        world.pass(ofSeconds(30));
        watcher.sees(signed(vote(FINALIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void conflictsMeetWhileNothingIsCertified() {
        one.sees(signed(vote(NOTARIZE, 1, 5), 2));
        watcher.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void aNotarizeAndARivalFinalizeMeetInAViewThatDecidedNothing() {
        one.sees(signed(vote(NOTARIZE, 1, 5), 2));
        world.pass(ofSeconds(5));
        watcher.sees(signed(rivalVote(FINALIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void twoProposalsAreProvedAsSoonAsAVoteBetraysThem() {
        one.sees(signed(vote(PROPOSE, 1, 5), 0), signed(rivalVote(NOTARIZE, 1, 5), 4));
        two.sees(signed(rivalVote(PROPOSE, 1, 5), 0));
        world.pass(ofMillis(60));
        assertEquals(List.of("core-1 two_blocks"), one.findings());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void proposalsThatDoNotJoinAreProvedThoughNoMemberHasBoth(boolean childFirst) {
        Runnable lower = () -> one.sees(signed(vote(Vote.Kind.PROPOSE, 1, 5), 2));
        BlockHeader child = new ChainEnd(1, 1, 5, Hash.ZERO, Peaks.EMPTY.with(Hash.ZERO), Hash.ZERO, 2)
                .child(0, List.of(), List.of());
        var proposal =
                new Proposal(child, signed(child.vote(Vote.Kind.PROPOSE), 2).signature());
        Runnable higher = () -> two.witness.receive(new Peer.Node("core-3"), proposal);
        (childFirst ? higher : lower).run();
        world.pass(ofSeconds(3));
        (childFirst ? lower : higher).run();
        assertProvedWithinFiveSeconds("core-3 two_branches");
    }

    @Test
    void aFalseCommitShownToOneGatewayMeetsTheTrueOneShownToAnother() {
        settle(5);
        gateway.sees(signed(falseResult(5), 6));
        otherGateway.accepts(certificate(result(5), 0, 1, 2, 3, 6));
        assertProvedWithinFiveSeconds("core-7 two_results");
    }

    @Test
    void aDeniedFinalizeIsFoundAmongThePackedVotes() {
        for (int height = 1; height < 50; height++) two.sees(signed(vote(FINALIZE, 2, height), 2));
        settle(50);
        world.pass(ofSeconds(10));
        one.sees(signed(new Nullify(1, 4, new Rank(2, 48)), 2), signed(new Nullify(1, 4, new Rank(2, 49)), 3));
        assertProvedWithinFiveSeconds("core-3 finalize_and_skip");
    }

    @Test
    void aFalseCommitWithNoTrueTwinIsProvedThroughTheHistory() {
        gateway.sees(signed(falseResult(5), 2));
        settle(20);
        standby.accepts(certificate(result(20), 0, 1, 2, 3, 4));
        assertProvedWithinFiveSeconds("core-3 two_histories");
    }

    @Test
    void aCommitPastTheEndIsProved() {
        one.accepts(certificate(ending(5), 0, 1, 2, 3, 4));
        gateway.sees(signed(result(6), 2));
        assertProvedWithinFiveSeconds("core-3 past_the_end");
    }

    @Test
    void anEndThatComesLateMeetsTheCommitsThatWereKeptAboveIt() {
        one.accepts(certificate(result(6), 0, 1, 2, 3, 4));
        world.pass(ofSeconds(5));
        gateway.sees(signed(ending(5), 2));
        assertProvedWithinFiveSeconds("core-3 past_the_end");
    }

    @Test
    void aCommitSeenOnlyInsideAHandoverMeetsAnEarlierStray() {
        one.sees(signed(falseResult(5), 2));
        world.pass(ofSeconds(5));
        two.witness.follow(
                Members.GENESIS.extend(Handover.of(certificate(ending(5), 0, 1, 2, 3, 4))),
                List.of(new Peer.Node("standby")));

        assertProvedWithinFiveSeconds("core-3 two_results");
    }

    @Test
    void aForgeryNeitherAccusesNorHidesTheRealVote() {
        settle(5);
        one.sees(forged(rivalVote(NOTARIZE, 1, 5), 2), forged(rivalVote(NOTARIZE, 1, 5), 3));
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2), forged(vote(NOTARIZE, 1, 5), 2));
        two.sees(forged(vote(NOTARIZE, 1, 5), 2), signed(vote(NOTARIZE, 1, 5), 2), signed(vote(NOTARIZE, 1, 5), 3));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void aFloodAtInventedHeightsHidesNothingAndIsNotPassedOnInFull() {
        settle(5);
        for (int i = 0; i < 3000; i++) one.sees(signed(new Vote(NOTARIZE, 1, 1, 1000 + i, Hash.ZERO), 2));
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        two.sees(signed(vote(NOTARIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
        assertTrue(one.sentBytes < 100_000, one.sentBytes + " bytes");
    }

    @Test
    void aFloodOfInventedViewsHidesNeitherOfTheFloodersTwoVotes() {
        floodWith(view -> new Vote(NOTARIZE, 1, view, 5, Hash.ZERO));
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        two.sees(signed(vote(NOTARIZE, 1, 5), 2));
        decide(5);
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void aStrayIsKeptThroughAFloodOfOthers() {
        decide(199);
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        for (int round = 0; round < 15; round++) {
            long firstView = 200L * round;
            floodWith(view -> new Vote(NOTARIZE, 1, firstView + view, 6, Hash.ZERO));
            for (int height = 6; height < 200; height++) one.sees(signed(rivalVote(NOTARIZE, 1, height), 2));
        }
        two.sees(signed(vote(NOTARIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void twoVotesOffTheChainMeetAcrossAnyNumberOfTheirSignersStraysAtInventedViews() {
        decide(5);
        one.sees(signed(new Vote(NOTARIZE, 1, 2, 6, new Hash(1, 1, 1, 1)), 2));
        for (int view = 3; view < 6000; view++) {
            one.sees(signed(new Vote(NOTARIZE, 1, view, 6, Hash.ZERO), 2));
            if (view % 25 == 0) world.pass(ofSeconds(1));
        }

        two.sees(signed(new Vote(NOTARIZE, 1, 2, 6, new Hash(2, 2, 2, 2)), 2));

        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    /// Both allowances are used to the full, at views that the members may be in and at others.
    @ParameterizedTest
    @ValueSource(ints = {2, 50})
    void noFloodPushesAStrayOutWithinAMinute(int view) {
        decide(5);
        one.sees(signed(new Vote(NOTARIZE, 1, view, 6, new Hash(1, 1, 1, 1)), 2));
        for (int i = 0; i < 58 * 32; i++) {
            one.sees(signed(nearVote(i), 2), signed(new Vote(NOTARIZE, 1, 100 + i, 6, Hash.ZERO), 2));
            if (i % 32 == 0) world.pass(ofSeconds(1));
        }

        two.sees(signed(new Vote(NOTARIZE, 1, view, 6, new Hash(2, 2, 2, 2)), 2));

        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    /// Each vote could have gone into a certificate in a view that then failed.
    @Test
    void aFloodBeyondItsAllowanceHidesNoVoteThatHonestMembersCastToo() {
        decide(5);
        var first = new Vote(NOTARIZE, 1, 2, 6, new Hash(1, 1, 1, 1));
        var second = new Vote(NOTARIZE, 1, 2, 6, new Hash(2, 2, 2, 2));
        for (int i = 0; i < 1000; i++) {
            one.sees(signed(nearVote(i), 2));
            two.sees(signed(nearVote(i), 2));
        }
        world.pass(ofMillis(500));

        one.sees(signed(first, 2), signed(first, 0), signed(first, 1));
        two.sees(signed(second, 2), signed(second, 3), signed(second, 4));

        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    /// One of 2,000 votes that conflict with no other, all near the frontier at height 5.
    private static Vote nearVote(int number) {
        return new Vote(NOTARIZE, 1, 1 + number / 500, 7 + number % 500, Hash.ZERO);
    }

    @Test
    void aFloodOfHarmlessNullifiesDoesNotHideTheDenial() {
        two.sees(signed(vote(FINALIZE, 1, 5), 2));
        decide(5);
        floodWith(height -> new Nullify(1, 1, new Rank(1, 1000 - height)));
        floodWith(height -> new Nullify(1, 1, new Rank(1, 500 - height)));
        for (int height = 100; height >= 4; height--) one.sees(signed(new Nullify(1, 1, new Rank(1, height)), 2));
        assertProvedWithinFiveSeconds("core-3 finalize_and_skip");
    }

    @Test
    void spoiltCopiesOfAVoteDoNotCrowdOutTheRealOne() {
        decide(5);
        for (int round = 0; round < 50; round++) {
            for (int i = 0; i < 28; i++) {
                var wrong = signed(vote(NOTARIZE, 2 + 28 * round + i, 5), 2).signature();
                two.sees(new Signed<>(vote(NOTARIZE, 1, 5), 2, wrong));
            }
            if (round == 45) two.sees(signed(vote(NOTARIZE, 1, 5), 2));
            world.pass(ofMillis(400));
        }
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void aFewLargeMessagesFillTheirSendersShareAndNobodyElses() {
        var large = new Signed<?>[EvidenceMessage.MAX_STATEMENTS];
        Arrays.fill(large, signed(ending(5), 1));
        for (int i = 0; i < 100; i++) one.sees(large);
        one.sees(signed(result(4), 3), signed(falseResult(4), 3));
        one.witness.receive(
                two.peer, new EvidenceMessage.Dispute(List.of(signed(result(4), 2), signed(falseResult(4), 2))));

        assertProvedWithinFiveSeconds("core-3 two_results");
    }

    @Test
    void evidenceWaitsOutAPartition() {
        settle(5);
        one.cutOff = true;
        one.sees(signed(rivalVote(NOTARIZE, 1, 5), 2));
        two.sees(signed(vote(NOTARIZE, 1, 5), 2));
        world.pass(ofSeconds(20));
        assertEquals(List.of(), watcher.findings());
        one.cutOff = false;
        assertProvedWithinFiveSeconds("core-3 two_blocks");
    }

    @Test
    void twoGatewaysConflictingCertificatesConvictThreeAndHaltEveryone() {
        settle(5);
        gateway.accepts(certificate(result(5), 0, 1, 2, 3, 4));
        otherGateway.accepts(certificate(falseResult(5), 2, 3, 4, 5, 6));
        one.accepts(certificate(result(5), 0, 1, 2, 3, 4));
        assertProvedWithinFiveSeconds("core-3 two_results", "core-4 two_results", "core-5 two_results");
        for (Party party : List.of(one, two, standby, watcher, gateway, otherGateway)) assertNotNull(party.halt);
    }

    @Test
    void aWrongResultCertifiedToOneGatewayAloneIsNoticed() {
        settle(5);
        one.sees(signed(result(5), 1));
        gateway.accepts(certificate(falseResult(5), 2, 3, 4, 5, 6));
        world.pass(ofSeconds(5));
        assertEquals(falseResult(5), requireNonNull(watcher.contradiction).statement());
    }

    @Test
    void twoProofsDoNotHaltAndThreeStillDoAfterARestart() {
        for (int seat = 0; seat < 3; seat++) {
            assertNull(one.halt);
            one.sees(signed(result(5), seat), signed(falseResult(5), seat));
            world.pass(ofSeconds(1));
        }
        assertNotNull(world.node("one", one.charges).halt);
    }

    @Test
    void aWatcherThatLostItsDiskIsSentTheProofsAgain() {
        one.sees(signed(result(5), 2), signed(falseResult(5), 2));
        world.pass(ofSeconds(100));
        Party wiped = world.node("watcher", List.of(), "standby");
        world.pass(ofSeconds(1));
        assertEquals(List.of("core-3 two_results"), wiped.findings());
    }

    /// More of seat 2's strays than its allowance and its sender's room, at both members.
    private void floodWith(LongFunction<Statement> invent) {
        for (int i = 2; i < 200; i++) {
            Signed<?> invented = signed(invent.apply(i), 2);
            one.sees(invented);
            two.sees(invented);
            if (i % 20 == 0) world.pass(ofMillis(200));
        }
        for (int i = 200; i < 230; i++) {
            one.sees(signed(invent.apply(i), 2));
            two.sees(signed(invent.apply(i), 2));
        }
    }

    /// Executes blocks of view 1.
    private void decide(int upTo) {
        for (Party node : nodes) {
            for (int height = 1; height <= upTo; height++) node.witness.settled(result(height), 1);
        }
    }

    private void settle(int upTo) {
        for (Party node : nodes) {
            for (int height = 1; height <= upTo; height++) node.witness.settled(result(height));
        }
    }

    private void assertProvedWithinFiveSeconds(String... findings) {
        world.pass(ofSeconds(5));
        assertEquals(List.of(findings), watcher.findings());
    }
}
