package meridian.node.monitor;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.message.MonitorMessage.Vitals;
import meridian.protocol.stage.Stage;
import org.junit.jupiter.api.Test;

class SpeedTest {
    private static final List<Long> QUICK = Collections.nCopies(Stage.AT_MEMBER.size(), 2_000L);

    private final List<Member> members = IntStream.rangeClosed(1, 4)
            .mapToObj(i -> new Member(
                    "core-" + i,
                    i,
                    "B0" + i,
                    Ed25519.SCHEME.signer(new byte[32]).key()))
            .toList();
    private final Map<String, Vitals> vitals = new HashMap<>();

    @Test
    void oneLiarCanNeitherFrameAMemberNorHideItsOwnLateness() {
        allSay(QUICK, new Lateness("core-4", 80_000, 0, 1_000), new Lateness("core-1", 0, 0, 1_000));
        var lies = Collections.nCopies(9, new Lateness("core-1", Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE));
        vitals.put("core-4", new Vitals(0, 0, Collections.nCopies(Stage.AT_MEMBER.size(), Long.MAX_VALUE), lies));

        assertEquals(List.of("core-4 of B04 votes late, by 80 ms"), findings());
    }

    @Test
    void slowExecutionAndASlowNetworkAreToldApart() {
        allSay(QUICK, new Lateness("core-1", 0, 1_500_000, 1_000), new Lateness("core-2", 0, 0, 400_000));

        assertEquals(
                List.of(
                        "core-1 of B01 signs results late, by 1.5 s",
                        "core-2 of B02 has a slow network: a round trip takes 400 ms"),
                findings());
    }

    @Test
    void aBacklogIsAStagesFaultAndNoMembers() {
        allSay(List.of(700_000L, 1_000L, 0L, 150_000L, 1_000L, 9_000L, 2_000L, 0L, 9_000L));

        assertEquals(List.of("transfers spend 700 ms in the stage pool"), findings());
    }

    @Test
    void theStagesAddUpWhenHalfOfTheMembersWaitForTheOtherHalf() {
        allSay(List.of(0L, 200_000L, 0L, 0L, 200_000L, 0L, 0L, 200_000L, 0L));
        var waiting = new Vitals(0, 0, List.of(0L, 0L, 0L, 200_000L, 0L, 200_000L, 0L, 0L, 200_000L), List.of());
        vitals.putAll(Map.of("core-1", waiting, "core-4", waiting));

        assertEquals(
                600_000,
                new Speed(members, vitals)
                        .stageMicros().values().stream()
                                .mapToLong(Long::longValue)
                                .sum());
    }

    private void allSay(List<Long> stageMicros, Lateness... seen) {
        members.forEach(member -> vitals.put(member.name(), new Vitals(1_000, 0, stageMicros, List.of(seen))));
    }

    private List<String> findings() {
        return new Speed(members, vitals)
                .findings().stream().map(Speed.Slow::detail).toList();
    }
}
