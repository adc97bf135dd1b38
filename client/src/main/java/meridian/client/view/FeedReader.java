package meridian.client.view;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import meridian.client.GatewayState;
import meridian.client.Lineage;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.client.view.FeedView.Stretch;
import meridian.client.view.FeedView.Taker;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// Proves each page of a bank's feed once, and writes all [views][FeedView] and their position in one step. A view that
/// begins further back reads by itself until it has caught up, so that it holds up no other. It belongs to the store's
/// loop, and reads nothing while no view follows.
public final class FeedReader {
    public static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

    private static final System.Logger LOG = System.getLogger(FeedReader.class.getName());
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);
    private static final long HURRIED_PACE_NANOS = 10_000_000;
    private static final long STUCK_NANOS = Duration.ofMinutes(1).toNanos();

    /// Between two questions for views that tell callers, while nobody has had or expected news for [#ALERT_NANOS].
    private static final long QUIET_PACE_NANOS = 500_000_000;

    private static final long ALERT_NANOS = Duration.ofMinutes(1).toNanos();

    /// The most that is read again after a crash. A small bank would take days to fill a write buffer.
    private static final int UNSAVED_HEIGHTS = 10_000;

    private static final long SAVING_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();

    private final Gateway gateway;
    private final Loop loop;
    private final Tables.Source source;
    private final int mostUnsavedHeights;
    private final List<Seat> seats = new ArrayList<>();
    private final List<Lane> lanes = new ArrayList<>();
    private long unsavedHeights;
    private long savedNanos;
    private long alertedNanos;

    public FeedReader(Gateway gateway, Loop loop, Tables.Source source) {
        this(gateway, loop, source, UNSAVED_HEIGHTS);
    }

    public FeedReader(Gateway gateway, Loop loop, Tables.Source source, int mostUnsavedHeights) {
        this.mostUnsavedHeights = mostUnsavedHeights;
        this.gateway = gateway;
        this.loop = loop;
        this.source = source;
        savedNanos = loop.nanoTime();
    }

    /// The store's. Any thread may ask.
    public Loop loop() {
        return loop;
    }

    /// Any thread may ask.
    public Tables.Source source() {
        return source;
    }

    /// Someone may soon wait for an entry, so the views that tell callers keep their own pace for a while.
    public void expectNews() {
        boolean wasQuiet = isQuiet();
        alertedNanos = loop.nanoTime();
        if (!wasQuiet) return;
        for (Lane lane : lanes) {
            if (lane.isResting && lane.tellsCallers()) lane.askAfter(0);
        }
    }

    private boolean isQuiet() {
        return loop.nanoTime() - alertedNanos > ALERT_NANOS;
    }

    /// Where a view has got to.
    ///
    /// @param height the next to read, or 0 if it follows from nowhere
    public record Position(long height, int restarts) {
        /// A view that has none may have left rows, on which nothing may count.
        public static final Position NONE = new Position(0, -1);

        public static Position of(String view, Tables tables) {
            byte[] stored = tables.get(Table.POSITIONS, keyOf(view));
            return stored == null ? NONE : Reader.decode(stored, in -> new Position(in.u64(), in.u32()));
        }

        public TableChanges addTo(TableChanges changes, String view) {
            if (equals(NONE)) return changes.delete(Table.POSITIONS, keyOf(view));
            return changes.put(
                    Table.POSITIONS,
                    keyOf(view),
                    new Writer(12).u64(height).u32(restarts).toBytes());
        }

        private static byte[] keyOf(String view) {
            return view.getBytes(US_ASCII);
        }
    }

    /// Has the view drop what restart ceremonies may have voided since it was written.
    ///
    /// @throws UnavailableException if the store fails
    public Seat join(FeedView view) {
        Tables tables = source.open();
        Position stored = Position.of(view.name(), tables);
        Lineage lineage = gateway.lineage();
        long replaced = stored.equals(Position.NONE) ? Long.MAX_VALUE : lineage.firstReplacedSince(stored.restarts);
        var position = new Position(Math.min(stored.height, replaced), Math.max(stored.restarts, lineage.restarts()));
        if (replaced < Long.MAX_VALUE) {
            if (!view.rewind(tables, replaced)) position = new Position(0, position.restarts);
            tables.write(position.addTo(new TableChanges(), view.name()));
        }
        var seat = new Seat(view, tables, position, stored.equals(Position.NONE));
        seats.add(seat);
        return seat;
    }

    /// A view's place at the reader, for one opening of the store and one lineage.
    public final class Seat {
        private final FeedView view;
        private final Tables tables;
        private final int restarts;
        private final boolean isNew;
        private long next;
        private boolean listens;
        private long hurriedUntil;

        private Seat(FeedView view, Tables tables, Position position, boolean isNew) {
            this.view = view;
            this.tables = tables;
            this.isNew = isNew;
            restarts = position.restarts;
            next = position.height;
        }

        /// Any thread may ask.
        public Tables tables() {
            return tables;
        }

        /// Any thread may ask.
        public int restarts() {
            return restarts;
        }

        /// Whether the view had no position.
        public boolean isNew() {
            return isNew;
        }

        /// The height that it needs next, or 0.
        public long nextHeight() {
            return next;
        }

        public boolean isTaken() {
            return seats.contains(this);
        }

        /// Gives the view every page from this height on.
        public void follow(long height) {
            stopFollowing();
            next = height;
            expectNews();
            var lane = new Lane(this);
            lanes.add(lane);
            lane.ask();
        }

        /// Gives the view whatever pages are read for others, in any order.
        public void listen() {
            listens = true;
            keep();
        }

        /// Gives a view that was new a position, before it has read anything.
        public void keep() {
            if (isNew) tables.write(new Position(0, restarts).addTo(new TableChanges(), view.name()));
        }

        /// Someone waits until it has read this height.
        public void hurryTo(long height) {
            hurriedUntil = Math.max(hurriedUntil, height);
            for (Lane lane : lanes) {
                if (lane.followers.contains(this) && lane.isResting && next <= height) lane.askAfter(0);
            }
        }

        public void stopFollowing() {
            lanes.removeIf(lane -> lane.followers.remove(this) && lane.followers.isEmpty());
        }

        public void leave() {
            stopFollowing();
            seats.remove(this);
        }

        /// Takes the view's position away for good, so that its tables can be dropped.
        public void forgetPosition() {
            stopFollowing();
            next = 0;
            tables.write(Position.NONE.addTo(new TableChanges(), view.name()));
            tables.save();
        }

        /// One page, apart from what the view follows. It completes on any thread, and fails as a [Gateway]'s read
        /// does.
        public CompletableFuture<Stretch> pageAt(long height) {
            return read(height, restarts, view.tellsCallers());
        }

        /// Tells the view, too.
        public void fail(RuntimeException cause) {
            if (!isTaken()) return;
            leave();
            view.unseated(cause);
        }

        private boolean goesWith(Seat other) {
            return tables.equals(other.tables) && restarts == other.restarts;
        }

        private long paceNanos() {
            if (next <= hurriedUntil) return HURRIED_PACE_NANOS;
            return view.tellsCallers() && isQuiet()
                    ? QUIET_PACE_NANOS
                    : view.pace().toNanos();
        }
    }

    private CompletableFuture<Stretch> read(long height, int restarts, boolean tellsCallers) {
        return gateway.post().feed(height, restarts, tellsCallers, PAGE_TIMEOUT).thenApply(page -> {
            if (page.restarts() != restarts) throw new UnavailableException("the ledger has been restarted");
            var proven = page.proven();
            return new Stretch(
                    proven.entries(0),
                    height,
                    proven.throughHeight(),
                    proven.timeMs(),
                    proven.reachesTheEnd(),
                    proven.page().end().stamp());
        });
    }

    /// The views that read together. As a rule there is one lane.
    private final class Lane {
        final List<Seat> followers = new ArrayList<>();
        boolean isResting;

        /// Grows with each step, so that a timer or an answer of an earlier one is ignored.
        private int step;

        private long askedNanos;
        private long warnsNanos = loop.nanoTime() + STUCK_NANOS;

        Lane(Seat first) {
            followers.add(first);
        }

        void askAfter(long nanos) {
            int mine = ++step;
            isResting = nanos > HURRIED_PACE_NANOS;
            loop.after(nanos, () -> onStep(mine, this::ask));
        }

        void ask() {
            int mine = ++step;
            isResting = false;
            askedNanos = loop.nanoTime();
            Seat first = followers.getFirst();
            if (gateway.lineage().restarts() > first.restarts)
                failAll(new UnavailableException("the ledger has been restarted"));
            else await(mine, read(nextHeight(), first.restarts, tellsCallers()), page -> prepare(mine, page));
        }

        private void prepare(int mine, Stretch packed) {
            var page = new Stretch(
                    List.copyOf(packed.entries()),
                    packed.fromHeight(),
                    packed.throughHeight(),
                    packed.timeMs(),
                    packed.reachesTheEnd(),
                    packed.stamp());
            takeOnLanesWithin(page);
            var takers = new ArrayList<Seat>(followers);
            takers.removeIf(seat -> seat.next > page.throughHeight() + 1);
            for (Seat seat : seats) {
                if (seat.listens && seat.goesWith(followers.getFirst())) takers.add(seat);
            }
            var prepared = new ArrayList<CompletableFuture<Taker>>(takers.size());
            boolean isReady = true;
            for (Seat seat : takers) {
                prepared.add(seat.view.prepare(seat.listens ? page : page.from(seat.next)));
                isReady &= prepared.getLast().state() == Future.State.SUCCESS;
            }
            if (isReady) {
                take(page, takers, prepared);
            } else {
                var all = CompletableFuture.allOf(prepared.toArray(CompletableFuture<?>[]::new));
                await(mine, all, _ -> take(page, takers, prepared));
            }
        }

        /// A page that has raised no floor cannot serve a view that tells callers, whose own next page takes this lane
        /// on.
        private void takeOnLanesWithin(Stretch page) {
            if (lanes.size() == 1) return;
            for (Lane other : List.copyOf(lanes)) {
                if (other.equals(this) || !other.followers.getFirst().goesWith(followers.getFirst())) continue;
                if (other.nextHeight() < page.fromHeight() || other.nextHeight() > page.throughHeight() + 1) continue;
                if (other.tellsCallers() && !tellsCallers()) continue;
                followers.addAll(other.followers);
                lanes.remove(other);
            }
        }

        private void take(Stretch page, List<Seat> takers, List<CompletableFuture<Taker>> prepared) {
            long readHeights = page.throughHeight() + 1 - page.fromHeight();
            var changes = new TableChanges();
            var afterwards = new ArrayList<Runnable>();
            Tables tables = followers.getFirst().tables;
            for (int i = 0; i < takers.size(); i++) {
                Seat seat = takers.get(i);
                if (!(seat.listens ? seat.isTaken() : followers.contains(seat))) continue;
                afterwards.add(prepared.get(i).resultNow().addTo(changes));
                if (seat.listens) continue;
                seat.next = page.throughHeight() + 1;
                new Position(seat.next, seat.restarts).addTo(changes, seat.view.name());
            }
            // A spare has its writer's entries, but as a rule no caller.
            if (!page.entries().isEmpty() && gateway.status().state() == GatewayState.WRITING) expectNews();
            // The next page comes while this one is written.
            long restNanos = page.reachesTheEnd() ? askedNanos + paceNanos() - loop.nanoTime() : 0;
            if (restNanos > 0) askAfter(restNanos);
            else ask();
            tables.write(changes);
            // Only now, or what a view's user stores of an entry could outlive the entry.
            afterwards.forEach(Runnable::run);
            warnsNanos = loop.nanoTime() + STUCK_NANOS;
            saveIfDue(tables, readHeights);
        }

        private <T> void await(int mine, CompletableFuture<T> answer, Consumer<T> then) {
            var _ = answer.whenComplete((value, failure) -> loop.post(() -> onStep(mine, () -> {
                if (failure == null) then.accept(value);
                else tryAgain(failure);
            })));
        }

        private void tryAgain(Throwable failure) {
            askAfter(PAUSE_AFTER_FAILURE.toNanos());
            isResting = false;
            if (loop.nanoTime() - warnsNanos < 0) return;
            warnsNanos = loop.nanoTime() + STUCK_NANOS;
            String bank = gateway.roster().nameOfBank(gateway.bank());
            LOG.log(
                    Level.WARNING,
                    "the gateway of " + bank + " has not been able to read the feed for a minute: " + failure);
        }

        private void onStep(int mine, Runnable task) {
            if (mine != step || !lanes.contains(this)) return;
            try {
                task.run();
            } catch (RuntimeException e) {
                failAll(e);
            }
        }

        /// What any of them has in memory may be ahead of the store.
        private void failAll(RuntimeException cause) {
            List<Seat> failed = seats.stream()
                    .filter(seat -> seat.listens || followers.contains(seat))
                    .toList();
            failed.forEach(seat -> seat.fail(cause));
        }

        private long nextHeight() {
            long least = Long.MAX_VALUE;
            for (Seat seat : followers) least = Math.min(least, seat.next);
            return least;
        }

        private long paceNanos() {
            long least = Long.MAX_VALUE;
            for (Seat seat : followers) least = Math.min(least, seat.paceNanos());
            return least;
        }

        private boolean tellsCallers() {
            for (Seat seat : followers) {
                if (seat.view.tellsCallers()) return true;
            }
            return false;
        }
    }

    private void saveIfDue(Tables tables, long readHeights) {
        unsavedHeights += readHeights;
        if (unsavedHeights < mostUnsavedHeights || loop.nanoTime() - savedNanos < SAVING_PAUSE_NANOS) return;
        unsavedHeights = 0;
        savedNanos = loop.nanoTime();
        tables.beginToSave();
    }
}
