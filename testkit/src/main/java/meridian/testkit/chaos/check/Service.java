package meridian.testkit.chaos.check;

import static meridian.testkit.chaos.history.Promise.REFUSES_WITHOUT_QUORUM;
import static meridian.testkit.chaos.history.Promise.SERVICE_RESUMES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Header;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;

/// Finds when the banks were served and when not. A bank is served when a write of its is certified above all its
/// earlier ones, so an old outcome that is told again does not count.
final class Service {
    private static final long RESUME_MICROS = 10_000_000;
    private static final long NOTICEABLE_MICROS = 1_000_000;

    /// The promised 2 s, and a moment for certificates that were under way.
    private static final long REFUSAL_MICROS = 2_100_000;

    /// A loaded gateway may still be handing out certificates this far into an outage. The time counts from its last.
    private static final long DRAIN_MICROS = 2_000_000;

    private static final int GAPS_SHOWN = 25;
    private static final int ALL_BANKS = -1;

    private record Gap(int bank, long fromMicros, long toMicros) {
        long micros() {
            return toMicros - fromMicros;
        }

        boolean overlaps(Gap other) {
            return fromMicros < other.toMicros && other.fromMicros < toMicros;
        }
    }

    private final Header header;
    private final boolean knowsFaults;
    private final Sent sent;
    private final Findings findings;
    private final List<Event.Excuse> excuses = new ArrayList<>();
    private final List<Event.Outage> outages = new ArrayList<>();
    private final List<Gap> bankGaps = new ArrayList<>();
    private final List<Gap> ledgerGaps = new ArrayList<>();
    private final List<Gap> owedGaps = new ArrayList<>();
    private final long[] heights;
    private final long[] servedMicros;
    private long anyServedMicros;
    private long leastDrainMicros;
    private boolean hasEnded;
    private Gap stall = new Gap(ALL_BANKS, 0, 0);

    Service(Header header, boolean knowsFaults, Sent sent, Findings findings) {
        this.knowsFaults = knowsFaults;
        this.sent = sent;
        this.header = header;
        this.findings = findings;
        heights = new long[header.banks().size()];
        servedMicros = new long[heights.length];
    }

    /// Faults are recorded when they end, so they are taken from a first reading of the record.
    void learn(Event event) {
        if (event instanceof Event.Excuse excuse) excuses.add(excuse);
        if (event instanceof Event.Outage outage) outages.add(outage);
        if (event instanceof Event.Write write) noteCall(write);
        if (event instanceof Event.Stall(long at, long late) && late > stall.micros())
            stall = new Gap(ALL_BANKS, at - late, at);
    }

    void excuse(Event.Startup startup) {
        List<Integer> all = IntStream.range(0, heights.length).boxed().toList();
        excuses.add(new Event.Excuse(startup.atMicros(), startup.fromMicros(), all));
    }

    /// A gateway that has just waited for a core puts its refusal off by a second.
    void allowSlowRefusals() {
        leastDrainMicros = DRAIN_MICROS;
    }

    void accept(Event event) {
        if (hasEnded) return;
        if (event instanceof Event.End) {
            for (int bank = 0; bank < heights.length; bank++) serve(bank, event.atMicros());
            hasEnded = true;
        }
        if (!(event instanceof Event.Write write)) return;
        if (write.call() == Call.SEND) outages.forEach(outage -> checkRefused(write, outage));
        for (Span span : write.answers()) {
            if (span.height() <= heights[write.bank()]) continue;
            heights[write.bank()] = span.height();
            serve(write.bank(), write.atMicros());
        }
    }

    /// A bank's first wait begins with its first call, which a starved tester may send seconds into the run.
    private void noteCall(Event.Write write) {
        long earliest = servedMicros[write.bank()];
        if (earliest == 0 || write.sentMicros() < earliest) servedMicros[write.bank()] = write.sentMicros();
    }

    private void checkRefused(Event.Write write, Event.Outage outage) {
        if (write.sentMicros() < outage.fromMicros() || write.atMicros() > outage.atMicros()) return;
        if (!outage.banks().contains(write.bank())) return;
        long silentMicros = Math.clamp(
                servedMicros[write.bank()], outage.fromMicros() + leastDrainMicros, outage.fromMicros() + DRAIN_MICROS);
        boolean isNoticed = write.sentMicros() > silentMicros + REFUSAL_MICROS;
        for (Span span : write.answers()) {
            boolean isLate = isNoticed && span.status() == Status.PENDING && !areCancelled(write.bank(), span);
            findings.require(
                    REFUSES_WITHOUT_QUORUM,
                    span.status() != Status.APPLIED && span.status() != Status.DECLINED && !isLate,
                    () -> "with no quorum since " + findings.when(outage.fromMicros()) + ": " + write);
        }
    }

    /// An id is rightly pending from its first attempt if a cancel of it is under way.
    private boolean areCancelled(int bank, Span span) {
        return IntStream.range(span.first(), span.end()).allMatch(serial -> sent.includes(bank, serial, true));
    }

    private void serve(int bank, long atMicros) {
        var ofBank = new Gap(bank, servedMicros[bank], atMicros);
        var ofAll = new Gap(ALL_BANKS, anyServedMicros, atMicros);
        servedMicros[bank] = atMicros;
        anyServedMicros = atMicros;
        if (ofAll.micros() >= NOTICEABLE_MICROS) ledgerGaps.add(ofAll);
        if (ofBank.micros() < NOTICEABLE_MICROS) return;
        bankGaps.add(ofBank);
        if (!knowsFaults) return;
        Gap owed = longestUnexcused(ofBank);
        if (owed.micros() >= NOTICEABLE_MICROS) owedGaps.add(owed);
        findings.require(
                SERVICE_RESUMES,
                owed.micros() <= RESUME_MICROS,
                () -> "%.1f s with a quorum and a gateway, in:%s".formatted(owed.micros() / 1e6, describe(ofBank)));
    }

    private Gap longestUnexcused(Gap gap) {
        var owed = new ArrayList<Gap>();
        long owedSince = gap.fromMicros();
        for (Event.Excuse excuse : excuses.stream()
                .sorted(Comparator.comparingLong(Event.Excuse::fromMicros))
                .toList()) {
            if (!excuse.banks().contains(gap.bank()) || excuse.fromMicros() > gap.toMicros()) continue;
            owed.add(new Gap(gap.bank(), owedSince, excuse.fromMicros()));
            owedSince = Math.max(owedSince, excuse.atMicros());
        }
        owed.add(new Gap(gap.bank(), owedSince, gap.toMicros()));
        return Collections.max(owed, Comparator.comparingLong(Gap::micros));
    }

    /// Whether one of these banks had a noticeable wait for its transfers in this period.
    boolean wasInterrupted(List<Integer> banks, long fromMicros, long toMicros) {
        var period = new Gap(ALL_BANKS, fromMicros, toMicros);
        return bankGaps.stream().anyMatch(gap -> banks.contains(gap.bank()) && gap.overlaps(period));
    }

    List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add("The longest gaps of 1 s or more in which no bank was served:");
        lines.addAll(longest(ledgerGaps));
        lines.add("The longest gaps of one bank, showing the worst of those that overlap:");
        lines.addAll(longest(bankGaps));
        if (knowsFaults) {
            lines.add("The longest waits with a quorum and a gateway up, likewise:");
            lines.addAll(longest(owedGaps));
        } else {
            lines.add("The record lists no faults, so neither these gaps nor the refusals are judged.");
        }
        if (stall.micros() > 0)
            lines.add("The callers were short of CPU, which excuses nothing. Their longest stall:" + describe(stall));
        return lines;
    }

    private List<String> longest(List<Gap> gaps) {
        var shown = new ArrayList<Gap>();
        gaps.stream().sorted(Comparator.comparingLong(Gap::micros).reversed()).forEachOrdered(gap -> {
            if (shown.size() < GAPS_SHOWN && shown.stream().noneMatch(gap::overlaps)) shown.add(gap);
        });
        shown.sort(Comparator.comparingLong(Gap::fromMicros));
        return shown.isEmpty()
                ? List.of("  none")
                : shown.stream().map(this::describe).toList();
    }

    private String describe(Gap gap) {
        String bank = gap.bank() == ALL_BANKS ? "" : "  " + header.banks().get(gap.bank());
        return " %6.1f s  from %s to %s%s"
                .formatted(gap.micros() / 1e6, findings.when(gap.fromMicros()), findings.when(gap.toMicros()), bank);
    }
}
