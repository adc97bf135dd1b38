package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.UnsealedFile.Paid;
import meridian.gateway.json.Orders;
import org.jspecify.annotations.Nullable;

/// The transfers that release 1.0.0 paid for one bank under derived ids. It stored neither identifiers nor places, so
/// those of a message are found by trying all its [Places]: see `journal/bug-unsealed-twins.md`.
public final class UnsealedTransfers {
    /// Of a ledger that a later release founded.
    public static final UnsealedTransfers NONE = new UnsealedTransfers(null, _ -> {});

    /// More than a request can hold.
    static final int MOST_FOUND = Orders.MAX_ELEMENTS + 1;

    private static final System.Logger LOG = System.getLogger(UnsealedTransfers.class.getName());
    private static final String NAME = "unsealed";
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(10);
    private static final int MOST_WAITING = 256;
    private static final Settlement UNREAD = Settlement.uncertified(
            Status.PENDING,
            "searching: the blocks of 1.0.0 are not yet read; if no archive has them a new payment needs a UETR");

    /// Searches and the transfers that they found, together. It covers all that `submit` has under way.
    private static final int MOST_REMEMBERED = 1 << 16;

    /// A bank has one search here at a time, so the banks of a process take turns.
    private static final Executor SEARCHERS = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
            Thread.ofPlatform().name("twin-search-", 1).daemon().factory());

    private static final ThreadLocal<Places> PLACES = ThreadLocal.withInitial(Places::new);

    private final @Nullable UnsealedFile file;
    private final UnsealedFile.Source source;

    /// Incomplete until the file is whole.
    private volatile CompletableFuture<UnsealedFilter> filter = completedFuture(new UnsealedFilter(0));

    // Guarded by this. The key is the first id of the identifiers.
    private final Map<UUID, CompletableFuture<List<Paid>>> waiting = new HashMap<>();
    private final SequencedMap<UUID, List<Paid>> remembered = new LinkedHashMap<>();
    private int rememberedCount;
    private CompletableFuture<?> lastSearch = CompletableFuture.allOf();

    private UnsealedTransfers(@Nullable UnsealedFile file, UnsealedFile.Source source) {
        this.file = file;
        this.source = source;
    }

    /// Returns at once. Unless the bank's data folder has them, they are read from the ledger in the background.
    public static UnsealedTransfers in(Path folder, Gateway gateway) {
        if (gateway.genesis().rulesVersion() > 1) return NONE;
        var file = new UnsealedFile(folder.resolve(NAME), gateway.genesis().hash(), gateway.bank());
        return in(file, new UnsealedFeed(gateway));
    }

    static UnsealedTransfers in(UnsealedFile file, UnsealedFile.Source source) {
        var transfers = new UnsealedTransfers(file, source);
        transfers.loadSoon();
        return transfers;
    }

    /// False if none of them can be this instruction's. It never waits.
    boolean mayInclude(Instruction sent) {
        if (sent.obstacle() != null
                || !Ids.mayBeDerived(sent.id())
                || sent.variants().hasUetr()) return false;
        CompletableFuture<UnsealedFilter> present = filter;
        return !present.isDone() || present.resultNow().mayHold(sent);
    }

    /// Says so if a search cannot begin.
    Settlement explained(Settlement settlement) {
        return settlement.equals(Twins.SEARCHING) && !filter.isDone() ? UNREAD : settlement;
    }

    /// Waits until [#mayInclude] knows them all.
    boolean areKnownWithin(Duration patience) {
        return await(filter, patience) != null;
    }

    /// Waits for those with these identifiers, up to [#MOST_FOUND]. If it returns null, the search goes on for a later
    /// call.
    @Nullable
    List<Paid> under(String identifiers, Duration patience) {
        return await(search(identifiers), patience);
    }

    private synchronized CompletableFuture<List<Paid>> search(String identifiers) {
        UUID key = Ids.derived(identifiers, 1);
        List<Paid> known = remembered.get(key);
        if (known != null) return completedFuture(known);
        CompletableFuture<List<Paid>> search = waiting.get(key);
        if (search != null) return search;
        if (waiting.size() == MOST_WAITING)
            return CompletableFuture.failedFuture(new UnavailableException("too many searches"));
        search = lastSearch.handleAsync((_, _) -> findAndRemember(key, identifiers), SEARCHERS);
        waiting.put(key, search);
        lastSearch = search;
        return search;
    }

    private List<Paid> findAndRemember(UUID key, String identifiers) {
        List<Paid> found = null;
        try {
            found = find(identifiers);
            return found;
        } finally {
            finished(key, found);
        }
    }

    private synchronized void finished(UUID key, @Nullable List<Paid> found) {
        waiting.remove(key);
        if (found == null) return;
        remembered.put(key, found);
        rememberedCount += 1 + found.size();
        while (rememberedCount > MOST_REMEMBERED)
            rememberedCount -= 1 + remembered.pollFirstEntry().getValue().size();
    }

    private List<Paid> find(String identifiers) {
        var found = new ArrayList<Paid>();
        // A spacing wins the tidy id even if a later twin has been paid behind it.
        Stream.of(identifiers, Spacings.tidied(identifiers)).distinct().forEach(spacing -> find(spacing, found));
        return List.copyOf(found);
    }

    private void find(String identifiers, List<Paid> found) {
        Places places = PLACES.get();
        places.fill(identifiers);
        try {
            requireNonNull(file).read(paid -> {
                if (found.size() < MOST_FOUND && places.contains(paid.id())) found.add(paid);
            });
        } catch (IOException e) {
            loadSoon();
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void loadSoon() {
        if (!filter.isDone()) return;
        var loading = new CompletableFuture<UnsealedFilter>();
        filter = loading;
        Thread.ofPlatform().name(NAME).daemon().start(() -> {
            try {
                loading.complete(load(requireNonNull(file)));
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private UnsealedFilter load(UnsealedFile file) throws InterruptedException {
        for (boolean isFirst = true; ; isFirst = false) {
            try {
                if (!isFirst) {
                    file.write(source);
                    LOG.log(Level.INFO, file.path() + " lists what release 1.0.0 paid with no UETR: " + file.count());
                }
                var loaded = new UnsealedFilter(file.count());
                file.read(loaded::add);
                return loaded;
            } catch (IOException e) {
                if (isFirst) continue;
                LOG.log(
                        Level.ERROR,
                        "no transaction without a UETR is paid until " + file.path() + " is written: " + e);
                Thread.sleep(AFTER_A_FAILURE);
            }
        }
    }

    private static <T> @Nullable T await(CompletableFuture<T> future, Duration patience) {
        try {
            return future.get(patience.toNanos(), NANOSECONDS);
        } catch (ExecutionException | TimeoutException _) {
            return null;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return null;
        }
    }
}
