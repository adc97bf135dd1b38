package meridian.client.hold;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import meridian.client.Feed;
import meridian.client.UnavailableException;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader;
import meridian.client.view.FeedView;
import org.jspecify.annotations.Nullable;

/// The [HoldIndex] at its place in the store. It asks for no page itself, and has a seat only from its first use. Any
/// thread may call [#find] and [#add], which fail with an [UnavailableException].
final class HoldView implements FeedView {
    /// @param highestMissing the highest height that the index lacks, or 0
    record Finding(@Nullable HoldFate fate, long highestMissing, long startOfGap) {}

    private final FeedReader reader;
    private FeedReader.@Nullable Seat seat;
    private @Nullable HoldIndex index;

    HoldView(FeedReader reader) {
        this.reader = reader;
    }

    CompletableFuture<Finding> find(int lineage, int payerBank, UUID id, long asOf) {
        return use(lineage, (holds, _) -> {
            long missing = holds.heightsRead().highestMissing(asOf);
            return new Finding(
                    holds.find(payerBank, id, asOf),
                    missing,
                    holds.heightsRead().startOfGap(missing));
        });
    }

    CompletableFuture<Feed> add(int lineage, long fromHeight, Feed page) {
        if (page.restarts() != lineage) return CompletableFuture.failedFuture(restarted());
        return use(lineage, (holds, tables) -> {
            tables.write(holds.add(page.entries(), fromHeight, page.throughHeight(), new TableChanges()));
            return page;
        });
    }

    private <T> CompletableFuture<T> use(int lineage, BiFunction<HoldIndex, Tables, T> use) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        FeedReader.Seat own = seatFor(lineage);
                        return use.apply(requireNonNull(index), own.tables());
                    } catch (RuntimeException e) {
                        if (seat != null) seat.fail(e);
                        throw e;
                    }
                },
                reader.loop()::post);
    }

    private FeedReader.Seat seatFor(int lineage) {
        if (seat != null
                && (seat.restarts() < lineage
                        || !seat.tables().equals(reader.source().open()))) seat.fail(restarted());
        if (seat == null) {
            seat = reader.join(this);
            if (seat.isNew()) seat.tables().drop(Table.HOLDS);
            index = new HoldIndex(seat.tables());
            seat.listen();
        }
        if (seat.restarts() != lineage) throw restarted();
        return seat;
    }

    private static UnavailableException restarted() {
        return new UnavailableException("the ledger has been restarted; ask again");
    }

    @Override
    public String name() {
        return "holds";
    }

    @Override
    public Duration pace() {
        return Duration.ZERO;
    }

    @Override
    public boolean rewind(Tables tables, long height) {
        tables.drop(Table.HOLDS);
        return false;
    }

    @Override
    public CompletableFuture<Taker> prepare(Stretch page) {
        return completedFuture(changes -> {
            requireNonNull(index).add(page.entries(), page.fromHeight(), page.throughHeight(), changes);
            return () -> {};
        });
    }

    @Override
    public void unseated(RuntimeException cause) {
        seat = null;
        index = null;
    }
}
