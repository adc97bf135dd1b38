package meridian.gateway.payee;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.payee.OfferRouting.Placement;
import meridian.gateway.presence.Presence;
import meridian.gateway.shard.Shard;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Fate;
import meridian.gateway.store.GistKey;
import meridian.gateway.store.Seen;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.RulesStamp;
import org.jspecify.annotations.Nullable;

/// Reads the offers of one shard's ids, runs an [OfferMachine] for each, and does their effects once a turn.
final class OfferShard implements Shard.Worker<OfferTask> {
    /// Open offers of one payer. An honest one has more than one only if its gateways or its copies differ.
    private static final int MOST_UNDER_AN_ID = 4;

    private static final int MOST_LINES = 4;

    /// If more offers than these are held, they are checked no more often than this.
    private static final int FEW_HELD = 64;

    private static final long BETWEEN_CHECKS_NANOS = 500_000_000;

    /// The longest limit that a gateway can be given, and some skew.
    private static final long LONGEST_OFFER_MS = Duration.ofMinutes(61).toMillis();

    /// An offer that is open for this long has outlived the usual limit.
    private static final long STALE_NANOS = 10_000_000_000L;

    private static final int STALE_AT_ONCE = 64;

    /// The latest copy of an offer.
    private final class Open {
        final OfferTerms terms;
        final OfferMark mark;
        final long arrivedNanos = loop.nanoTime();
        final OfferMachine machine;

        /// To the payer's gateways that have made it. The hub is handed this very list.
        List<Line> lines;

        OfferStage stage;

        Open(OfferTerms terms, OfferMark mark, List<Line> lines, Consent consent, OfferStage.Text text) {
            this.terms = terms;
            this.mark = mark;
            this.lines = lines;
            machine = new OfferMachine(terms, this::note);
            stage = machine.first(consent, text);
        }

        private void note(OfferEffect effect) {
            switch (effect) {
                case OfferEffect.Look() -> toLookUp.add(terms);
                case OfferEffect.Clear() -> clearance.ask(terms);
                case OfferEffect.Say(SignedVerdict.Word word) -> forHub.add(new PayeeEvent.Said(word, lines));
                case OfferEffect.Remember(Fate fate) -> toRemember.add(fate);
                case OfferEffect.KeepGist(Fate credit) -> gists.put(GistKey.of(credit), terms.gist());
                case OfferEffect.Release() -> clearance.release(terms.ticket());
            }
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final CreditIndex credits;
    private final Shard<PayeeEvent> hub;
    private final Shard<OfferTask> shard;
    private final OfferRouting routing;
    private final Supplier<Presence> presence;

    /// A list is replaced and never changed, so an event may end offers while their list is walked.
    private final Map<UUID, List<Open>> byId = new HashMap<>();

    /// Those that are in time.
    private final NavigableSet<Open> byDeadline =
            new TreeSet<>(Comparator.<Open>comparingLong(each -> each.mark.deadlineMs())
                    .thenComparingLong(each -> each.terms.number()));

    private final Set<Open> held = new LinkedHashSet<>();
    private final WaitingOffers<Open> waiting;
    private final List<PayeeEvent> forHub = new ArrayList<>();
    private final List<OfferTerms> toLookUp = new ArrayList<>();
    private final List<Fate> toRemember = new ArrayList<>();
    private Map<GistKey, Gist> gists = new LinkedHashMap<>();
    private Clearance clearance;
    private Seen seen = Seen.NOTHING;
    private long checkedNanos;

    OfferShard(
            Gateway gateway,
            Loop loop,
            CreditIndex credits,
            Supplier<Translator> translator,
            Shard<PayeeEvent> hub,
            Supplier<Presence> presence) {
        this.presence = presence;
        this.gateway = gateway;
        this.loop = loop;
        this.credits = credits;
        this.hub = hub;
        shard = new Shard<>(loop, this);
        waiting = new WaitingOffers<>(loop);
        routing = new OfferRouting(gateway, loop, translator);
        clearance = new Reservations(gateway, shard, credits);
        checkedNanos = loop.nanoTime() - BETWEEN_CHECKS_NANOS;
    }

    Shard<OfferTask> shard() {
        return shard;
    }

    @Override
    public void take(OfferTask task) {
        switch (task) {
            case OfferTask.Letter letter -> {
                Open made = read(letter);
                forHub.add(new PayeeEvent.Read(
                        letter.number(),
                        letter.line().bank(),
                        letter.offer().xml().size(),
                        made != null && made.stage instanceof OfferStage.Checking));
            }
            case OfferTask.Echo(Line line, UUID id, OfferMark mark) -> {
                Open known = find(id, each -> each.mark.equals(mark));
                if (known != null) repeat(known, line);
            }
            case OfferTask.Page(List<Fate> credited, Seen now) -> advance(credited, now);
            case OfferTask.Looked(List<OfferTerms> offers, List<List<Fate>> fates) -> {
                for (int i = 0; i < offers.size(); i++) looked(copyOf(offers.get(i)), fates.get(i));
            }
            case OfferTask.Resumed(Runnable step) -> step.run();
            case OfferTask.ForCopies(List<OfferTerms> offers, OfferEvent event) ->
                offers.forEach(offer -> step(copyOf(offer), event));
            case OfferTask.Judged(Ticket ticket, OfferEvent.Judged verdict) -> step(latestOf(ticket), verdict);
            case OfferTask.Unpaid unpaid -> unpaid(unpaid);
        }
    }

    /// The hub hears of an offer's end only once the store has it, and of a new offer before the store does. So a
    /// ticket finds every outcome that was told, and the hub knows each offer that a later page credits.
    @Override
    public void flush() {
        for (OfferTerms offer : clearance.flush()) step(copyOf(offer), new OfferEvent.Cleared(sight()));
        if (!toRemember.isEmpty()) credits.remember(drain(toRemember));
        if (!gists.isEmpty()) {
            credits.keepGists(gists);
            gists = new LinkedHashMap<>();
        }
        hub.sendAll(forHub);
        forHub.clear();
        if (!toLookUp.isEmpty()) {
            List<OfferTerms> offers = drain(toLookUp);
            var ids = new ArrayList<UUID>(offers.size());
            for (OfferTerms offer : offers) ids.add(offer.id());
            credits.fatesOf(ids, (fates, _) -> shard.send(new OfferTask.Looked(offers, fates)));
        }
    }

    /// Each offer that is admitted has met every credit up to here.
    private SignedVerdict.@Nullable Sight sight() {
        RulesStamp stamp = seen.stamp();
        return stamp == null ? null : new SignedVerdict.Sight(seen.height(), stamp.branch());
    }

    private static <T> List<T> drain(List<T> gathered) {
        List<T> all = List.copyOf(gathered);
        gathered.clear();
        return all;
    }

    /// Null unless it opens an offer.
    private @Nullable Open read(OfferTask.Letter letter) {
        int payer = letter.line().bank();
        Note.Offer offer = letter.offer();
        var mark = OfferMark.of(payer, offer);
        Open known = find(offer.id(), each -> each.mark.equals(mark));
        if (known != null) {
            repeat(known, letter.line());
            return null;
        }
        Message message;
        OfferTerms terms;
        try {
            message = OfferTerms.messageIn(offer);
            terms = OfferTerms.of(letter.number(), payer, offer, message, gateway.genesis());
        } catch (RuntimeException e) {
            forHub.add(new PayeeEvent.Unreadable(payer, e));
            return null;
        }
        Open earlier = latestOf(terms.ticket());
        if (earlier != null && offer.deadlineMs() <= earlier.mark.deadlineMs()) {
            repeat(earlier, letter.line());
            return null;
        }
        askForTime(terms, letter.line());
        if (!mayOpen(terms, letter)) return null;
        return open(terms, mark, letter.line(), new OfferStage.Text(offer.xml(), message), earlier);
    }

    /// One that is not opened is dropped, which its payer takes for silence.
    private boolean mayOpen(OfferTerms terms, OfferTask.Letter letter) {
        int others = 0;
        for (Open each : under(terms.id())) {
            if (each.terms.payer() == terms.payer() && !each.terms.ref().equals(terms.ref())) others++;
        }
        long nowMs = Math.max(loop.wallMillis(), gateway.agents().timeMillis());
        return others < MOST_UNDER_AN_ID
                && (terms.needsNoVerdict() ? letter.mayAccept() : letter.mayShow())
                && terms.ticket().deadlineMs() - nowMs
                        <= (terms.mayWait() ? WaitingOffers.LONGEST_OFFER_MS : LONGEST_OFFER_MS);
    }

    private Open open(OfferTerms terms, OfferMark mark, Line line, OfferStage.Text text, @Nullable Open earlier) {
        Open made = earlier == null
                ? new Open(terms, mark, List.of(line), Consent.ofNew(terms), text)
                : new Open(
                        terms.after(earlier.terms),
                        mark,
                        with(earlier.lines, line),
                        earlier.stage.consent().inherited(),
                        text);
        forHub.add(new PayeeEvent.Opened(made.terms, made.stage));
        byId.merge(
                terms.id(),
                List.of(made),
                (all, one) -> Stream.concat(all.stream(), one.stream()).toList());
        byDeadline.add(made);
        if (terms.mayWait()) waiting.heard(made);
        if (earlier != null) move(earlier, new OfferStage.Forgotten(earlier.stage.consent()));
        return made;
    }

    private void repeat(Open offer, Line line) {
        askForTime(offer.terms, line);
        offer.lines = with(offer.lines, line);
        if (offer.terms.mayWait() && offer.stage.isInTime()) waiting.heard(offer);
        step(offer, new OfferEvent.Repeated());
    }

    private static List<Line> with(List<Line> lines, Line latest) {
        var all = new LinkedHashSet<>(lines);
        all.addLast(latest);
        if (all.size() > MOST_LINES) all.removeFirst();
        return List.copyOf(all);
    }

    /// A pacs.009 has no deadline of its own, so its payer can wait for a gateway that is still reading its feed.
    private void askForTime(OfferTerms terms, Line line) {
        if (terms.needsNoVerdict() && !seen.hasCaughtUp())
            forHub.add(
                    new PayeeEvent.Reply(line, new Note.Reading(terms.ticket().ref())));
    }

    private void looked(@Nullable Open offer, List<Fate> fates) {
        if (offer == null) return;
        if (!seen.hasCaughtUp()) {
            step(offer, new OfferEvent.TooSoon());
            return;
        }
        step(offer, new OfferEvent.Proven(fates));
        if (seen.hasLapsed(offer.terms.ticket())) step(offer, new OfferEvent.Lapsed());
        if (!(offer.stage instanceof OfferStage.Checking checking)) return;
        Placement placement =
                routing.of(offer.terms.payer(), checking.text().message(), offer.arrivedNanos, seen.floor());
        if (placement instanceof Placement.Unreadable(RuntimeException cause))
            forHub.add(new PayeeEvent.Unreadable(offer.terms.payer(), cause));
        step(offer, new OfferEvent.Unused(rivalOf(offer), ifPresent(offer, placement)));
    }

    /// A bank that has signed off is shown nothing new. What its system has had or said already stands.
    private Placement ifPresent(Open offer, Placement placement) {
        Presence now = presence.get();
        Consent consent = offer.stage.consent();
        boolean isNew = !consent.wasAdmitted() && (consent.isOpen() || offer.terms.needsNoVerdict());
        if (now == Presence.SIGNED_ON || !isNew || !(placement instanceof Placement.Here)) return placement;
        return now == Presence.SIGNED_OFF && !offer.terms.mayWait()
                ? new Placement.Misrouted(Presence.OFFLINE)
                : new Placement.Unknown();
    }

    private OfferEvent.Rival rivalOf(Open offer) {
        OfferEvent.Rival furthest = OfferEvent.Rival.NONE;
        for (Open other : under(offer.terms.id())) {
            if (!(other.stage instanceof OfferStage.Admitted) || !offer.terms.hasRivalIn(other.terms)) continue;
            if (!(other.stage instanceof OfferStage.Shown)) return OfferEvent.Rival.ACCEPTED;
            furthest = OfferEvent.Rival.SHOWN;
        }
        return furthest;
    }

    private void advance(List<Fate> credited, Seen now) {
        for (Fate credit : credited) {
            for (Open offer : under(credit.id())) step(offer, new OfferEvent.Proven(List.of(credit)));
        }
        if (now.hasCaughtUp() && !seen.hasCaughtUp()) lookAgain();
        if (now.stamp() != null && clearance instanceof Reservations) stopReserving();
        seen = now;
        clearance.advanced(now);
        // A long reading of the feed must not fill the room with offers that the bank's other gateway has ended.
        long passedMs = now.hasCaughtUp() ? now.timeMs() : gateway.agents().timeMillis();
        while (!byDeadline.isEmpty() && byDeadline.first().mark.deadlineMs() < passedMs)
            step(byDeadline.first(), new OfferEvent.Lapsed());
        if (!now.hasCaughtUp()) return;
        long nanos = loop.nanoTime();
        if (!held.isEmpty() && (held.size() <= FEW_HELD || nanos - checkedNanos >= BETWEEN_CHECKS_NANOS)) {
            checkedNanos = nanos;
            List.copyOf(held).forEach(offer -> step(offer, new OfferEvent.Woken()));
        }
        waiting.review(offer -> forHub.add(new PayeeEvent.Stale(offer.terms.ticket())), this::forget);
        int asked = 0;
        for (Open offer : byDeadline) {
            if (asked++ == STALE_AT_ONCE || nanos - offer.arrivedNanos <= STALE_NANOS) break;
            if (!offer.terms.mayWait()) forHub.add(new PayeeEvent.Stale(offer.terms.ticket()));
        }
    }

    /// Its next copy is a new offer.
    private void forget(Open offer) {
        step(offer, new OfferEvent.Lapsed());
        step(offer, new OfferEvent.Evicted());
    }

    /// Only the feed says which version of the rules an acceptance follows, by the proof that gives its height.
    private void stopReserving() {
        clearance = new Lookout(gateway, shard, credits);
        for (Open offer : byDeadline) {
            if (offer.stage instanceof OfferStage.Clearing) clearance.ask(offer.terms);
        }
    }

    /// Those that got a rejection or lapsed before the store could speak may have ended long ago.
    private void lookAgain() {
        for (List<Open> offers : byId.values()) {
            for (Open offer : offers) {
                if (!(offer.stage instanceof OfferStage.Unchecked)) toLookUp.add(offer.terms);
            }
        }
    }

    private void unpaid(OfferTask.Unpaid shown) {
        Ticket ticket = shown.ticket();
        Open offer = latestOf(ticket);
        Fate fate = Fate.unpaid(ticket, offer == null ? 0 : offer.terms.amount(), shown.verdict(), shown.proof());
        if (offer != null) {
            step(offer, new OfferEvent.Unpaid(fate));
        } else {
            clearance.release(ticket);
            toRemember.add(fate);
        }
    }

    private void step(@Nullable Open offer, OfferEvent event) {
        if (offer == null) return;
        OfferStage next = offer.machine.next(offer.stage, event);
        if (next.equals(offer.stage)) return;
        forHub.add(new PayeeEvent.Moved(offer.terms, next));
        move(offer, next);
    }

    /// Keeps the shard's tables true to an offer's stage.
    private void move(Open offer, OfferStage next) {
        OfferStage last = offer.stage;
        offer.stage = next;
        if (last instanceof OfferStage.Held) held.remove(offer);
        if (next instanceof OfferStage.Held) held.add(offer);
        if (last instanceof OfferStage.Admitted && !(next instanceof OfferStage.Admitted)) clearance.drop(offer.terms);
        if (next instanceof OfferStage.Shown && !(last instanceof OfferStage.Shown)) clearance.expect(offer.terms);
        if (next.isInTime()) return;
        offer.lines = List.of();
        if (last.isInTime()) byDeadline.remove(offer);
        if (offer.terms.mayWait()) waiting.remove(offer);
        if (next.isOver()) byId.computeIfPresent(offer.terms.id(), (_, all) -> without(all, offer));
        for (Open other : under(offer.terms.id())) {
            if (other.stage instanceof OfferStage.Behind) step(other, new OfferEvent.Woken());
        }
    }

    private static @Nullable List<Open> without(List<Open> all, Open over) {
        return all.size() == 1
                ? null
                : all.stream().filter(each -> !each.equals(over)).toList();
    }

    private List<Open> under(UUID id) {
        return byId.getOrDefault(id, List.of());
    }

    private @Nullable Open copyOf(OfferTerms terms) {
        return find(terms.id(), each -> each.terms.number() == terms.number());
    }

    private @Nullable Open latestOf(Ticket ticket) {
        return find(ticket.id(), each -> each.terms.ticket().ref().equals(ticket.ref()));
    }

    private @Nullable Open find(UUID id, Predicate<Open> isMeant) {
        for (Open each : under(id)) {
            if (isMeant.test(each)) return each;
        }
        return null;
    }
}
