package meridian.gateway.record;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.mirror.MirrorRow;
import meridian.gateway.mirror.Place;
import meridian.gateway.mirror.Shelf;
import meridian.gateway.mirror.ShelfFollower;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The facts on the bank's [Mirror].
public record MirroredFacts(Mirror mirror) implements FactShelf {
    private static final Duration SECOND_DISK_PATIENCE = Duration.ofSeconds(2);

    /// Has these arrivals take every fact, be it this gateway's, a twin's or a backup's.
    void feed(FactArrivals arrivals, Runnable onArrival) {
        mirror.follow(Shelf.TEXTS, new ShelfFollower() {
            @Override
            public void take(List<MirrorRow> rows, Tables tables, TableChanges views) {
                var facts = new ArrayList<Shelved>(rows.size());
                for (MirrorRow row : rows)
                    facts.add(new Shelved(
                            new Bytes(new Writer(Place.BYTES).put(row.place()).finish()), row.bytes()));
                arrivals.take(facts, tables, views);
            }

            @Override
            public void taken() {
                arrivals.taken();
                onArrival.run();
            }
        });
    }

    @Override
    public void put(long keepUntilMs, byte[] fact) {
        mirror.put(Shelf.TEXTS, keepUntilMs, fact);
    }

    @Override
    public CompletableFuture<?> flush() {
        return mirror.sync();
    }

    @Override
    public CompletableFuture<Boolean> putTwice(long keepUntilMs, List<byte[]> facts) {
        return mirror.putAll(Shelf.TEXTS, keepUntilMs, facts)
                .thenCompose(places -> mirror.areOnTwoDisks(places, SECOND_DISK_PATIENCE));
    }

    @Override
    public byte @Nullable [] read(Bytes place) {
        return mirror.read(Reader.decode(place.array(), Place::read));
    }

    @Override
    public boolean isWhole() {
        return mirror.isWhole();
    }
}
