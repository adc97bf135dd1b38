package meridian.gateway.record;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.gateway.iso.Seal;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// All that is known of one payment. Facts and the feed give the same row in whatever order they come, and however
/// often.
///
/// @param texts one for each `MsgId`, the earliest first
/// @param owedMs when it was told while it [lacked facts][#mayLackFacts]. It is 0 if it never was, or has been told
/// again
record RecordRow(
        RowSubject subject,
        List<TextAt> texts,
        @Nullable Paid paid,
        RecordFact.@Nullable Rejection rejection,
        AcceptedAccounts accepted,
        long owedMs)
        implements Writable {
    private static final int MOST_TEXTS = 4;
    private static final int MOST_PLACE_BYTES = 64;
    private static final Comparator<TextAt> BY_AGE =
            Comparator.comparingLong(TextAt::timeMs).thenComparingInt(TextAt::message);

    /// @param message the hash of its `MsgId`
    record TextAt(Bytes place, long timeMs, int message, boolean isQueued) implements Writable {
        static TextAt read(Reader in) {
            return new TextAt(new Bytes(in.bytes(MOST_PLACE_BYTES)), in.u64(), (int) in.i64(), in.bool());
        }

        @Override
        public void write(Writer out) {
            out.bytes(place.array()).u64(timeMs).i64(message).bool(isQueued);
        }
    }

    /// Its entry in the feed.
    ///
    /// @param expectsText whether its seal says that this bank has had its message, or will get it
    /// @param isRepeat whether its payer has paid the very same before, which no gateway does
    record Paid(
            long timeMs,
            long height,
            int index,
            AccountId account,
            AccountId otherAccount,
            boolean expectsText,
            boolean isRepeat)
            implements Writable {
        static Paid of(FeedEntry moved, boolean isRepeat) {
            boolean isSealed = moved.event() == FeedEntry.Event.TRANSFER
                    && moved.reference().isLongSeal();
            return new Paid(
                    moved.timeMs(),
                    moved.height(),
                    moved.index(),
                    moved.account(),
                    moved.counterparty(),
                    !isRepeat && isSealed && (!moved.payee() || Seal.isAccepted(moved.reference())),
                    isRepeat);
        }

        static Paid read(Reader in) {
            return new Paid(
                    in.u64(),
                    in.u64(),
                    in.u32(),
                    AccountId.ofKey(in.i64()),
                    AccountId.ofKey(in.i64()),
                    in.bool(),
                    in.bool());
        }

        @Override
        public void write(Writer out) {
            out.u64(timeMs).u64(height).u32(index).i64(account.key()).i64(otherAccount.key());
            out.bool(expectsText).bool(isRepeat);
        }
    }

    static RecordRow about(RowSubject subject) {
        return new RecordRow(subject, List.of(), null, null, AcceptedAccounts.ANY, 0);
    }

    /// An open row that has any text from `firstMs` on is kept, whichever comes first.
    RecordRow with(RecordFact.Text text, Bytes place, long firstMs) {
        RecordRow next = with(text, place);
        if (texts.isEmpty() || !isOpen() || next.texts.getFirst().timeMs >= firstMs) return next;
        long latestMs = Math.max(text.timeMs(), texts.getFirst().timeMs);
        return latestMs < firstMs ? next : next.datedAt(latestMs);
    }

    RecordRow with(RecordFact.Text text, Bytes place) {
        var added = new TextAt(place, text.timeMs(), text.fields().messageId().hashCode(), text.isQueued());
        var all = new ArrayList<>(texts);
        all.removeIf(each -> each.message == added.message && each.timeMs > added.timeMs);
        if (all.stream().anyMatch(each -> each.message == added.message)) return with(accepted.with(text));
        all.add(added);
        all.sort(BY_AGE);
        if (all.size() > MOST_TEXTS) all.removeLast();
        return new RecordRow(
                paid == null ? text.subject() : subject, all, paid, rejection, accepted.with(text), owedMs);
    }

    RecordRow with(AcceptedAccounts known) {
        return new RecordRow(subject, texts, paid, rejection, known, owedMs);
    }

    RecordRow with(RecordFact.Rejection added) {
        return rejection == null || added.outranks(rejection)
                ? new RecordRow(subject, texts, paid, added, accepted, owedMs)
                : this;
    }

    /// The ledger has the last word on the other bank, since a directory can change.
    RecordRow with(RowSubject proven, Paid entry) {
        return new RecordRow(proven, texts, entry, rejection, accepted, owedMs);
    }

    RecordRow owingTextSince(long timeMs) {
        return new RecordRow(subject, texts, paid, rejection, accepted, timeMs);
    }

    /// Without what restart ceremonies may have voided.
    RecordRow rewound(long fromHeight, Rewinds rewinds) {
        return new RecordRow(
                subject,
                texts,
                paid == null || paid.height >= fromHeight ? null : paid,
                rejection == null || rejection.isVoidIn(rewinds) ? null : rejection,
                accepted,
                paid != null && paid.height >= fromHeight ? 0 : owedMs);
    }

    /// As its bank sees it. A cancel ends all texts under its id, and no gateway can know that it has them all. So
    /// every
    /// release of one id has the same `ref`, and a reader that moves money once for each `ref` gives it back once.
    RowSubject shown() {
        return NextStep.of(this, false) == NextStep.RELEASE ? subject.underRefOfId() : subject;
    }

    boolean isOpen() {
        return paid == null && rejection == null;
    }

    boolean isQueued() {
        return isOpen() && texts.stream().anyMatch(TextAt::isQueued);
    }

    boolean lacksText() {
        return paid != null && paid.expectsText && texts.isEmpty();
    }

    /// Whether it has credited an account that this bank is not known to have accepted.
    boolean isPaidOtherwise() {
        return paid != null && !accepted.allow(paid.account);
    }

    /// Whether it is paid, and a fact that is still on its way could make it a plain credit or debit.
    boolean mayLackFacts() {
        return lacksText() || isPaidOtherwise();
    }

    /// Null if nothing is known of it that could be shown.
    @Nullable
    RowKey key() {
        if (paid != null) return RowKey.ofPaid(paid.timeMs, paid.height, paid.index, subject.isSent());
        long seenMs = texts.isEmpty() ? Math.max(owedMs, accepted.judgedMs()) : texts.getFirst().timeMs;
        if (rejection == null && texts.isEmpty() && seenMs == 0) return null;
        return new RowKey(
                rejection == null ? RowKey.Stage.OPEN : RowKey.Stage.REJECTED,
                rejection != null ? rejection.timeMs() : seenMs,
                subject.name().high(),
                subject.ref().low());
    }

    /// Null if it had none.
    @Nullable
    RowKey keyWhileOpen() {
        return new RecordRow(subject, texts, null, null, accepted, 0).key();
    }

    /// As if it had first been seen then.
    RecordRow datedAt(long timeMs) {
        var later = new ArrayList<TextAt>();
        for (TextAt each : texts)
            later.add(
                    new TextAt(each.place, Math.max(each.timeMs, timeMs + later.size()), each.message, each.isQueued));
        return new RecordRow(subject, later, paid, rejection, accepted, owedMs);
    }

    static RecordRow read(Reader in) {
        return new RecordRow(
                RowSubject.read(in),
                in.list(MOST_TEXTS, TextAt::read),
                in.optional(Paid::read),
                in.optional(fact -> (RecordFact.Rejection) RecordFact.read(fact, false)),
                AcceptedAccounts.read(in),
                in.u64());
    }

    @Override
    public void write(Writer out) {
        out.put(subject)
                .list(texts)
                .optional(paid)
                .optional(rejection)
                .put(accepted)
                .u64(owedMs);
    }
}
