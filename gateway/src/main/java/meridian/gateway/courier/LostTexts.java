package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Seal;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.record.RecordFact;
import meridian.gateway.record.RowSubject;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;

/// Brings back the message of a credit whose offer was only on a disk that is lost. The payer's record has it too, and
/// the credit's seal proves it, so the payee asks for it and trusts nobody. It belongs to the bank's hub.
public final class LostTexts {
    private static final Duration TICK = Duration.ofSeconds(1);

    /// Each costs its payer a read of its record.
    private static final int PER_SECOND = 64;

    /// A search for any other has it sought again.
    private static final int MOST_SOUGHT = 16_384;

    private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(5).toNanos();
    private static final long LIFE_NANOS = Duration.ofDays(1).toNanos();

    private record Sought(RowSubject credit, long sinceNanos, long dueNanos) {}

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final PaymentLog log;
    private final SequencedMap<Ticket.Ref, Sought> sought = new LinkedHashMap<>();
    private final Map<Integer, TokenBucket> answers = new HashMap<>();
    private boolean isTicking;

    public LostTexts(Gateway gateway, Loop loop, Post post, PaymentLog log) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.log = log;
    }

    /// Any thread may call it.
    public void start() {
        log.seekTextsWith(credits -> loop.post(() -> seek(credits)));
    }

    private void seek(List<RowSubject> credits) {
        if (gateway.agents().fifth() == null) return;
        long nowNanos = loop.nanoTime();
        for (RowSubject each : credits) sought.put(each.ref(), new Sought(each, nowNanos, nowNanos));
        while (sought.size() > MOST_SOUGHT) sought.pollFirstEntry();
        if (!isTicking) tick();
    }

    /// Asks for each in turn, ever more rarely.
    private void tick() {
        long nowNanos = loop.nanoTime();
        sought.values().removeIf(each -> nowNanos - each.sinceNanos > LIFE_NANOS);
        var due = new ArrayList<Sought>();
        for (Sought each : sought.values()) {
            if (due.size() < PER_SECOND && nowNanos - each.dueNanos >= 0) due.add(each);
        }
        for (Sought each : due) {
            long pauseNanos = Math.min((nowNanos - each.sinceNanos) / 2, LONGEST_PAUSE_NANOS);
            sought.putLast(each.credit.ref(), new Sought(each.credit, each.sinceNanos, nowNanos + pauseNanos));
            ask(each.credit);
        }
        isTicking = !sought.isEmpty();
        if (isTicking) loop.after(TICK, this::tick);
    }

    private void ask(RowSubject credit) {
        int payer = credit.counterparty();
        post.wake(payer, loop.wallMillis() + TICK.toMillis());
        Letter letter = post.send(payer, Note.encode(new Note.TextWanted(credit.ref())));
        if (letter != null) loop.after(TICK, () -> post.withdraw(payer, letter));
    }

    /// Only the bank that was paid gets an answer.
    public void wanted(Line from, Ticket.Ref ref) {
        TokenBucket share =
                answers.computeIfAbsent(from.bank(), _ -> new TokenBucket(PER_SECOND, TICK, loop.nanoTime()));
        if (!share.tryTake(1, loop.nanoTime())) return;
        var _ = log.texts()
                .paidTo(from.bank(), ref)
                .thenAccept(found ->
                        found.map(LostTexts::letterOf).ifPresent(letter -> loop.post(() -> from.reply(letter))));
    }

    private static byte[] letterOf(RecordFact.Text text) {
        var paid = new Note.Paid(
                text.subject().id(),
                Seal.keyIdOf(text.seal()).orElseThrow(),
                Bytes.fromHex(text.salt(), Seal.SALT_BYTES),
                null);
        return Note.encode(new Note.TextGiven(text.subject().ref(), new Note.Notice(paid, text.xml())));
    }

    /// A return is left to its sender's [Courier], since only that says which payment it is of.
    ///
    /// @throws RuntimeException unless it is the message that its credit seals
    public void given(int from, Note.TextGiven text) {
        Sought open = sought.get(text.ref());
        if (open == null || open.credit.counterparty() != from) return;
        Bytes xml = text.notice().xml();
        Posted posted = Posted.ofLetter(xml);
        var transaction = posted.soleTransfer().transactions().getFirst();
        Seal seal = NoticeReader.sealOf(
                from, requireNonNull(text.notice().paid()), transaction, text.ref(), gateway.genesis());
        sought.remove(text.ref());
        if (posted.kind() != Kind.RETURN) log.told(open.credit, seal.salt(), xml, null, gateway.genesis());
    }
}
