package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.junit.jupiter.api.Test;

class MemberWatchTest {
    private static final Duration STEP = Duration.ofMillis(200);
    private static final Timing TIMING =
            Timing.DEFAULT.with(Span.DOUBT, STEP.multipliedBy(2)).with(Span.HEARTBEAT_INTERVAL, STEP);
    private static final Duration DISTANT_ROUND_TRIP = Duration.ofMillis(50);
    private static final int SMALL_BLOCK = 20 << 10;
    private static final int LARGE_BLOCK = 1 << 20;
    private static final long STARTED_MILLIS = 1000;
    private static final int LATE = 3;
    private static final int FAR_BEHIND = 15;
    private static final int IDLE = 1000;
    private static final int DEAD = Integer.MAX_VALUE;

    private final Consortium consortium = new Consortium(1);
    private final MemberWatch watch = new MemberWatch(consortium.domain, "node-1", STEP, TIMING, 0);
    private final List<Commit> commits = new ArrayList<>();
    private long lostMillis;
    private int lastDistant;
    private int lastSigner = 6;

    MemberWatchTest() {
        watch.watch(consortium.roster().committee(), 0);
    }

    @Test
    void aMemberThatTrailsABurstKeepsItsSeatUnlessItStaysLateAfterwards() {
        assertEquals(List.of(), run(60, LARGE_BLOCK, LATE));
        assertEquals(List.of(), run(12, SMALL_BLOCK, LATE));
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SLOW)), run(3, SMALL_BLOCK, LATE));
    }

    /// Such blocks hold 18 ms of 200,000 transfers a second.
    @Test
    void blocksThatAreLargeOnlyForTheirIntervalAreNoBurst() {
        admitManyBanks();
        lastDistant = 7;

        assertEquals(List.of(), run(30, LARGE_BLOCK, LATE));
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SLOW)), run(15, 200 << 10, LATE));
    }

    @Test
    void liarsThatFeignDistanceCannotDenyABurst() {
        admitManyBanks();
        lastDistant = 3;

        assertEquals(List.of(), run(60, 200 << 10, LATE));
    }

    @Test
    void aBurstDoesNotExcuseSilence() {
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SILENT)), run(7, LARGE_BLOCK, DEAD));
    }

    @Test
    void aBurstExcusesSecondsOfLagButNotAMemberThatTalksAndSignsNothing() {
        assertEquals(List.of(), run(60, LARGE_BLOCK, FAR_BEHIND));
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.ABSENT)), run(30, LARGE_BLOCK, IDLE));
    }

    @Test
    void afterAnOutageAMemberHasAMinuteToStartAndALaterStopGivesItNoMore() {
        haveAnOutage();
        assertEquals(List.of(), run(30, SMALL_BLOCK, DEAD));
        lostMillis += 5000;
        assertEquals(List.of(), run(29, SMALL_BLOCK, DEAD));
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SILENT)), run(2, SMALL_BLOCK, DEAD));
    }

    @Test
    void aStopThatThisMemberLivedThroughGivesNobodyTimeToStart() {
        lostMillis = STARTED_MILLIS;
        haveAnOutage();
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SILENT)), run(7, SMALL_BLOCK, DEAD));
    }

    @Test
    void aSlowStarterBeginsWithACleanRecordAndIsThenJudgedLikeAnyMember() {
        haveAnOutage();
        run(50, SMALL_BLOCK, DEAD);
        assertEquals(List.of(), run(1, SMALL_BLOCK, 0));
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SILENT)), run(7, SMALL_BLOCK, DEAD));
    }

    @Test
    void aSlowStarterIsNotWaitedForOnceNoMemberIsToSpare() {
        haveAnOutage();
        assertEquals(List.of(), run(10, SMALL_BLOCK, DEAD));
        lastSigner = 5;
        assertEquals(List.of(new Complaint("node-7", Complaint.Reason.SILENT)), run(2, SMALL_BLOCK, DEAD));
    }

    private void admitManyBanks() {
        var participants = IntStream.range(0, Roster.FEW_BANKS)
                .mapToObj(i -> consortium
                        .newBank("P" + i, Role.STANDBY)
                        .description()
                        .bank()
                        .with(Charter.asked(false, null)))
                .toList();
        var governors = consortium.roster().governors().stream().map(Bank::name).toList();
        Change.AdmitBanks.inParts(participants)
                .forEach(part -> consortium.enact(consortium.approvedBy(part, governors)));
    }

    private void haveAnOutage() {
        run(1, SMALL_BLOCK, 0);
        lostMillis += 5000;
    }

    /// The complaints at the end of a stretch in which only `node-7` trails, by so many blocks.
    private List<Complaint> run(int seconds, int blockBytes, int trailingBlocks) {
        List<Complaint> complaints = List.of();
        for (long left = Duration.ofSeconds(seconds).dividedBy(STEP); left > 0; left--) {
            int height = commits.size() + 1;
            commits.add(new Commit(1, height, height + lostMillis, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null));
            watch.executed(
                    commits.getLast(), blockBytes, height * STEP.toNanos(), STARTED_MILLIS + height * STEP.toMillis());
            for (int member = 2; member <= lastSigner; member++) {
                sign(member, height);
                beat(member, height);
            }
            if (height > trailingBlocks) sign(7, height - trailingBlocks);
            if (trailingBlocks != DEAD) beat(7, height);
            complaints = watch.look(consortium.roster(), 0, height * STEP.toNanos());
        }
        return complaints;
    }

    private void beat(int member, int height) {
        long nowNanos = height * STEP.toNanos();
        long echoNanos = member > lastDistant ? 0 : nowNanos - DISTANT_ROUND_TRIP.toNanos();
        watch.received("node-" + member, new Heartbeat(1, 1, false, 0, 0, echoNanos, 0), () -> nowNanos);
    }

    private void sign(int member, int height) {
        String name = "node-" + member;
        Commit commit = commits.get(height - 1);
        var signed = new Signed<>(commit, member - 1, consortium.domain.sign(consortium.voter(name), commit));
        watch.received(name, new Committed(signed), () -> 0);
    }
}
