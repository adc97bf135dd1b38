package meridian.gateway.queue;

import java.util.List;
import java.util.function.Consumer;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.limit.Spenders;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.mirror.MirrorRow;
import meridian.gateway.mirror.Shelf;
import meridian.gateway.mirror.ShelfFollower;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// What a bank's [PaymentQueue] has that outlasts the lives of its exchange: its rows, their view and its loop.
public final class QueueStore {
    /// How many payments may wait at one bank. They take about 1 GB of its disk.
    public static final int CAPACITY = 1_000_000;

    final Loop loop;
    final Mirror mirror;
    final Spenders spenders;
    final int capacity;
    final DatedIds dated = new DatedIds();
    private final Tables.Source store;
    private volatile Consumer<List<QueueEntry>> listener = _ -> {};
    private volatile QueueSize size = QueueSize.EMPTY;

    /// Follows the mirror, so make it before that starts.
    ///
    /// @param loop its own, which may wait for the disk
    public QueueStore(Loop loop, Tables.Source store, Mirror mirror, Spenders spenders, int capacity) {
        this.loop = loop;
        this.store = store;
        this.mirror = mirror;
        this.spenders = spenders;
        this.capacity = capacity;
        mirror.follow(Shelf.QUEUE, new Indexer());
    }

    public Mirror mirror() {
        return mirror;
    }

    /// As of about a second ago. Any thread may ask.
    public QueueSize size() {
        return size;
    }

    void measured(QueueSize now) {
        size = now;
    }

    /// In place of any earlier one. It is called on the mirror's loop.
    void onArrival(Consumer<List<QueueEntry>> next) {
        listener = next;
    }

    OpenRows rows() {
        return new OpenRows(store.open());
    }

    /// Null if damage has taken it, until a twin or a backup gives it back.
    @Nullable
    QueuedText textOf(QueueEntry entry) {
        byte[] row = mirror.read(entry.place());
        return row == null ? null : Reader.decode(row, QueuedText::read);
    }

    private final class Indexer implements ShelfFollower {
        private List<QueueEntry> added = List.of();

        @Override
        public void take(List<MirrorRow> rows, Tables tables, TableChanges views) {
            List<QueueEntry> entries = rows.stream()
                    .map(row -> new QueueEntry(QueueTerms.read(new Reader(row.bytes())), row.place()))
                    .toList();
            added = new OpenRows(tables).add(entries, views);
        }

        @Override
        public void taken() {
            for (QueueEntry each : added) {
                if (each.terms().isOnlyDated()) dated.add(each.terms().id());
            }
            listener.accept(added);
            added = List.of();
        }
    }
}
