package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import meridian.protocol.act.Act;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Wait;
import meridian.protocol.act.Word;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Roster;

/// For how long ledger time has stood still. It does so after clocks have been fast, until they reach it again,
/// which may take years. So the members say how long they have waited, and whatever refills or grows old goes by
/// that too.
///
/// Each refill leaves a mark among the allowances: a deadline at the end of time, which later refills move like any
/// other. How far it has moved is the time waited since its block. The mark of height 0 gives the total.
record Standstills(Deadlines deadlines) {
    /// Bounds how many such acts liars can have ordered.
    private static final long LEAST_MILLIS = 1000;

    private static final String MARK = "waited since ";
    private static final String AFTER_MARKS = MARK + "~";
    private static final long END_OF_TIME = Long.MAX_VALUE;

    long totalMillis() {
        return millisSince(0);
    }

    /// `now`, and later by the time waited since `then`. That is never too much, and from the next refill on at
    /// least half of the truth.
    Moment seenFrom(Moment then, Moment now) {
        return new Moment(now.height(), now.timeMillis() + millisSince(then.height()));
    }

    long ageTicks(Moment then, Moment now) {
        return seenFrom(then, now).ticks() - then.ticks();
    }

    boolean isNews(Wait wait) {
        return wait.totalMillis() - totalMillis() >= LEAST_MILLIS;
    }

    /// One of f+1 waits is honest, so the shortest has really passed. What a liar's wait leaves out, the next act
    /// adds.
    Deadlines refilled(Act.Standstill act, Roster roster, Moment now, SigningDomain domain) {
        require(act.waits().stream().map(Word.Signed::statement).allMatch(this::isNews), "a wait is stale");
        Word.requireEnough(act.waits(), roster, domain);
        long total = act.waits().stream()
                .mapToLong(signed -> signed.statement().totalMillis())
                .min()
                .orElseThrow();
        Deadlines begun = marks().isEmpty() ? deadlines.with(markOf(0), END_OF_TIME, now.ticks()) : deadlines;
        return new Standstills(
                        begun.earlierBy(total - totalMillis()).with(markOf(now.height()), END_OF_TIME, now.ticks()))
                .thinned();
    }

    private long millisSince(long height) {
        var later = deadlines.byName().subMap(markOf(height), AFTER_MARKS);
        return later.isEmpty() ? 0 : END_OF_TIME - later.firstEntry().getValue();
    }

    /// Drops each mark whose neighbours are within a factor of two, which leaves fewer than 128.
    private Deadlines thinned() {
        var oldestFirst = List.copyOf(marks().entrySet());
        Deadlines kept = deadlines;
        for (int older = 0, i = 1; i < oldestFirst.size() - 1; i++) {
            long olderMillis = END_OF_TIME - oldestFirst.get(older).getValue();
            long newerMillis = END_OF_TIME - oldestFirst.get(i + 1).getValue();
            if (olderMillis / 2 <= newerMillis)
                kept = kept.without(oldestFirst.get(i).getKey());
            else older = i;
        }
        return kept;
    }

    private SortedMap<String, Long> marks() {
        return deadlines.byName().subMap(MARK, AFTER_MARKS);
    }

    /// Sorts as the heights do.
    private static String markOf(long height) {
        return MARK + HexFormat.of().toHexDigits(height);
    }
}
