package meridian.replica.membership;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Moment;
import meridian.protocol.chain.Limits;
import meridian.protocol.message.MembershipMessage.Present;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// What the members and standbys have just said of themselves, while another size is ordered or a member that
/// still votes is to leave.
final class RollCall {
    /// Three rounds.
    private static final long LAPSE_NANOS = Duration.ofSeconds(1).toNanos();

    private record Heard(Present said, long nanos, boolean hasWrongClock) {}

    private final Map<String, Heard> byNode = new ConcurrentHashMap<>();

    /// Any thread may call it.
    void add(String node, Present said, long nowNanos, long wallMillis) {
        byNode.put(
                node, new Heard(said, nowNanos, Math.abs(said.wallMillis() - wallMillis) > Limits.CLOCK_LEAD_MILLIS));
    }

    /// Forgets those that have fallen silent, and names the rest, members first.
    List<String> heard(Roster roster, long nowNanos) {
        byNode.values().removeIf(heard -> nowNanos - heard.nanos() > LAPSE_NANOS);
        return byNode.keySet().stream()
                .sorted(Comparator.comparing((String node) -> !roster.isSeated(node))
                        .thenComparing(Comparator.naturalOrder()))
                .limit(Present.MAX_HEARD)
                .toList();
    }

    /// Whether it has said that it could not vote. A node of release 4.0.0 says nothing.
    boolean isUnfit(String node) {
        Heard heard = byNode.get(node);
        return heard != null && flawIn(heard.said()).isPresent();
    }

    /// Whether both have spoken, and one does not hear the other.
    boolean areApart(String one, String other) {
        Heard first = byNode.get(one);
        Heard second = byNode.get(other);
        return first != null
                && second != null
                && !one.equals(other)
                && !(first.said().hears().contains(other)
                        && second.said().hears().contains(one));
    }

    /// @param complaints this member's own, which outweigh what a node says of itself
    Muster muster(List<Complaint> complaints, MembershipState state, Moment now) {
        Roster roster = state.roster();
        var ready = new TreeMap<String, Muster.Ready>();
        var unready = new TreeMap<String, String>();
        for (Node node : roster.nodes()) {
            String name = node.name();
            if (!roster.isSeated(name) && !roster.isCandidate(node)) continue;
            Heard heard = byNode.get(name);
            if (heard == null) {
                unready.put(name, "is not heard");
                continue;
            }
            boolean isImpaired = heard.hasWrongClock() || heard.said().fitness() == Present.Fitness.SLOW;
            barTo(node, state, now)
                    .or(() -> flawIn(heard.said()))
                    .or(() -> complaintOf(name, complaints))
                    .ifPresentOrElse(
                            cause -> unready.put(name, cause),
                            () -> ready.put(
                                    name,
                                    new Muster.Ready(Set.copyOf(heard.said().hears()), isImpaired)));
        }
        return new Muster(ready, unready, state, now);
    }

    private static Optional<String> barTo(Node node, MembershipState state, Moment now) {
        Roster roster = state.roster();
        if (!roster.mayHoldSeat(node)) return Optional.of("may not hold a seat");
        if (!roster.isSeated(node.name()) && state.epochAllowance(now).holdsBack(roster.bank(node.bank())))
            return Optional.of("is of a bank that has used up its epochs");
        return Optional.empty();
    }

    private static Optional<String> flawIn(Present said) {
        return switch (said.fitness()) {
            case FIT, SLOW -> Optional.empty();
            case NO_SYNC -> Optional.of("cannot sync");
            case BEHIND -> Optional.of("is behind");
            case NO_KEY -> Optional.of("has no voting key in force");
        };
    }

    private static Optional<String> complaintOf(String node, List<Complaint> complaints) {
        return complaints.stream()
                .filter(complaint -> complaint.member().equals(node) && complaint.reason() != Complaint.Reason.SLOW)
                .map(complaint -> "is " + complaint.reason().name().toLowerCase(Locale.ROOT))
                .findFirst();
    }
}
