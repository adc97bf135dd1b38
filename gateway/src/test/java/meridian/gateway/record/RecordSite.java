package meridian.gateway.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.UnavailableException;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// One gateway's record on a real store. The test brings it its facts and its feed, and has its clock.
final class RecordSite implements FactShelf, AutoCloseable {
    static final long LIFE_DAYS = 3;

    /// What the gateways of one bank share.
    static final class World {
        /// Every fact that was ever put. Its position is its place.
        final List<byte[]> facts = new ArrayList<>();
        final List<FeedEntry> feed = new ArrayList<>();
        Rewinds rewinds = new Rewinds(List.of());
        long nowMs = 20_000 * RowKey.DAY_MS;
        long height = 1;
    }

    /// It has these, and has yet to take the next.
    final List<Integer> taken = new ArrayList<>();
    final List<Integer> untaken = new ArrayList<>();
    private final World world;
    private final int place;
    private TableFolder folder;
    private FactArrivals arrivals = new FactArrivals();
    PaymentLog log;
    RowWriter writer;
    boolean hasAllFacts = true;
    boolean isFull;

    RecordSite(World world, Path path, int place) {
        this.world = world;
        this.place = place;
        folder = new TableFolder(path);
        log = new PaymentLog(this, place, LIFE_DAYS, () -> world.nowMs);
        writer = open();
    }

    private RowWriter open() {
        return new RowWriter(
                new RecordTables(folder.open(), this), world.rewinds, log::textCame, world.nowMs, LIFE_DAYS);
    }

    /// Loses all that is in memory.
    void restart() {
        folder.close();
        folder = new TableFolder(folder.path());
        arrivals = new FactArrivals();
        world.nowMs++;
        log = new PaymentLog(this, place, LIFE_DAYS, () -> world.nowMs);
        writer = open();
    }

    /// Loses its views too, and then gets its facts again.
    void loseViews() throws IOException {
        folder.close();
        DurableFiles.deleteTree(folder.path());
        untaken.addAll(taken);
        taken.clear();
        restart();
    }

    /// Has these facts of its twin come.
    void learn(int fact) {
        if (!taken.contains(fact) && !untaken.contains(fact)) untaken.add(fact);
    }

    void takeFacts() {
        if (!untaken.isEmpty()) {
            var views = new TableChanges();
            List<Shelved> facts = untaken.stream()
                    .map(at -> new Shelved(new Bytes(new Writer().u32(at).toBytes()), world.facts.get(at)))
                    .toList();
            arrivals.take(facts, folder.open(), views);
            folder.open().write(views);
            arrivals.taken();
            taken.addAll(untaken);
            untaken.clear();
        }
        for (FactArrivals.Batch batch; (batch = arrivals.next(writer.nextArrival(), folder.open(), this)) != null; )
            writer.take(batch, world.nowMs);
        writer.commit(world.nowMs);
    }

    void takeFeed() {
        long from = writer.nextHeight();
        writer.take(world.feed.stream().filter(entry -> entry.height() >= from).toList(), world.height);
        world.height++;
        writer.trim(world.nowMs, LIFE_DAYS);
        writer.commit(world.nowMs);
    }

    void catchUp() {
        takeFacts();
        takeFeed();
        takeFacts();
    }

    RecordSearch.Found search(PaymentQuery query) {
        return new RecordSearch(writer.snapshot(), query)
                .run(new SearchStart(writer.nextHeight() - 1, world.nowMs, world.nowMs));
    }

    OutcomePage outcomes(@Nullable String cursor, int limit) {
        var reach = new OutcomeReading.Reach(writer.firstMs(), writer.nextHeight() - 1, world.nowMs, true, hasAllFacts);
        OutcomePage page = new OutcomeReading(writer.record, world.rewinds, reach, 7, world.nowMs).after(cursor, limit);
        var _ = log.textsOwed(page.awaitingTexts());
        return page;
    }

    Set<Table> tables() {
        return folder.open().all();
    }

    @Override
    public void put(long keepUntilMs, byte[] fact) {
        untaken.add(world.facts.size());
        world.facts.add(fact);
    }

    @Override
    public CompletableFuture<?> flush() {
        return isFull ? CompletableFuture.failedFuture(new UnavailableException("full")) : completedFuture(true);
    }

    @Override
    public CompletableFuture<Boolean> putTwice(long keepUntilMs, List<byte[]> facts) {
        facts.forEach(fact -> put(keepUntilMs, fact));
        return flush().thenApply(_ -> true);
    }

    @Override
    public byte[] read(Bytes at) {
        return world.facts.get(new Reader(at.array()).u32());
    }

    @Override
    public boolean isWhole() {
        return true;
    }

    @Override
    public void close() {
        folder.close();
    }
}
