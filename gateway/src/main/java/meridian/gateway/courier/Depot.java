package meridian.gateway.courier;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.UUID;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Post;
import meridian.gateway.courier.ConsignmentEffect.End;
import meridian.gateway.courier.CourierCaller.Standing;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.gateway.shard.Deadline;
import meridian.gateway.shard.Shard;
import meridian.gateway.store.Spool;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// A [Courier]'s [Consignment]s. It gives them their events on the bank's hub, and carries out their effects at the end
/// of each turn.
final class Depot implements Shard.Worker<DepotEvent> {
    private static final long MAX_BYTES = 32 << 20;
    private static final long MAX_PAID_BYTES = 1 << 30;
    private static final int TAKEN_KEPT = 16_384;

    record Name(int receiver, Ticket.Ref ref) {
        static Name of(Spool.Item item) {
            return new Name(item.bank(), item.ref());
        }
    }

    /// A message, and its other files. Those stay until it ends, since its own may turn out to be damaged.
    private final class Entry {
        final Consignment consignment;
        final SequencedSet<Spool.Item> twins = new LinkedHashSet<>();

        Entry(Spool.Item item, Consignment.@Nullable Text text) {
            consignment = new Consignment(item, text, effect -> noted(this, effect));
        }
    }

    private record Due(Consignment consignment, ConsignmentEffect effect) {}

    private final Gateway gateway;
    private final Loop hub;
    private final Post post;
    private final Spool spool;
    private final Shard<DepotEvent> shard;
    private final LetterCustody custody;
    private final KeptMarks marks;
    private final TransferCheck transfers;
    private final Lanes lanes;
    private final Room forRecalls;
    private final Room forPaid;
    private final Map<Name, Entry> entries = new HashMap<>();
    private final SequencedSet<Name> taken = new LinkedHashSet<>();
    private final ArrayDeque<Due> due = new ArrayDeque<>();

    /// Each is cancelled once its caller is told, so that it keeps no request in memory.
    private final IdentityHashMap<CourierCaller, Deadline<DepotEvent>> patience = new IdentityHashMap<>();

    /// The marks of this turn, which go in one submission.
    private final List<Map.Entry<UUID, Consignment>> toMark = new ArrayList<>();

    Depot(Gateway gateway, Loop hub, Post post, Spool spool, Budget.Share heap) {
        this.gateway = gateway;
        this.hub = hub;
        this.post = post;
        this.spool = spool;
        shard = new Shard<>(hub, this);
        custody = new LetterCustody(gateway, hub, spool);
        marks = new KeptMarks(gateway);
        transfers = new TransferCheck(gateway, hub);
        lanes = new Lanes(new Room(gateway, MAX_BYTES, heap), next -> step(next, new ConsignmentEvent.Turn()));
        forRecalls = new Room(gateway, MAX_BYTES);
        forPaid = new Room(gateway, MAX_PAID_BYTES);
    }

    /// Any thread may call it.
    void send(DepotEvent event) {
        shard.send(event);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean hasRoomForPaid(int bank) {
        return forPaid.admits(bank, Room.OVERHEAD_BYTES);
    }

    @Override
    public void take(DepotEvent event) {
        switch (event) {
            case DepotEvent.Handed handed -> handed(handed);
            case DepotEvent.Listed(List<Spool.Item> items) -> items.forEach(this::takeUp);
            case DepotEvent.ToConsignment(Consignment one, ConsignmentEvent its) -> {
                if (its instanceof ConsignmentEvent.Impatient(CourierCaller caller)) patience.remove(caller);
                step(one, its);
            }
            case DepotEvent.ToName(Name name, ConsignmentEvent its) -> {
                Entry known = entries.get(name);
                if (known != null) step(known.consignment, its);
            }
            case DepotEvent.Withdraw(int bank, Letter letter) -> post.withdraw(bank, letter);
        }
    }

    private void handed(DepotEvent.Handed handed) {
        Name name = handed.name();
        Consignment.Text text = handed.text();
        if (taken.contains(name)) {
            handed.caller().then().accept(Standing.TAKEN);
            return;
        }
        Entry entry = entries.get(name);
        if (entry == null) {
            Spool.Side side = text.transfer() == null ? Spool.Side.TO : Spool.Side.PAID;
            Spool.Item item =
                    custody.itemOf(side, name.receiver, name.ref, text.letter().size());
            if (side == Spool.Side.TO && !forRecalls.admits(name.receiver, item.weight())) {
                handed.caller().then().accept(new Standing(Reach.TOO_MANY_MESSAGES, false, false));
                return;
            }
            entry = add(new Entry(item, text));
        }
        Consignment one = entry.consignment;
        step(one, handed.isDue() ? new ConsignmentEvent.Send(text) : new ConsignmentEvent.Intend(text));
        step(one, new ConsignmentEvent.Await(handed.caller()));
    }

    private void takeUp(Spool.Item item) {
        if (item.side() == Spool.Side.FROM) return;
        Entry known = entries.get(Name.of(item));
        if (known == null && taken.contains(Name.of(item))) {
            spool.remove(item);
        } else if (known == null) {
            var _ = add(new Entry(item, null));
        } else if (known.consignment.item().madeMs() != item.madeMs()) {
            known.twins.add(item);
            step(known.consignment, new ConsignmentEvent.Twinned(item.madeMs()));
        }
    }

    private Entry add(Entry entry) {
        Spool.Item item = entry.consignment.item();
        entries.put(Name.of(item), entry);
        roomFor(item).charge(item.bank(), item.weight());
        lanes.add(entry.consignment);
        return entry;
    }

    private void step(Consignment one, ConsignmentEvent event) {
        one.take(
                event, new Consignment.Moment(hub.nanoTime(), gateway.agents().timeMillis(), custody.runOutBeforeMs()));
    }

    /// An end frees its name at once, so that the same turn can use it again.
    private void noted(Entry entry, ConsignmentEffect effect) {
        due.add(new Due(entry.consignment, effect));
        if (!(effect instanceof End why)) return;
        Spool.Item item = entry.consignment.item();
        entries.remove(Name.of(item));
        roomFor(item).charge(item.bank(), -item.weight());
        lanes.remove(entry.consignment);
        if (why == End.TAKEN) taken.add(Name.of(item));
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
        if (why == End.DAMAGED) shard.send(new DepotEvent.Listed(List.copyOf(entry.twins)));
        else entry.twins.forEach(spool::remove);
    }

    @Override
    public void flush() {
        for (Due next = due.poll(); next != null; next = due.poll()) carryOut(next.consignment, next.effect);
        if (toMark.isEmpty()) return;
        List<Map.Entry<UUID, Consignment>> all = List.copyOf(toMark);
        toMark.clear();
        marks.set(
                all.stream().map(Map.Entry::getKey).toList(),
                (position, mark) -> send(all.get(position).getValue(), new ConsignmentEvent.Marked(mark)));
    }

    private void carryOut(Consignment one, ConsignmentEffect effect) {
        Spool.Item item = one.item();
        switch (effect) {
            case ConsignmentEffect.Later(long nanos, ConsignmentEvent event) -> {
                Deadline<DepotEvent> deadline = shard.after(nanos, new DepotEvent.ToConsignment(one, event));
                if (event instanceof ConsignmentEvent.Impatient(CourierCaller caller)) patience.put(caller, deadline);
            }
            case ConsignmentEffect.Offer(Bytes letter, long nanos) -> stand(item.bank(), letter.array(), nanos);
            case ConsignmentEffect.Wake(long nanos) ->
                post.wake(
                        item.bank(), hub.wallMillis() + Duration.ofNanos(nanos).toMillis());
            case ConsignmentEffect.AskTwins(Bytes letter, long nanos, boolean onlyIfNeighbour) -> {
                if (!onlyIfNeighbour || spool.isSharedWith(item.bank()))
                    stand(gateway.bank(), Note.encode(new Note.Copy(item.bank(), noticeIn(letter))), nanos);
            }
            case ConsignmentEffect.Write(Bytes letter) -> {
                var _ = spool.put(item, letter.array())
                        .thenAccept(isDone -> send(one, new ConsignmentEvent.Written(isDone)));
            }
            case ConsignmentEffect.Shelve _ -> {
                var _ = spool.shelve(item).thenAccept(isDone -> send(one, new ConsignmentEvent.Shelved(isDone)));
            }
            case ConsignmentEffect.Read _ -> spool.read(item, stored -> send(one, loaded(item, stored)));
            case ConsignmentEffect.SetMark(UUID transfer) -> toMark.add(Map.entry(transfer, one));
            case ConsignmentEffect.LookUp(Bytes letter) -> {
                var _ = transfers
                        .of(noticeIn(letter), item.bank())
                        .thenAccept(finding -> send(one, new ConsignmentEvent.Found(finding)));
            }
            case ConsignmentEffect.Locate(UUID transfer) ->
                transfers.locate(transfer, item.ref(), hint -> post.tell(item.bank(), Note.encode(hint)));
            case ConsignmentEffect.ReportOverdue _ -> custody.reportOverdue(item);
            case ConsignmentEffect.Tell(CourierCaller caller, Standing standing) -> {
                Deadline<DepotEvent> deadline = patience.remove(caller);
                if (deadline != null) deadline.cancel();
                caller.then().accept(standing);
            }
            case End why -> end(item, why);
        }
    }

    private void end(Spool.Item item, End why) {
        if (why == End.RUN_OUT) custody.setAside(item);
        if (why == End.LOST && gateway.lineage().restarts() > 0) custody.reportVoided(item);
        if (why == End.DAMAGED) spool.discard(item);
        else spool.remove(item);
        lanes.advance(item.bank());
    }

    private ConsignmentEvent loaded(Spool.Item item, byte @Nullable [] stored) {
        if (stored == null) return new ConsignmentEvent.NotLoaded(false);
        Note.Notice notice = custody.check(item, stored);
        return notice == null
                ? new ConsignmentEvent.NotLoaded(true)
                : new ConsignmentEvent.Loaded(new Consignment.Text(new Bytes(stored), notice.transfer()));
    }

    private void send(Consignment one, ConsignmentEvent event) {
        shard.send(new DepotEvent.ToConsignment(one, event));
    }

    private void stand(int bank, byte[] bytes, long nanos) {
        Letter letter = post.send(bank, bytes);
        if (letter == null) return;
        var _ = shard.after(nanos, new DepotEvent.Withdraw(bank, letter));
    }

    private static Note.Notice noticeIn(Bytes letter) {
        return (Note.Notice) Reader.decode(letter.array(), Note.VARIANTS::read);
    }

    private Room roomFor(Spool.Item item) {
        return item.side() == Spool.Side.PAID ? forPaid : forRecalls;
    }
}
