package meridian.gateway.courier;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.store.Credits;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Spool;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The receiver's side of a [Courier]. The message of a transfer reaches the inbox and the [Spool] only once the feed
/// has the credit that it seals. Until then it is dropped, and comes again. It belongs to the exchange's loop.
public final class Notices {
    private static final long MAX_BYTES = 64 << 20;
    private static final int TAKEN_KEPT = 16_384;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(5);

    /// A message that is [Reach#IN_INBOX]. Its sender is told so only once it is on disk.
    private static final class Held {
        final Spool.Item item;
        /// What the inbox calls it. All copies of a transfer's message have its credit's, whatever their headers say.
        final Ticket.Ref shown;
        /// Whether the last write to the spool has succeeded.
        CompletableFuture<Boolean> saving;
        /// Completes once a poll can get it.
        final CompletableFuture<Void> listed = new CompletableFuture<>();

        Held(Spool.Item item, Ticket.Ref shown, boolean isSaved) {
            this.item = item;
            this.shown = shown;
            saving = CompletableFuture.completedFuture(isSaved);
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Spool spool;
    private final Custody custody;
    private final Post post;
    private final Credits credits;
    private final Tray tray;
    private final Unreadable unreadable;
    private final Room room;
    private final ReturnedPayments originals;
    private final Map<Ticket.Ref, Held> held = new LinkedHashMap<>();
    private final Map<Ticket.Ref, Set<Held>> byShown = new HashMap<>();
    /// By what the inbox called them.
    private final SequencedSet<Ticket.Ref> taken = new LinkedHashSet<>();

    public Notices(
            Gateway gateway,
            Loop loop,
            Post post,
            Credits credits,
            Tray tray,
            Spool spool,
            Unreadable unreadable,
            Budget.Share heap) {
        this.loop = loop;
        this.spool = spool;
        this.gateway = gateway;
        this.post = post;
        this.credits = credits;
        this.tray = tray;
        this.unreadable = unreadable;
        custody = new Custody(gateway, loop, spool);
        room = new Room(gateway, MAX_BYTES, heap);
        originals = new ReturnedPayments(gateway, loop);
    }

    /// Takes up what an earlier life has left.
    public void start() {
        spool.list(items -> loop.post(() -> restore(new ArrayList<>(
                items.stream().filter(item -> item.side() == Spool.Side.FROM).toList()))));
        loop.every(LONG_PAUSE, () -> {
            for (Held each : List.copyOf(held.values())) {
                if (custody.runsOut(each.item)) end(each);
            }
        });
    }

    /// Takes in a message from another bank.
    ///
    /// @throws RuntimeException unless it is what a gateway sends
    public void arrived(Line line, Note.Notice notice) {
        int from = line.bank();
        Ticket.Ref ref = notice.ref(from);
        Fate credit = creditOf(from, notice);
        if (taken.contains(credit == null ? ref : credit.ref())) {
            line.reply(noted(ref, Reach.TAKEN));
            return;
        }
        byte[] letter = Note.encode(notice);
        Held known = held.get(ref);
        if (known == null) {
            Spool.Item item = custody.itemOf(Spool.Side.FROM, from, ref, letter.length);
            if ((notice.paid() != null && credit == null) || !room.admits(from, item.weight())) return;
            known = admit(item, read(from, ref, notice, credit), false);
        }
        if (!known.saving.isDone()) return;
        if (!known.saving.join()) known.saving = spool.put(known.item, letter);
        var _ = known.saving.thenAcceptBoth(known.listed, (isSaved, _) -> {
            if (isSaved) loop.post(() -> line.reply(noted(ref, Reach.IN_INBOX)));
        });
    }

    private void restore(List<Spool.Item> items) {
        if (credits.hasCaughtUp()) items.removeIf(this::isRestoredOrDropped);
        if (!items.isEmpty()) loop.after(credits.hasCaughtUp() ? LONG_PAUSE : PAUSE, () -> restore(items));
    }

    private boolean isRestoredOrDropped(Spool.Item item) {
        Held again = held.get(item.ref());
        if (again != null) return again.item.equals(item) || (again.saving.getNow(false) && drop(item));
        if (custody.runsOut(item)) return drop(item);
        byte[] stored = spool.read(item);
        if (stored == null) return false;
        Note.Notice notice = custody.check(item, stored);
        if (notice == null) return drop(item);
        Fate credit = creditOf(item.bank(), notice);
        if (notice.paid() != null && credit == null) {
            // The feed had it when the message was stored.
            if (credits.readMs() <= item.madeMs() || gateway.lineage().restarts() == 0) return false;
            custody.reportVoided(item);
            return drop(item);
        }
        if (taken.contains(credit == null ? item.ref() : credit.ref())) return drop(item);
        try {
            var _ = admit(item, read(item.bank(), item.ref(), notice, credit), true);
        } catch (RuntimeException e) {
            // Its sender has been told that it is kept, so the file stays for the operator.
            unreadable.report(item.bank(), e);
        }
        return true;
    }

    private boolean drop(Spool.Item item) {
        spool.remove(item);
        return true;
    }

    private Held admit(Spool.Item item, Delivery.Told told, boolean isSaved) {
        var one = new Held(item, told.ref(), isSaved);
        room.charge(item.bank(), item.weight());
        held.put(item.ref(), one);
        byShown.computeIfAbsent(one.shown, _ -> LinkedHashSet.newLinkedHashSet(1))
                .add(one);
        var _ = originals.check(told).thenAccept(checked -> {
            if (one.equals(held.get(item.ref()))) tray.add(item.ref(), checked, () -> acknowledged(one.shown));
            one.listed.complete(null);
        });
        return one;
    }

    private void acknowledged(Ticket.Ref shown) {
        for (Held copy : List.copyOf(byShown.getOrDefault(shown, Set.of()))) {
            end(copy);
            post.tell(copy.item.bank(), noted(copy.item.ref(), Reach.TAKEN));
        }
        taken.add(shown);
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
    }

    private void end(Held one) {
        held.remove(one.item.ref());
        byShown.computeIfPresent(one.shown, (_, all) -> all.remove(one) && all.isEmpty() ? null : all);
        tray.withdrawNotice(one.item.ref());
        room.charge(one.item.bank(), -one.item.weight());
        spool.remove(one.item);
    }

    private byte[] noted(Ticket.Ref ref, Reach reach) {
        return Note.encode(
                new Note.Noted(ref, reach, gateway.agents().fourth() == null ? Note.UNNAMED_DISK : spool.disk()));
    }

    private @Nullable Fate creditOf(int from, Note.Notice notice) {
        Note.Paid paid = notice.paid();
        if (paid == null) return null;
        return credits.fatesOf(paid.id()).stream()
                .filter(fate -> fate.payer() == from && fate.isCredit())
                .findFirst()
                .filter(_ -> credits.hasCaughtUp())
                .orElse(null);
    }

    private Delivery.Told read(int from, Ticket.Ref ref, Note.Notice notice, @Nullable Fate credit) {
        Note.Paid paid = notice.paid();
        Posted posted = Posted.ofLetter(notice.xml());
        Kind kind = posted.kind();
        if (paid == null || credit == null) {
            MalformedException.require(kind == Kind.RECALL || kind == Kind.RESOLUTION, "it would move money");
            return new Delivery.Told(kind, from, ref, Investigation.of(posted).xml(), null, "", null);
        }
        MalformedException.require(
                kind == (paid.original() == null ? Kind.BANK_TRANSFER : Kind.RETURN), "it is not paid unasked");
        var transaction = posted.soleTransfer().transactions().getFirst();
        Seal seal = Seal.of(paid.keyId(), paid.salt().array(), transaction.content());
        long amount = Translator.amountOf(transaction, gateway.genesis());
        MalformedException.require(credit.ref().isOf(from, paid.id(), seal.reference(), amount), "another was paid");
        if (!credit.isSealed()) credits.shownToBeSealed(credit);
        return new Delivery.Told(kind, from, credit.ref(), notice.xml(), credit, seal.salt(), paid.original());
    }
}
