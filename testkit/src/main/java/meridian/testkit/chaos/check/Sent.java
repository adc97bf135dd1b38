package meridian.testkit.chaos.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;

/// What the callers asked for, by bank and serial number: a first reading of the record.
final class Sent {
    private final List<BitSet> transfers;
    private final List<BitSet> cancels;
    private final List<BitSet> refusedLast;
    private final List<BitSet> overlapped;
    private final List<BitSet> notRefused;
    private final List<Event.BalanceRead> reads = new ArrayList<>();
    private final Map<Integer, Long> pairedMicros = new HashMap<>();

    Sent(int banks) {
        transfers = bitSets(banks);
        cancels = bitSets(banks);
        refusedLast = bitSets(banks);
        overlapped = bitSets(banks);
        notRefused = bitSets(banks);
    }

    void accept(Event event) {
        if (event instanceof Event.BalanceRead read) reads.add(read);
        if (event instanceof Event.SecondGateway second) pairedMicros.put(second.bank(), second.atMicros());
        if (!(event instanceof Event.Write write)) return;
        int bank = write.bank();
        for (Span span : write.answers()) {
            (write.call() == Call.CANCEL ? cancels : transfers).get(bank).set(span.first(), span.end());
            boolean isSecond = write.call() == Call.HEDGE || write.call() == Call.RACE;
            if (write.call() != Call.SEND && write.call() != Call.RETRY && !isSecond) continue;
            // `unknown` says nothing of earlier attempts, so it only adds that this one was not sent.
            boolean isFirst = write.call() == Call.SEND;
            boolean isInDoubt = span.status().isTurnedAway() && !rulesOutEarlier(write, span);
            if (!isInDoubt || isFirst)
                refusedLast
                        .get(bank)
                        .set(span.first(), span.end(), span.status().isTurnedAway());
            if (isInDoubt && isFirst) overlapped.get(bank).set(span.first(), span.end());
            if (!span.status().isTurnedAway()) notRefused.get(bank).set(span.first(), span.end());
            if (span.status() == Status.TIMED_OUT || isSecond || hasTwoGateways(bank, write.atMicros())) {
                overlapped.get(bank).set(span.first(), span.end());
            }
        }
    }

    /// One more than the bank's highest serial number.
    int serials(int bank) {
        return Math.max(transfers.get(bank).length(), cancels.get(bank).length());
    }

    boolean includes(int bank, int serial, boolean isCancel) {
        return bank >= 0
                && bank < transfers.size()
                && serial >= 0
                && (isCancel ? cancels : transfers).get(bank).get(serial);
    }

    /// The transfers of which every attempt was refused. Where attempts followed each other at one gateway, which
    /// has seen them all, it is enough that the last was.
    BitSet refusedForGood(int bank) {
        var inDoubt = (BitSet) overlapped.get(bank).clone();
        inDoubt.and(notRefused.get(bank));
        var refused = (BitSet) refusedLast.get(bank).clone();
        refused.andNot(inDoubt);
        return refused;
    }

    /// Whether an answer shows that its ids are unused. Any refusal does at a bank's only gateway.
    boolean rulesOutEarlier(Event.Write write, Span span) {
        return span.status() == Status.REFUSED
                || (span.status() == Status.NOT_SENT && !hasTwoGateways(write.bank(), write.atMicros()));
    }

    private boolean hasTwoGateways(int bank, long micros) {
        return pairedMicros.getOrDefault(bank, Long.MAX_VALUE) <= micros;
    }

    List<Event.BalanceRead> reads() {
        return reads;
    }

    private static List<BitSet> bitSets(int count) {
        return Stream.generate(BitSet::new).limit(count).toList();
    }
}
