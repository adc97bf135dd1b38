package meridian.gateway.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Surroundings;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.wire.Bytes;
import meridian.transport.io.CoarseTimeouts;
import org.jspecify.annotations.Nullable;

/// Where the engine notes each message and each rejection. Any thread may call it. A note costs a copy of its bytes and
/// a lock, and waits for nothing.
public final class PaymentLog {
    /// For a gateway that keeps no record.
    public static final PaymentLog NONE = new PaymentLog(null, 0, 0, () -> 0);

    private static final String DUPLICATE = "AM05";
    private static final Bytes EMPTY = new Bytes(new byte[0]);
    /// What is left of a row of the mirror is for the fields.
    private static final int MOST_XML_BYTES = 224 << 10;
    /// A disk that takes longer is failing, and must not stop the payments.
    private static final Duration SAVING_PATIENCE = Duration.ofMillis(400);

    private final @Nullable FactShelf shelf;
    private final long lifeMs;
    private final LongSupplier clock;
    private final long place;
    private final OwnTexts texts;
    private volatile Consumer<List<RowSubject>> seeker = _ -> {};
    private @Nullable NewsNumber lastNumber;

    /// One that reads nothing back.
    PaymentLog(@Nullable FactShelf shelf, long place, long lifeDays, LongSupplier clock) {
        this(shelf, place, lifeDays, clock, OwnTexts.NONE);
    }

    /// @param place tells this gateway from its twins
    PaymentLog(@Nullable FactShelf shelf, long place, long lifeDays, LongSupplier clock, OwnTexts texts) {
        this.texts = texts;
        this.shelf = shelf;
        this.clock = clock;
        // A payment can end on the day after its message.
        lifeMs = (lifeDays + 1) * RowKey.DAY_MS;
        this.place = place;
    }

    /// What a payment of this bank says.
    ///
    /// @param payee negative if it is not known
    /// @param xml with this transaction alone, or empty
    public record Outgoing(Instruction instruction, int payee, TextFields fields, byte[] xml) {}

    /// This bank has offered a payment.
    public void offered(Outgoing payment, Ticket ticket, Seal seal) {
        if (shelf == null) return;
        var subject = new RowSubject(true, payment.payee, ticket.id(), ticket.ref(), payment.instruction.amount());
        putText(subject, seal, payment.fields, Surroundings.of(payment.instruction), payment.xml);
    }

    public OwnTexts texts() {
        return texts;
    }

    /// A text that was noted before this time may no longer give a row.
    public long firstKeptMs() {
        return shelf == null ? 0 : clock.getAsLong() - lifeMs + RowKey.DAY_MS;
    }

    /// A payment that waits in this bank's queue, until its deadline at the latest.
    public record Waiting(Payment payment, byte[] xml, UUID id, Seal seal, long deadlineMs) {}

    /// Says whether their texts are on two disks. Nobody sends such a payment again, so only its text leads the record
    /// to its end.
    public CompletableFuture<Boolean> queued(int bank, List<Waiting> payments) {
        CompletableFuture<Boolean> areSafe = completedFuture(true);
        if (shelf == null) return areSafe;
        var byDay = new TreeMap<Long, List<byte[]>>();
        for (Waiting each : payments) {
            RowSubject subject = sentBy(
                    bank,
                    each.payment.payeeBank(),
                    each.id,
                    each.seal,
                    each.payment.instruction().amount());
            var text = textOf(
                    subject,
                    true,
                    each.deadlineMs,
                    each.seal,
                    TextFields.of(each.payment),
                    Surroundings.of(each.payment.instruction()),
                    each.xml);
            byDay.computeIfAbsent(keptUntilMs(text) / RowKey.DAY_MS, _ -> new ArrayList<>())
                    .add(text.encoded());
        }
        for (var day : byDay.entrySet())
            areSafe = areSafe.thenCombine(
                    shelf.putTwice(day.getKey() * RowKey.DAY_MS, day.getValue()), Boolean::logicalAnd);
        return areSafe.exceptionally(_ -> false);
    }

    /// A payment of this bank has ended, or has been submitted unasked and is pending.
    ///
    /// @param view the gateway as the payment had it, until a restart ceremony
    /// @param offered the ticket of its offer, if [#offered] has had that
    public void settled(
            Gateway view, SaltKeys keys, Outgoing payment, @Nullable Ticket offered, Settlement settlement) {
        if (shelf == null) return;
        Instruction sent = payment.instruction();
        // The feed has the rest.
        if (offered != null
                && settlement.answer().isApplied()
                && !settlement.answer().replayed()) return;
        Seal seal = sealOf(sent.contents(), keys, settlement);
        if (seal == null) return;
        RowSubject subject = sentBy(view.bank(), payment.payee, settlement.id(), seal, sent.amount());
        if (offered == null || !offered.ref().equals(subject.ref()))
            putText(subject, seal, payment.fields, Surroundings.of(payment.instruction), payment.xml);
        putIfRejected(subject, settlement, view);
    }

    /// The same for one that has come with no text, of which only a rejection adds anything to the feed.
    void settledWithNoText(Gateway view, SaltKeys keys, Instruction sent, Settlement settlement) {
        if (!Verdict.of(settlement.answer()).isRejection()) return;
        Seal seal = sealOf(sent.contents(), keys, settlement);
        if (seal != null)
            putIfRejected(
                    sentBy(view.bank(), sent.payeeBank(), settlement.id(), seal, sent.amount()), settlement, view);
    }

    /// The same for a return.
    ///
    /// @param receiver negative if it is not known
    public void returned(
            Gateway view,
            SaltKeys keys,
            Return sent,
            byte[] xml,
            int receiver,
            @Nullable UUID original,
            Settlement settlement) {
        if (shelf == null) return;
        Seal seal = sealOf(List.of(sent.transaction().content(), sent.contentByUetr()), keys, settlement);
        if (seal == null) return;
        long amount = Translator.amountOf(sent.transaction(), view.genesis());
        RowSubject subject = sentBy(view.bank(), receiver, settlement.id(), seal, amount);
        putText(
                subject,
                seal,
                TextFields.of(
                        sent, original != null ? original : sent.original().id()),
                Surroundings.NONE,
                xml);
        putIfRejected(subject, settlement, view);
    }

    /// The bank's system has been handed an offer.
    ///
    /// @param account that it would credit, or null if the verdict must name one
    public void handedOut(
            Ticket ticket, long amount, @Nullable AccountId account, String salt, TextFields fields, Bytes xml) {
        if (shelf == null) return;
        var subject = new RowSubject(false, ticket.payer(), ticket.id(), ticket.ref(), amount);
        put(new RecordFact.Text(
                subject,
                clock.getAsLong(),
                false,
                ticket.deadlineMs(),
                ticket.seal(),
                salt,
                ticket.voucher(),
                account,
                fields,
                Surroundings.NONE,
                fitting(xml)));
    }

    /// An offer has been rejected, or has been accepted for an account that [#handedOut] has not had here.
    ///
    /// @param account null for a rejection
    public void judged(Ticket ticket, long amount, @Nullable AccountId account) {
        var subject = new RowSubject(false, ticket.payer(), ticket.id(), ticket.ref(), amount);
        put(new RecordFact.Judged(subject, clock.getAsLong(), account));
    }

    /// The message of a return or a pacs.009 has come, and fits its credit.
    public void told(Fate credit, String salt, Bytes xml, @Nullable UUID original, Genesis genesis) {
        told(
                new RowSubject(false, credit.payer(), credit.id(), credit.ref(), credit.amount()),
                salt,
                xml,
                original,
                genesis);
    }

    /// The same for any message that fits its credit.
    public void told(RowSubject subject, String salt, Bytes xml, @Nullable UUID original, Genesis genesis) {
        if (shelf == null) return;
        TextFields fields = TextFields.in(xml, original, genesis);
        put(new RecordFact.Text(
                subject,
                clock.getAsLong(),
                false,
                0,
                Reference.NONE,
                salt,
                EMPTY,
                null,
                fields,
                Surroundings.NONE,
                fitting(xml)));
    }

    /// From now on this is given the credits that a reader has been shown without their messages, on any thread.
    public void seekTextsWith(Consumer<List<RowSubject>> next) {
        if (shelf != null) seeker = next;
    }

    void seekTextsOf(List<RecordedPayment> shown) {
        List<RowSubject> lacking = shown.stream()
                .filter(each -> each.next() == NextStep.AWAIT_MESSAGE)
                .map(RecordedPayment::subject)
                .toList();
        if (!lacking.isEmpty()) seeker.accept(lacking);
    }

    /// An offer that the bank's system has had will not be paid.
    public void offerEnded(Fate unpaid, int restarts) {
        var subject = new RowSubject(false, unpaid.payer(), unpaid.id(), unpaid.ref(), unpaid.amount());
        boolean isPaidOtherwise = unpaid.verdict().detail().equals(Fate.UNDER_ANOTHER_REF);
        rejected(subject, unpaid.verdict(), unpaid.height(), unpaid.index(), restarts, isPaidOtherwise);
    }

    /// Gives an answer back once all notes so far would survive the death of the process, or the disk has taken too
    /// long. So the bank's system hears of nothing that the record could then lack.
    ///
    /// @param isNoted false to give it back at once
    public <T> CompletableFuture<T> onceSaved(T answer, boolean isNoted) {
        return onlyIfSaved(answer, isNoted).exceptionally(_ -> answer);
    }

    /// The same, but it fails while the store does. That is for offers, which no resend brings back once they are paid.
    public <T> CompletableFuture<T> onlyIfSaved(T answer, boolean isNoted) {
        if (shelf == null || !isNoted) return completedFuture(answer);
        return CoarseTimeouts.limit(
                shelf.flush().thenApply(_ -> answer), SAVING_PATIENCE, late -> late.complete(answer));
    }

    public static boolean hasRejection(List<Settlement> settlements) {
        return settlements.stream().anyMatch(each -> Verdict.of(each.answer()).isRejection());
    }

    /// A payer that hears of a duplicate cannot tell from that alone whether its customer has paid.
    void rejected(RowSubject subject, Verdict verdict, long height, int index, int restarts, boolean mayBePaid) {
        boolean isInDoubt = mayBePaid || (subject.isSent() && verdict.code().equals(DUPLICATE));
        putNumbered(number -> new RecordFact.Rejection(
                subject,
                number,
                clock.getAsLong(),
                height,
                index,
                restarts,
                verdict.code(),
                verdict.detail(),
                isInDoubt));
    }

    /// Only these notes have the rows told again, and the twin that has their texts is probably down.
    CompletableFuture<?> textsOwed(List<RowSubject> rows) {
        if (shelf == null || rows.isEmpty()) return completedFuture(true);
        long nowMs = clock.getAsLong();
        return shelf.putTwice(
                nowMs + lifeMs,
                rows.stream()
                        .map(each -> new RecordFact.TextOwed(each, nowMs).encoded())
                        .toList());
    }

    void textCame(RowSubject subject) {
        putNumbered(number -> new RecordFact.TextCame(subject, number, clock.getAsLong()));
    }

    /// In the order of their numbers, so that a cursor has few runs.
    private synchronized void putNumbered(Function<NewsNumber, RecordFact> fact) {
        if (shelf == null) return;
        lastNumber = lastNumber == null
                ? new NewsNumber(NewsNumber.originOf(place, clock.getAsLong()), 1)
                : lastNumber.next();
        put(fact.apply(lastNumber));
    }

    /// A text that does not open the seal under its id shares that id with another, whose row has the release.
    private void putIfRejected(RowSubject subject, Settlement settlement, Gateway view) {
        Answer answer = settlement.answer();
        Verdict verdict = Verdict.of(answer);
        boolean isAnothers = settlement.salt().isEmpty() && !verdict.equals(Verdict.CANCELLED);
        if (verdict.isRejection())
            rejected(
                    subject,
                    verdict,
                    answer.height(),
                    answer.index(),
                    view.lineage().restarts(),
                    isAnothers || !settlement.warning().isEmpty());
    }

    /// Null if it is on the ledger under a seal that its text does not open, or was not submitted.
    private static @Nullable Seal sealOf(List<Hash> contents, SaltKeys keys, Settlement settlement) {
        Status status = settlement.answer().status();
        Seal usual = keys.seal(contents.getFirst());
        if (settlement.salt().isEmpty())
            return status == Status.PENDING || Verdict.of(settlement.answer()).isRejection() ? usual : null;
        if (usual.salt().equals(settlement.salt())) return usual;
        for (Hash content : contents) {
            OptionalInt keyId = keys.keyIdBehind(settlement.salt(), content);
            if (keyId.isPresent())
                return Seal.of(keyId.getAsInt(), HexFormat.of().parseHex(settlement.salt()), content);
        }
        return null;
    }

    private static RowSubject sentBy(int bank, int payee, UUID id, Seal seal, long amount) {
        return new RowSubject(true, payee, id, refOf(bank, id, seal, amount), amount);
    }

    /// That of the row of a payment by this bank.
    public static Ticket.Ref refOf(int bank, UUID id, Seal seal, long amount) {
        return Ticket.Ref.of(bank, id, seal.reference(), amount, true);
    }

    private static Bytes fitting(Bytes xml) {
        return xml.size() <= MOST_XML_BYTES ? xml : EMPTY;
    }

    private void putText(RowSubject subject, Seal seal, TextFields fields, Surroundings surroundings, byte[] xml) {
        put(textOf(subject, false, 0, seal, fields, surroundings, xml));
    }

    private RecordFact.Text textOf(
            RowSubject subject,
            boolean isQueued,
            long deadlineMs,
            Seal seal,
            TextFields fields,
            Surroundings surroundings,
            byte[] xml) {
        return new RecordFact.Text(
                subject,
                clock.getAsLong(),
                isQueued,
                deadlineMs,
                seal.reference(),
                seal.salt(),
                EMPTY,
                null,
                fields,
                surroundings,
                fitting(new Bytes(xml)));
    }

    private long keptUntilMs(RecordFact.Text text) {
        return Math.clamp(text.deadlineMs(), text.timeMs(), text.timeMs() + 366 * RowKey.DAY_MS) + lifeMs;
    }

    private void put(RecordFact fact) {
        if (shelf == null) return;
        long untilMs = fact instanceof RecordFact.Text text ? keptUntilMs(text) : clock.getAsLong() + lifeMs;
        shelf.put(untilMs, fact.encoded());
    }
}
