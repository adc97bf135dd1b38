package meridian.gateway.store;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.client.Lineage;
import meridian.client.ProvenPage;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.gateway.iso.EarlierPayments;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.store.FateStore.Position;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Follows the bank's proven feed into a [FateStore], and says what that proves of an offer. It belongs to the
/// exchange's loop.
public final class Credits {
    private static final System.Logger LOG = System.getLogger(Credits.class.getName());

    /// The payer has used the id for something else.
    public static final Verdict ID_REUSED = Verdict.rejected("AM05", Reasons.ID_REUSED);

    /// Or has paid this bank as much under another seal, as its gateways do if their secrets differ. With a second
    /// `ACSC` the customer would be credited twice.
    private static final Verdict OTHER_REF = Verdict.rejected("AM05", Fate.UNDER_ANOTHER_REF);

    /// By a cancel that seals nothing, and so ends every offer of its id alike.
    private static final Verdict CANCELLED = Verdict.rejected("DS02", "cancelled");

    /// Of one payer under one id. An honest one makes no more.
    private static final int MOST_OUSTED = 16;

    public static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

    /// Between two questions at the end of the feed, so that a busy bank asks for several blocks at once.
    private static final long PACE_NANOS = 10_000_000;

    private static final long STUCK_NANOS = Duration.ofMinutes(1).toNanos();

    private record Waiter(long height, Runnable then) {}

    private record Page(ProvenPage proven, int restarts, Predicate<FeedEntry> isSealed) {}

    public interface Listener {
        /// A page that ends at this ledger time is about to be read.
        void reading(long timeMs);

        /// A credit was accepted if its reference says that this bank was asked.

        void credited(Fate credit, boolean wasAccepted);

        /// Of one that did not seem to be accepted when it was read.
        void creditedAfterAll(Fate credit);

        /// A page has been read through this height, and its credits are in the store.
        void advanced(long height);
    }

    private final Gateway gateway;
    private final Loop loop;
    private final FateStore store;
    private final Listener listener;
    private final SealCheck seals;
    private final Set<Waiter> waiters = new LinkedHashSet<>();
    private Position next = Position.START;
    private long readMs;
    private long warnsNanos;
    private boolean isFollowing;
    private boolean hasCaughtUp;

    public Credits(Gateway gateway, Loop loop, FateStore store, Listener listener) {
        this.gateway = gateway;
        this.loop = loop;
        this.store = store;
        this.listener = listener;
        seals = new SealCheck(gateway);
    }

    /// Drops what restart ceremonies may have voided since the store was written, and gives the height from which it
    /// reads on.
    public long start() {
        Position stored = store.position();
        Lineage lineage = gateway.lineage();
        long replaced = lineage.firstReplacedSince(Math.max(0, stored.restarts()));
        next = new Position(Math.min(stored.height(), replaced), Math.max(stored.restarts(), lineage.restarts()));
        if (replaced < Long.MAX_VALUE) store.rewind(next);
        warnsNanos = loop.nanoTime() + STUCK_NANOS;
        if (store.isChecked()) readOn();
        else loop.post(() -> repair(new CreditRepair(store)));
        return next.height();
    }

    /// It has read nothing until this has ended.
    private void repair(CreditRepair repair) {
        if (repair.scansOn(next.height())) {
            loop.post(() -> repair(repair));
        } else if (repair.isDone()) {
            store.markChecked();
            readOn();
        } else {
            ask(repair.nextHeight(), page -> {
                var changed = new LinkedHashMap<UUID, List<Fate>>();
                for (FeedEntry entry : repair.doubtedIn(page.proven)) {
                    Fate credit = creditIn(entry, page.isSealed.test(entry), changed);
                    if (credit == null) continue;
                    CreditRepair.report(Unreadable.nameOf(gateway, gateway.bank()), credit);
                    if (credit.isSealed() && Seal.isAccepted(entry.reference())) listener.creditedAfterAll(credit);
                }
                store.write(changed, List.of(), next);
                repair(repair);
            });
        }
    }

    /// Of an entry that it has read.
    public boolean isAcceptedCredit(FeedEntry entry) {
        return entry.payee()
                && Seal.isAccepted(entry.reference())
                && store.fatesOf(entry.id()).contains(Fate.ofCredit(entry, true));
    }

    /// Whether it has once reached the end of the feed.
    public boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    public boolean hasRead(long height) {
        return isFollowing && next.height() > height;
    }

    /// Completes once it has every credit up to this height, or fails with an [UnavailableException].
    public CompletableFuture<Void> onceRead(long height, Duration timeout) {
        if (hasRead(height)) return CompletableFuture.allOf();
        var read = new CompletableFuture<Void>();
        var waiter = new Waiter(height, () -> read.complete(null));
        waiters.add(waiter);
        loop.after(timeout, () -> {
            if (waiters.remove(waiter))
                read.completeExceptionally(new UnavailableException("the gateway is behind the bank's feed"));
        });
        return read;
    }

    /// It has every credit of a block from before this ledger time.
    public long readMs() {
        return readMs;
    }

    public List<Fate> fatesOf(UUID id) {
        return store.fatesOf(id);
    }

    public Optional<Gist> gistOf(Ticket.Ref offer) {
        return store.gistOf(offer);
    }

    public void keepGist(Ticket.Ref offer, Gist gist) {
        store.keepGist(offer, gist);
    }

    /// The payments from and to this bank that have a UETR, and would have this id without it.
    public List<Fate> fatesAliased(UUID alias) {
        return store.fatesNamed(Seal.shortName(alias));
    }

    /// See [EarlierPayments#under].
    public Map<UUID, UUID> earlierPayments(List<UUID> keys) {
        var found = new HashMap<UUID, UUID>();
        for (UUID key : keys)
            store.lastNamed(Seal.shortName(key), gateway.bank()).ifPresent(paid -> found.put(key, paid.id()));
        return found;
    }

    public boolean hasLapsed(Ticket ticket) {
        return readMs > ticket.deadlineMs();
    }

    /// Null until its id is known to be used. A deadline proves nothing, since a resend may have a later one.
    ///
    /// @param known the fates of its id
    @Nullable
    public Fate fateOf(Ticket ticket, long amount, List<Fate> known) {
        for (Fate fate : known) {
            if (fate.payer() != ticket.payer()) continue;
            if (fate.ref().equals(ticket.ref())) return fate;
            // That the id went to something else than another offer does not say that it is not this one's.
            if (fate.verdict().equals(ID_REUSED)) continue;
            if (fate.verdict().equals(CANCELLED)) return endedBy(fate, ticket, amount, CANCELLED);
            boolean paidAsMuch =
                    fate.isCredit() && ticket.ref().isOf(ticket.payer(), ticket.id(), ticket.seal(), fate.amount());
            return endedBy(fate, ticket, amount, paidAsMuch ? OTHER_REF : ID_REUSED);
        }
        return null;
    }

    private static Fate endedBy(Fate other, Ticket ticket, long amount, Verdict verdict) {
        return new Fate(
                ticket.payer(),
                ticket.id(),
                ticket.ref(),
                amount,
                verdict,
                null,
                other.pass(),
                true,
                other.height(),
                other.index(),
                Reference.NONE);
    }

    /// Its message has shown that what the feed took for a plain reference is a seal.
    public void shownToBeSealed(Fate credit) {
        listener.creditedAfterAll(credit);
    }

    /// Keeps what a receipt has shown, which the feed does not.
    public void remember(Fate unpaid) {
        List<Fate> known = store.fatesOf(unpaid.id());
        List<Fate> payers =
                known.stream().filter(fate -> fate.payer() == unpaid.payer()).toList();
        boolean isOusted = unpaid.verdict().equals(ID_REUSED);
        boolean isImplied = payers.stream()
                .anyMatch(fate ->
                        fate.ref().equals(unpaid.ref()) || !fate.verdict().equals(ID_REUSED));
        if (isImplied || (isOusted && payers.size() >= MOST_OUSTED)) return;
        List<Fate> all = isOusted || payers.isEmpty()
                ? with(known, unpaid)
                : Stream.concat(Stream.of(unpaid), known.stream()).toList();
        store.write(Map.of(unpaid.id(), all), List.of(), next);
    }

    private void readOn() {
        isFollowing = true;
        // Its listener goes by the ledger's time.
        if (gateway.agents().timeMillis() == 0) {
            loop.after(PACE_NANOS, this::readOn);
            return;
        }
        long askedNanos = loop.nanoTime();
        ask(next.height(), page -> {
            take(page.proven, page.restarts, page.isSealed);
            long pauseNanos = Math.max(0, askedNanos + PACE_NANOS - loop.nanoTime());
            loop.after(page.proven.reachesTheEnd() ? pauseNanos : 0, this::readOn);
        });
    }

    /// It asks until it has the page.
    private void ask(long height, Consumer<Page> then) {
        var _ = gateway.post()
                .feed(height, next.restarts(), PAGE_TIMEOUT)
                .thenComposeAsync(
                        page -> seals.of(page.proven().entries(0), PAGE_TIMEOUT)
                                .thenApply(isSealed -> new Page(page.proven(), page.restarts(), isSealed)),
                        loop::post)
                .whenComplete((page, failure) -> loop.post(() -> {
                    if (page == null) {
                        warnIfStuck(failure);
                        loop.after(PAUSE_AFTER_FAILURE, () -> ask(height, then));
                    } else {
                        then.accept(page);
                    }
                }));
    }

    private void warnIfStuck(Throwable failure) {
        if (loop.nanoTime() - warnsNanos < 0) return;
        warnsNanos = loop.nanoTime() + STUCK_NANOS;
        String bank = Unreadable.nameOf(gateway, gateway.bank());
        LOG.log(Level.WARNING, "the inbox of " + bank + " has not been able to read the feed for a minute: " + failure);
    }

    private void take(ProvenPage page, int restarts, Predicate<FeedEntry> isSealed) {
        var changed = new LinkedHashMap<UUID, List<Fate>>();
        var named = new ArrayList<FateStore.Named>();
        var tellings = new ArrayList<Runnable>();
        listener.reading(page.timeMs());
        for (FeedEntry entry : page.entries(0)) {
            boolean hasSeal = isSealed.test(entry);
            if (hasSeal)
                Seal.shortNameIn(entry.reference())
                        .ifPresent(name -> named.add(new FateStore.Named(name, Fate.ofCredit(entry, true))));
            for (UUID key : EarlierPayments.keysOf(entry, gateway.genesis()))
                named.add(new FateStore.Named(Seal.shortName(key), Fate.ofCredit(entry, hasSeal)));
            Fate credit = creditIn(entry, hasSeal, changed);
            if (credit != null)
                tellings.add(() -> listener.credited(credit, hasSeal && Seal.isAccepted(entry.reference())));
        }
        next = new Position(page.throughHeight() + 1, restarts);
        store.write(changed, named, next);
        // Only now, or what the listener stores of a credit could outlive the credit.
        tellings.forEach(Runnable::run);
        warnsNanos = loop.nanoTime() + STUCK_NANOS;
        readMs = page.timeMs();
        hasCaughtUp |= page.reachesTheEnd();
        listener.advanced(page.throughHeight());
        for (Waiter waiter : List.copyOf(waiters)) {
            if (waiter.height < next.height() && waiters.remove(waiter)) waiter.then.run();
        }
    }

    /// Adds an entry's credit to the fates that are to be written. Null if it is none, or its id had another use.
    private @Nullable Fate creditIn(FeedEntry entry, boolean hasSeal, Map<UUID, List<Fate>> changed) {
        boolean isTransfer = entry.event() == FeedEntry.Event.TRANSFER;
        if (!entry.payee() || !(isTransfer || entry.event() == FeedEntry.Event.HOLD_POSTED)) return null;
        Fate credit = Fate.ofCredit(entry, hasSeal, !seals.mayBeShortSeal(entry));
        List<Fate> known = new ArrayList<>(changed.computeIfAbsent(credit.id(), store::fatesOf));
        // What this very operation has ended follows from the credit.
        known.removeIf(fate -> !fate.isCredit()
                && fate.payer() == credit.payer()
                && fate.place().equals(credit.place()));
        // A payer that signs without a gateway can use an id again, and must not change what was told of it.
        // But a hold that has ousted an offer is still the id's first use.
        if (known.stream()
                .anyMatch(fate -> fate.payer() == credit.payer()
                        && (isTransfer || !fate.verdict().equals(ID_REUSED))))
            return known.contains(credit) ? credit : null;
        changed.put(credit.id(), with(known, credit));
        return credit;
    }

    private static List<Fate> with(List<Fate> known, Fate added) {
        if (known.isEmpty()) return List.of(added);
        return Stream.concat(known.stream(), Stream.of(added)).toList();
    }
}
