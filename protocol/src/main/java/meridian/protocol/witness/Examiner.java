package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.witness.Dossier.Admission;
import org.jspecify.annotations.Nullable;

/// Sorts waiting statements into those that agree with their height's result, which are only kept, and strays, which
/// are checked, compared with everything held, and passed on.
final class Examiner {
    /// A stray that its signer's allowance has not reached after this many times the patience is dropped.
    private static final int GIVE_UP_AFTER = 10;

    private static final Comparator<Slot.Waiting> LOWEST_LOCK_FIRST =
            Comparator.comparing(Slot.Waiting::signed, Oath.LOCK.lowestFirst());

    private final WitnessSettings settings;
    private final Frontier frontier;
    private final Window window;
    private final Dossiers dossiers;
    private final Charges charges;
    private final Senders senders;
    private final ForkFinder forkFinder;
    private final LastVotes lastVotes;
    private final Consumer<Signed<?>> spread;

    Examiner(
            WitnessSettings settings,
            Frontier frontier,
            Window window,
            Dossiers dossiers,
            Charges charges,
            Senders senders,
            ForkFinder forkFinder,
            LastVotes lastVotes,
            Consumer<Signed<?>> spread) {
        this.settings = settings;
        this.frontier = frontier;
        this.window = window;
        this.dossiers = dossiers;
        this.charges = charges;
        this.senders = senders;
        this.forkFinder = forkFinder;
        this.lastVotes = lastVotes;
        this.spread = spread;
    }

    void judgeDue(long nowNanos) {
        long patienceNanos = settings.patience().toNanos();
        for (Slot slot : window.openSlots()) {
            long openNanos = nowNanos - slot.openedNanos;
            if (openNanos
                    < (slot.result == null ? patienceNanos : settings.tick().toNanos())) continue;
            Committee committee = charges.epochs().committeeOf(slot.place.epoch());
            if (committee != null) judge(slot, committee, nowNanos);
            if (slot.waiting.isEmpty() || openNanos > GIVE_UP_AFTER * patienceNanos) window.close(slot);
        }
        window.recount();
    }

    /// Treats a statement as a stray now, whatever its height's result turns out to be.
    void hasten(Signed<?> signed, long nowNanos) {
        Committee committee = charges.epochs().committeeOf(signed.statement().epoch());
        if (committee != null && isNews(signed, committee, nowNanos) && charges.isGenuine(signed)) {
            record(signed, dossiers.of(committee, nowNanos).get(signed.seat()), Admission.EXEMPT);
        }
    }

    private void judge(Slot slot, Committee committee, long nowNanos) {
        if (slot.result == null) inferResult(slot, committee);
        if (slot.view == Slot.UNKNOWN_VIEW) inferView(slot, committee);
        forkFinder.inspect(slot, committee, nowNanos);
        if (slot.place.isOfView()) slot.waiting.sort(LOWEST_LOCK_FIRST);
        List<Dossier> seats = dossiers.of(committee, nowNanos);
        var agreeing = new ArrayList<Signed<?>>(slot.waiting.size());
        var deferred = new ArrayList<Slot.Waiting>();
        for (Slot.Waiting entry : slot.waiting) {
            Signed<?> signed = entry.signed();
            if (signed.seat() >= seats.size()) continue;
            if (slot.agrees(signed.statement())) {
                agreeing.add(signed);
                noteOwnVote(entry, slot, committee);
                charges.compare(signed, slot.rivals);
                noteAgreeing(signed, slot, seats.get(signed.seat()), nowNanos);
            } else if (isNews(signed, committee, nowNanos) && !slot.hasRival(signed)) {
                senders.charging(entry.from(), () -> {
                    if (!examine(signed, slot, committee, nowNanos)) deferred.add(entry);
                });
            }
        }
        window.change(slot, () -> slot.pack(agreeing, seats.size(), charges::isGenuine));
        slot.waiting.clear();
        slot.waiting.addAll(deferred);
    }

    /// A host that lags has no result yet, and no time to check and pass on all that it hears. If f+1 members have
    /// sent it the same COMMIT themselves, one of them is honest. Otherwise it takes a quorum's signatures.
    private void inferResult(Slot slot, Committee committee) {
        slot.result = vouchedFor(slot, committee, statement -> statement instanceof Commit commit ? commit : null);
        if (slot.result != null) return;
        if (slot.commits().size() < committee.quorum()) return;
        Certificate<Commit> certificate = slot.certificate(charges.epochs().domain(), committee);
        if (certificate != null) slot.result = certificate.statement();
    }

    /// A gateway has no blocks, but the members' OUTCOMEs name their views.
    private void inferView(Slot slot, Committee committee) {
        Long view = vouchedFor(
                slot,
                committee,
                statement -> statement instanceof Outcome outcome && slot.agrees(outcome) ? outcome.view() : null);
        if (view == null) return;
        slot.view = view;
        frontier.reach(slot.place.epoch(), view);
    }

    /// What f+1 members have claimed in statements that they sent themselves.
    private static <T> @Nullable T vouchedFor(
            Slot slot, Committee committee, Function<Statement, @Nullable T> claimIn) {
        var senders = new HashMap<T, Set<Peer>>();
        for (Slot.Waiting entry : slot.waiting) {
            T claim = claimIn.apply(entry.signed().statement());
            if (claim != null
                    && entry.from() instanceof Peer.Node sender
                    && committee.seatOf(sender.name()) == entry.signed().seat()) {
                Set<Peer> backers = senders.computeIfAbsent(claim, _ -> new HashSet<>());
                if (backers.add(sender) && backers.size() > committee.faults()) return claim;
            }
        }
        return null;
    }

    private void noteOwnVote(Slot.Waiting entry, Slot slot, Committee committee) {
        Signed<?> signed = entry.signed();
        if (signed.statement() instanceof Vote vote
                && slot.view == vote.view()
                && entry.from() instanceof Peer.Node sender
                && committee.member(signed.seat()).name().equals(sender.name())) {
            lastVotes.note(new Signed<>(vote, signed.seat(), signed.signature()));
        }
    }

    private void noteAgreeing(Signed<?> signed, Slot slot, Dossier dossier, long nowNanos) {
        dossier.packed(signed.statement());
        if (!(signed.statement() instanceof Commit commit)) return;
        Signed<?> latest = dossier.latestAgreeing;
        if (slot.ownResult && (latest == null || Place.of(latest.statement()).height() <= commit.height())) {
            dossier.latestAgreeing = signed;
        }
        if (commit.endsEpoch()) hasten(signed, nowNanos);
    }

    private boolean isNews(Signed<?> signed, Committee committee, long nowNanos) {
        return signed.seat() < committee.size()
                && !charges.covers(signed)
                && dossiers.of(committee, nowNanos).get(signed.seat()).find(signed.statement()) == null;
    }

    /// Returns false if the stray must wait for its signer's allowance. Forgeries do not use that up, and the few
    /// strays that could undo a decision, or go into a certificate, do not need it.
    private boolean examine(Signed<?> stray, Slot slot, Committee committee, long nowNanos) {
        List<Dossier> seats = dossiers.of(committee, nowNanos);
        Dossier dossier = seats.get(stray.seat());
        boolean decisive = Frontier.isDecisive(stray, slot);
        boolean near = decisive || frontier.isNear(stray.statement(), committee);
        boolean deniesMore = near && stray.statement() instanceof Nullify nullify && dossier.deniesMore(nullify);
        TokenBucket allowance = near ? dossier.near : dossier.far;
        if (!decisive && !deniesMore && !allowance.hasTokens(nowNanos) && !isShared(stray, seats, committee))
            return false;
        if (!charges.isGenuine(stray)) return true;
        boolean allowed = allowance.tryTake(1, nowNanos);
        record(stray, dossier, !allowed ? Admission.EXEMPT : near ? Admission.NEAR : Admission.FAR);
        if (decisive) window.change(slot, () -> slot.rivals.add(stray));
        if (decisive && dossier.rivalResult == null && slot.rewrites(stray.statement())) dossier.rivalResult = stray;
        if (decisive && allowed && stray.statement() instanceof Commit) confront(slot, nowNanos);
        return true;
    }

    /// With f other signers it has an honest one, so no liar can invent it. For a proposal or a NOTARIZE, one vote for
    /// its block will do, which has had to get in by itself.
    private static boolean isShared(Signed<?> stray, List<Dossier> seats, Committee committee) {
        if (stray.statement() instanceof Vote vote && vote.kind() != Vote.Kind.FINALIZE)
            return seats.stream().anyMatch(seat -> seat.find(vote.as(Vote.Kind.NOTARIZE)) != null);
        long others = seats.stream()
                .filter(seat -> seat.find(stray.statement()) != null)
                .count();
        return others >= Math.max(1, committee.faults());
    }

    private void record(Signed<?> stray, Dossier dossier, Admission admission) {
        Misbehaviour conflict = dossier.conflictWith(stray);
        if (conflict != null) charges.press(conflict);
        dossier.add(stray, admission, frontier.view());
        spread.accept(stray);

        Statement statement = stray.statement();
        Slot own = window.find(Place.of(statement));
        if (own != null) charges.compare(stray, own.all());
        Tip tip = statement instanceof Nullify nullify ? nullify.tip() : null;
        if (tip != null) {
            Slot atTip = window.find(new Place(statement.epoch(), tip.rank().height()));
            if (atTip != null) charges.compare(stray, atTip.all());
        }
        if (charges.epochs().endOf(statement.epoch()) instanceof Handover.Certified(var ending)) {
            charges.compare(stray, ending.signed());
        }
        for (Slot slot : reachOf(statement, dossier)) {
            if (charges.covers(stray)) return;
            if (slot.mayConflictWith(stray)) charges.compare(stray, slot.all());
        }
    }

    /// Only a NULLIFY or the end of an epoch can conflict with what is filed at other heights.
    private Collection<Slot> reachOf(Statement stray, Dossier dossier) {
        return switch (stray) {
            case Nullify nullify -> dossier.mayDenyPacked(nullify) ? window.all() : window.openSlots();
            case Commit commit when commit.endsEpoch() -> window.above(Place.of(commit));
            default -> List.of();
        };
    }

    /// A genuine COMMIT contradicts the result held here. That result may be the false one, so others get to see
    /// it.
    private void confront(Slot slot, long nowNanos) {
        for (Signed<?> commit : slot.commits()) {
            if (slot.agrees(commit.statement())) hasten(commit, nowNanos);
        }
    }
}
