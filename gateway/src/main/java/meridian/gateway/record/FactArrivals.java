package meridian.gateway.record;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.mirror.Place;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Numbers the batches of facts as they come to this store, so that the [RowWriter] has one position in them. The
/// shelf's thread only lists their places, and leaves the rest to the writer's.
final class FactArrivals {
    /// Beyond this the writer reads the facts from the shelf again.
    private static final long MOST_BYTES = 8 << 20;
    private static final int MOST_PLACE_BYTES = 64;

    record Batch(long number, List<FactShelf.Shelved> facts) {}

    private record Waiting(Tables opening, Batch batch, long bytes) {}

    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long waitingBytes;
    /// Of the last batch that has been written.
    private @Nullable Tables lastOpening;

    private long lastNumber;
    private @Nullable Tables opening;
    private long nextNumber;
    private final List<Waiting> unwritten = new ArrayList<>();

    /// On the shelf's thread.
    void take(List<FactShelf.Shelved> facts, Tables tables, TableChanges views) {
        if (!tables.equals(opening)) {
            unwritten.clear();
            nextNumber = 0;
            tables.scanBack(Table.PAYMENT_LOG, keyOf(Long.MAX_VALUE), (key, _) -> {
                if (key[0] == RecordTables.ARRIVALS) nextNumber = RecordTables.numberIn(key) + 1;
                return false;
            });
            opening = tables;
        }
        var places = new Writer(Integer.BYTES + facts.size() * (Integer.BYTES + Place.BYTES)).u32(facts.size());
        long bytes = 0;
        for (FactShelf.Shelved each : facts) {
            places.put(each.place());
            bytes += each.fact().length;
        }
        views.put(Table.PAYMENT_LOG, keyOf(nextNumber), places.finish());
        unwritten.add(new Waiting(tables, new Batch(nextNumber++, facts), bytes));
    }

    /// On the shelf's thread, once what it has taken is written.
    synchronized void taken() {
        for (Waiting each : unwritten) {
            waiting.add(each);
            waitingBytes += each.bytes;
            lastOpening = each.opening;
            lastNumber = each.batch.number;
        }
        unwritten.clear();
        while (waitingBytes > MOST_BYTES) waitingBytes -= waiting.remove().bytes;
    }

    /// Null until it has come.
    @Nullable
    Batch next(long number, Tables tables, FactShelf shelf) {
        Batch atHand = takeWaiting(number, tables);
        if (atHand != null || isStillToCome(number, tables)) return atHand;
        byte[] listed = tables.get(Table.PAYMENT_LOG, keyOf(number));
        if (listed == null) return null;
        var facts = new ArrayList<FactShelf.Shelved>();
        for (byte[] place :
                Reader.decode(listed, in -> in.list(in.remaining(), each -> each.bytes(MOST_PLACE_BYTES)))) {
            byte[] fact = shelf.read(new Bytes(place));
            if (fact != null) facts.add(new FactShelf.Shelved(new Bytes(place), fact));
        }
        return new Batch(number, facts);
    }

    /// Spares each of the writer's steps a look into the store.
    private synchronized boolean isStillToCome(long number, Tables tables) {
        return number > lastNumber && tables.equals(lastOpening);
    }

    private synchronized @Nullable Batch takeWaiting(long number, Tables tables) {
        while (!waiting.isEmpty()) {
            Waiting first = waiting.element();
            boolean isOwn = first.opening.equals(tables);
            if (isOwn && first.batch.number > number) return null;
            waitingBytes -= waiting.remove().bytes;
            if (isOwn && first.batch.number == number) return first.batch;
        }
        return null;
    }

    /// The last one that has been read stays, since the next number follows from it.
    static void forget(long fromNumber, long toNumber, TableChanges changes) {
        for (long number = Math.max(0, fromNumber - 1); number < toNumber - 1; number++)
            changes.delete(Table.PAYMENT_LOG, keyOf(number));
    }

    private static byte[] keyOf(long number) {
        return RecordTables.keyOf(RecordTables.ARRIVALS, number);
    }
}
