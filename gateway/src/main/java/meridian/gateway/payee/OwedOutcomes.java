package meridian.gateway.payee;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Lineage;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.letter.SpareRoom;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Spool;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The outcomes that the bank's system has not acknowledged. The feed has every credit, so none need be stored: a
/// *mark* on disk says below which place all were acknowledged, and those that memory lacks are read again. Which
/// credits are [owed][#isOwed] follows from those two alone, and memory only decides how soon each is told. A
/// rejection that a restart has lost is found by its ticket. It belongs to the hub.
final class OwedOutcomes {
    private static final int MOST_HELD = 50_000;

    /// No more are read again or [added behind][#addBehind] while so many of those wait, so that a new outcome is never
    /// behind a long history, or behind a file that was paid unasked.
    private static final int MOST_RETOLD = 1_000;

    private static final int MOST_GAPS = 4096;

    /// About what one takes, with its identifiers and its slot in the tray.
    private static final int WEIGHT = 1024;

    /// So many rejections are held however full the heap is.
    private static final int LEAST_REJECTIONS = 4096;

    private static final Duration TICK = Duration.ofSeconds(1);

    /// A mark that has only passed other entries saves no more than their reading.
    private static final int TICKS_OF_AN_IDLE_MARK = 60;

    private record Place(long height, int index) implements Comparable<Place> {
        private static final Comparator<Place> ORDER =
                Comparator.comparingLong(Place::height).thenComparingInt(Place::index);

        static Place of(Fate fate) {
            return new Place(fate.height(), fate.index());
        }

        boolean isBefore(Place other) {
            return compareTo(other) < 0;
        }

        @Override
        public int compareTo(Place other) {
            return ORDER.compare(this, other);
        }
    }

    /// A stretch of the feed whose credits are owed, and are not in the tray.
    private record Gap(Place from, Place until) {}

    private final Loop loop;
    private final Tray tray;
    private final CreditIndex credits;
    private final Lineage lineage;
    private final SpareRoom room;
    private final NavigableSet<Place> heldCredits = new TreeSet<>();
    private final ArrayDeque<Gap> gaps = new ArrayDeque<>();
    private Place firstOwed = new Place(1, 0);
    private Place unread = new Place(1, 0);
    private Spool.@Nullable Mark mark;
    private CompletableFuture<Boolean> saving = CompletableFuture.completedFuture(true);
    /// What is left of the last page that was read again. No room is charged for it, so it goes at the next tick.
    private @Nullable CreditPage untold;

    private boolean hasStarted;
    private int ticksToSave;
    private int held;
    private int retold;
    private boolean isLastGapOpen;
    private boolean isReading;

    OwedOutcomes(Lineage lineage, Loop loop, Tray tray, CreditIndex credits, Budget.Share heap) {
        this.lineage = lineage;
        this.loop = loop;
        this.tray = tray;
        this.credits = credits;
        room = new SpareRoom(heap);
    }

    /// @param height from which the feed is about to be read
    void start(long height, Spool.@Nullable Mark stored) {
        hasStarted = true;
        unread = new Place(height, 0);
        mark = stored;
        Spool.Mark owed = mark == null ? Spool.Mark.ALL_OWED : mark;
        var replaced = new Place(lineage.firstReplacedSince(owed.restarts()), 0);
        firstOwed = earlier(new Place(owed.height(), owed.index()), replaced);
        if (firstOwed.isBefore(unread)) gaps.add(new Gap(firstOwed, unread));
        refill();
        loop.every(TICK, () -> {
            untold = null;
            refill();
            if (--ticksToSave <= 0 && saving.isDone()) {
                var _ = saveMark();
            }
        });
    }

    /// A page is about to be read. With a mark on disk, the next life need not ask the backup store for one.
    void reading() {
        if (mark != null) return;
        var _ = saveMark();
    }

    void readThrough(long height) {
        unread = new Place(height + 1, 0);
    }

    /// Of a credit in a page that is being read, for the first time or again.
    boolean isOwed(Fate credit) {
        return credit.isOwedCredit() && !Place.of(credit).isBefore(firstOwed);
    }

    /// Whether the system has left so many rejections unacknowledged that it must be shown no new offer.
    boolean isClogged() {
        return held >= 2 * MOST_HELD || (room.isFull() && held - heldCredits.size() >= LEAST_REJECTIONS);
    }

    private boolean isFull() {
        return held >= MOST_HELD || room.isFull();
    }

    /// A rejection is held however many there are, since the feed does not show it. So is a credit from an earlier
    /// page, which the feed did not show to be owed. Gaps thus stay in the feed's order.
    void add(Delivery.Ended outcome) {
        add(outcome, false);
    }

    /// Of a credit that no offer is known to wait for, and of which there may be any number.
    void addBehind(Delivery.Ended outcome) {
        add(outcome, true);
    }

    private void add(Delivery.Ended outcome, boolean isOld) {
        boolean isCredit = outcome.fate().isCredit();
        Place place = Place.of(outcome.fate());
        if (isCredit && heldCredits.contains(place)) return;
        if (!isCredit || place.isBefore(unread) || (!isFull() && (!isOld || retold < MOST_RETOLD))) {
            hold(outcome, isOld);
            isLastGapOpen &= !isCredit;
        } else {
            boolean joins = !gaps.isEmpty() && (isLastGapOpen || gaps.size() >= MOST_GAPS);
            gaps.add(new Gap(joins ? gaps.removeLast().from : place, new Place(place.height, place.index + 1)));
            isLastGapOpen = true;
        }
    }

    CompletableFuture<?> saveMark() {
        if (!hasStarted) return saving;
        Place lowest = unread.isBefore(firstOwed) ? firstOwed : unread;
        if (!gaps.isEmpty()) lowest = earlier(lowest, gaps.getFirst().from);
        if (!heldCredits.isEmpty()) lowest = earlier(lowest, heldCredits.first());
        var next = new Spool.Mark(lowest.height, lowest.index, lineage.restarts());
        if (!next.equals(mark) || !saving.getNow(true)) saving = credits.putMark(next);
        mark = next;
        ticksToSave = TICKS_OF_AN_IDLE_MARK;
        return saving;
    }

    private void hold(Delivery.Ended outcome, boolean isRetold) {
        if (!tray.add(outcome, () -> taken(outcome.fate(), isRetold))) return;
        held++;
        if (isRetold) retold++;
        room.charge(WEIGHT);
        if (outcome.fate().isCredit()) heldCredits.add(Place.of(outcome.fate()));
    }

    private void taken(Fate fate, boolean wasRetold) {
        held--;
        if (wasRetold) retold--;
        room.charge(-WEIGHT);
        if (fate.isCredit() && heldCredits.remove(Place.of(fate))) ticksToSave = 0;
        refill();
    }

    private void refill() {
        if (isReading || gaps.isEmpty() || held > MOST_HELD / 2 || retold >= MOST_RETOLD || room.isFull()) return;
        isReading = true;
        Consumer<@Nullable CreditPage> then = page -> loop.post(() -> {
            isReading = false;
            if (page == null) return;
            untold = retell(page);
            refill();
        });
        if (untold != null) then.accept(untold);
        else credits.creditsFrom(gaps.getFirst().from.height, then);
    }

    /// Tells of the credits in all the gaps that a page reaches. Returns the rest of it, if there is no room for that.
    private @Nullable CreditPage retell(CreditPage page) {
        List<Fate> all = page.credits();
        for (int at = 0; at < all.size(); at++) {
            Fate credit = all.get(at);
            Place place = Place.of(credit);
            closeGapsBefore(place);
            if (gaps.isEmpty()) return null;
            if (place.isBefore(gaps.getFirst().from)) continue;
            if (isFull()) return new CreditPage(all.subList(at, all.size()), page.seen());
            if (isOwed(credit)) hold(Delivery.Ended.of(credit), true);
        }
        closeGapsBefore(new Place(page.seen().height() + 1, 0));
        return null;
    }

    private void closeGapsBefore(Place end) {
        while (!gaps.isEmpty() && gaps.getFirst().from.isBefore(end)) {
            Gap gap = gaps.removeFirst();
            if (end.isBefore(gap.until)) gaps.addFirst(new Gap(end, gap.until));
        }
    }

    private static Place earlier(Place one, Place other) {
        return one.isBefore(other) ? one : other;
    }
}
