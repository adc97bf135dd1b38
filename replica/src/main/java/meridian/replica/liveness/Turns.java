package meridian.replica.liveness;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Who proposes next within a view. A leader names its successor in its last block, and voters doubt a wrong choice.
///
/// Turns go round the seats. They leave out the next view's first leader, so that a view change never falls to the
/// member that caused it, and the last f leaders, so that f+1 turns in a row include an honest one. A leader also skips
/// a member that a quorum would give no turn. A voter accepts that on the word of f+1, which an honest leader's quorum
/// always includes and liars alone never are.
public final class Turns {
    private final Timing timing;
    private final Committee committee;
    private final Deque<Integer> latestLeaders = new ArrayDeque<>();

    /// For each seat, when each member last said that it should be skipped.
    private final List<Map<Integer, Long>> skipsNanos;

    public Turns(Timing timing, Committee committee) {
        this.timing = timing;
        this.committee = committee;
        this.skipsNanos = Stream.<Map<Integer, Long>>generate(HashMap::new)
                .limit(committee.size())
                .toList();
    }

    /// A block of this proposer is final.
    public void led(int seat) {
        latestLeaders.remove(seat);
        latestLeaders.addFirst(seat);
    }

    /// A member's word, with a bit for each seat that it would give no turn.
    public void heard(int from, long skips, long nowNanos) {
        for (int seat = 0; seat < committee.size(); seat++) {
            if ((skips >> seat & 1) != 0) skipsNanos.get(seat).put(from, nowNanos);
        }
    }

    /// If all should be skipped, as just after a general start, the first that can lead at all will do.
    public int successor(int leader, long view, IntPredicate canLead, long nowNanos) {
        List<Integer> line = inLineAfter(leader, view);
        return Stream.concat(
                        line.stream().filter(seat -> !isSkipped(seat, nowNanos)),
                        line.stream().filter(canLead::test))
                .findFirst()
                .orElse(line.isEmpty() ? leader : line.getFirst());
    }

    public boolean isSkipped(int seat, long nowNanos) {
        return skippers(seat, Span.DOUBT, nowNanos) >= committee.quorum();
    }

    public boolean accepts(int leader, int successor, long view, long nowNanos) {
        List<Integer> line = inLineAfter(leader, view);
        return line.contains(successor)
                && line.subList(0, line.indexOf(successor)).stream()
                        .allMatch(seat -> skippers(seat, Span.TURN, nowNanos) > committee.faults());
    }

    private List<Integer> inLineAfter(int leader, long view) {
        List<Integer> resting = latestLeaders.stream()
                .filter(seat -> seat != leader)
                .limit(Math.max(0, committee.faults() - 1))
                .toList();
        return IntStream.range(1, committee.size())
                .map(later -> (leader + later) % committee.size())
                .filter(seat -> seat != committee.leaderSeat(view + 1) && !resting.contains(seat))
                .boxed()
                .toList();
    }

    private long skippers(int seat, Span within, long nowNanos) {
        return skipsNanos.get(seat).values().stream()
                .filter(nanos -> nowNanos - nanos < timing.nanos(within))
                .count();
    }
}
