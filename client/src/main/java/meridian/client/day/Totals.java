package meridian.client.day;

import java.math.BigInteger;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.client.day.NetPositions.Flow;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The running totals of one day, over every entry from its first height to [#throughHeight].
final class Totals implements Writable {
    private static final int MAX_SUM_BYTES = 32;

    private final long day;
    private final long firstHeight;
    private final SortedMap<Integer, Flow> pairs = new TreeMap<>();
    private Flow funding = Flow.NONE;
    private long throughHeight;

    Totals(long day, long firstHeight) {
        this.day = day;
        this.firstHeight = firstHeight;
        this.throughHeight = firstHeight - 1;
    }

    long day() {
        return day;
    }

    long firstHeight() {
        return firstHeight;
    }

    long throughHeight() {
        return throughHeight;
    }

    /// Takes a debit or a credit.
    void add(FeedEntry entry) {
        var amount = BigInteger.valueOf(entry.amount());
        var flow = entry.payee() ? new Flow(BigInteger.ZERO, amount) : new Flow(amount, BigInteger.ZERO);
        int other = entry.counterparty().bank();
        if (entry.event() == FeedEntry.Event.ISSUE || entry.event() == FeedEntry.Event.REDEEM) {
            funding = funding.plus(flow);
        } else if (other != entry.account().bank()) {
            pairs.merge(other, flow, Flow::plus);
        }
    }

    /// Every entry up to this height has been added.
    void reach(long height) {
        throughHeight = height;
    }

    /// Of the day up to [#throughHeight].
    NetPositions positions(long asOf) {
        var bounds = new Day(day, firstHeight, throughHeight, Math.max(asOf, throughHeight));
        return new NetPositions(bounds, Collections.unmodifiableSortedMap(pairs), funding);
    }

    static Totals read(Reader in) {
        var totals = new Totals(in.u64(), in.u64());
        totals.throughHeight = in.u64();
        totals.funding = readFlow(in);
        for (int left = in.count(Roster.MAX_BANKS); left > 0; left--) totals.pairs.put(in.u16(), readFlow(in));
        return totals;
    }

    @Override
    public void write(Writer out) {
        write(out.u64(day).u64(firstHeight).u64(throughHeight), funding);
        out.list(pairs.entrySet(), (each, pair) -> write(each.u16(pair.getKey()), pair.getValue()));
    }

    private static Flow readFlow(Reader in) {
        return new Flow(new BigInteger(in.bytes(MAX_SUM_BYTES)), new BigInteger(in.bytes(MAX_SUM_BYTES)));
    }

    private static void write(Writer out, Flow flow) {
        out.bytes(flow.paid().toByteArray()).bytes(flow.received().toByteArray());
    }
}
