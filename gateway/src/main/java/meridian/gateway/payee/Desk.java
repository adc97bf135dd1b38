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
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.json.Invalid;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.store.Credits;
import meridian.gateway.store.Fate;
import meridian.gateway.store.FateStore;
import meridian.gateway.store.Spool;
import meridian.protocol.flow.Budget;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Outcome;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Receipt;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The payee's side. It checks each offer, shows it to the bank's system and passes the verdict on. It ends one only by
/// the certified use of its id, never by a verdict or a deadline. It belongs to the exchange's loop.
public final class Desk implements Credits.Listener {
    private static final long MAX_BYTES = 256 << 20;

    /// Open offers of one payer. An honest one has more than one only if its gateways or its copies differ.
    private static final int MOST_UNDER_AN_ID = 4;

    /// If more offers than these are in doubt, they are reviewed no more often than this.
    private static final int FEW_IN_DOUBT = 64;

    private static final long REVIEW_NANOS = 500_000_000;

    /// The longest limit that a gateway can be given, and some skew.
    private static final long LONGEST_OFFER_MS = Duration.ofMinutes(61).toMillis();

    /// For so long an offer that seems misrouted may only rest on a newer register than this gateway has.
    private static final long NEWS_NANOS = 1_500_000_000;

    /// An offer that is open for this long has outlived the usual limit, so its payer is asked.
    private static final long OVERDUE_NANOS = 10_000_000_000L;

    /// An overdue offer that has no room in these is forgotten, and only its ticket finds the outcome.
    private static final long MAX_OVERDUE_BYTES = 512 << 20;

    /// With more overdue, a payer's pacs.009 is not accepted, since each costs only this bank an operation.
    private static final int MOST_UNPAID = 5_000;

    private static final int OVERDUE_AT_ONCE = 64;
    private static final String DUPLICATE = "AM05";
    private static final String TOO_LATE = "AB05";
    private static final String NO_SUCH_ACCOUNT = "AC03";

    private final Gateway gateway;
    private final Loop loop;
    private final Supplier<Translator> translator;
    private final Tray tray;
    private final Credits credits;
    private final Notary notary;
    private final Reservations reservations;
    private final OfferReaders readers;
    private final CaseNames names;
    private final Map<Ticket.Ref, Case> open = new HashMap<>();
    private final Map<UUID, List<Case>> byId = new HashMap<>();
    private final NavigableSet<Case> byDeadline = new TreeSet<>(
            Comparator.<Case>comparingLong(each -> each.ticket.deadlineMs()).thenComparingLong(each -> each.number));

    /// Those that are not admitted yet.
    private final Set<Case> held = new LinkedHashSet<>();

    /// Those of them that do not just wait for another offer of their payment to leave.
    private final Set<Case> inDoubt = new LinkedHashSet<>();

    private final Room room;
    private final Room overdue;
    private final Outcomes outcomes;
    private final Unreadable unreadable;
    private final Map<Integer, Inquiries> inquiries = new LinkedHashMap<>();
    private final Post post;
    private long reviewedNanos;
    /// The register of agents is no older than this.
    private long confirmedNanos;

    private boolean isConfirming;

    /// @param translator by the present directory and register. It may throw an [UnavailableException]
    public Desk(
            Gateway gateway,
            Loop loop,
            Executor helpers,
            FateStore store,
            Spool spool,
            Supplier<Translator> translator,
            Tray tray,
            Post post,
            Unreadable unreadable,
            Budget.Share heap) {
        this.gateway = gateway;
        this.loop = loop;
        this.translator = translator;
        this.tray = tray;
        credits = new Credits(gateway, loop, store, this);
        notary = new Notary(gateway, loop, credits);
        readers = new OfferReaders(gateway.genesis(), loop, helpers, unreadable, this::take);
        this.post = post;
        this.unreadable = unreadable;
        room = new Room(gateway, MAX_BYTES, heap);
        overdue = new Room(gateway, MAX_OVERDUE_BYTES, heap);
        outcomes = new Outcomes(gateway, loop, tray, spool, this::isRetold, heap);
        names = new CaseNames(heap);
        reservations = new Reservations(gateway, loop, credits);
        reviewedNanos = confirmedNanos = loop.nanoTime() - REVIEW_NANOS;
    }

    public void start() {
        outcomes.start(credits.start());
    }

    public Outcomes outcomes() {
        return outcomes;
    }

    public Credits credits() {
        return credits;
    }

    CaseNames names() {
        return names;
    }

    /// Those that have no outcome yet.
    public List<Case> openUnder(UUID id) {
        return byId.getOrDefault(id, List.of());
    }

    /// Copies come when this gateway is slow, so they must not be parsed again.
    public void offered(Line line, Note.Offer offer) {
        for (Case known : byId.getOrDefault(offer.id(), List.of())) {
            if (known.isMadeBy(line.bank(), offer)) {
                take(line, known);
                return;
            }
        }
        readers.add(line, offer);
    }

    /// One that there is no room for is dropped, which its payer takes for silence.
    private void take(Line line, Case made) {
        if (made.needsNoVerdict() && !credits.hasCaughtUp())
            line.reply(Note.encode(new Note.Reading(made.ticket.ref())));
        Case known = open.get(made.ticket.ref());
        if (known != null && made.ticket.deadlineMs() <= known.ticket.deadlineMs()) {
            known.madeOn(line);
            answer(known);
            return;
        }
        if (!hasRoomFor(made) || made.ticket.deadlineMs() - nowMs() > LONGEST_OFFER_MS) return;
        if (known != null) {
            made.succeed(known);
            known.lines.forEach(made::madeOn);
            putAway(known);
            forget(known);
        }
        made.madeOn(line);
        room.charge(line.bank(), made.weight);
        open.put(made.ticket.ref(), made);
        byId.computeIfAbsent(made.ticket.id(), _ -> new ArrayList<>(1)).add(made);
        byDeadline.add(made);
        names.add(made);
        made.arrivedNanos = loop.nanoTime();
        held.add(made);
        inDoubt.add(made);
        review(made);
    }

    private boolean hasRoomFor(Case made) {
        Ticket ticket = made.ticket;
        long others = openUnder(ticket.id()).stream()
                .filter(each -> each.ticket.payer() == ticket.payer()
                        && !each.ticket.ref().equals(ticket.ref()))
                .count();
        return others < MOST_UNDER_AN_ID
                && room.admits(ticket.payer(), made.weight, tray.isPolled())
                && (made.needsNoVerdict() ? hasFewOverdue(ticket.payer()) : !outcomes.isClogged());
    }

    private boolean hasFewOverdue(int payer) {
        return inquiriesAt(payer).awaited() < MOST_UNPAID && overdue.admits(payer, Case.MAX_FIELDS_BYTES);
    }

    private long nowMs() {
        return Math.max(loop.wallMillis(), gateway.agents().timeMillis());
    }

    /// Takes the verdict of the bank's system, unless the offer has one or has ended.
    ///
    /// @param account to credit, in place of the directory's
    void judged(Case offer, String code, @Nullable AccountId account) {
        if (offer.code != null || offer.fate != null) return;
        offer.code = code;
        if (account != null) offer.account = account;
        tray.withdraw(offer.ticket.ref());
        answer(offer);
        if (held.contains(offer) && inDoubt.add(offer)) review(offer);
    }

    /// Null while it may yet be paid, be it by a copy with a later deadline.
    @Nullable
    public Fate fateOf(Ticket ticket) {
        Fate fate = open.containsKey(ticket.ref()) || !credits.hasCaughtUp()
                ? null
                : credits.fateOf(ticket, 0, credits.fatesOf(ticket.id()));
        // The ticket of an earlier copy would have the payer cancel a later one that is still open.
        Case latest = open.get(ticket.ref());
        Ticket asked = latest == null ? ticket : latest.ticket;
        if (fate == null) inquiriesAt(asked.payer()).ask(asked);
        return fate;
    }

    public void hinted(int from, Note.Unpaid hint) {
        Case offer = open.get(hint.ref());
        inquiriesAt(from).hinted(hint, offer == null || offer.ticket.payer() != from ? null : offer.ticket);
    }

    @Override
    public void reading(long timeMs) {
        outcomes.reading(timeMs);
    }

    /// This alone tells of a credit, so a late copy of its offer tells nothing again.
    @Override
    public void credited(Fate credit, boolean wasAccepted) {
        boolean isTold = wasAccepted && standsAlone(credit);
        for (Case offer : List.copyOf(openUnder(credit.id()))) {
            var _ = weigh(offer, List.of(credit));
            if (credit.equals(offer.fate) && (offer.isKnownToSystem() || outcomes.isOwed(credit)))
                outcomes.add(new Delivery.Ended(credit, offer.status()), offer.isKnownToSystem());
        }
        if (isTold && outcomes.isOwed(credit)) outcomes.add(Delivery.Ended.of(credit), false);
    }

    @Override
    public void creditedAfterAll(Fate credit) {
        outcomes.add(Delivery.Ended.of(credit), false);
    }

    /// A credit that fits no offer is told of, since another gateway may have handed its offer out. But not if it could
    /// be taken for the payment of its payer's open offer. No other bank can hide it.
    private boolean standsAlone(Fate credit) {
        return openUnder(credit.id()).stream()
                .noneMatch(offer -> offer.ticket.payer() == credit.payer()
                        && !offer.ticket.ref().equals(credit.ref()));
    }

    private boolean isRetold(FeedEntry entry) {
        return credits.isAcceptedCredit(entry) && standsAlone(Fate.ofCredit(entry, true));
    }

    @Override
    public void advanced(long height) {
        outcomes.readThrough(height);
        while (!byDeadline.isEmpty() && credits.hasLapsed(byDeadline.first().ticket)) lapse(byDeadline.first());
        if (credits.hasCaughtUp()
                && (inDoubt.size() <= FEW_IN_DOUBT || loop.nanoTime() - reviewedNanos >= REVIEW_NANOS)) {
            reviewedNanos = loop.nanoTime();
            List.copyOf(inDoubt).forEach(this::review);
        }
        notary.tryAgain();
        byDeadline.stream()
                .limit(OVERDUE_AT_ONCE)
                .takeWhile(offer -> loop.nanoTime() - offer.arrivedNanos > OVERDUE_NANOS)
                .forEach(offer -> inquiriesAt(offer.ticket.payer()).ask(offer.ticket));
        inquiries.values().removeIf(Inquiries::isIdle);
        inquiries.values().forEach(Inquiries::remind);
    }

    /// Admits an offer that is held, or refuses it, if it can be told yet.
    private void review(Case offer) {
        if (!credits.hasCaughtUp() || !weigh(offer, credits.fatesOf(offer.ticket.id()))) return;
        if (credits.hasLapsed(offer.ticket)) {
            lapse(offer);
            return;
        }
        if (!offer.ticket.ref().isLong()) {
            answer(offer);
            return;
        }
        // Its payer may have proof of the switch a moment sooner.
        if (gateway.agents().fourth() == null) return;
        // The system sees one offer of a payment at a time, but may have had this one from another gateway.
        boolean isChosen = offer.isAccepted() && !offer.needsNoVerdict();
        for (Case other : byId.getOrDefault(offer.ticket.id(), List.of())) {
            if (offer.waitsFor(other) && !(isChosen && other.code == null)) {
                inDoubt.remove(offer);
                return;
            }
        }
        Payment read = translated(offer);
        if (read == null) return;
        if (read.payerBank() != offer.ticket.payer() || read.payeeBank() != gateway.bank()) {
            if (loop.nanoTime() - offer.arrivedNanos > NEWS_NANOS && isRegisterNewerThan(offer))
                refuse(offer, read.payeeBank() == gateway.bank() ? "DNOR" : "CNOR");
            return;
        }
        release(offer);
        offer.isAdmitted = true;
        if (offer.account == null) offer.account = read.instruction().to();
        if (offer.code == null) {
            tray.add(
                    new Delivery.Offered(offer.ticket, offer.amount, offer.account, offer.seal.salt(), offer.xml),
                    () -> offer.wasHandedOut = true);
        }
        answer(offer);
    }

    /// If not, it will be soon.
    private boolean isRegisterNewerThan(Case offer) {
        if (confirmedNanos - offer.arrivedNanos >= 0) return true;
        if (isConfirming) return false;
        isConfirming = true;
        long askedNanos = loop.nanoTime();
        var _ = gateway.confirmRoster(Credits.PAGE_TIMEOUT)
                .whenComplete((roster, _) -> loop.post(() -> {
                    isConfirming = false;
                    if (roster != null) confirmedNanos = askedNanos;
                }));
        return false;
    }

    private @Nullable Payment translated(Case offer) {
        try {
            return offer.message == null
                    ? null
                    : translator.get().translate(List.of(offer.message)).getFirst();
        } catch (UnavailableException | Invalid _) {
            return null;
        } catch (RuntimeException e) {
            unreadable.report(offer.ticket.payer(), e);
            putAway(offer);
            forget(offer);
            return null;
        }
    }

    /// Ends or refuses an offer by these fates of its id, and says whether it can still be accepted.
    private boolean weigh(Case offer, List<Fate> known) {
        Fate fate = credits.fateOf(offer.ticket, offer.amount, known);
        boolean isDuplicate = known.stream().anyMatch(offer::wasPaidBy);
        // Its payer may not know what became of the id, and finds out when it tries to cancel it.
        if (fate != null && held.contains(offer))
            notary.reject(offer, fate.isCredit() ? DUPLICATE : fate.verdict().code());
        if (fate != null) end(offer, fate);
        else if (isDuplicate) refuse(offer, DUPLICATE);
        return fate == null && !isDuplicate;
    }

    /// It overrules an acceptance that has not left yet.
    private void refuse(Case offer, String code) {
        tray.withdraw(offer.ticket.ref());
        offer.isRefused = offer.code == null || offer.isRefused;
        offer.code = code;
        answer(offer);
    }

    /// Only an earlier release makes an offer with a short ref, while it has no proof of version 4 of the rules.
    private void answer(Case offer) {
        if ((offer.code == null || offer.isAccepted()) && !offer.ticket.ref().isLong()) {
            refuse(offer, TOO_LATE);
            return;
        }
        if (offer.isAccepted() && offer.isAdmitted && offer.account == null) offer.code = NO_SUCH_ACCOUNT;
        if (offer.code != null && !offer.isAccepted()) {
            notary.reject(offer, offer.code);
            dropText(offer);
        } else if (offer.isAccepted() && offer.isAdmitted && !offer.isOverdue) {
            notary.accept(offer);
        }
    }

    private Inquiries inquiriesAt(int payer) {
        return inquiries.computeIfAbsent(payer, _ -> new Inquiries(gateway, loop, post, this::unpaid));
    }

    /// It leaves the inbox, and waits for its payer to use the id.
    private void lapse(Case offer) {
        if (!weigh(offer, credits.fatesOf(offer.ticket.id())) && offer.fate != null) return;
        putAway(offer);
        int payer = offer.ticket.payer();
        boolean isShown = offer.isKnownToSystem();
        boolean isKept = (offer.isAdmitted || isShown) && overdue.admits(payer, offer.restWeight, isShown);
        offer.isOverdue = true;
        overdue.charge(payer, offer.restWeight);
        if (isKept) inquiriesAt(payer).await(offer.ticket);
        else forget(offer);
    }

    private void unpaid(Ticket ticket, Receipt receipt) {
        Case offer = open.get(ticket.ref());
        // The bank's system may have spoiled a ticket.
        if (offer != null && !(offer.ticket.id().equals(ticket.id()) && offer.ticket.payer() == ticket.payer())) return;
        Verdict verdict = receipt.outcome() == Outcome.APPLIED || ticket.isOustedBy(receipt.operation())
                ? Credits.ID_REUSED
                : Verdict.ofUnpaid(receipt, ticket.unsalted());
        Fate fate = Fate.unpaid(ticket, offer == null ? 0 : offer.amount, verdict, receipt.proof());
        boolean mayBeReserved =
                offer == null || offer.code == null || offer.isAccepted() || offer.reservation.isReserved();
        if (mayBeReserved && ticket.deadlineMs() > nowMs()) reservations.release(ticket);
        if (offer == null) credits.remember(fate);
        else end(offer, fate);
    }

    private void end(Case offer, Fate fate) {
        offer.fate = fate;
        putAway(offer);
        close(offer);
        names.ended(offer);
        if (fate.isCredit()) credits.keepGist(offer.ticket.ref(), offer.gist());
        // Another of the bank's gateways may have handed out one that is only admitted here, and so its
        // ticket may come.
        if (fate.isCredit() || (!offer.isAdmitted && !offer.isKnownToSystem())) return;
        credits.remember(fate);
        if (offer.isKnownToSystem()) outcomes.add(new Delivery.Ended(fate, offer.status()), true);
    }

    /// Frees what only an offer needs that can still be answered.
    private void putAway(Case offer) {
        dropText(offer);
        if (byDeadline.remove(offer)) room.charge(offer.ticket.payer(), -offer.weight);
        offer.lines.clear();
        tray.withdraw(offer.ticket.ref());
        openUnder(offer.ticket.id()).stream().filter(held::contains).forEach(inDoubt::add);
    }

    /// And what only one needs that can still be accepted.
    private void dropText(Case offer) {
        room.charge(offer.ticket.payer(), -offer.xml.size());
        offer.weight -= offer.xml.size();
        offer.xml = new Bytes(new byte[0]);
        offer.message = null;
        release(offer);
    }

    private void release(Case offer) {
        held.remove(offer);
        inDoubt.remove(offer);
    }

    private void close(Case offer) {
        open.remove(offer.ticket.ref());
        byId.computeIfPresent(offer.ticket.id(), (_, all) -> all.remove(offer) && all.isEmpty() ? null : all);
        if (!offer.isOverdue) return;
        overdue.charge(offer.ticket.payer(), -offer.restWeight);
        inquiriesAt(offer.ticket.payer()).giveUp(offer.ticket.ref());
    }

    private void forget(Case offer) {
        close(offer);
        names.forget(offer);
    }
}
