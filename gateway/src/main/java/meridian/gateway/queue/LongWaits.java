package meridian.gateway.queue;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.letter.Ticket;
import meridian.gateway.queue.TurnEvent.Screened;
import meridian.gateway.record.PaymentLog;

/// Notes payments in the record again that have waited for longer than it keeps rows. A record that meets so old a text
/// cannot tell whether its payment is open, since the end may be just as old. Only the queue can.
record LongWaits(QueueGround ground) {
    /// @param found one for each entry
    void review(List<QueueEntry> entries, List<Screened> found) {
        long firstMs = ground.means().log().firstKeptMs();
        var open = new ArrayList<QueueEntry>();
        var ended = new ArrayList<QueueEntry>();
        for (int i = 0; i < entries.size(); i++) {
            if (entries.get(i).terms().queuedMs() < firstMs) (found.get(i).isUsed() ? ended : open).add(entries.get(i));
        }
        if (open.isEmpty() && ended.isEmpty()) return;
        ground.then(ground.agreeOnSecret(), (_, _) -> {
            if (!ground.hasAgreedSecret()) return;
            ended.forEach(entry -> noteIf(wasCancelledSince(firstMs, entry), entry));
            if (!open.isEmpty()) noteThoseLacking(open);
        });
    }

    private void noteThoseLacking(List<QueueEntry> open) {
        List<Ticket.Ref> refs = open.stream().map(this::refOf).toList();
        ground.then(ground.means().log().texts().lackingAmong(refs), (lacking, _) -> {
            if (lacking != null && !lacking.isEmpty())
                noteThoseUnused(lacking.stream().mapToObj(open::get).toList());
        });
    }

    /// Screening asks only the index, which at a spare may be far behind.
    private void noteThoseUnused(List<QueueEntry> entries) {
        List<UUID> ids = entries.stream().map(each -> each.terms().id()).toList();
        ground.then(ground.gateway().withNoCaller().certifiedAmong(ids, 0, QueueGround.PATIENCE), (used, _) -> {
            if (used == null) return;
            used.flip(0, ids.size());
            note(used.stream().mapToObj(entries::get).toList());
        });
    }

    /// Every other end is the payer's work, and that notes its text.
    private CompletableFuture<Boolean> wasCancelledSince(long firstMs, QueueEntry entry) {
        return ground.gateway()
                .known(entry.terms().id(), QueueGround.PATIENCE)
                .thenCompose(known -> known.filter(answer -> answer.status() == Status.CANCELLED)
                        .map(Answer::height)
                        .map(height -> ground.gateway()
                                .timeAt(height, QueueGround.PATIENCE)
                                .thenApply(time -> time.toEpochMilli() >= firstMs))
                        .orElse(completedFuture(false)));
    }

    private void noteIf(CompletableFuture<Boolean> isDue, QueueEntry entry) {
        ground.then(isDue, (due, _) -> {
            if (due != null && due) note(List.of(entry));
        });
    }

    private Ticket.Ref refOf(QueueEntry entry) {
        QueueTerms terms = entry.terms();
        return PaymentLog.refOf(ground.gateway().bank(), terms.id(), ground.sealOf(terms), terms.amount());
    }

    private void note(List<QueueEntry> entries) {
        var waiting = new ArrayList<PaymentLog.Waiting>();
        for (QueueEntry entry : entries) {
            try {
                QueuedText text = ground.store().textOf(entry);
                if (text != null)
                    waiting.add(ground.waiting(
                            entry.terms(),
                            text.payment(ground.translator().get()),
                            text.xml().array()));
            } catch (RuntimeException _) {
                // Its own turn reports what cannot be read.
            }
        }
        var _ = ground.means().log().queued(ground.gateway().bank(), waiting);
    }
}
