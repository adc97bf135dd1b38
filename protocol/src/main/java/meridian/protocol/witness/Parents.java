package meridian.protocol.witness;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The headers of each member's latest proposals, valid or not. A PROPOSE does not name its block's parent, so only the
/// receiver of a header can tell that it does not stand on the proposal below it. That one may come from anyone,
/// before or after the header, and its signer may have left office since.
final class Parents {
    /// Four seconds of the quickest leader, and a stray takes one to arrive.
    private static final int KEPT_EACH = 1024;

    private record Spot(long epoch, long view, long height) {
        static Spot of(Vote vote, int above) {
            return new Spot(vote.epoch(), vote.view(), vote.height() + above);
        }
    }

    /// Its signature is not checked.
    private record Shown(Signed<Vote> signed, CompactHeader header) {}

    private final Window window;
    private final Dossiers dossiers;
    private final Charges charges;
    private final Map<String, SequencedMap<Spot, Shown>> byMember = new HashMap<>();
    private final Map<String, Long> lastShownNanos = new HashMap<>();

    Parents(Window window, Dossiers dossiers, Charges charges) {
        this.window = window;
        this.dossiers = dossiers;
        this.charges = charges;
    }

    /// Takes a proposal, if it comes from its proposer.
    void proposed(Peer from, Signed<Vote> signed, CompactHeader header, long nowNanos) {
        String proposer = proposerOf(signed);
        if (proposer == null || !from.equals(new Peer.Node(proposer))) return;
        var kept = byMember.computeIfAbsent(proposer, _ -> new LinkedHashMap<>());
        lastShownNanos.put(proposer, nowNanos);
        var shown = new Shown(signed, header);
        Vote vote = signed.statement();
        kept.merge(Spot.of(vote, 0), shown, (old, _) -> charges.isGenuine(old.signed) ? old : shown);
        if (kept.size() > KEPT_EACH) kept.pollFirstEntry();

        Shown below = kept.get(Spot.of(vote, -1));
        Dossier dossier = dossiers.find(signed);
        if (below != null) compare(below.signed, shown);
        if (dossier != null) compare(dossier.proposalAt(vote.view(), vote.height() - 1), shown);
        // The PROPOSE of a block that is final, or may yet be, is no stray.
        Slot slot = window.find(new Place(vote.epoch(), vote.height() - 1));
        if (slot != null) slot.all().forEach(lower -> compare(lower, shown));
        compareWithChild(signed);
    }

    void compareWithChild(Signed<?> signed) {
        if (!(signed.statement() instanceof Vote vote)) return;
        var kept = byMember.get(proposerOf(signed));
        if (kept != null) compare(signed, kept.get(Spot.of(vote, 1)));
    }

    /// The PROPOSE of the final block below this stray one, by the same seat. It would never travel by itself, and
    /// whoever holds the stray's header may lack it.
    Optional<Signed<?>> finalProposalBelow(Signed<?> stray) {
        if (!(stray.statement() instanceof Vote vote) || vote.kind() != Vote.Kind.PROPOSE) return Optional.empty();
        Slot own = window.find(Place.of(vote));
        Slot below = window.find(new Place(vote.epoch(), vote.height() - 1));
        if (below == null || (own != null && own.agrees(vote))) return Optional.empty();
        return below.all().stream()
                .filter(lower -> lower.seat() == stray.seat()
                        && lower.statement() instanceof Vote it
                        && it.kind() == Vote.Kind.PROPOSE
                        && it.view() == vote.view()
                        && below.agrees(it))
                .filter(charges::isGenuine)
                .findFirst();
    }

    /// Forgets those who have shown nothing since then.
    void dropBefore(long nanos) {
        lastShownNanos.values().removeIf(shown -> shown - nanos < 0);
        byMember.keySet().retainAll(lastShownNanos.keySet());
    }

    private void compare(@Nullable Signed<?> lower, @Nullable Shown higher) {
        if (lower == null || higher == null || lower.seat() != higher.signed.seat()) return;
        if (lower.statement() instanceof Vote vote && vote.block().equals(higher.header.parent())) return;
        var fork = new Fork(List.of(higher.header), null);
        if (fork.offence(lower.statement(), higher.signed.statement()) != null)
            charges.press(new Misbehaviour(lower, higher.signed, fork));
    }

    private @Nullable String proposerOf(Signed<?> signed) {
        Committee committee = charges.epochs().committeeOf(signed.statement().epoch());
        return committee == null || signed.seat() >= committee.size()
                ? null
                : committee.member(signed.seat()).name();
    }
}
