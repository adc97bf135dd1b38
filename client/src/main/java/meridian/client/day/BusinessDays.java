package meridian.client.day;

import static java.util.Objects.requireNonNull;
import static meridian.client.day.ProvenFeed.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import meridian.client.LedgerFacts;
import meridian.client.core.Gateway;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Reads one bank's closed days, from the [DayBook] if it has them and otherwise from the feed. Every method throws
/// [AbsentException] for a day that is not closed, and [meridian.client.UnavailableException] if any one page of the
/// feed cannot be proven within `patience`.
///
/// @param folder for temporary files, and for where the days ended
/// @param minHeight the answer holds at this height or a later one
public record BusinessDays(Gateway gateway, DayBook book, Path folder, long minHeight, Duration patience) {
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
        if (only != null && only.bank() != gateway.bank()) {
            throw new IllegalArgumentException("the account belongs to another bank");
        }
        Closed closed = requireClosed(day);
        Statement indexed = only == null ? null : fromIndex(closed, only);
        return indexed != null ? indexed : fromFeed(closed, only);
    }

    public NetPositions netPositions(long day) throws IOException {
        Closed closed = requireClosed(day);
        book.awaitEndOf(day, patience);
        Totals kept = book.use(closed.lineage, index -> index.closed(day));
        return (kept != null ? kept : read(closed, _ -> {})).positions(closed.now.height());
    }

    /// Ledger time in the day's last block. It is proven through the vote that closed the day, so it is
    /// unavailable for a day that a change of the roster closed in a block with no operation.
    public Instant timeOfClose(Day day) {
        var receipt = await(gateway.receiptAt(day.lastHeight(), 0, patience));
        return Instant.ofEpochMilli(receipt.anchor().commit().timeMillis());
    }

    private Closed requireClosed(long day) {
        if (day < 1) throw new IllegalArgumentException("days count from 1");
        book.start();
        LedgerFacts now = await(gateway.facts(minHeight, patience));
        if (day >= now.day()) {
            throw new AbsentException(
                    "day_not_closed", "day " + day + " is not closed; the open day is " + now.day(), now.height());
        }
        int lineage = feed().lineage();
        book.prepare(lineage);
        return new Closed(day, now, lineage);
    }

    private @Nullable Statement fromIndex(Closed closed, AccountId account) throws IOException {
        book.awaitEndOf(closed.day, patience);
        return sorted(
                closed,
                account,
                sorter -> book.use(closed.lineage, index -> {
                    if (!index.hasEntriesOf(closed.day)) return null;
                    var _ = index.find(account, closed.day, closed.day, entry -> {
                        sorter.add(entry);
                        return false;
                    });
                    return index.closed(closed.day);
                }));
    }

    private Statement fromFeed(Closed closed, @Nullable AccountId only) throws IOException {
        return requireNonNull(sorted(
                closed,
                only,
                sorter -> read(closed, entry -> {
                    if (only == null || entry.account().equals(only)) sorter.add(entry);
                })));
    }

    @FunctionalInterface
    private interface Source {
        /// Null if it does not have the day.
        @Nullable
        Totals fill(EntrySorter sorter) throws IOException;
    }

    private @Nullable Statement sorted(Closed closed, @Nullable AccountId only, Source source) throws IOException {
        var sorter = new EntrySorter(folder, EntrySorter.RUN_ENTRIES);
        try {
            Totals totals = source.fill(sorter);
            if (totals == null) {
                sorter.close();
                return null;
            }
            sorter.finish();
            Day day = totals.positions(closed.now.height()).day();
            String name = closed.day + "/" + gateway.bank();
            if (only == null) return new Statement(day, name, sorter, sorter::accept);
            Statement.Content content = sorter.isEmpty() ? unmoved(only, day, closed.lineage) : sorter::accept;
            return new Statement(day, name + "/" + only.number(), sorter, content);
        } catch (IOException | RuntimeException e) {
            sorter.close();
            throw e;
        }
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
    private Statement.Content unmoved(AccountId account, Day day, int lineage) {
        BalanceProof now = await(gateway.withOwnFloor().balance(account, day.asOf(), patience));
        AccountState state = now.state()
                .orElseThrow(() -> new AbsentException("unknown_account", "there is no such account", now.height()));
        Later later = book.use(
                lineage,
                index -> index.hasEntriesOf(day.number())
                        ? new Later(
                                index.find(account, day.number() + 1, Long.MAX_VALUE, _ -> true), index.nextHeight())
                        : null);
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
        return new BusinessDays(same, book, folder, minHeight, patience);
    }
}
