package meridian.node.monitor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import meridian.protocol.committee.Member;
import meridian.protocol.json.Json;
import meridian.protocol.message.MonitorMessage.Lateness;
import meridian.protocol.message.MonitorMessage.Vitals;
import meridian.protocol.stage.Stage;
import org.jspecify.annotations.Nullable;

/// How quick each member and each stage is, by the members' own accounts. A member's word counts alone only for its
/// own disk. All else is the middle of their words, so neither a liar nor a member with a bad link can frame another.
///
/// @param vitals by member, for those that have lately sent them
public record Speed(List<Member> members, Map<String, Vitals> vitals) {
    /// No sound disk keeps a caller waiting for as long as it takes to call the ledger stalled.
    static final long HUNG_MICROS = Stall.AFTER_MILLIS * 1000;

    /// A transfer waits for three syncs in a row, each of which should take about a millisecond.
    private static final long SLOW_SYNC_MICROS = 25_000;

    private static final long LATE_MICROS = 50_000;

    /// More than the way between any two continents takes.
    private static final long FAR_MICROS = 350_000;

    private static final long SLOW_STAGE_MICROS = 100_000;

    /// `docs/monitoring.md` says what to do about each.
    public enum Cause {
        DISK,
        NETWORK,
        LATE,
        STAGE
    }

    /// A slow member, or a slow stage if it names none.
    public record Slow(Cause cause, @Nullable Member member, String detail) {
        boolean isLike(Slow other) {
            return cause == other.cause && Objects.equals(member, other.member);
        }

        boolean names(String name) {
            return member != null && member.name().equals(name);
        }
    }

    /// The slow members, each with its likeliest cause, and then the longest stage if that is slow.
    public List<Slow> findings() {
        var found = new ArrayList<Slow>();
        for (Member member : members) {
            Slow slow = judge(member);
            if (slow != null) found.add(slow);
        }
        stageMicros().entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .filter(longest -> longest.getValue() >= SLOW_STAGE_MICROS)
                .ifPresent(longest -> found.add(new Slow(
                        Cause.STAGE,
                        null,
                        "transfers spend " + time(longest.getValue()) + " in the stage "
                                + Json.nameOf(longest.getKey()))));
        return found;
    }

    public Lateness latenessOf(String member) {
        return Medians.lateness(
                member, vitals.values().stream().map(Vitals::members).toList());
    }

    /// The mean of the middle third of the members' accounts, by their sums. A median of each stage would not add
    /// up, since slow members lose their time in other stages than quick ones do.
    /// Empty while the ledger is idle.
    public Map<Stage, Long> stageMicros() {
        List<List<Long>> busy = vitals.values().stream()
                .map(Vitals::stageMicros)
                .filter(stages -> !stages.isEmpty())
                .sorted(Comparator.comparingDouble(
                        stages -> stages.stream().mapToDouble(Long::doubleValue).sum()))
                .toList();
        var means = new EnumMap<Stage, Long>(Stage.class);
        List<List<Long>> middle = busy.subList(busy.size() / 3, busy.size() - busy.size() / 3);
        for (Stage stage : Stage.AT_MEMBER) {
            middle.stream()
                    .mapToDouble(stages -> stages.get(Stage.AT_MEMBER.indexOf(stage)))
                    .average()
                    .ifPresent(micros -> means.put(stage, Math.round(micros)));
        }
        return means;
    }

    boolean hasHungDisk(String member) {
        Vitals own = vitals.get(member);
        return own != null && own.diskWaitMicros() >= HUNG_MICROS;
    }

    private @Nullable Slow judge(Member member) {
        Vitals own = vitals.get(member.name());
        Lateness seen = latenessOf(member.name());
        if (own != null && hasHungDisk(member.name()))
            return slow(Cause.DISK, member, "has a disk that has not answered for ", own.diskWaitMicros());
        if (own != null && own.syncMicros() >= SLOW_SYNC_MICROS)
            return slow(Cause.DISK, member, "has a slow disk: a sync takes ", own.syncMicros());
        if (seen.roundTripMicros() >= FAR_MICROS)
            return slow(Cause.NETWORK, member, "has a slow network: a round trip takes ", seen.roundTripMicros());
        if (seen.voteMicros() >= HUNG_MICROS) return slow(Cause.LATE, member, "has not voted for ", seen.voteMicros());
        if (seen.voteMicros() >= LATE_MICROS) return slow(Cause.LATE, member, "votes late, by ", seen.voteMicros());
        if (seen.commitMicros() >= LATE_MICROS)
            return slow(Cause.LATE, member, "signs results late, by ", seen.commitMicros());
        return null;
    }

    private static Slow slow(Cause cause, Member member, String what, long micros) {
        return new Slow(cause, member, member.name() + " of " + member.bankName() + " " + what + time(micros));
    }

    static String time(long micros) {
        return micros < 1_000_000 ? micros / 1000 + " ms" : String.format(Locale.ROOT, "%.1f s", micros / 1e6);
    }
}
