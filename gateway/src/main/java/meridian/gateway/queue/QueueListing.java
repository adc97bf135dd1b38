package meridian.gateway.queue;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.queue.TurnEvent.Screened;
import org.jspecify.annotations.Nullable;

/// Reads pages of the queue for its bank, with what each payment waits for. It belongs to the queue's loop.
record QueueListing(QueueGround ground, QueueTurns turns, QueueRunner runner) {
    void read(PaymentQueue.Query query, CompletableFuture<QueuePage> answer) {
        try {
            OpenRows rows = ground.store().rows();
            List<QueueEntry> page = entriesFor(query, rows);
            String next = query.id() != null || page.size() < query.limit()
                    ? null
                    : HexFormat.of().formatHex(OpenRows.after(page.getLast().rank()));
            QueueSize last = ground.store().size();
            var size = new QueueSize(rows.depth(), last.oldestMs(), last.isHeld());
            var screener = new Screener(ground);
            // With no quorum the money is unknown, and the rest is still worth showing.
            screener.screen(page, ground.gateway().status().quorum() ? _ -> 0 : null, found -> {
                try {
                    answer.complete(new QueuePage(size, ground.store().mirror.isWhole(), itemsOf(page, found), next));
                } catch (UnavailableException e) {
                    answer.completeExceptionally(e);
                }
            });
        } catch (UnavailableException e) {
            answer.completeExceptionally(e);
        }
    }

    private static List<QueueEntry> entriesFor(PaymentQueue.Query query, OpenRows rows) {
        int payee = query.payee();
        UUID id = query.id();
        if (id != null)
            return rows.under(id, query.limit()).stream()
                    .filter(each -> payee < 0 || each.terms().payee() == payee)
                    .toList();
        byte[] from = query.from().length > 0 || payee < 0 ? query.from() : OpenRows.startOf(2 * payee);
        return rows.from(
                from, query.limit(), false, each -> payee < 0 || each.terms().payee() == payee);
    }

    private List<QueuePage.Item> itemsOf(List<QueueEntry> page, @Nullable List<Screened> found) {
        if (found == null) throw new UnavailableException("the gateway cannot tell yet which payments have ended");
        var items = new ArrayList<QueuePage.Item>(page.size());
        for (int i = 0; i < page.size(); i++) {
            if (found.get(i).isUsed()) continue;
            QueueEntry entry = page.get(i);
            QueuedText text = ground.store().textOf(entry);
            items.add(new QueuePage.Item(
                    entry.terms(), text == null ? null : text.message(), reasonOf(entry.terms(), found.get(i))));
        }
        return items;
    }

    private String reasonOf(QueueTerms terms, Screened found) {
        if (!found.obstacle().isEmpty()) return found.obstacle();
        if (runner.isSilent(terms.lane())) return Obstacle.PAYEE_SILENT.label();
        QueueTurns.Result last = turns.resultOf(terms.name());
        String reason = last == null ? "" : last.settlement().answer().reason();
        boolean isStopped = reason.equals(QueueReasons.ACCOUNT_MOVED)
                || Obstacle.labelled(reason).isPresent();
        return isStopped ? reason : QueueReasons.ITS_TURN;
    }
}
