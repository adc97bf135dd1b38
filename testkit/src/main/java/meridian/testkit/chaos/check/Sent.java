package meridian.testkit.chaos.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
    private final List<BitSet> timedOut;
    private final List<Event.BalanceRead> reads = new ArrayList<>();
    private final List<Event.Takeover> takeovers = new ArrayList<>();

    Sent(int banks) {
        transfers = bitSets(banks);
        cancels = bitSets(banks);
        refusedLast = bitSets(banks);
        timedOut = bitSets(banks);
    }

    void accept(Event event) {
        if (event instanceof Event.BalanceRead read) reads.add(read);
        if (event instanceof Event.Takeover takeover) takeovers.add(takeover);
        if (!(event instanceof Event.Write write)) return;
        int bank = write.bank();
        for (Span span : write.answers()) {
            (write.call() == Call.CANCEL ? cancels : transfers).get(bank).set(span.first(), span.end());
            if (write.call() != Call.SEND && write.call() != Call.RETRY) continue;
            refusedLast.get(bank).set(span.first(), span.end(), span.status() == Status.REFUSED);
            if (span.status() == Status.TIMED_OUT) timedOut.get(bank).set(span.first(), span.end());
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

    /// The transfers whose last attempt was refused. A refusal speaks for all earlier attempts, except one that may
    /// still have been on its way to the gateway.
    BitSet refusedForGood(int bank) {
        var refused = (BitSet) refusedLast.get(bank).clone();
        refused.andNot(timedOut.get(bank));
        return refused;
    }

    boolean usedTwoGateways(int bank, long micros) {
        return takeovers.stream()
                .anyMatch(period ->
                        period.bank() == bank && period.fromMicros() <= micros && micros <= period.atMicros());
    }

    List<Event.BalanceRead> reads() {
        return reads;
    }

    private static List<BitSet> bitSets(int count) {
        return Stream.generate(BitSet::new).limit(count).toList();
    }
}
