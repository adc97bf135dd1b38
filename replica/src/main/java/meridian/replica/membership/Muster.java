package meridian.replica.membership;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Reseating;
import meridian.protocol.committee.Committee;
import meridian.protocol.roster.Roster;

/// Looks once for a committee of the ordered size that would work. Its *sound* members are ready, and each hears all
/// the others. Every newcomer is among them, and they are a quorum even without as many liars as both sizes bear. So
/// all who stay after a shrink are sound. `model/resize.py` checks this.
final class Muster {
    /// The search can take exponential time, and liars choose its input.
    private static final int MAX_STEPS = 256;

    private static final int CAUSES_SHOWN = 6;

    /// @param isImpaired whether it would work, but is to sit only if no other can
    record Ready(Set<String> hears, boolean isImpaired) {}

    private record Gap(String deaf, String unheard) {
        Stream<String> ends() {
            return Stream.of(deaf, unheard);
        }
    }

    private final SortedMap<String, Ready> ready;
    private final SortedMap<String, String> unready;
    private final Roster roster;
    private final SeatChoice choice;
    private final int size;
    private final int ordered;
    private final List<Gap> gaps;
    private int steps;

    /// @param ready members, and standbys that may take a seat
    /// @param unready the others, each with the words that follow its name to say why
    Muster(SortedMap<String, Ready> ready, SortedMap<String, String> unready, MembershipState state, Moment now) {
        this.ready = ready;
        this.unready = unready;
        this.roster = state.roster();
        this.choice = new SeatChoice(state, now);
        this.size = roster.committee().size();
        this.ordered = state.orderedSeats();
        this.gaps = ready.entrySet().stream()
                .flatMap(one -> ready.keySet().stream()
                        .filter(other -> !other.equals(one.getKey())
                                && !one.getValue().hears().contains(other))
                        .map(other -> new Gap(one.getKey(), other)))
                .toList();
    }

    Optional<Reseating> seats() {
        steps = 0;
        return soundAmong(new TreeSet<>(ready.keySet()), gaps).map(this::seatsAmong);
    }

    /// What keeps [#seats] empty.
    String obstacle() {
        long banks = banksOfStandbysIn(ready.keySet());
        String lack = banks < ordered - size
                ? "that takes ready standbys of " + (ordered - size) + " banks, and there are " + banks
                : "that takes " + needed() + " who can sync and hear each other";
        return lack + causes();
    }

    /// Who is not ready and which links are missing, to end a sentence with.
    String causes() {
        var causes = Stream.concat(
                unready.entrySet().stream().map(node -> node.getKey() + " " + node.getValue()),
                gaps.stream().map(gap -> gap.deaf() + " does not hear " + gap.unheard()));
        int count = unready.size() + gaps.size();
        String end = count > CAUSES_SHOWN ? ", and " + (count - CAUSES_SHOWN) + " more)" : ")";
        return count == 0 ? "" : causes.limit(CAUSES_SHOWN).collect(joining(", ", " (", end));
    }

    /// Leaves out the node with the most gaps, or else all at their other ends. Among equals the deaf one goes, so a
    /// liar that claims not to hear a node only rules itself out.
    private Optional<SortedSet<String>> soundAmong(SortedSet<String> nodes, List<Gap> known) {
        if (steps++ >= MAX_STEPS || !wouldSuffice(nodes)) return Optional.empty();
        List<Gap> left = known.stream()
                .filter(gap -> nodes.contains(gap.deaf()) && nodes.contains(gap.unheard()))
                .toList();
        if (left.isEmpty()) return Optional.of(nodes);
        Map<String, Long> ends = left.stream().flatMap(Gap::ends).collect(groupingBy(identity(), counting()));
        Map<String, Long> deaf = left.stream().collect(groupingBy(Gap::deaf, counting()));
        String worst = Collections.max(
                nodes,
                Comparator.comparingLong((String node) -> ends.getOrDefault(node, 0L))
                        .thenComparingLong(node -> deaf.getOrDefault(node, 0L))
                        .thenComparing(identity()));
        Stream<String> otherEnds = left.stream()
                .filter(gap -> gap.ends().anyMatch(worst::equals))
                .flatMap(Gap::ends)
                .filter(end -> !end.equals(worst));
        return soundAmong(without(nodes, Stream.of(worst)), left).or(() -> soundAmong(without(nodes, otherEnds), left));
    }

    private boolean wouldSuffice(Set<String> sound) {
        int newcomers = Math.max(0, ordered - size);
        return banksOfStandbysIn(sound) >= newcomers
                && sound.stream().filter(roster::isSeated).count() + newcomers >= needed();
    }

    private int needed() {
        return Committee.quorumOf(ordered) + Committee.faultsOf(Math.min(size, ordered));
    }

    private Reseating seatsAmong(SortedSet<String> sound) {
        Comparator<String> fittestFirst = Comparator.comparing((String node) -> !sound.contains(node))
                .thenComparing(
                        node -> ready.containsKey(node) && ready.get(node).isImpaired());
        return ordered < size
                ? choice.shrinkage(ordered, fittestFirst)
                : choice.growth(ordered, standbysIn(sound).toList(), fittestFirst);
    }

    private long banksOfStandbysIn(Set<String> nodes) {
        return standbysIn(nodes)
                .map(node -> roster.requireNode(node).bank())
                .distinct()
                .count();
    }

    private Stream<String> standbysIn(Set<String> nodes) {
        return nodes.stream().filter(node -> !roster.isSeated(node));
    }

    private static SortedSet<String> without(SortedSet<String> nodes, Stream<String> some) {
        var rest = new TreeSet<>(nodes);
        some.forEach(rest::remove);
        return rest;
    }
}
