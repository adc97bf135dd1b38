package meridian.gateway.exchange;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Post;
import meridian.protocol.operation.Outcome;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;

/// The payee's search for the receipt that shows an offer to be unpaid. The payer says where it is, unasked or asked.
/// Without
/// one an offer ends only at its deadline, which never comes while ledger time stands still. It belongs to the
/// exchange's loop.
final class Inquiries {
    private static final int MAX_ASKED = 1024;
    private static final int RECEIPTS_AT_ONCE = 8;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private record Hint(Ticket ticket, long height, int index) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final BiConsumer<Ticket, Receipt> found;
    private final Map<Ticket.Ref, Ticket> asked = new HashMap<>();
    private final Set<Ticket.Ref> hinted = new HashSet<>();
    private final ArrayDeque<Hint> hints = new ArrayDeque<>();
    private int fetching;

    Inquiries(Gateway gateway, Loop loop, Post post, BiConsumer<Ticket, Receipt> found) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.found = found;
    }

    void ask(Ticket ticket) {
        if (asked.size() >= MAX_ASKED || asked.putIfAbsent(ticket.ref(), ticket) != null) return;
        Letter letter = post.send(ticket.payer(), Note.encode(new Note.Inquiry(ticket.ref(), ticket.id())));
        loop.after(PATIENCE, () -> {
            asked.remove(ticket.ref());
            if (letter != null) post.withdraw(ticket.payer(), letter);
        });
    }

    /// Takes a hint about an offer that it has asked about, or else about this open one.
    void hinted(int from, Note.Unpaid hint, @Nullable Ticket open) {
        Ticket ticket = open != null ? open : asked.get(hint.ref());
        boolean isWanted = ticket != null && ticket.payer() == from && hint.height() >= 1 && hints.size() < MAX_ASKED;
        if (!isWanted || !hinted.add(hint.ref())) return;
        hints.add(new Hint(requireNonNull(ticket), hint.height(), hint.index()));
        followHints();
    }

    private void followHints() {
        while (fetching < RECEIPTS_AT_ONCE && !hints.isEmpty()) {
            Hint hint = hints.remove();
            fetching++;
            var _ = gateway.receiptAt(hint.height, hint.index, PATIENCE)
                    .whenComplete((receipt, _) -> loop.post(() -> {
                        fetching--;
                        hinted.remove(hint.ticket.ref());
                        if (receipt != null && showsUnpaid(receipt, hint.ticket)) found.accept(hint.ticket, receipt);
                        followHints();
                    }));
        }
    }

    private static boolean showsUnpaid(Receipt receipt, Ticket ticket) {
        return receipt.proof().bank() == ticket.payer()
                && receipt.operation().id().equals(ticket.id())
                && receipt.outcome() != Outcome.APPLIED;
    }
}
