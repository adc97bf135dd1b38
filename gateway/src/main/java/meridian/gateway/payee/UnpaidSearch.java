package meridian.gateway.payee;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Post;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;

/// The payee's search for the receipts that show one bank's offers to be unpaid. That payer says where each is,
/// unasked or asked: see [meridian.gateway.payer.Vouchers]. It belongs to the hub.
final class UnpaidSearch {
    private static final int MAX_ASKED = 2048;
    private static final int MAX_HINTS = 16_384;
    private static final int REMINDERS_AT_ONCE = 64;
    private static final int RECEIPTS_AT_ONCE = 8;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private record Hint(Ticket ticket, long height, int index, long pass) {}

    private record Awaited(Ticket ticket, long dueNanos) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final BiConsumer<Ticket, Receipt> found;
    private final Map<Ticket.Ref, Ticket> asked = new HashMap<>();
    private final SequencedMap<Ticket.Ref, Awaited> awaited = new LinkedHashMap<>();
    private final Set<Ticket.Ref> hinted = new HashSet<>();
    private final ArrayDeque<Hint> hints = new ArrayDeque<>();
    private int fetching;

    UnpaidSearch(Gateway gateway, Loop loop, Post post, BiConsumer<Ticket, Receipt> found) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.found = found;
    }

    void ask(Ticket ticket) {
        if (asked.size() >= MAX_ASKED
                || hinted.contains(ticket.ref())
                || asked.putIfAbsent(ticket.ref(), ticket) != null) return;
        // The gateway that made the offer may be gone, and no other have used messages.
        post.wake(ticket.payer(), loop.wallMillis() + PATIENCE.toMillis());
        Letter letter = post.send(ticket.payer(), Note.encode(new Note.Inquiry(ticket)));
        loop.after(PATIENCE, () -> {
            asked.remove(ticket.ref());
            if (letter != null) post.withdraw(ticket.payer(), letter);
        });
    }

    /// Asks about it from time to time.
    void await(Ticket overdue) {
        awaited.putLast(overdue.ref(), new Awaited(overdue, loop.nanoTime() + PATIENCE.toNanos()));
    }

    void giveUp(Ticket.Ref overdue) {
        awaited.remove(overdue);
    }

    int awaited() {
        return awaited.size();
    }

    /// It leaves room for what the bank's system asks.
    void remind() {
        for (int i = 0; i < REMINDERS_AT_ONCE && !awaited.isEmpty() && asked.size() < MAX_ASKED / 2; i++) {
            Awaited next = awaited.firstEntry().getValue();
            if (next.dueNanos - loop.nanoTime() > 0) return;
            await(next.ticket);
            ask(next.ticket);
        }
    }

    boolean isIdle() {
        return awaited.isEmpty() && asked.isEmpty() && hinted.isEmpty();
    }

    /// Takes a hint about this open offer, or else about one that it has asked about.
    void hinted(Note.Unpaid hint, @Nullable Ticket open) {
        Ticket ticket = open != null ? open : asked.get(hint.ref());
        if (ticket == null || hint.height() < 1 || hints.size() >= MAX_HINTS || !hinted.add(hint.ref())) return;
        hints.add(new Hint(ticket, hint.height(), hint.index(), hint.pass()));
        followHints();
    }

    private void followHints() {
        while (fetching < RECEIPTS_AT_ONCE && !hints.isEmpty()) {
            Hint hint = hints.remove();
            fetching++;
            var _ = gateway.receiptAt(hint.height, hint.index, hint.pass, PATIENCE)
                    .whenComplete((receipt, _) -> loop.post(() -> {
                        fetching--;
                        hinted.remove(hint.ticket.ref());
                        if (receipt != null && isUseOf(receipt, hint.ticket)) found.accept(hint.ticket, receipt);
                        followHints();
                    }));
        }
    }

    private static boolean isUseOf(Receipt receipt, Ticket ticket) {
        return receipt.proof().bank() == ticket.payer()
                && receipt.operation().id().equals(ticket.id());
    }
}
