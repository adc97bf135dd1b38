package meridian.gateway.store;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.UnavailableException;
import meridian.client.table.Tables;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The [Spool] in a bank's store. It outlasts the lives of the exchange. A failing disk is logged, and its callers try
/// again. Its state belongs to the store's loop.
public final class StoredSpool implements Spool {
    private static final System.Logger LOG = System.getLogger(StoredSpool.class.getName());
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    /// For so long after a failure it refuses without a try, since each try opens the store.
    private static final long REFUSING_NANOS = 20_000_000;

    private final Loop loop;
    private final Tables.Source source;
    private final long owner;
    private final StoreUpkeep upkeep;
    private final List<Consumer<List<Item>>> listeners = new ArrayList<>();

    /// Those that have run out and could not be given to the operator. They stay for the next life.
    private final Set<Item> spared = new HashSet<>();

    private boolean isFailing;
    private long failedNanos;

    public StoredSpool(Loop loop, Tables.Source source, long owner, StoreUpkeep upkeep) {
        this.loop = loop;
        this.source = source;
        this.owner = owner;
        this.upkeep = upkeep;
    }

    @Override
    public void list(Consumer<List<Item>> then) {
        loop.post(() -> {
            listeners.add(then);
            listFor(then);
        });
    }

    /// Messages have come into the store by another way.
    public void listAgain() {
        loop.post(() -> List.copyOf(listeners).forEach(this::listFor));
    }

    /// A life has ended.
    public void forgetListeners() {
        loop.post(() -> {
            listeners.clear();
            spared.clear();
        });
    }

    @Override
    public void read(Item item, Consumer<byte @Nullable []> then) {
        loop.post(() -> then.accept(attempt(rows -> orNone(rows.letterOf(item)))));
    }

    @Override
    public CompletableFuture<Boolean> put(Item item, byte[] letter) {
        return onLoop(rows -> {
            rows.put(item, letter);
            upkeep.keptChanged();
            return rows.tables().sync();
        });
    }

    @Override
    public CompletableFuture<Boolean> shelve(Item item) {
        return onLoop(rows -> rows.letterOf(item) == null ? completedFuture(false) : upkeep.backUpLetters());
    }

    @Override
    public void remove(Item item) {
        change(rows -> {
            if (!spared.contains(item)) rows.end(item, loop.wallMillis());
            upkeep.letterEnded();
        });
    }

    @Override
    public void discard(Item item) {
        change(rows -> upkeep.discardLetter(() -> rows.discard(item)));
    }

    @Override
    public void setAside(Item item) {
        loop.post(() -> spared.add(item));
        change(rows -> {
            try {
                upkeep.setAside(item, orNone(rows.letterOf(item)));
                spared.remove(item);
            } catch (IOException e) {
                LOG.log(Level.ERROR, "cannot set the message " + item.ref() + " aside: " + e);
            }
        });
    }

    @Override
    public boolean isSharedWith(int bank) {
        return upkeep.isSharedWith(bank);
    }

    @Override
    public long disk() {
        return upkeep.name();
    }

    @Override
    public boolean mayBeOn(long disk) {
        return upkeep.mayBe(disk);
    }

    StoreUpkeep upkeep() {
        return upkeep;
    }

    /// Of the store's present opening. Any thread may ask, and may have to wait for the disk.
    public KeptRows rows() {
        return new KeptRows(source.open(), owner);
    }

    /// Completes with false if the store fails.
    CompletableFuture<Boolean> onLoop(Function<KeptRows, CompletableFuture<Boolean>> step) {
        return completedFuture(step)
                .thenComposeAsync(own -> requireNonNullElse(attempt(own), completedFuture(false)), loop::post);
    }

    private void change(Consumer<KeptRows> change) {
        var _ = onLoop(rows -> {
            change.accept(rows);
            return completedFuture(true);
        });
    }

    private void listFor(Consumer<List<Item>> listener) {
        if (!listeners.contains(listener)) return;
        List<Item> items = attempt(KeptRows::items);
        if (items != null) listener.accept(items);
        else loop.after(PAUSE_AFTER_FAILURE, () -> listFor(listener));
    }

    private <T> @Nullable T attempt(Function<KeptRows, T> step) {
        if (isFailing && loop.nanoTime() - failedNanos < REFUSING_NANOS) return null;
        try {
            T result = step.apply(rows());
            isFailing = false;
            return result;
        } catch (UnavailableException e) {
            if (!isFailing) LOG.log(Level.ERROR, "cannot use the waiting messages: " + e.getMessage());
            isFailing = true;
            failedNanos = loop.nanoTime();
            return null;
        }
    }

    private static byte[] orNone(byte @Nullable [] letter) {
        return letter == null ? new byte[0] : letter;
    }
}
