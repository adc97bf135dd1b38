package meridian.testkit.load.drive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.client.Feed;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.FeedRead;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;
import org.jspecify.annotations.Nullable;

/// Follows some banks' feeds, and keeps only a digest of each for the checker. One thread calls it.
public final class Feeds {
    private static final Duration POLL = Duration.ofMillis(10);

    /// About half a second of a busy ledger.
    private static final int CURRENT_WITHIN_BLOCKS = 100;

    /// Where the reading begins, and its pace.
    ///
    /// @param afterHeight the feeds are read from the block after it
    /// @param startNanos the `System.nanoTime` at which the run starts
    /// @param intervalNanos the least time between a bank's questions, while its feed is current
    public record Terms(long afterHeight, AccountDirectory accounts, long startNanos, long intervalNanos) {}

    private record Page(Feed feed, long arrivedNanos) {}

    private final List<Follower> followers = new ArrayList<>();
    private final Terms terms;
    private final Traffic traffic;
    private final Figures figures;
    private final TransferFields transfer = new TransferFields();
    private long lastHeight = Long.MAX_VALUE;

    public Feeds(Map<Integer, Door> doors, Terms terms, Traffic traffic, Figures figures) {
        this.terms = terms;
        this.traffic = traffic;
        this.figures = figures;
        doors.forEach((bank, door) ->
                followers.add(new Follower(bank, door, terms.intervalNanos * followers.size() / doors.size())));
    }

    /// Takes the pages that have come, and asks for the next.
    public void tend() {
        long nowNanos = System.nanoTime() - terms.startNanos;
        followers.forEach(follower -> follower.tend(nowNanos));
    }

    /// Reads every feed through this height and no further, or until the time is up.
    public List<FeedRead> finish(long height, long patienceNanos) throws InterruptedException {
        lastHeight = height;
        long beganNanos = System.nanoTime();
        while (followers.stream().anyMatch(follower -> follower.throughHeight < height)
                && System.nanoTime() - beganNanos < patienceNanos) {
            Thread.sleep(POLL);
            tend();
        }
        return soFar();
    }

    public List<FeedRead> soFar() {
        return followers.stream().map(Follower::soFar).toList();
    }

    private final class Follower {
        private final int bank;
        private final Door door;
        private @Nullable CompletableFuture<Page> coming;
        private long askAtNanos;
        private long throughHeight = terms.afterHeight;
        private long entries;
        private long digest;
        private long pages;
        private long failedPages;

        Follower(int bank, Door door, long firstAskNanos) {
            this.bank = bank;
            this.door = door;
            askAtNanos = firstAskNanos;
        }

        void tend(long nowNanos) {
            if (coming != null) {
                if (!coming.isDone()) return;
                if (coming.isCompletedExceptionally()) failedPages++;
                else take(coming.resultNow());
                coming = null;
            }
            if (throughHeight >= lastHeight || nowNanos < askAtNanos || !door.isFree()) return;
            askAtNanos = nowNanos + terms.intervalNanos;
            coming = door.feed(throughHeight + 1)
                    .thenApply(feed -> new Page(feed, System.nanoTime() - terms.startNanos));
        }

        private void take(Page page) {
            pages++;
            throughHeight = Math.min(page.feed.throughHeight(), lastHeight);
            if (page.feed.asOf() - throughHeight > CURRENT_WITHIN_BLOCKS) askAtNanos = 0;
            for (FeedEntry entry : page.feed.entries()) {
                if (entry.event() == FeedEntry.Event.TRANSFER && entry.height() <= lastHeight)
                    take(entry, page.arrivedNanos);
            }
        }

        private void take(FeedEntry entry, long arrivedNanos) {
            transfer.idHigh = entry.id().getMostSignificantBits();
            transfer.idLow = entry.id().getLeastSignificantBits();
            transfer.from = (entry.payee() ? entry.counterparty() : entry.account()).key();
            transfer.to = (entry.payee() ? entry.account() : entry.counterparty()).key();
            transfer.amount = entry.amount();
            long balance =
                    terms.accounts.slotOf(entry.account().key()) < 0 ? FeedRead.UNKNOWN_BALANCE : entry.balance();
            entries++;
            digest = FeedRead.fold(digest, entry.height(), entry.index(), transfer, entry.payee(), balance);
            int payer = AccountId.bankOf(transfer.from);
            int sequence = entry.payee() ? traffic.sequenceOf(payer, transfer.idHigh, transfer.idLow) : -1;
            if (sequence >= 0) figures.addCredit(traffic.dueNanos(payer, sequence), arrivedNanos);
        }

        FeedRead soFar() {
            return new FeedRead(bank, throughHeight, entries, digest, pages, failedPages);
        }
    }
}
