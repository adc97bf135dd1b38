package meridian.client.day;

import static meridian.client.day.ProvenFeed.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import meridian.client.Feed;
import meridian.client.LedgerFacts;
import meridian.client.Lineage;
import meridian.client.core.Gateway;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Reads one bank's days, from the [DayBook] if it has them and otherwise from the feed. A method that takes a day
/// throws [AbsentException] unless that is closed. Each throws [meridian.client.UnavailableException] if any one page
/// of the feed cannot be proven within `patience`.
///
/// @param folder for temporary files, and for where the days ended
/// @param minHeight the answer holds at this height or a later one
/// @param onEntry is told of each entry that a report reads, and may end the report with an exception
public record BusinessDays(
        Gateway gateway, DayBook book, Path folder, long minHeight, Duration patience, Runnable onEntry) {
    /// Read from the index under one hold of its lock.
    private static final int ENTRIES_AT_ONCE = 8192;

    public BusinessDays(Gateway gateway, DayBook book, Path folder, long minHeight, Duration patience) {
        this(gateway, book, folder, minHeight, patience, () -> {});
    }

    /// A day that is proven to be closed.
    private record Closed(long day, LedgerFacts now, int lineage) {}

    /// What the index has of an account after a day.
    ///
    /// @param next its first entry, if that is below `nextHeight`
    private record Later(@Nullable FeedEntry next, long nextHeight) {}

    /// The statement of every account whose balance moved. The caller closes it.
    public Statement statement(long day) throws IOException {
        return statement(day, null);
    }

    /// The same for only one of the bank's accounts, which is listed even if nothing moved.
    public Statement statement(long day, @Nullable AccountId only) throws IOException {
        requireOwn(only);
        Closed closed = requireClosed(day);
        book.awaitEndOf(day, patience);
        Totals kept = book.use(closed.lineage, index -> index.hasEntriesOf(day) ? index.closed(day) : null);
        return sorted(
                closed.now,
                closed.lineage,
                only,
                sink -> kept == null ? null : indexed(boundsOf(kept, closed), closed.lineage, only, sink),
                sink -> boundsOf(read(closed, sink), closed));
    }

    /// The open day up to now, for one account or with null for all that moved. The caller closes it.
    public Statement today(@Nullable AccountId only) throws IOException {
        requireOwn(only);
        LedgerFacts now = await(gateway.facts(minHeight, patience));
        int lineage = feed().lineage();
        book.prepare(lineage, patience);
        book.awaitHeight(now.day(), now.height(), patience);
        Long first = book.use(lineage, index -> index.startOfKept(now.day(), now.height()));
        return sorted(
                now,
                lineage,
                only,
                sink -> first == null || first == 0 ? null : indexed(upTo(now, first), lineage, only, sink),
                sink -> read(upTo(now, new DayBounds(feed(), folder).startOf(now.day(), now)), sink));
    }

    /// The same from a height on, across any close of a day. Go on from one above the last report's last height.
    ///
    /// @param restarts that report's [Statement#restarts]
    /// @throws meridian.client.RestartedException if a restart ceremony has since replaced lower heights
    public Statement since(long fromHeight, int restarts, @Nullable AccountId only) throws IOException {
        requireOwn(only);
        if (fromHeight < 1) throw new IllegalArgumentException("heights count from 1");
        Feed first = await(gateway.feed(fromHeight, 0, restarts, minHeight, patience));
        LedgerFacts now = await(gateway.withOwnFloor().facts(Math.max(1, first.asOf()), patience));
        return sorted(now, first.restarts(), only, sink -> {
            first.entries().forEach(sink);
            var _ = read(upTo(now, first.throughHeight() + 1), sink);
            return upTo(now, fromHeight);
        });
    }

    public NetPositions netPositions(long day) throws IOException {
        Closed closed = requireClosed(day);
        book.awaitEndOf(day, patience);
        Totals kept = book.use(closed.lineage, index -> index.closed(day));
        return (kept != null ? kept : read(closed, _ -> onEntry.run())).positions(closed.now.height());
    }

    /// The same for the open day up to now.
    public NetPositions positionsSoFar() throws IOException {
        LedgerFacts now = await(gateway.facts(minHeight, patience));
        int lineage = feed().lineage();
        book.prepare(lineage, patience);
        book.awaitHeight(now.day(), now.height(), patience);
        Totals kept = book.use(lineage, DayIndex::openTotals);
        if (kept != null && kept.day() == now.day() && kept.throughHeight() >= now.height())
            return kept.positions(now.height());
        var totals = new Totals(now.day(), new DayBounds(feed(), folder).startOf(now.day(), now));
        var _ = read(upTo(now, totals.firstHeight()), entry -> {
            onEntry.run();
            if (entry.event().movesMoney()) totals.add(entry);
        });
        totals.reach(now.height());
        return totals.positions(now.height());
    }

    /// Empty for a day that was never open under a schedule.
    public Optional<LocalDate> dateOf(Day day) {
        return await(gateway.withOwnFloor().calendar(day.asOf(), patience)).dateOf(day.number());
    }

    /// The same for the day in which a report [since a height][#since] begins.
    public Optional<LocalDate> dateAtStartOf(Day stretch) {
        FeedEntry end = feed().find(stretch.firstHeight(), stretch.lastHeight(), DayBounds::endsDay);
        return dateOf(
                end == null ? stretch : new Day(end.amount(), stretch.firstHeight(), end.height(), stretch.asOf()));
    }

    /// Ledger time in the day's last block.
    public Instant timeOfClose(Day day) {
        return await(gateway.timeAt(day.lastHeight(), patience));
    }

    private Closed requireClosed(long day) {
        if (day < 1) throw new IllegalArgumentException("days count from 1");
        LedgerFacts now = await(gateway.facts(minHeight, patience));
        if (day >= now.day()) {
            throw new AbsentException(
                    "day_not_closed", "day " + day + " is not closed; the open day is " + now.day(), now.height());
        }
        int lineage = feed().lineage();
        book.prepare(lineage, patience);
        return new Closed(day, now, lineage);
    }

    private void requireOwn(@Nullable AccountId only) {
        if (only != null && only.bank() != gateway.bank())
            throw new IllegalArgumentException("the account belongs to another bank");
    }

    private static Day boundsOf(Totals totals, Closed closed) {
        return totals.positions(closed.now.height()).day();
    }

    private static Day upTo(LedgerFacts now, long firstHeight) {
        return new Day(now.day(), firstHeight, now.height(), now.height());
    }

    @FunctionalInterface
    private interface Source {
        /// Gives each account's entries in the ledger's order. Null if it does not have them all.
        @Nullable
        Day fill(Consumer<FeedEntry> sink) throws IOException;
    }

    /// From the first source that has it all.
    private Statement sorted(LedgerFacts now, int lineage, @Nullable AccountId only, Source... sources)
            throws IOException {
        for (Source source : sources) {
            var sorter = new EntrySorter(folder, EntrySorter.RUN_ENTRIES);
            try {
                Day day = source.fill(entry -> {
                    onEntry.run();
                    if (entry.event().movesMoney()
                            && (only == null || entry.account().equals(only))) sorter.add(entry);
                });
                if (day != null) return statementOf(sorter, day, now, lineage, only);
            } catch (IOException | RuntimeException e) {
                sorter.close();
                throw e;
            }
            sorter.close();
        }
        throw new IllegalStateException("the feed is the last source, and has every day");
    }

    private Statement statementOf(EntrySorter sorter, Day day, LedgerFacts now, int lineage, @Nullable AccountId only) {
        sorter.finish();
        boolean isClosed = day.number() < now.day();
        String name = (isClosed ? Long.toString(day.number()) : day.firstHeight() + "-" + day.lastHeight()) + "/"
                + gateway.bank() + (only == null ? "" : "/" + only.number());
        Statement.Content content =
                only != null && sorter.isEmpty() ? unmoved(only, day, isClosed, lineage) : sorter::accept;
        var ceremonies = new Lineage(await(gateway.epochs(patience)).restarts().stream()
                .limit(lineage)
                .toList());
        return new Statement(
                day,
                name,
                Instant.ofEpochMilli(now.timeMillis()),
                lineage,
                ceremonies.lastToReplace(day.lastHeight()),
                sorter,
                content);
    }

    private @Nullable Day indexed(Day day, int lineage, @Nullable AccountId only, Consumer<FeedEntry> sink) {
        for (FeedEntry last = null; ; ) {
            FeedEntry after = last;
            List<FeedEntry> entries = book.use(
                    lineage,
                    index -> index.startOfKept(day.number(), day.lastHeight()) == 0
                            ? null
                            : index.next(day.number(), gateway.bank(), only, after, ENTRIES_AT_ONCE));
            if (entries == null) return null;
            for (FeedEntry entry : entries) {
                if (entry.height() <= day.lastHeight()) sink.accept(entry);
            }
            if (entries.size() < ENTRIES_AT_ONCE) return day;
            last = entries.getLast();
        }
    }

    private Day read(Day stretch, Consumer<FeedEntry> sink) {
        var _ = feed().find(stretch.firstHeight(), stretch.lastHeight(), entry -> {
            sink.accept(entry);
            return false;
        });
        return stretch;
    }

    /// Passes on the day's debits and credits from the feed, in the ledger's order. The book gets their totals.
    private Totals read(Closed closed, Consumer<FeedEntry> postings) throws IOException {
        var bounds = new DayBounds(feed(), folder);
        Totals kept = book.use(closed.lineage, index -> index.closed(closed.day));
        var totals = new Totals(closed.day, kept != null ? kept.firstHeight() : bounds.startOf(closed.day, closed.now));
        FeedEntry end = bounds.nextEnd(totals.firstHeight(), closed.now.height(), postings.andThen(totals::add));
        if (end == null || end.amount() != closed.day) {
            throw new AbsentException("unknown_day", "the bank joined after day " + closed.day, closed.now.height());
        }
        totals.reach(end.height());
        if (kept == null) {
            var _ = book.use(closed.lineage, index -> {
                index.keep(totals);
                return totals;
            });
        }
        return totals;
    }

    /// An account with no entry in a day had the balance that its next entry starts from, or else the one it has now.
    private Statement.Content unmoved(AccountId account, Day day, boolean isClosed, int lineage) {
        BalanceProof now = await(gateway.withOwnFloor().balance(account, day.asOf(), patience));
        AccountState state = now.state()
                .orElseThrow(() -> new AbsentException("unknown_account", "there is no such account", now.height()));
        Later later = book.use(lineage, index -> {
            // Before the search, since the index grows meanwhile.
            long nextHeight = index.nextHeight();
            return isClosed && index.hasEntriesOf(day.number())
                    ? new Later(index.find(account, day.number() + 1, Long.MAX_VALUE, _ -> true), nextHeight)
                    : null;
        });
        FeedEntry next = later != null && later.next != null
                ? later.next
                : feed().find(
                                later != null ? later.nextHeight : day.lastHeight() + 1,
                                now.height(),
                                entry -> entry.event().movesMoney()
                                        && entry.account().equals(account));
        long balance = next == null ? state.balance() : next.balance() - next.change();
        return visitor -> {
            visitor.begin(account, balance, balance);
            visitor.end(account, balance);
        };
    }

    private ProvenFeed feed() {
        return new ProvenFeed(gateway, patience);
    }

    /// The same through its gateway [with the caller's own floor][Gateway#withOwnFloor], or without.
    public BusinessDays through(Gateway same) {
        return new BusinessDays(same, book, folder, minHeight, patience, onEntry);
    }

    public BusinessDays tellingOfEachEntry(Runnable listener) {
        return new BusinessDays(gateway, book, folder, minHeight, patience, listener);
    }
}
