package meridian.protocol.witness;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// Files arriving statements and results. A signature is checked here only if it seems to prove an offence, if it would
/// cost a read of the host's disk, or if its sender has used up its room.
final class Intake {
    private static final int URGENT_PER_SECOND = 5;
    private static final int RECALLS_PER_SECOND = 8;
    private static final Duration BURST = Duration.ofSeconds(2);

    private final Frontier frontier;
    private final Window window;
    private final Dossiers dossiers;
    private final Charges charges;
    private final Errands errands;
    private final Consumer<Signed<?>> urgent;
    private final TokenBucket urgency;
    private final Map<Integer, TokenBucket> recallsBySeat = new HashMap<>();

    /// @param urgent takes a proposal that the other members should see now, without waiting for a result
    Intake(
            Frontier frontier,
            Window window,
            Dossiers dossiers,
            Charges charges,
            Errands errands,
            Consumer<Signed<?>> urgent,
            long nowNanos) {
        this.frontier = frontier;
        this.window = window;
        this.dossiers = dossiers;
        this.charges = charges;
        this.errands = errands;
        this.urgent = urgent;
        urgency = new TokenBucket(URGENT_PER_SECOND, BURST, nowNanos);
    }

    void settle(Commit result, long view, long nowNanos) {
        frontier.advance(result, view);
        Slot slot = window.slot(Place.of(result), nowNanos);
        if (slot.ownResult) return;
        Commit inferred = slot.result;
        if (inferred != null && !inferred.equals(result)) window.reopen(slot, nowNanos);
        slot.result = result;
        if (view != Slot.UNKNOWN_VIEW || !result.equals(inferred)) slot.view = view;
        slot.ownResult = true;
    }

    /// Without its result a true statement would be passed on as a stray. Only a genuine one is worth a read.
    private void recallFor(Signed<?> signed, Place place, long nowNanos) {
        if (!frontier.isForgotten(place, window)) return;
        TokenBucket signer =
                recallsBySeat.computeIfAbsent(signed.seat(), _ -> new TokenBucket(RECALLS_PER_SECOND, BURST, nowNanos));
        if (!signer.hasTokens(nowNanos) || !charges.isGenuine(signed)) return;
        signer.take(1, nowNanos);
        errands.recall(signer, place.height());
    }

    void file(Signed<?> signed, @Nullable Peer from, long nowNanos) {
        if (signed.seat() >= Committee.MAX_SIZE || isKnownOrForged(signed)) return;
        Place place = Place.of(signed.statement());
        recallFor(signed, place, nowNanos);
        Slot slot = window.find(place);
        List<Slot.Waiting> waiting = slot == null ? List.of() : slot.waiting;
        int fromSamePeer = 0;
        Signed<?> disputed = null;
        for (Slot.Waiting entry : waiting) {
            Signed<?> other = entry.signed();
            if (other.seat() == signed.seat()) {
                if (other.equals(signed)) return;
                Misbehaviour conflict = Misbehaviour.of(other, signed);
                if (conflict != null && (charges.press(conflict) || isForged(signed))) return;
            } else if (disputed == null) {
                disputed = disputedProposal(other, signed);
            }
            if (from != null && from.equals(entry.from())) fromSamePeer++;
        }
        // An honest peer sends a certificate of each kind at most, and a few more around a view change.
        boolean hasRoom =
                from == null || (fromSamePeer < 4 * charges.epochs().current().size() && window.hasRoom(signed, from));
        if (!hasRoom && !mustBeKept(signed, slot)) return;
        window.open(place, nowNanos).waiting.add(new Slot.Waiting(signed, from, !hasRoom));
        if (disputed != null && !charges.covers(disputed) && urgency.tryTake(1, nowNanos)) urgent.accept(disputed);
    }

    /// A sender that has filled its room cannot have what matters dropped. One genuine statement is kept for each
    /// position that can affect the ledger, and of one view's NULLIFYs, the ones that deny most.
    private boolean mustBeKept(Signed<?> signed, @Nullable Slot slot) {
        Committee committee = charges.epochs().committeeOf(signed.statement().epoch());
        if (committee == null || charges.covers(signed)) return false;
        boolean decisive = slot != null && Frontier.isDecisive(signed, slot);
        if (!decisive && !frontier.isNear(signed.statement(), committee)) return false;
        if (slot == null) return charges.isGenuine(signed);
        List<Signed<?>> kept = slot.waiting.stream()
                .filter(entry -> entry.checked() && entry.signed().seat() == signed.seat())
                .<Signed<?>>map(Slot.Waiting::signed)
                .toList();
        if (!(signed.statement() instanceof Nullify)) {
            Object position = Position.keyOf(signed.statement());
            return kept.stream().noneMatch(other -> position.equals(Position.keyOf(other.statement())))
                    && charges.isGenuine(signed);
        }
        List<Signed<?>> lowest = Oath.ALL.stream()
                .<Signed<?>>map(oath -> Stream.concat(kept.stream(), Stream.of(signed))
                        .min(oath.lowestFirst())
                        .orElseThrow())
                .toList();
        if (!lowest.contains(signed) || !charges.isGenuine(signed)) return false;
        slot.waiting.removeIf(entry -> kept.contains(entry.signed()) && !lowest.contains(entry.signed()));
        return true;
    }

    void compareWithStrays(Signed<?> signed) {
        var _ = isKnownOrForged(signed);
    }

    private boolean isKnownOrForged(Signed<?> signed) {
        Dossier dossier = dossiers.find(signed);
        if (dossier == null) return false;
        if (dossier.find(signed.statement()) != null) return true;
        Misbehaviour conflict = dossier.conflictWith(signed);
        return conflict != null && !charges.press(conflict);
    }

    /// A signature of an epoch that the host has not reached may still turn out genuine.
    private boolean isForged(Signed<?> signed) {
        return signed.statement().epoch() <= charges.epochs().epoch() && !charges.isGenuine(signed);
    }

    /// A member that votes for another block than was proposed here has probably been shown a second proposal.
    private static @Nullable Signed<?> disputedProposal(Signed<?> one, Signed<?> other) {
        if (!(one.statement() instanceof Vote first && other.statement() instanceof Vote second)) return null;
        if (first.view() != second.view() || first.block().equals(second.block())) return null;
        if (first.kind() == Vote.Kind.PROPOSE) return one;
        return second.kind() == Vote.Kind.PROPOSE ? other : null;
    }
}
