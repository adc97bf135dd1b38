package meridian.gateway.record;

import static java.util.Objects.requireNonNull;

import java.util.List;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// A row with its message.
///
/// @param timeMs the ledger's time of its payment, or else when it was rejected, or else when it was first seen
/// @param height of the operation that ended it, or 0
/// @param account this bank's, or null unless it is paid
/// @param text null if no message of it is here
/// @param messageIds of its first copies
public record RecordedPayment(
        RowSubject subject,
        RowStatus status,
        String code,
        String reason,
        NextStep next,
        long timeMs,
        long height,
        int index,
        @Nullable AccountId account,
        @Nullable AccountId otherAccount,
        RecordFact.@Nullable Text text,
        List<String> messageIds) {
    static RecordedPayment of(RecordRow row, List<RecordFact.Text> texts) {
        RecordRow.Paid paid = row.paid();
        RecordFact.Rejection rejection = paid == null ? row.rejection() : null;
        return new RecordedPayment(
                row.shown(),
                RowStatus.of(row),
                rejection == null ? "" : rejection.code(),
                reasonOf(row),
                NextStep.of(row, !texts.isEmpty()),
                requireNonNull(row.key()).timeMs(),
                paid != null ? paid.height() : rejection != null ? rejection.height() : 0,
                paid != null ? paid.index() : rejection != null ? rejection.index() : 0,
                paid == null ? null : paid.account(),
                paid == null ? null : paid.otherAccount(),
                texts.isEmpty() ? null : texts.getFirst(),
                texts.stream().map(each -> each.fields().messageId()).toList());
    }

    private static String reasonOf(RecordRow row) {
        RecordRow.Paid paid = row.paid();
        RecordFact.Rejection rejection = row.rejection();
        if (paid == null)
            return rejection != null ? rejection.reason() : row.isQueued() ? RowStatus.QUEUED.label() : "";
        if (paid.isRepeat()) return "paid_again";
        if (rejection != null || row.accepted().source() == AcceptedAccounts.Source.REJECTION)
            return Fate.THOUGH_REJECTED;
        return row.isPaidOtherwise() ? Fate.TO_ANOTHER_ACCOUNT : "";
    }

    /// About what it takes in memory, or as JSON.
    public int bytes() {
        return 1024 + (text == null ? 0 : text.xml().size());
    }
}
