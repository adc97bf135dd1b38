package meridian.testkit.chaos.check;

import static meridian.testkit.chaos.history.Promise.CERTIFICATE_NAMED;
import static meridian.testkit.chaos.history.Promise.NEW_ONCE;
import static meridian.testkit.chaos.history.Promise.NOT_LOST;
import static meridian.testkit.chaos.history.Promise.NOT_REORDERED;
import static meridian.testkit.chaos.history.Promise.NOT_REPEATED;
import static meridian.testkit.chaos.history.Promise.READS_ADVANCE;
import static meridian.testkit.chaos.history.Promise.READS_CURRENT;
import static meridian.testkit.chaos.history.Promise.READS_TRUE;
import static meridian.testkit.chaos.history.Promise.REFUSED_STAYS_OUT;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import meridian.client.Basis;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;

/// Holds each answer against the ledger, and against the answers that came before its call was sent.
final class Answers {
    /// The highest height that had been heard of by each time.
    private static final class Heights {
        private final TreeMap<Long, Long> byMicros = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

        void hear(long atMicros, long height) {
            if (height > byMicros.lastEntry().getValue()) byMicros.put(atMicros, height);
        }

        long before(long micros) {
            return byMicros.lowerEntry(micros).getValue();
        }
    }

    private final Plan plan;

    private final Sent sent;
    private final Replay ledger;
    private final Findings findings;
    private final Heights ofAll = new Heights();
    private final List<Heights> ofBank;
    private final List<BitSet> toldAsNew;
    private final long[] byBasis = new long[Basis.values().length];

    Answers(Plan plan, Sent sent, Replay ledger, Findings findings) {
        this.plan = plan;

        this.sent = sent;
        this.ledger = ledger;
        this.findings = findings;
        toldAsNew = Stream.generate(BitSet::new).limit(plan.accounts().banks()).toList();
        ofBank = Stream.generate(Heights::new).limit(plan.accounts().banks()).toList();
    }

    void accept(Event event) {
        switch (event) {
            case Event.Write write -> check(write);
            case Event.Lookup lookup -> check(lookup);
            case Event.BalanceRead read ->
                checkHeight(read, read.bank(), read.sentMicros(), read.minHeight(), read.height());
            case Event.FeedPage page -> checkHeight(page, page.bank(), page.sentMicros(), 0, page.asOf());
            case Event.Report report -> hear(report.atMicros(), report.bank(), report.height());
            case Event.Expectation(long at, var promise, String what, String expected, String actual) ->
                findings.require(
                        promise,
                        expected.equals(actual),
                        () -> findings.when(at) + " " + what + ": expected '" + expected + "', got '" + actual + "'");
            default -> {}
        }
    }

    private void check(Event.Write write) {
        long known = ofAll.before(write.sentMicros());
        for (Span span : write.answers()) {
            checkKind(write, span);
            checkNewOnce(write, span, known);
            checkBasis(write, span);
            for (int serial = span.first(); serial < span.end(); serial++) {
                long place = ledger.placeOf(write.bank(), serial);
                if (span.status().isCertified()) checkCertified(write.atMicros(), write.bank(), span, serial);
                if (!sent.rulesOutEarlier(write, span)) continue;
                findings.require(
                        REFUSED_STAYS_OUT,
                        place == Place.NONE || Place.height(place) > known,
                        () -> describe(write, span) + " although it was " + Place.describe(place));
            }
            hear(write.atMicros(), write.bank(), span.height());
        }
        if (write.call() == Call.SEND) checkOrder(write, known);
    }

    /// Only a changed amount may conflict, and it must. An outcome that was given before is marked as a replay.
    private void checkKind(Event.Write write, Span span) {
        boolean isKnownTold = write.call() == Call.REPEAT;
        boolean isRight = switch (span.status()) {
            case INVALID, UNUSED -> false;
            case CONFLICT -> write.call() == Call.ALTER;
            case APPLIED, DECLINED -> write.call() != Call.ALTER && (!isKnownTold || span.replayed());
            case CANCELLED, PENDING, REFUSED, NOT_SENT, UNKNOWN, FAILED, TIMED_OUT -> true;
        };
        findings.require(NOT_REPEATED, isRight, () -> describe(write, span));
    }

    /// An early answer is held against the ledger like any other.
    private void checkBasis(Event.Write write, Span span) {
        boolean isAwaited = write.call() != Call.HEDGE || !span.basis().isEarly();
        findings.require(CERTIFICATE_NAMED, isNamed(span) && isAwaited, () -> describe(write, span));
        byBasis[span.basis().ordinal()] += span.count();
    }

    private static boolean isNamed(Span span) {
        return span.status().isCertified() == (span.basis() != Basis.NONE);
    }

    String line() {
        return "Certified answers to writes: %d voted, %d locked, %d commit"
                .formatted(
                        byBasis[Basis.VOTED.ordinal()],
                        byBasis[Basis.LOCKED.ordinal()],
                        byBasis[Basis.COMMIT.ordinal()]);
    }

    private void checkNewOnce(Event.Write write, Span span, long knownHeight) {
        if (!span.status().isCertified() || span.replayed()) return;
        BitSet told = toldAsNew.get(write.bank());
        findings.require(
                NEW_ONCE,
                told.get(span.first(), span.end()).isEmpty() && span.height() > knownHeight,
                () -> describe(write, span));
        told.set(span.first(), span.end());
    }

    /// New transfers come in the order of their array, and after all that was certified before they were sent.
    private void checkOrder(Event.Write write, long knownHeight) {
        long previous = Place.of(knownHeight + 1, 0, Status.APPLIED) - 1;
        for (int serial = write.answers().getFirst().first();
                serial < write.answers().getLast().end();
                serial++) {
            long place = ledger.placeOf(write.bank(), serial);
            if (!Place.isTransfer(place)) continue;
            int late = serial;
            findings.require(
                    NOT_REORDERED,
                    place > previous,
                    () -> plan.id(write.bank(), late) + ", sent after height " + knownHeight + ", is "
                            + Place.describe(place) + ", ahead of an earlier transfer");
            previous = place;
        }
    }

    private void checkCertified(long atMicros, int bank, Span span, int serial) {
        long told = Place.of(span.height(), span.index() + serial - span.first(), span.status());
        long place = ledger.placeOf(bank, serial);
        boolean hasMoved = place != Place.NONE && Place.position(place) != Place.position(told);
        findings.require(
                hasMoved ? NOT_REORDERED : NOT_LOST,
                place == told,
                () -> findings.when(atMicros) + " " + plan.id(bank, serial) + " was certified " + Place.describe(told)
                        + " but is " + Place.describe(place));
    }

    private void check(Event.Lookup lookup) {
        Span answer = lookup.answer();
        checkHeight(lookup, lookup.bank(), lookup.sentMicros(), lookup.minHeight(), lookup.asOf());
        if (answer.status().isCertified()) checkCertified(lookup.atMicros(), lookup.bank(), answer, answer.first());
        findings.require(CERTIFICATE_NAMED, isNamed(answer), lookup::toString);
        long place = ledger.placeOf(lookup.bank(), answer.first());
        boolean isTrue = switch (answer.status()) {
            case APPLIED, DECLINED, CANCELLED -> answer.height() <= lookup.asOf();
            case UNUSED, PENDING -> place == Place.NONE || Place.height(place) > lookup.asOf();
            case FAILED, TIMED_OUT -> true;
            case REFUSED, NOT_SENT, UNKNOWN, CONFLICT, INVALID -> false;
        };
        findings.require(READS_TRUE, isTrue, () -> lookup + " although it is " + Place.describe(place));
    }

    private void checkHeight(Event read, int bank, long sentMicros, long minHeight, long height) {

        long floor = Math.max(minHeight, ofBank.get(bank).before(sentMicros));
        LongFunction<String> below = least -> findings.when(read.atMicros()) + " " + read + " after height " + least;
        if (findings.require(READS_ADVANCE, height >= floor, () -> below.apply(floor))) {
            long certified = ofAll.before(sentMicros);
            findings.require(READS_CURRENT, height >= certified, () -> below.apply(certified));
        }
        hear(read.atMicros(), bank, height);
    }

    private void hear(long atMicros, int bank, long height) {
        ofBank.get(bank).hear(atMicros, height);
        ofAll.hear(atMicros, height);
    }

    private String describe(Event.Write write, Span span) {
        return findings.when(write.atMicros()) + " " + write.call() + " of bank " + write.bank() + " got " + span;
    }
}
