package meridian.gateway.payee;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.port.Loop;

/// Makes a verdict that was answered as taken the one that counts at all of a bank's gateways. It belongs to the hub.
///
/// A verdict goes to the payer at once, and to the twins beside that. Each twin takes it as its own, so that it refuses
/// any other. Only the *call* waits, until one of these shows what counts:
///
/// - Every twin has it.
/// - A twin stays silent while this gateway hears from the ledger or from payers. The verdict has then reached its
///   payer, and that twin cannot confirm one of its own.
/// - The offer ends. Nothing else decides between two verdicts that have crossed, or at a gateway that is cut off.
final class TwinVerdicts {
    /// Pending: the verdict has left or will leave, but another may count in its place.
    private static final String UNCONFIRMED = "unconfirmed";

    private static final String ADVICE = "it is not known to count; give the same verdict at your other gateway";

    /// Longer than twins that run are ever silent.
    private static final long TWIN_NANOS = Duration.ofSeconds(12).toNanos();

    /// What is heard in this time after a letter has left shows that the gateway was not cut off then.
    private static final long LEAST_SILENCE_NANOS = Duration.ofMillis(300).toNanos();

    private static final long MOST_SILENCE_NANOS = Duration.ofMillis(1500).toNanos();

    /// However short the call.
    private static final long LEAST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

    /// For the answer to a letter, and for an offer that only a twin has had so far.
    private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int MOST_AHEAD = 8192;
    private static final Duration REVIEW = Duration.ofMillis(50);

    /// The first verdict on an offer that this gateway knows of.
    static final class Standing {
        private final OfferEvent.Judged verdict;
        private boolean isConfirmed;

        private Standing(OfferEvent.Judged verdict, boolean isConfirmed) {
            this.verdict = verdict;
            this.isConfirmed = isConfirmed;
        }

        private boolean agreesWith(OfferEvent.Judged other) {
            return verdict.code().equals(other.code()) && Objects.equals(verdict.account(), other.account());
        }
    }

    private static final class Twin {
        long heardNanos;

        /// No call waits for one that has left a letter unanswered, until it answers one in time.
        boolean isPrompt = true;
    }

    /// One letter to all twins.
    private record Round(long sentNanos, List<Listing> offers, Set<Line> awaited, Set<Ticket.Ref> contested) {}

    /// A twin's verdict on an offer that has not come here.
    private record Ahead(OfferEvent.Judged verdict, long heardNanos) {}

    /// @param open by the position of its row, each offer whose verdict is not yet known to count
    private record Call(
            List<Pacs002.Entry> rows,
            Map<Integer, Listing> open,
            long endNanos,
            CompletableFuture<List<Pacs002.Entry>> answer) {}

    private final int bank;
    private final Loop loop;
    private final Post post;
    private final Listings listings;
    private final BiConsumer<Listing, OfferEvent.Judged> taker;
    private final Map<Line, Twin> twins = new LinkedHashMap<>();
    private final List<Listing> untold = new ArrayList<>();
    private final SequencedMap<Long, Round> rounds = new LinkedHashMap<>();
    private final SequencedMap<Ticket.Ref, Ahead> ahead = new LinkedHashMap<>();
    private final List<Call> calls = new ArrayList<>();
    private long letters;
    private boolean hasContact;
    private boolean isReviewPlanned;

    /// @param taker gets a twin's verdict on an offer that waits for one
    TwinVerdicts(int bank, Loop loop, Post post, Listings listings, BiConsumer<Listing, OfferEvent.Judged> taker) {
        this.bank = bank;
        this.loop = loop;
        this.post = post;
        this.listings = listings;
        this.taker = taker;
    }

    /// The bank's system has given its first verdict on this offer here.
    void taken(Listing offer, OfferEvent.Judged verdict) {
        offer.standing = new Standing(verdict, twins.isEmpty());
        if (!twins.isEmpty()) untold.add(offer);
    }

    /// Completes the call once each row that says that its verdict was taken is true.
    void answer(List<Pacs002.Entry> rows, long timeoutNanos, CompletableFuture<List<Pacs002.Entry>> answer) {
        var open = new LinkedHashMap<Integer, Listing>();
        for (int i = 0; i < rows.size(); i++) {
            Listing offer = Listing.saysTaken(rows.get(i))
                    ? listings.lastWith(rows.get(i).servicerRef())
                    : null;
            if (offer != null && offer.standing != null && !offer.standing.isConfirmed) open.put(i, offer);
        }
        if (open.isEmpty()) {
            answer.complete(rows);
            return;
        }
        long leftNanos = Math.max(timeoutNanos - loop.nanoTime(), LEAST_WAIT_NANOS);
        calls.add(new Call(new ArrayList<>(rows), open, loop.nanoTime() + leftNanos, answer));
        planReview();
    }

    void opened(Listing offer) {
        Ahead said = ahead.isEmpty() ? null : ahead.remove(offer.terms.ticket().ref());
        if (said != null && loop.nanoTime() - said.heardNanos < MEMORY_NANOS) adopt(offer, said.verdict);
    }

    /// A letter of a payer or a page of the feed has come.
    void heardFromOutside() {
        hasContact = true;
    }

    void read(Line line, Note letter) {
        if (line.bank() != bank || post.isToItself(line)) return;
        Twin twin = twins.computeIfAbsent(line, _ -> new Twin());
        twin.heardNanos = loop.nanoTime();
        if (letter instanceof Note.Verdicts said) line.reply(Note.encode(adoptAll(said)));
        else if (letter instanceof Note.VerdictsSeen seen) seen(line, twin, seen);
    }

    /// At the end of each of the hub's turns.
    void flush() {
        long nowNanos = loop.nanoTime();
        if (hasContact) passOverTheSilent(nowNanos);
        hasContact = false;
        twins.values().removeIf(twin -> nowNanos - twin.heardNanos > TWIN_NANOS);
        while (!rounds.isEmpty() && nowNanos - rounds.firstEntry().getValue().sentNanos > MEMORY_NANOS)
            rounds.pollFirstEntry();
        while (!ahead.isEmpty() && nowNanos - ahead.firstEntry().getValue().heardNanos > MEMORY_NANOS)
            ahead.pollFirstEntry();
        for (int from = 0; from < untold.size(); from += Note.Verdicts.MOST)
            tell(new ArrayList<>(untold.subList(from, Math.min(untold.size(), from + Note.Verdicts.MOST))));
        untold.clear();
    }

    private void tell(List<Listing> offers) {
        List<Note.Verdicts.Taken> taken = offers.stream()
                .map(offer -> {
                    OfferEvent.Judged verdict = requireNonNull(offer.standing).verdict;
                    return new Note.Verdicts.Taken(offer.terms.ticket().ref(), verdict.code(), verdict.account());
                })
                .toList();
        byte[] letter = Note.encode(new Note.Verdicts(++letters, taken));
        var round = new Round(loop.nanoTime(), offers, new LinkedHashSet<>(), new HashSet<>());
        twins.forEach((line, twin) -> {
            line.reply(letter);
            if (twin.isPrompt) round.awaited.add(line);
        });
        rounds.put(letters, round);
        if (round.awaited.isEmpty()) confirm(round);
    }

    private Note.VerdictsSeen adoptAll(Note.Verdicts said) {
        var contested = new ArrayList<Ticket.Ref>();
        for (Note.Verdicts.Taken each : said.taken()) {
            var verdict = new OfferEvent.Judged(each.code(), each.account());
            Listing offer = listings.lastWith(each.ref().toString());
            if (offer == null) ahead.putIfAbsent(each.ref(), new Ahead(verdict, loop.nanoTime()));
            else if (offer.standing == null) adopt(offer, verdict);
            else if (!offer.standing.agreesWith(verdict)) contested.add(each.ref());
        }
        while (ahead.size() > MOST_AHEAD) ahead.pollFirstEntry();
        return new Note.VerdictsSeen(said.number(), contested);
    }

    private void adopt(Listing offer, OfferEvent.Judged verdict) {
        if (!offer.isWaiting()) return;
        offer.standing = new Standing(verdict, true);
        taker.accept(offer, verdict);
    }

    private void seen(Line line, Twin twin, Note.VerdictsSeen seen) {
        Round round = rounds.get(seen.number());
        if (round == null) return;
        if (loop.nanoTime() - round.sentNanos < LEAST_SILENCE_NANOS) twin.isPrompt = true;
        round.contested.addAll(seen.contested());
        if (round.awaited.remove(line) && round.awaited.isEmpty()) confirm(round);
    }

    private void passOverTheSilent(long nowNanos) {
        for (Round round : rounds.reversed().values()) {
            long ageNanos = nowNanos - round.sentNanos;
            if (ageNanos > MOST_SILENCE_NANOS) return;
            if (ageNanos < LEAST_SILENCE_NANOS || round.awaited.isEmpty()) continue;
            for (Line line : round.awaited) {
                Twin silent = twins.get(line);
                if (silent != null) silent.isPrompt = false;
            }
            round.awaited.clear();
            confirm(round);
        }
    }

    private void confirm(Round round) {
        for (Listing offer : round.offers) {
            if (!round.contested.contains(offer.terms.ticket().ref()))
                requireNonNull(offer.standing).isConfirmed = true;
        }
        // The round stays, since a late answer shows that its twin is back.
        round.offers.clear();
        review();
    }

    private void planReview() {
        if (isReviewPlanned) return;
        isReviewPlanned = true;
        loop.after(REVIEW, () -> {
            isReviewPlanned = false;
            review();
            if (!calls.isEmpty()) planReview();
        });
    }

    private void review() {
        calls.removeIf(call -> {
            boolean isLate = loop.nanoTime() - call.endNanos >= 0;
            call.open.entrySet().removeIf(each -> settles(call.rows, each.getKey(), each.getValue(), isLate));
            if (call.open.isEmpty()) call.answer.complete(call.rows);
            return call.open.isEmpty();
        });
    }

    /// Whether the row of this offer is now true, or has been replaced by one that is.
    private boolean settles(List<Pacs002.Entry> rows, int position, Listing first, boolean isLate) {
        Standing standing = requireNonNull(first.standing);
        if (standing.isConfirmed) return true;
        Listing offer =
                first.isSucceeded ? Objects.requireNonNullElse(listings.lastWith(first.terms.ref()), first) : first;
        if (offer.stage instanceof OfferStage.Ended(var _, Fate fate)) {
            String code = standing.verdict.code();
            boolean hasCounted = fate.isCredit()
                    ? code.isEmpty() && !offer.isPaidElsewhere(fate)
                    : code.equals(fate.verdict().code());
            if (!hasCounted) rows.set(position, offer.status());
            return true;
        }
        if (isLate) rows.set(position, rows.get(position).saying(Verdict.pending(UNCONFIRMED), ADVICE));
        return isLate;
    }
}
