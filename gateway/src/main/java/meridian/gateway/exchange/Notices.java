package meridian.gateway.exchange;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The receiver's side of a [Courier]. The message of a transfer reaches the inbox only once the feed has the credit
/// that
/// it seals. Until then it is dropped, and comes again. It belongs to the exchange's loop.
final class Notices {
    private static final long MAX_BYTES_OF_A_BANK = 16 << 20;
    private static final int TAKEN_KEPT = 16_384;

    private final Gateway gateway;
    private final Post post;
    private final Credits credits;
    private final Tray tray;
    private final Room room = new Room(MAX_BYTES_OF_A_BANK, 4 * MAX_BYTES_OF_A_BANK);
    private final Map<Ticket.Ref, Courier.Reach> held = new HashMap<>();
    private final SequencedSet<Ticket.Ref> taken = new LinkedHashSet<>();

    Notices(Gateway gateway, Post post, Credits credits, Tray tray) {
        this.gateway = gateway;
        this.post = post;
        this.credits = credits;
        this.tray = tray;
    }

    /// @throws MalformedException unless it is what a gateway sends
    void arrived(Line line, Note.Notice notice) {
        int from = line.bank();
        Ticket.Ref ref = notice.ref(from);
        if (!taken.contains(ref) && !held.containsKey(ref) && !room.isFull(from)) admit(from, ref, notice);
        Courier.Reach reach = taken.contains(ref) ? Courier.Reach.TAKEN : held.get(ref);
        if (reach != null) line.reply(Note.encode(new Note.Noted(ref, reach)));
    }

    private void admit(int from, Ticket.Ref ref, Note.Notice notice) {
        Delivery.Told told;
        try {
            told = read(from, ref, notice);
        } catch (Invalid e) {
            throw new MalformedException(e.explanation());
        }
        if (told == null) return;
        int weight = notice.xml().size() + Room.OVERHEAD_BYTES;
        room.charge(from, weight);
        held.put(ref, Courier.Reach.IN_INBOX);
        tray.add(ref, told, () -> reached(from, ref, Courier.Reach.HANDED_OUT), () -> {
            room.charge(from, -weight);
            reached(from, ref, Courier.Reach.TAKEN);
            held.remove(ref);
            taken.add(ref);
            if (taken.size() > TAKEN_KEPT) taken.removeFirst();
        });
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
