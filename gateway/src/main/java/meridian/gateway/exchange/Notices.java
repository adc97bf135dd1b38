package meridian.gateway.exchange;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// The receiver's side of a [Courier]. The message of a transfer reaches the inbox and the [Spool] only once the feed
/// has the credit that it seals. Until then it is dropped, and comes again. It belongs to the exchange's loop.
final class Notices {
    private static final long MAX_BYTES_OF_A_BANK = 16 << 20;
    private static final int TAKEN_KEPT = 16_384;
    private static final Duration PAUSE = Duration.ofMillis(50);
    private static final Duration LONG_PAUSE = Duration.ofSeconds(5);

    private final Gateway gateway;
    private final Loop loop;
    private final Spool spool;
    private final Post post;
    private final Credits credits;
    private final Tray tray;
    private final Room room = new Room(MAX_BYTES_OF_A_BANK, 4 * MAX_BYTES_OF_A_BANK);
    private final Map<Ticket.Ref, Courier.Reach> held = new HashMap<>();
    /// Those that are held and not on disk. Their senders are not told that they are in the inbox.
    private final Map<Ticket.Ref, Spool.Item> unsaved = new HashMap<>();

    private final Set<Ticket.Ref> saving = new HashSet<>();
    private final SequencedSet<Ticket.Ref> taken = new LinkedHashSet<>();

    Notices(Gateway gateway, Loop loop, Post post, Credits credits, Tray tray, Spool spool) {
        this.loop = loop;
        this.spool = spool;
        this.gateway = gateway;
        this.post = post;
        this.credits = credits;
        this.tray = tray;
    }

    /// Takes up what an earlier process has left.
    void start() {
        restore(new ArrayList<>(spool.items(Spool.Side.FROM)));
    }

    private void restore(List<Spool.Item> items) {
        if (credits.hasCaughtUp()) items.removeIf(this::isRestoredOrDropped);
        if (!items.isEmpty()) loop.after(credits.hasCaughtUp() ? LONG_PAUSE : PAUSE, () -> restore(items));
    }

    private boolean isRestoredOrDropped(Spool.Item item) {
        boolean isWanted = !isKnown(item.ref()) && !item.hasExpired(loop.wallMillis());
        byte[] letter = isWanted ? spool.read(item) : null;
        if (isWanted && letter == null) return false;
        try {
            if (letter != null
                    && Reader.decode(letter, Note.VARIANTS::read) instanceof Note.Notice notice
                    && notice.ref(item.bank()).equals(item.ref())) return admit(item, notice);
        } catch (MalformedException _) {
            // It is damaged, and its sender has it too.
        }
        spool.remove(item);
        return true;
    }

    private boolean isKnown(Ticket.Ref ref) {
        return taken.contains(ref) || held.containsKey(ref);
    }

    /// @throws MalformedException unless it is what a gateway sends
    void arrived(Line line, Note.Notice notice) {
        int from = line.bank();
        Ticket.Ref ref = notice.ref(from);
        if (!isKnown(ref) && !room.isFull(from)) {
            var item = new Spool.Item(Spool.Side.FROM, from, ref, loop.wallMillis(), Note.encode(notice).length);
            if (admit(item, notice)) unsaved.put(ref, item);
        }
        Spool.Item due = unsaved.get(ref);
        if (due != null && saving.add(ref)) save(due, notice, line);
        acknowledge(ref, line);
    }

    private void save(Spool.Item item, Note.Notice notice, Line line) {
        var _ = spool.put(item, Note.encode(notice))
                .thenAccept(isSaved -> loop.post(() -> {
                    saving.remove(item.ref());
                    if (isSaved) unsaved.remove(item.ref());
                    acknowledge(item.ref(), line);
                }));
    }

    private void acknowledge(Ticket.Ref ref, Line line) {
        Courier.Reach reach = taken.contains(ref) ? Courier.Reach.TAKEN : held.get(ref);
        if (reach == null || (reach == Courier.Reach.IN_INBOX && unsaved.containsKey(ref))) return;
        line.reply(Note.encode(new Note.Noted(ref, reach)));
    }

    /// False while the feed lacks its credit.
    private boolean admit(Spool.Item item, Note.Notice notice) {
        int from = item.bank();
        Ticket.Ref ref = item.ref();
        Delivery.Told told;
        try {
            told = read(from, ref, notice);
        } catch (Invalid e) {
            throw new MalformedException(e.explanation());
        }
        if (told == null) return false;
        int weight = notice.xml().size() + Room.OVERHEAD_BYTES;
        room.charge(from, weight);
        held.put(ref, Courier.Reach.IN_INBOX);
        tray.add(ref, told, () -> reached(from, ref, Courier.Reach.HANDED_OUT), () -> {
            room.charge(from, -weight);
            reached(from, ref, Courier.Reach.TAKEN);
            held.remove(ref);
            unsaved.remove(ref);
            spool.remove(item);
            taken.add(ref);
            if (taken.size() > TAKEN_KEPT) taken.removeFirst();
        });
        return true;
    }

    private void reached(int from, Ticket.Ref ref, Courier.Reach reach) {
        if (held.put(ref, reach) != reach) post.tell(from, Note.encode(new Note.Noted(ref, reach)));
    }

    private Delivery.@Nullable Told read(int from, Ticket.Ref ref, Note.Notice notice) {
        Note.Paid paid = notice.paid();
        Fate credit = paid == null
                ? null
                : credits.fatesOf(paid.id()).stream()
                        .filter(fate -> fate.payer() == from && fate.isCredit())
                        .findFirst()
                        .orElse(null);
        if (paid != null && credit == null) return null;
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
        MalformedException.require(
                credit.ref().equals(Ticket.Ref.of(from, paid.id(), seal.reference(), amount)), "another was paid");
        return new Delivery.Told(kind, from, credit.ref(), notice.xml(), credit, seal.salt(), paid.original());
    }
}
