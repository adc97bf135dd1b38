package meridian.client.day;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Instant;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;

/// A day's debits and credits by account. All of it is proven and waits in a temporary file, so writing it out no
/// longer depends on any node.
public final class Statement implements Closeable {
    /// Hears the accounts in rising order, and each one's entries in the ledger's order. Balances include held money.
    public interface Visitor {
        void begin(AccountId account, long opening, long closing) throws IOException;

        void entry(FeedEntry entry) throws IOException;

        void end(AccountId account, long closing) throws IOException;
    }

    @FunctionalInterface
    interface Content {
        void accept(Visitor visitor) throws IOException;
    }

    private final Day day;
    private final String name;
    private final Instant readAt;
    private final int restarts;
    private final int edition;
    private final EntrySorter entries;
    private final Content content;

    Statement(Day day, String name, Instant readAt, int restarts, int edition, EntrySorter entries, Content content) {
        this.edition = edition;
        this.day = day;
        this.name = name;
        this.readAt = readAt;
        this.restarts = restarts;
        this.entries = entries;
        this.content = content;
    }

    public Day day() {
        return day;
    }

    /// The day's number, the bank's index and, if it is for one account, that account's number. A report
    /// within the day has its first and last height in place of the day's number.
    public String name() {
        return name;
    }

    /// Ledger time when it was asked for. For a report within the day, that is the time of its last height.
    public Instant readAt() {
        return readAt;
    }

    /// How many restart ceremonies the ledger had had. With a height, it is a position in the feed.
    public int restarts() {
        return restarts;
    }

    /// The number of the last ceremony that may have replaced one of its blocks, or 0. With the [#name], it stands
    /// for the contents.
    public int edition() {
        return edition;
    }

    public boolean hasEntries() {
        return !entries.isEmpty();
    }

    /// An empty file beside its own, for what a writer adds to the entries. Closing the file deletes it.
    public FileChannel newTemporaryFile() throws IOException {
        return entries.newTemporaryFile();
    }

    public void accept(Visitor visitor) throws IOException {
        content.accept(visitor);
    }

    @Override
    public void close() throws IOException {
        entries.close();
    }
}
