package meridian.gateway.payee;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.presence.Presence;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.shard.Shard;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Fates;
import meridian.gateway.store.Seen;
import meridian.gateway.store.Spool;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.flow.Budget;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Receipt;
import meridian.protocol.wire.Bytes;
/// What spans the payee's shards: the rooms, the inbox, the first verdict on each offer, the signature, and the
/// questions to payers. It tells credits from the feed's own pages, so that they keep the feed's order.

final class PayeeHub implements Shard.Worker<PayeeEvent> {
    /// With more overdue, a payer's pacs.009 is not accepted, since each costs only this bank an operation.
    private static final int MOST_UNPAID = 5_000;

    /// A report that names an offer which may be on its way is heard again after this time.
    private static final long RETRY_NANOS = 50_000_000;

    /// How many forgotten credits one bank's hints may bring back. Each costs a page of the feed.
    private static final int REREADS_PER_SECOND = 20;

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final Tray tray;
    private final CreditIndex credits;
    private final Unreadable unreadable;
    private final Supplier<Translator> translator;
    private final MessageTally tally;
    private final PaymentLog log;
    private final Shards shards;
    private final Shard<PayeeEvent> hub;
    private final List<Shard<OfferTask>> workers;
    private final List<List<OfferTask>> tasks;

    /// Acceptances that name another account. They leave once the record has it, or else a kill would make their
    /// credits look like a payer's cheat.
    private final List<OfferTask.Judged> redirected = new ArrayList<>();

    private final Listings listings;
    private final OfferRooms rooms;
    private final OwedOutcomes outcomes;
    private final Notary notary;
    private final TwinVerdicts twins;
    private final ArrivalOrder order = new ArrivalOrder();
    private final Map<Integer, UnpaidSearch> searches = new LinkedHashMap<>();
    private final Map<Integer, TokenBucket> rereads = new HashMap<>();
    private Seen seen = Seen.NOTHING;
    private long letters;

    PayeeHub(
            Gateway gateway,
            Loop loop,
            Shards shards,
            Post post,
            Tray tray,
            CreditIndex credits,
            Supplier<Translator> translator,
            Unreadable unreadable,
            Budget.Share heap,
            MessageTally tally,
            Supplier<Presence> presence,
            PaymentLog log) {
        this.log = log;
        this.tally = tally;
        this.gateway = gateway;
        this.loop = loop;
        this.shards = shards;
        this.post = post;
        this.tray = tray;
        this.credits = credits;
        this.translator = translator;
        this.unreadable = unreadable;
        hub = new Shard<>(loop, this);
        workers = shards.loops().stream()
                .map(each -> new OfferShard(gateway, each, credits, translator, hub, presence).shard())
                .toList();
        tasks = workers.stream().<List<OfferTask>>map(_ -> new ArrayList<>()).toList();
        listings = new Listings(heap);
        rooms = new OfferRooms(gateway, heap);
        outcomes = new OwedOutcomes(gateway.lineage(), loop, tray, credits, heap);
        notary = new Notary(gateway, post);
        twins = new TwinVerdicts(gateway.bank(), loop, post, listings, this::judged);
    }

    /// Any thread may call it.
    void send(PayeeEvent event) {
        hub.send(event);
    }

    /// Call it on the store's thread, so that each shard has pages and the store's answers in one order.
    void shareOut(CreditPage page) {
        hub.send(new PayeeEvent.Page(page));
        List<List<Fate>> shares =
                workers.stream().<List<Fate>>map(_ -> new ArrayList<>()).toList();
        for (Fate credit : page.credits())
            shares.get(shards.indexOf(credit.id())).add(credit);
        for (int i = 0; i < workers.size(); i++) workers.get(i).send(new OfferTask.Page(shares.get(i), page.seen()));
    }

    Listings listings() {
        return listings;
    }

    OwedOutcomes outcomes() {
        return outcomes;
    }

    @Override
    public void take(PayeeEvent event) {
        switch (event) {
            case PayeeEvent.Offered(Line line, Note.Offer letter) -> {
                twins.heardFromOutside();
                if (!gateway.hasUnknownRules()) plan(letter.id(), taskFor(line, letter));
            }
            case PayeeEvent.FromTwin(Line line, Note letter) -> twins.read(line, letter);
            case PayeeEvent.Read(long number, int payer, int textBytes, boolean isChecking) -> {
                rooms.read(payer, textBytes);
                if (!isChecking) order.decided(payer, number, () -> {});
            }
            case PayeeEvent.Unreadable(int payer, RuntimeException cause) -> unreadable.report(payer, cause);
            case PayeeEvent.Opened(OfferTerms offer, OfferStage stage) -> open(offer, stage);
            case PayeeEvent.Moved(OfferTerms offer, OfferStage stage) -> {
                // A credit closes its offer here first.
                Listing listed = listings.openWith(offer.ref());
                if (listed != null) move(listed, stage);
            }
            case PayeeEvent.Said verdict -> {
                if (!gateway.hasUnknownRules()) notary.add(verdict);
            }
            case PayeeEvent.Reply(Line line, Note letter) -> line.reply(Note.encode(letter));
            case PayeeEvent.Stale(Ticket ticket) -> searchAt(ticket.payer()).ask(ticket);
            case PayeeEvent.Hinted(int payer, Note.Unpaid hint) -> hinted(payer, hint);
            case PayeeEvent.Unpaid(Ticket ticket, Receipt receipt) -> unpaid(ticket, receipt);
            case PayeeEvent.Begun(long height, Spool.Mark mark) -> outcomes.start(height, mark);
            case PayeeEvent.Page(CreditPage page) -> read(page);
            case PayeeEvent.CreditedAfterAll(Fate credit) -> outcomes.add(Delivery.Ended.of(credit));
            case PayeeEvent.Report report -> recall(report);
            case PayeeEvent.Recalled(PayeeEvent.Report report, Map<UUID, List<Fate>> fates) -> hear(report, fates);
            case PayeeEvent.Asked question -> look(question);
            case PayeeEvent.Found(PayeeEvent.Asked question, List<Fate> fates) -> answer(question, fates);
        }
    }

    @Override
    public void flush() {
        twins.flush();
        for (int i = 0; i < workers.size(); i++) {
            workers.get(i).sendAll(tasks.get(i));
            tasks.get(i).clear();
        }
        if (redirected.isEmpty()) return;
        var _ = log.onceSaved(List.copyOf(redirected), true)
                .thenAccept(saved -> saved.forEach(
                        task -> workers.get(shards.indexOf(task.ticket().id())).send(task)));
        redirected.clear();
    }

    private void plan(UUID id, OfferTask task) {
        tasks.get(shards.indexOf(id)).add(task);
    }

    private OfferTask taskFor(Line line, Note.Offer letter) {
        int payer = line.bank();
        if (!rooms.holds(payer, letter.xml().size(), letter.mayWait(), tray.isPolled()))
            return new OfferTask.Echo(line, letter.id(), OfferMark.of(payer, letter));
        UnpaidSearch search = searches.get(payer);
        boolean hasFewOverdue = (search == null || search.awaited() < MOST_UNPAID) && rooms.keepsAnyOverdue(payer);
        order.expect(payer, letters);
        return new OfferTask.Letter(letters++, line, letter, !outcomes.isClogged(), hasFewOverdue);
    }

    private void open(OfferTerms offer, OfferStage stage) {
        var listed = new Listing(offer, stage);
        Listing earlier = listings.openWith(offer.ref());
        if (earlier != null) {
            listed.succeed(earlier);
            move(earlier, new OfferStage.Forgotten(earlier.stage.consent()));
        }
        listings.open(listed);
        rooms.moved(offer, null, stage);
        twins.opened(listed);
    }

    private void move(Listing offer, OfferStage next) {
        OfferTerms terms = offer.terms;
        Ticket ticket = terms.ticket();
        OfferStage last = offer.stage;
        offer.stage = next;
        if (last instanceof OfferStage.Shown) tray.withdraw(ticket.ref());
        if (last instanceof OfferStage.Checking && !(next instanceof OfferStage.Checking))
            order.decided(terms.payer(), terms.number(), () -> show(offer));
        if (next instanceof OfferStage.Overdue && last.isInTime()) {
            if (rooms.keepsOverdue(offer)) searchAt(terms.payer()).await(ticket);
            else plan(terms.id(), new OfferTask.ForCopies(List.of(terms), new OfferEvent.Evicted()));
        }
        rooms.moved(terms, last, next);
        if (!next.isOver()) return;
        if (last instanceof OfferStage.Overdue) searchAt(terms.payer()).giveUp(ticket.ref());
        listings.close(offer);
        if (!offer.isSucceeded) tally.received(terms.payer(), offer.ending());
        if (next instanceof OfferStage.Ended(var _, Fate fate) && !fate.isCredit() && offer.isKnownToSystem()) {
            log.offerEnded(fate, gateway.lineage().restarts());
            outcomes.add(new Delivery.Ended(fate, offer.status()));
        }
    }

    private void show(Listing offer) {
        if (!(offer.stage instanceof OfferStage.Shown(Consent consent, Bytes xml)) || !offer.isWaiting()) return;
        OfferTerms terms = offer.terms;
        tray.add(
                new Delivery.Offered(terms.ticket(), terms.amount(), consent.account(), terms.salt(), xml),
                terms.mayWait(),
                () -> {
                    if (offer.wasHandedOut) return;
                    log.handedOut(terms.ticket(), terms.amount(), consent.account(), terms.salt(), terms.fields(), xml);
                    offer.recordedAccount = consent.account();
                    offer.wasHandedOut = true;
                });
    }

    private void read(CreditPage page) {
        twins.heardFromOutside();
        outcomes.reading();
        page.credits().forEach(this::tell);
        seen = page.seen();
        outcomes.readThrough(seen.height());
        searches.values().removeIf(UnpaidSearch::isIdle);
        searches.values().forEach(UnpaidSearch::remind);
    }

    /// This alone tells of a credit, so a late copy of its offer tells nothing again. An open offer adds its sender's
    /// identifiers and brings the telling forward, but no offer ever keeps a credit from being told.
    private void tell(Fate credit) {
        for (Listing offer : listings.openUnder(credit.id())) {
            if (!offer.terms.ticket().ref().equals(credit.ref())) continue;
            move(offer, new OfferStage.Ended(offer.stage.consent(), credit));
            if (offer.terms.needsNoVerdict() && offer.isPaidElsewhere(credit))
                log.judged(offer.terms.ticket(), offer.terms.amount(), offer.account());
            if (offer.isKnownToSystem() || outcomes.isOwed(credit))
                outcomes.add(new Delivery.Ended(credit, offer.status()));
            return;
        }
        if (!outcomes.isOwed(credit)) return;
        if (seen.hasCaughtUp() && !credit.isUnasked()) outcomes.add(Delivery.Ended.of(credit));
        else outcomes.addBehind(Delivery.Ended.of(credit));
    }

    private void recall(PayeeEvent.Report report) {
        List<UUID> ids = seen.hasCaughtUp() ? report.hearing().idsToRecall(listings) : List.of();
        if (ids.isEmpty()) {
            hear(report, Map.of());
            return;
        }
        credits.fatesOf(ids, (known, _) -> {
            var fates = new HashMap<UUID, List<Fate>>();
            for (int i = 0; i < ids.size(); i++) fates.put(ids.get(i), known.get(i));
            hub.send(new PayeeEvent.Recalled(report, fates));
        });
    }

    private void hear(PayeeEvent.Report report, Map<UUID, List<Fate>> fates) {
        Hearing hearing = report.hearing();
        boolean isOpen = hearing.proceed(new OfferFinder(gateway, translator, listings, fates), (offer, verdict) -> {
            judged(offer, verdict);
            twins.taken(offer, verdict);
        });
        if (isOpen && report.endNanos() - loop.nanoTime() > RETRY_NANOS) {
            var _ = hub.after(RETRY_NANOS, report);
        } else {
            twins.answer(hearing.answers(), report.timeoutNanos(), report.answer());
        }
    }

    private void judged(Listing offer, OfferEvent.Judged verdict) {
        offer.hear(verdict);
        tray.withdraw(offer.terms.ticket().ref());
        Ticket ticket = offer.terms.ticket();
        AccountId account = verdict.code().isEmpty() ? offer.account() : null;
        boolean isNews = account != null && !account.equals(offer.recordedAccount);
        if (isNews || !verdict.code().isEmpty()) log.judged(ticket, offer.terms.amount(), account);
        var task = new OfferTask.Judged(ticket, verdict);
        if (isNews && verdict.account() != null) redirected.add(task);
        else plan(ticket.id(), task);
    }

    private void look(PayeeEvent.Asked question) {
        if (seen.hasCaughtUp())
            credits.fatesOf(
                    List.of(question.ticket().id()),
                    (known, _) -> hub.send(new PayeeEvent.Found(question, known.getFirst())));
        else answer(question, List.of());
    }

    private void answer(PayeeEvent.Asked question, List<Fate> known) {
        Ticket ticket = question.ticket();
        Listing open = listings.openWith(ticket.ref().toString());
        // A late copy of an offer that has ended is open until its shard has looked too.
        boolean mayHaveEnded = open == null || open.stage instanceof OfferStage.Checking;
        Fate fate = mayHaveEnded ? Fates.of(ticket, 0, known) : null;
        // The ticket of an earlier copy would have the payer cancel a later one that is still open.
        Ticket latest = open == null ? ticket : open.terms.ticket();
        if (fate == null) searchAt(latest.payer()).ask(latest);
        question.answer().complete(Optional.ofNullable(fate).map(Delivery.Ended::of));
    }

    private void hinted(int payer, Note.Unpaid hint) {
        Listing offer = listings.openWith(hint.ref().toString());
        if (seen.floor().hides(hint.height()) && mayHaveReadAgain(payer))
            credits.bringBack(new Original.Place(hint.height(), hint.index()));
        searchAt(payer).hinted(hint, offer == null || offer.terms.payer() != payer ? null : offer.terms.ticket());
    }

    private boolean mayHaveReadAgain(int payer) {
        return rereads.computeIfAbsent(
                        payer, _ -> new TokenBucket(REREADS_PER_SECOND, Duration.ofSeconds(1), loop.nanoTime()))
                .tryTake(1, loop.nanoTime());
    }

    private void unpaid(Ticket ticket, Receipt receipt) {
        Listing offer = listings.openWith(ticket.ref().toString());
        // The bank's system may have spoiled a ticket.
        if (offer != null && !(offer.terms.id().equals(ticket.id()) && offer.terms.payer() == ticket.payer())) return;
        // A credit is left to the feed.
        if (receipt.outcome() == Outcome.APPLIED
                && receipt.operation() instanceof Operation.Transfer paid
                && paid.to().bank() == gateway.bank()) return;
        // A payer that signs without a gateway could show a later use of an id that has paid.
        if (offer == null && seen.floor().mayHideCreditOf(ticket)) return;
        Verdict verdict = receipt.outcome() == Outcome.APPLIED || ticket.isOustedBy(receipt.operation())
                ? Fates.ID_REUSED
                : Verdict.ofUnpaid(receipt, ticket.unsalted());
        plan(ticket.id(), new OfferTask.Unpaid(ticket, verdict, receipt.proof()));
    }

    private UnpaidSearch searchAt(int payer) {
        return searches.computeIfAbsent(
                payer,
                _ -> new UnpaidSearch(
                        gateway, loop, post, (ticket, receipt) -> hub.send(new PayeeEvent.Unpaid(ticket, receipt))));
    }
}
