package meridian.client.day;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.UUID;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;

/// Regroups entries from the ledger's order into accounts, in bounded memory: sorted runs go to a file, and are merged
/// as they are read.
final class EntrySorter implements Closeable {
    /// About 12 MB of heap.
    static final int RUN_ENTRIES = 1 << 16;

    /// Shared by the runs' read buffers.
    private static final int MERGE_BYTES = 8 << 20;

    private final Path folder;
    private final FileChannel file;
    private final int runEntries;
    private final List<FeedEntry> unsorted = new ArrayList<>();
    private final List<Run> runs = new ArrayList<>();

    EntrySorter(Path folder, int runEntries) throws IOException {
        this.folder = folder;
        this.file = newTemporaryFile();
        this.runEntries = runEntries;
    }

    /// On POSIX the file loses its name at once, so not even a crash leaves it behind.
    FileChannel newTemporaryFile() throws IOException {
        return FileChannel.open(folder.resolve(UUID.randomUUID() + ".sort"), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    }

    void add(FeedEntry entry) {
        unsorted.add(entry);
        if (unsorted.size() == runEntries) finish();
    }

    /// Writes out the entries that are still in memory.
    void finish() {
        if (unsorted.isEmpty()) return;
        unsorted.sort(Comparator.comparing(FeedEntry::account)); // Stable, so the ledger's order survives.
        try {
            runs.add(Run.append(file, unsorted));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        unsorted.clear();
    }

    boolean isEmpty() {
        return runs.isEmpty() && unsorted.isEmpty();
    }

    void accept(Statement.Visitor visitor) throws IOException {
        var waiting = new PriorityQueue<>(Run.Cursor.ORDER);
        for (Run run : runs) waiting.add(run.open(file, MERGE_BYTES / runs.size()));
        var parts = new ArrayList<Run.Cursor>();
        while (!waiting.isEmpty()) {
            AccountId account = waiting.element().account();
            parts.clear();
            while (!waiting.isEmpty() && waiting.element().account().equals(account)) parts.add(waiting.remove());
            visitAccount(visitor, account, parts);
            for (Run.Cursor part : parts) {
                if (part.nextAccount()) waiting.add(part);
            }
        }
    }

    /// The sum is checked because the entries have been on a disk since they were proven.
    private static void visitAccount(Statement.Visitor visitor, AccountId account, List<Run.Cursor> parts)
            throws IOException {
        long balance = parts.getFirst().opening();
        long closing = parts.getLast().closing();
        visitor.begin(account, balance, closing);
        for (Run.Cursor part : parts) {
            while (part.hasEntry()) {
                FeedEntry entry = part.nextEntry();
                balance += entry.change();
                visitor.entry(entry);
            }
        }
        if (balance != closing) throw new IOException("the entries of " + account + " do not add up");
        visitor.end(account, closing);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
