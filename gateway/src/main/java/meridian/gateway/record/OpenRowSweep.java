package meridian.gateway.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import meridian.client.core.Gateway;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.Finality;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Fates;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.Receipt;

/// Finds the rejections that no running payment will tell of, as when its gateway was killed or a restart ceremony has
/// voided the row's. It goes round the rows that have long been open. One thread runs it, which may wait for the disk.
final class OpenRowSweep {
    private static final int ROWS_AT_ONCE = 2_000;
    /// Each may cost a letter to its payer, or a receipt.
    private static final int QUESTIONS_AT_ONCE = 200;
    /// An offer with a later deadline waits in a queue, whose gateway tells of its end. But that word may go to a
    /// gateway that has restarted or is down, so such offers are asked about too, in one round of so many.
    private static final long NEAR_MS = 120_000;

    private static final int ROUNDS_FOR_FAR_OFFERS = 5;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Verdict UNDER_ANOTHER_REF = Verdict.rejected("AM05", Fate.UNDER_ANOTHER_REF);
    private static final CompletableFuture<Void> DONE = CompletableFuture.allOf();

    private final Gateway gateway;
    private final RecordTables record;
    private final PaymentLog log;
    private final SaltKeys keys;
    private final Function<Ticket, CompletableFuture<Optional<Fate>>> fates;
    private final Function<RecordFact.Text, CompletableFuture<Settlement>> ending;
    private RowKey position = RowKey.before(RowKey.Stage.OPEN, 0);
    private long round;

    /// @param gateway until its next restart ceremony
    /// @param fates asks what has become of an offer to this bank
    /// @param ending takes the names of one of its own payments, given the message
    OpenRowSweep(
            Gateway gateway,
            RecordTables record,
            PaymentLog log,
            SaltKeys keys,
            Function<Ticket, CompletableFuture<Optional<Fate>>> fates,
            Function<RecordFact.Text, CompletableFuture<Settlement>> ending) {
        this.ending = ending;
        this.gateway = gateway.withNoCaller();
        this.record = record;
        this.log = log;
        this.keys = keys;
        this.fates = fates;
    }

    /// Completes once the next rows have had their answers, or have failed to.
    CompletableFuture<?> step(OutcomeReading.Reach reach) {
        var rows = new ArrayList<RecordTables.Stored>();
        record.walk(position, true, stored -> rows.add(stored) && rows.size() < ROWS_AT_ONCE);
        BitSet used = usedAmong(rows);
        var questions = new ArrayList<CompletableFuture<?>>();
        boolean asksOfFarOffers = round % ROUNDS_FOR_FAR_OFFERS == 0;
        int next = 0;
        for (; next < rows.size() && questions.size() < QUESTIONS_AT_ONCE; next++) {
            RecordRow row = rows.get(next).row();
            if (row.subject().isSent() && !used.get(next)) continue;
            for (RecordFact.Text text :
                    record.textsOf(row, false).stream().limit(1).toList()) {
                if (row.subject().isSent()) questions.add(askLedger(text, record.wholeTextOf(row)));
                else if (text.isOffer() && (asksOfFarOffers || text.deadlineMs() < reach.feedMs() + NEAR_MS))
                    questions.add(askPayer(text, reach.height()));
            }
        }
        boolean isAtTheEnd = next == rows.size() && rows.size() < ROWS_AT_ONCE;
        if (isAtTheEnd) round++;
        position = isAtTheEnd
                ? RowKey.before(RowKey.Stage.OPEN, 0)
                : rows.get(next - 1).key();
        return CompletableFuture.allOf(questions.toArray(CompletableFuture<?>[]::new));
    }

    private BitSet usedAmong(List<RecordTables.Stored> rows) {
        if (rows.stream().noneMatch(each -> each.row().subject().isSent())) return new BitSet();
        List<UUID> ids = rows.stream().map(each -> each.row().subject().id()).toList();
        return gateway.knownAmong(ids, PATIENCE)
                .exceptionally(_ -> new BitSet())
                .completeOnTimeout(new BitSet(), 2 * PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /// @param height through which the feed had left its row open. A credit below that has a short seal, which no
    ///     gateway signs any more, and so a row of its own
    private CompletableFuture<?> askPayer(RecordFact.Text text, long height) {
        return fates.apply(text.ticket(gateway.bank()))
                .thenAccept(found -> found.ifPresent(fate -> {
                    int restarts = gateway.lineage().restarts();
                    if (!fate.isCredit()) log.offerEnded(fate, restarts);
                    else if (fate.height() <= height)
                        log.rejected(text.subject(), UNDER_ANOTHER_REF, fate.height(), fate.index(), restarts, true);
                }));
    }

    private CompletableFuture<?> askLedger(RecordFact.Text text, Optional<RecordFact.Text> whole) {
        return gateway.known(text.subject().id(), PATIENCE)
                .thenCompose(known -> known.filter(answer -> answer.status().isCertified())
                        .map(answer -> gateway.receiptAt(answer.height(), answer.index(), PATIENCE)
                                .thenCompose(receipt -> weigh(text, whole, receipt)))
                        .orElse(completedFuture(null)));
    }

    /// Its own transfer that has applied is left to the feed.
    private CompletableFuture<Void> weigh(RecordFact.Text text, Optional<RecordFact.Text> whole, Receipt used) {
        UUID id = text.subject().id();
        if (!used.operation().id().equals(id)) return DONE;
        if (text.ticket(gateway.bank()).isOustedBy(used.operation())) {
            boolean hasPaidAsMuch = used.outcome() == Outcome.APPLIED
                    && used.operation() instanceof Operation.Transfer paid
                    && paid.amount() == text.subject().amount();
            return ended(text, hasPaidAsMuch ? new Finality.AsAnother().verdict() : Fates.ID_REUSED, used, true);
        }
        Verdict ofItsId = Verdict.ofUnpaid(used, new Seal(text.seal(), "", keys.maskOf(text.seal())));
        return switch (Finality.of(used.operation(), ofItsId, false)) {
            case Finality.Paid _ -> DONE;
            case Finality.Dead dead -> ended(text, dead.verdict(), used, false);
            case Finality.AsAnother copied -> ended(text, copied.verdict(), used, true);
            case Finality.Unclosed _ ->
                close(id, whole).thenCompose(closing -> switch (closing) {
                    case TAKEN ->
                        ended(text, Finality.of(used.operation(), ofItsId, true).verdict(), used, false);
                    case BARRED -> ended(text, new Finality.AsAnother().verdict(), used, true);
                    case OPEN -> DONE;
                });
        };
    }

    /// What has come of taking the names of a payment whose id is cancelled.
    private enum Closing {
        TAKEN,
        /// A copy has them.
        BARRED,
        /// The row waits for the next round, or for a resend.
        OPEN
    }

    private CompletableFuture<Closing> close(UUID id, Optional<RecordFact.Text> whole) {
        CompletableFuture<Boolean> isBarred = whole.map(text -> ending.apply(text)
                        .thenApply(ended -> ended.overtakenBy().isPresent())
                        .exceptionally(_ -> false))
                .orElse(completedFuture(false));
        return isBarred.thenCompose(barred -> barred
                ? completedFuture(Closing.BARRED)
                : gateway.settledAmong(List.of(BookkeepingIds.ofClosing(id)), PATIENCE)
                        .thenApply(settled -> settled.isEmpty() ? Closing.OPEN : Closing.TAKEN));
    }

    private CompletableFuture<Void> ended(RecordFact.Text text, Verdict verdict, Receipt used, boolean mayBePaid) {
        log.rejected(
                text.subject(),
                verdict,
                used.proof().height(),
                used.proof().index(),
                gateway.lineage().restarts(),
                mayBePaid);
        return DONE;
    }
}
