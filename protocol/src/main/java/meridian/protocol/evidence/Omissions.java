package meridian.protocol.evidence;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;

/// Who is to blame when an opening leaves out a block that a certificate has decided.
///
/// If the block was locked, its signers there swore to lower locks. If it was voted, all but one of the NULLIFYs are by
/// its signers. Either f+1 of their tips deny it, or f do and a proposer who is not among them has split the view. Or
/// the anchor is not the block's ancestor, so that tips above the block gave it no support.
final class Omissions {
    private Omissions() {}

    /// @param opening of a later view than the decision's, with an anchor of no later one
    static List<Misbehaviour> in(Opening opening, Certificate<?> decision) {
        Vote decided = requireNonNull(Offence.voteIn(decision.statement()));
        var proofs = new ArrayList<>(Convictions.pairs(decision.signed(), opening.votes(), Misbehaviour::of));
        proofs.addAll(Convictions.pairs(opening.proposes(), opening.proposes(), Misbehaviour::of));
        Certificate<Vote> anchor = opening.notarization();
        for (Trail trail : opening.trails()) {
            for (Signed<Nullify> vote : opening.votes()) {
                Tip tip = vote.statement().tip();
                if (tip == null || !trail.passesThrough(tip)) continue;
                proofs.addAll(along(
                        trail,
                        decision.signed(),
                        decided.height(),
                        List.of(vote),
                        tip.rank().height()));
            }
            if (anchor != null && trail.passesThrough(new Tip(decided.rank(), decided.block()))) {
                proofs.addAll(along(
                        trail, anchor.signed(), anchor.statement().height(), decision.signed(), decided.height()));
            }
        }
        return proofs;
    }

    /// The offences that the trail's headers show between statements for two heights.
    private static List<Misbehaviour> along(
            Trail trail,
            List<? extends Signed<?>> lower,
            long lowHeight,
            List<? extends Signed<?>> higher,
            long highHeight) {
        List<CompactHeader> between = trail.headers().reversed().stream()
                .filter(header -> header.height() > lowHeight && header.height() <= highHeight)
                .toList();
        if (between.isEmpty()) return List.of();
        var fork = new Fork(between, null);
        return Convictions.pairs(lower, higher, (low, high) -> Misbehaviour.of(low, high, fork));
    }
}
