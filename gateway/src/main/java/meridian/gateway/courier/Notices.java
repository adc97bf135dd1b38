package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.courier.Arrival.State;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.shard.Shard;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditQuery;
import meridian.gateway.store.CreditsFound;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Seen;
import meridian.gateway.store.Spool;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The receiver's side of a [Courier]. The message of a transfer reaches the inbox and the [Spool] only once the feed
/// has the credit that it seals. Until then it is dropped, and comes again. Its sender is told that it is
/// [in the inbox][Reach#IN_INBOX] only once it is on disk. It belongs to the bank's hub.
public final class Notices {
    private static final long MAX_BYTES = 64 << 20;
    private static final int TAKEN_KEPT = 16_384;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(5);

    private sealed interface Event {
        record Came(Line line, Note.Notice notice) implements Event {}

        /// Files, which are read once the store has reached the end of the feed.
        record Listed(List<Spool.Item> items, boolean hasCaughtUp) implements Event {}

        record Probe(List<Spool.Item> items) implements Event {}

        record Retry(Arrival left) implements Event {}

        /// @param stored null if it cannot be read just now
        record Read(Arrival left, @Nullable Bytes stored) implements Event {}

        record Checked(List<Arrival> all, CreditsFound found) implements Event {}

        record Proved(Arrival one, Delivery.Told told) implements Event {}

        record Written(Arrival one, boolean isDone) implements Event {}

        record Sweep() implements Event {}
    }

    private final Gateway gateway;
    private final Post post;
    private final CreditIndex credits;
    private final Tray tray;
    private final MessageTally tally;
    private final PaymentLog log;
    private final Spool spool;
    private final Unreadable unreadable;
    private final Shard<Event> shard;
    private final LetterCustody custody;
    private final ReturnedPayments originals;
    private final Room forAdmitted;

    /// For those that came by post and wait for the store, so that a full inbox still says what it has taken.
    private final Room forChecked;

    /// All but those that are left on disk and not yet admitted.
    private final Map<Ticket.Ref, Arrival> held = new LinkedHashMap<>();

    private final Set<Spool.Item> left = new HashSet<>();

    /// The files of earlier lives, so that a message which comes again before its file is read is no younger for it.
    private final Map<Ticket.Ref, Spool.Item> earlier = new HashMap<>();

    private final Map<Ticket.Ref, Set<Arrival>> byShown = new HashMap<>();

    /// By what the inbox called them.
    private final SequencedSet<Ticket.Ref> taken = new LinkedHashSet<>();

    /// Those of this turn, which go to the store in one look.
    private final List<Arrival> toCheck = new ArrayList<>();

    public Notices(
            Gateway gateway,
            Loop hub,
            Post post,
            CreditIndex credits,
            Tray tray,
            Spool spool,
            Unreadable unreadable,
            Budget.Share heap,
            MessageTally tally,
            PaymentLog log) {
        this.log = log;
        this.tally = tally;
        this.gateway = gateway;
        this.post = post;
        this.credits = credits;
        this.tray = tray;
        this.spool = spool;
        this.unreadable = unreadable;
        custody = new LetterCustody(gateway, hub, spool);
        originals = new ReturnedPayments(gateway, hub);
        forAdmitted = new Room(gateway, MAX_BYTES, heap);
        forChecked = new Room(gateway, MAX_BYTES, heap);
        shard = new Shard<>(hub, new Shard.Worker<>() {
            @Override
            public void take(Event event) {
                step(event);
            }

            @Override
            public void flush() {
                checkAll();
            }
        });
    }

    /// Takes up what an earlier life has left, and whatever is restored later. Any thread may call it.
    public void start() {
        spool.list(all -> shard.send(new Event.Listed(
                all.stream().filter(item -> item.side() == Spool.Side.FROM).toList(), false)));
        shard.send(new Event.Sweep());
    }

    public void arrived(Line line, Note.Notice notice) {
        shard.send(new Event.Came(line, notice));
    }

    private void step(Event event) {
        switch (event) {
            case Event.Came(Line line, Note.Notice notice) -> came(line, notice);
            case Event.Listed(List<Spool.Item> items, boolean hasCaughtUp) -> {
                if (!hasCaughtUp) items.forEach(item -> earlier.put(item.ref(), item));
                if (hasCaughtUp) items.stream().filter(left::add).forEach(this::takeUp);
                else if (!items.isEmpty()) later(PAUSE, new Event.Probe(items));
            }
            case Event.Probe(List<Spool.Item> items) ->
                find(List.of(), found -> new Event.Listed(items, found.seen().hasCaughtUp()));
            case Event.Retry(Arrival one) -> restore(one);
            case Event.Read(Arrival one, Bytes stored) -> read(one, stored);
            case Event.Checked(List<Arrival> all, CreditsFound found) -> all.forEach(one -> checked(one, found));
            case Event.Proved(Arrival one, Delivery.Told told) -> show(one, told);
            case Event.Written(Arrival one, boolean isDone) -> {
                one.file = isDone ? Arrival.File.SAVED : Arrival.File.NONE;
                confirm(one);
            }
            case Event.Sweep _ -> sweep();
        }
    }

    private void came(Line line, Note.Notice notice) {
        Ticket.Ref ref = notice.ref(line.bank());
        Arrival one = held.get(ref);
        if (one == null) {
            if (notice.paid() == null && taken.contains(ref)) {
                line.reply(noted(ref, Reach.TAKEN));
                return;
            }
            Spool.Item item = earlier.get(ref);
            if (item == null) item = custody.itemOf(Spool.Side.FROM, line.bank(), ref, Note.encode(notice).length);
            if (!forChecked.admits(item.bank(), item.weight())) return;
            forChecked.charge(item.bank(), item.weight());
            one = new Arrival(item, new State.Checking(notice), Arrival.File.NONE);
            held.put(ref, one);
            toCheck.add(one);
        }
        one.asker = line;
        if (one.shown() != null) save(one, notice);
        confirm(one);
    }

    private void takeUp(Spool.Item item) {
        restore(new Arrival(item, new State.Left(), Arrival.File.SAVED));
    }

    private void restore(Arrival one) {
        if (yieldsToAnother(one)) return;
        spool.read(one.item, stored -> shard.send(new Event.Read(one, stored == null ? null : new Bytes(stored))));
    }

    /// A file gives way to the same message that has come again, once that has a file of its own.
    private boolean yieldsToAnother(Arrival one) {
        Arrival again = held.get(one.item.ref());
        if (again == null) return false;
        if (again.item.equals(one.item) && again.file == Arrival.File.SAVED) left.remove(one.item);
        else if (again.file == Arrival.File.SAVED) drop(one);
        else retry(one, again.state instanceof State.Checking ? PAUSE : LONG_PAUSE);
        return true;
    }

    private void read(Arrival one, @Nullable Bytes stored) {
        Note.Notice notice = stored == null ? null : custody.check(one.item, stored.array());
        if (stored == null) {
            retry(one, LONG_PAUSE);
        } else if (notice == null) {
            // Only this copy ends. One in a backup comes back.
            forget(one);
            spool.discard(one.item);
        } else if (notice.paid() == null && custody.isOverdue(one.item)) {
            custody.setAside(one.item);
            drop(one);
        } else {
            one.state = new State.Checking(notice);
            toCheck.add(one);
        }
    }

    private void retry(Arrival one, Duration pause) {
        one.state = new State.Left();
        later(pause, new Event.Retry(one));
    }

    private void drop(Arrival one) {
        forget(one);
        spool.remove(one.item);
    }

    private void forget(Arrival one) {
        one.state = new State.Ended();
        left.remove(one.item);
        earlier.remove(one.item.ref());
    }

    private void checkAll() {
        if (toCheck.isEmpty()) return;
        List<Arrival> all = List.copyOf(toCheck);
        toCheck.clear();
        find(
                all.stream()
                        .map(one -> noticeOf(one).transfer())
                        .filter(Objects::nonNull)
                        .toList(),
                found -> new Event.Checked(all, found));
    }

    private void find(List<UUID> ids, Function<CreditsFound, Event> then) {
        var query = new CreditQuery(0, Duration.ZERO, ids, List.of(), List.of(), List.of());
        credits.find(query, found -> shard.send(then.apply(found)));
    }

    private void checked(Arrival one, CreditsFound found) {
        Note.Notice notice = noticeOf(one);
        Fate credit = creditOf(one.item.bank(), notice, found);
        boolean lacksCredit = notice.paid() != null && credit == null;
        boolean isTaken = taken.contains(one.item.ref()) || (credit != null && taken.contains(credit.ref()));
        if (one.file == Arrival.File.NONE) {
            held.remove(one.item.ref());
            forChecked.charge(one.item.bank(), -one.item.weight());
            if (isTaken) requireNonNull(one.asker).reply(noted(one.item.ref(), Reach.TAKEN));
            else if (!lacksCredit && forAdmitted.admits(one.item.bank(), one.item.weight())) admit(one, notice, credit);
        } else if (yieldsToAnother(one)) {
            return;
        } else if (lacksCredit) {
            missedCredit(one, found.seen());
        } else if (isTaken) {
            drop(one);
        } else {
            left.remove(one.item);
            admit(one, notice, credit);
        }
    }

    /// The feed had the credit when the message was stored.
    private void missedCredit(Arrival one, Seen seen) {
        if (seen.timeMs() <= one.item.madeMs() || gateway.lineage().restarts() == 0) {
            retry(one, LONG_PAUSE);
        } else {
            custody.reportVoided(one.item);
            drop(one);
        }
    }

    private void admit(Arrival one, Note.Notice notice, @Nullable Fate credit) {
        Delivery.Told told;
        try {
            told = toldBy(one.item, notice, credit);
        } catch (RuntimeException e) {
            // If it has a file, its sender has been told that it is kept, so that stays for the operator.
            unreadable.report(one.item.bank(), e);
            return;
        }
        if (credit != null && !credit.isSealed()) credits.shownToBeSealed(credit);
        // One that is unread must not end the letter that its credit does seal.
        Ticket.Ref shown = told.isUnread() ? one.item.ref() : told.ref();
        one.movesMoney = credit != null;
        one.state = new State.Proving(shown);
        forAdmitted.charge(one.item.bank(), one.item.weight());
        held.put(one.item.ref(), one);
        byShown.computeIfAbsent(shown, _ -> LinkedHashSet.newLinkedHashSet(1)).add(one);
        save(one, notice);
        originals.check(told, proved -> shard.send(new Event.Proved(one, proved)));
    }

    private void save(Arrival one, Note.Notice notice) {
        if (one.file != Arrival.File.NONE) return;
        one.file = Arrival.File.WRITING;
        var _ = spool.put(one.item, Note.encode(notice))
                .thenAccept(isDone -> shard.send(new Event.Written(one, isDone)));
    }

    private void show(Arrival one, Delivery.Told told) {
        if (!(one.state instanceof State.Proving(Ticket.Ref shown))) return;
        one.state = new State.Shown(shown);
        if (told.credit() != null && !told.isUnread())
            log.told(told.credit(), told.salt(), told.xml(), told.original(), gateway.genesis());
        tray.add(one.item.ref(), told, () -> acknowledged(shown));
        // A pacs.009 was counted as an offer.
        if (told.kind() == Kind.RETURN) tally.received(told.from(), Verdict.PAID);
        confirm(one);
    }

    private void confirm(Arrival one) {
        if (!(one.state instanceof State.Shown) || one.file != Arrival.File.SAVED || one.asker == null) return;
        one.asker.reply(noted(one.item.ref(), Reach.IN_INBOX));
        one.asker = null;
    }

    /// It acts within the poll, so that no other copy is on that poll's page.
    private void acknowledged(Ticket.Ref shown) {
        for (Arrival copy : List.copyOf(byShown.getOrDefault(shown, Set.of()))) {
            end(copy, shown);
            post.tell(copy.item.bank(), noted(copy.item.ref(), Reach.TAKEN));
        }
        taken.add(shown);
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
    }

    private void sweep() {
        for (Arrival each : List.copyOf(held.values())) {
            Ticket.Ref shown = each.shown();
            if (shown == null || each.isOverdue || !custody.isOverdue(each.item)) continue;
            each.isOverdue = true;
            if (each.movesMoney) {
                custody.reportOverdue(each.item);
            } else {
                custody.setAside(each.item);
                end(each, shown);
            }
        }
        later(LONG_PAUSE, new Event.Sweep());
    }

    private void end(Arrival one, Ticket.Ref shown) {
        held.remove(one.item.ref());
        byShown.computeIfPresent(shown, (_, all) -> all.remove(one) && all.isEmpty() ? null : all);
        tray.withdrawNotice(one.item.ref());
        forAdmitted.charge(one.item.bank(), -one.item.weight());
        drop(one);
    }

    private void later(Duration pause, Event event) {
        var _ = shard.after(pause, event);
    }

    private byte[] noted(Ticket.Ref ref, Reach reach) {
        return Note.encode(
                new Note.Noted(ref, reach, gateway.agents().fourth() == null ? Note.UNNAMED_DISK : spool.disk()));
    }

    private static Note.Notice noticeOf(Arrival checked) {
        return ((State.Checking) checked.state).notice();
    }

    private static @Nullable Fate creditOf(int from, Note.Notice notice, CreditsFound found) {
        UUID id = notice.transfer();
        if (id == null || !found.seen().hasCaughtUp()) return null;
        return found.fatesOf(id).stream()
                .filter(fate -> fate.payer() == from && fate.isCredit())
                .findFirst()
                .orElse(null);
    }

    private Delivery.Told toldBy(Spool.Item item, Note.Notice notice, @Nullable Fate credit) {
        return NoticeReader.read(
                item.bank(),
                item.ref(),
                notice,
                credit,
                gateway.genesis(),
                cause -> unreadable.reportHandedOn(item.bank(), cause));
    }
}
