package meridian.testkit.chaos.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Header;
import meridian.testkit.chaos.history.OutsideFault;
import meridian.testkit.chaos.history.OutsideFault.Effect;

/// Works out who was owed service when, and who had to refuse, from the faults' times and the committees that were
/// seen. Whoever injects the faults need not know where the seats are.
final class OutsideFaults {
    /// A gateway that has not had its opening certified answers `pending`, and it has this long to do so.
    private static final long OPENING_MS = 10_000;

    private final Header header;
    private final List<OutsideFault> faults;
    private final TreeMap<Long, List<String>> committees = new TreeMap<>();

    OutsideFaults(Header header, List<OutsideFault> faults) {
        this.header = header;
        this.faults = faults;
    }

    void learn(Event event) {
        if (event instanceof Event.Sighting seen && !seen.committee().isEmpty()) {
            committees.put(seen.atMicros(), seen.committee());
        }
    }

    /// The excuses and outages that a run would have recorded had it injected these faults itself.
    List<Event> consequences() {
        List<Long> changesMs = faults.stream()
                .filter(fault -> fault.effect() != Effect.DEGRADED)
                .flatMap(fault -> Stream.of(fault.beginningMs(), fault.begunMs(), fault.healingMs(), fault.healedMs()))
                .distinct()
                .sorted()
                .toList();
        var events = new ArrayList<Event>();
        var outage = new Event.Outage(0, 0, List.of());
        for (int i = 1; i < changesMs.size(); i++) {
            long fromMs = changesMs.get(i - 1);
            long toMs = changesMs.get(i);
            events.add(new Event.Excuse(micros(toMs), micros(fromMs), excused(fromMs, toMs)));
            List<Integer> refusing = refusing(fromMs, toMs);
            boolean goesOn = refusing.equals(outage.banks());
            if (!goesOn) events.add(outage);
            outage = new Event.Outage(micros(toMs), goesOn ? outage.fromMicros() : micros(fromMs), refusing);
        }
        events.add(outage);
        return events;
    }

    private List<Integer> excused(long fromMs, long toMs) {
        Set<String> harmed = processes(fault ->
                fault.effect() != Effect.DEGRADED && fault.beginningMs() <= fromMs && toMs <= fault.healedMs());
        boolean mayLackQuorum = leavesNoQuorum(harmed::contains, toMs);
        return banks(gateway -> mayLackQuorum || harmed.contains(gateway));
    }

    private List<Integer> refusing(long fromMs, long toMs) {
        Predicate<OutsideFault> isInForce = fault -> fault.begunMs() <= fromMs && toMs <= fault.healingMs();
        Set<String> stopped = processes(isInForce.and(fault -> fault.effect() == Effect.STOPPED));
        Set<String> cutOff = processes(isInForce.and(fault -> fault.effect() == Effect.CUT_OFF));
        Set<String> opening =
                processes(fault -> (fault.effect() == Effect.STOPPED || fault.effect() == Effect.UNRELIABLE)
                        && fault.beginningMs() < toMs
                        && fromMs < fault.healedMs() + OPENING_MS);
        return banks(gateway -> !opening.contains(gateway)
                && leavesNoQuorum(
                        member -> stopped.contains(member) || cutOff.contains(member) != cutOff.contains(gateway),
                        toMs));
    }

    /// The committee at the end of a period decides: a swap needs a quorum, and it never seats a node that is gone.
    private boolean leavesNoQuorum(Predicate<String> isGone, long atMs) {
        Map.Entry<Long, List<String>> committee = committees.floorEntry(micros(atMs));
        if (committee == null) return false;
        int f = (committee.getValue().size() - 1) / 3;
        return committee.getValue().stream().filter(isGone).count() > f;
    }

    private Set<String> processes(Predicate<OutsideFault> which) {
        return faults.stream()
                .filter(which)
                .flatMap(fault -> fault.processes().stream())
                .collect(Collectors.toSet());
    }

    private List<Integer> banks(Predicate<String> whoseGateways) {
        return IntStream.range(0, header.banks().size())
                .filter(bank -> header.gateways().get(bank).stream().allMatch(whoseGateways))
                .boxed()
                .toList();
    }

    private long micros(long epochMs) {
        return (epochMs - header.startEpochMillis()) * 1000;
    }
}
