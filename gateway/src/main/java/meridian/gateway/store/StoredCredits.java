package meridian.gateway.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.client.view.FeedReader;
import meridian.client.view.FeedView;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Unreadable;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// The [CreditIndex] as a view of the [FeedReader]. Its state belongs to the store's loop.
public final class StoredCredits implements CreditIndex {
    private static final System.Logger LOG = System.getLogger(StoredCredits.class.getName());

    /// So that a busy bank asks for several blocks at once.
    private static final Duration PACE = Duration.ofMillis(10);

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

    private final Gateway gateway;
    private final FeedReader reader;
    private final Loop loop;
    private final StoredSpool spool;
    private final StoreUpkeep upkeep;
    private final Consumer<RuntimeException> onFailure;
    private final CreditSieve sieve;
    private final Trimmer trimmer;

    /// What is to be run once a height has been read.
    private final Map<Runnable, Long> waiting = new LinkedHashMap<>();

    private @Nullable Follower follower;
    private FeedReader.@Nullable Seat seat;
    private @Nullable CreditRows rows;
    private volatile Seen seen = Seen.NOTHING;
    private KeptRows.@Nullable NumberedMark mark;
    private boolean isFollowing;
    private boolean hasEnded;

    /// @param horizon for how long it keeps a credit at least
    /// @param onFailure is told on the store's loop, and must end the life
    public StoredCredits(
            Gateway gateway,
            FeedReader reader,
            StoredSpool spool,
            Duration horizon,
            Consumer<RuntimeException> onFailure) {
        this.gateway = gateway;
        this.reader = reader;
        loop = reader.loop();
        this.spool = spool;
        upkeep = spool.upkeep();
        this.onFailure = onFailure;
        sieve = new CreditSieve(gateway, new SecondCredits(gateway, upkeep)::check);
        trimmer = new Trimmer(gateway, loop, horizon);
    }

    /// How far it is. Any thread may ask.
    public Seen seen() {
        return seen;
    }

    @Override
    public void follow(Follower next) {
        post(() -> {
            follower = next;
            var _ = upkeep.prepareCredits()
                    .whenComplete((_, failure) -> post(() -> {
                        if (failure != null) throw new UnavailableException("the store cannot be prepared: " + failure);
                        begin();
                    }));
        });
    }

    @Override
    public void fatesOf(List<UUID> ids, BiConsumer<List<List<Fate>>, Seen> then) {
        post(() -> {
            reader.expectNews();
            then.accept(isFollowing ? rows().fatesOf(ids) : Collections.nCopies(ids.size(), List.of()), seen);
        });
    }

    @Override
    public void find(CreditQuery query, Consumer<CreditsFound> then) {
        Runnable answer = () -> then.accept(find(query));
        post(() -> {
            reader.expectNews();
            if (seen.height() >= query.onceRead()) {
                answer.run();
                return;
            }
            waiting.put(answer, query.onceRead());
            loop.after(query.patience(), () -> waiting.remove(answer));
        });
    }

    /// Before it follows, they are dropped. A ticket finds each again.
    @Override
    public void remember(List<Fate> unpaid) {
        post(() -> {
            if (isFollowing) rows().remember(unpaid);
        });
    }

    @Override
    public void keepGists(Map<GistKey, Gist> gists) {
        post(() -> new CreditRows(reader.source().open()).keepGists(gists));
    }

    @Override
    public void bringBack(Original.Place place) {
        if (!seen.floor().hides(place.height())) return;
        var _ = new FeedRecall(gateway)
                .at(place, FeedReader.PAGE_TIMEOUT)
                .thenAccept(entry -> entry.map(FeedRecall.Recalled::credit)
                        .ifPresent(credit -> post(() -> {
                            var changes = new TableChanges();
                            var _ = rows().add(List.of(credit), changes);
                            rows().tables().write(changes);
                        })));
    }

    @Override
    public void shownToBeSealed(Fate credit) {
        post(() -> requireNonNull(follower).creditedAfterAll(credit));
    }

    @Override
    public void creditsFrom(long height, Consumer<@Nullable CreditPage> then) {
        post(() -> {
            FeedReader.Seat own = seat;
            if (own == null || !isFollowing) {
                then.accept(null);
                return;
            }
            CreditFloor floor = seen.floor();
            var _ = own.pageAt(height)
                    .thenCompose(page -> sieve.creditsAmong(page.entries().stream()
                                    .filter(entry -> floor.hides(entry.height()))
                                    .toList())
                            .thenApply(forgotten -> Map.entry(page, forgotten)))
                    .whenComplete((read, _) -> post(() -> then.accept(
                            read == null || !floor.equals(seen.floor())
                                    ? null
                                    : creditsIn(read.getKey(), read.getValue()))));
        });
    }

    @Override
    public CompletableFuture<Boolean> putMark(Spool.Mark next) {
        return spool.onLoop(kept -> {
            if (seat == null) return completedFuture(false);
            mark = kept.putMark(next, mark, loop.wallMillis());
            upkeep.keptChanged();
            return kept.tables().sync();
        });
    }

    /// Its life has ended.
    ///
    /// @param isWanted false to delete the index, since the bank has not used messages
    public void close(boolean isWanted) {
        loop.post(() -> {
            hasEnded = true;
            FeedReader.Seat own = seat;
            if (own == null || !own.isTaken()) return;
            own.leave();
            if (isWanted || upkeep.hasRestoredCredits()) return;
            try {
                own.forgetPosition();
                rows().clear();
            } catch (UnavailableException e) {
                LOG.log(Level.WARNING, "cannot delete the index of credits: " + e.getMessage());
            }
        });
    }

    /// Only once it has begun.
    private CreditRows rows() {
        return requireNonNull(rows);
    }

    private void post(Runnable task) {
        loop.post(() -> run(task));
    }

    private void run(Runnable task) {
        if (hasEnded) return;
        try {
            task.run();
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    private void fail(RuntimeException cause) {
        if (hasEnded) return;
        hasEnded = true;
        FeedReader.Seat own = seat;
        if (own != null) own.leave();
        onFailure.accept(cause);
    }

    private void begin() {
        // Its follower goes by the ledger's time.
        if (gateway.agents().timeMillis() == 0) {
            loop.after(PACE, () -> run(this::begin));
            return;
        }
        if (gateway.isOutdated()) throw new UnavailableException("the ledger has been restarted");
        mark = spool.rows().mark();
        FeedReader.Seat own = reader.join(new View());
        seat = own;
        rows = new CreditRows(own.tables());
        if (own.nextHeight() == 0) rows().clear();
        if (own.nextHeight() == 0 && trimmer.maySkip()) skipToHorizon(own);
        else beginAt(own, Math.max(1, own.nextHeight()));
    }

    private void skipToHorizon(FeedReader.Seat own) {
        var _ = trimmer.volumesAtHorizon(own::pageAt)
                .whenComplete((volumes, _) -> post(() -> {
                    if (volumes == null) {
                        loop.after(PAUSE_AFTER_FAILURE, () -> run(() -> skipToHorizon(own)));
                        return;
                    }
                    rows().divide(volumes);
                    beginAt(own, Math.max(1, volumes.floor().height()));
                }));
    }

    private void beginAt(FeedReader.Seat own, long from) {
        trimmer.begin(rows());
        requireNonNull(follower).begins(from, mark == null ? null : mark.mark());
        repair(own, new ArrayList<>(rows().doubtedHeights()), from);
    }

    /// Reads those heights again at which release 5.0.0 may have left a credit out, and then follows the feed.
    private void repair(FeedReader.Seat own, List<Long> doubted, long from) {
        doubted.removeIf(height -> height >= from);
        if (doubted.isEmpty()) {
            isFollowing = true;
            advance(new Seen(from - 1, 0, own.restarts(), false, null, rows().floor()));
            own.follow(from);
            return;
        }
        var _ = own.pageAt(doubted.getFirst())
                .thenComposeAsync(page -> sift(page, doubted, from), loop::post)
                .whenComplete((step, _) -> {
                    if (step != null) post(step);
                    loop.after(
                            step == null ? PAUSE_AFTER_FAILURE : Duration.ZERO,
                            () -> run(() -> repair(own, doubted, from)));
                });
    }

    private CompletableFuture<Runnable> sift(FeedView.Stretch page, List<Long> doubted, long from) {
        List<FeedEntry> entries = page.entries().stream()
                .filter(entry -> entry.height() < from && Collections.binarySearch(doubted, entry.height()) >= 0)
                .toList();
        return sieve.sift(entries).thenApply(sifted -> () -> {
            var changes = new TableChanges();
            List<Fate> found = sifted.addTo(rows(), changes);
            while (!doubted.isEmpty() && doubted.getFirst() <= page.throughHeight())
                CreditRows.doubt(doubted.removeFirst(), false, changes);
            rows().tables().write(changes);
            found.forEach(this::foundAgain);
        });
    }

    private void foundAgain(Fate credit) {
        LOG.log(
                Level.WARNING,
                "the index of credits of %s had forgotten the credit %s at height %d, and has it again"
                        .formatted(Unreadable.nameOf(gateway, gateway.bank()), credit.id(), credit.height()));
        if (credit.isOwedCredit()) requireNonNull(follower).creditedAfterAll(credit);
    }

    private void advance(Seen now) {
        seen = now;
        if (waiting.isEmpty()) return;
        new LinkedHashMap<>(waiting).forEach((answer, height) -> {
            if (height <= now.height() && waiting.remove(answer) != null) answer.run();
        });
    }

    private CreditsFound find(CreditQuery query) {
        if (!isFollowing) return new CreditsFound(Map.of(), Map.of(), Map.of(), Map.of(), seen);
        Map<UUID, List<Fate>> byId =
                found(query.ids(), id -> orNull(rows().fatesOf(List.of(id)).getFirst()));
        return new CreditsFound(
                byId,
                found(query.names(), name -> orNull(rows().fatesNamed(name))),
                found(query.ownNames(), name -> rows().lastNamed(name, gateway.bank())),
                found(query.gists(), rows()::gistOf),
                seen);
    }

    private static <K, V> Map<K, V> found(List<K> keys, Function<K, @Nullable V> lookUp) {
        var found = new HashMap<K, V>();
        for (K key : keys) {
            V value = lookUp.apply(key);
            if (value != null) found.put(key, value);
        }
        return found;
    }

    private static @Nullable List<Fate> orNull(List<Fate> fates) {
        return fates.isEmpty() ? null : fates;
    }

    /// Above the floor it gives the very rows that the page's first reading made.
    private CreditPage creditsIn(FeedView.Stretch page, List<Fate> forgotten) {
        List<FeedEntry> entries = page.entries().stream()
                .filter(entry -> !seen.floor().hides(entry.height()))
                .filter(entry -> CreditSieve.isCredit(entry)
                        && Seal.keyIdOf(entry.reference()).isPresent())
                .toList();
        List<List<Fate>> known =
                rows().fatesOf(entries.stream().map(FeedEntry::id).toList());
        var credits = new ArrayList<>(forgotten);
        for (int i = 0; i < entries.size(); i++) {
            var place =
                    new Original.Place(entries.get(i).height(), entries.get(i).index());
            for (Fate fate : known.get(i)) {
                if (fate.isCredit() && fate.place().equals(place)) credits.add(fate);
            }
        }
        long through = Math.min(page.throughHeight(), seen.height());
        return new CreditPage(credits, new Seen(through, 0, seen.restarts(), seen.hasCaughtUp(), null, seen.floor()));
    }

    private final class View implements FeedView {
        @Override
        public String name() {
            return CreditRows.VIEW;
        }

        @Override
        public Duration pace() {
            return PACE;
        }

        @Override
        public boolean tellsCallers() {
            return true;
        }

        @Override
        public boolean rewind(Tables tables, long height) {
            new CreditRows(tables).rewind(height);
            return true;
        }

        @Override
        public CompletableFuture<Taker> prepare(Stretch page) {
            return sieve.sift(page.entries()).thenApply(sifted -> changes -> {
                trimmer.beforePage(rows(), page);
                List<Fate> credits = sifted.addTo(rows(), changes);
                return () -> {
                    trimmer.afterPage(rows());
                    boolean hasCaughtUp = seen.hasCaughtUp() || page.reachesTheEnd();
                    seen = new Seen(
                            page.throughHeight(),
                            page.timeMs(),
                            seen.restarts(),
                            hasCaughtUp,
                            page.stamp(),
                            rows().floor());
                    requireNonNull(follower).page(new CreditPage(credits, seen));
                    advance(seen);
                };
            });
        }

        @Override
        public void unseated(RuntimeException cause) {
            fail(cause);
        }
    }
}
