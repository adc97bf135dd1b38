package meridian.protocol.chain;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What a view's first block carries to show where the view must start: exactly a quorum's NULLIFYs, and the trail to
/// each of their tips that is above the *anchor*, the highest lock among them. It is not yet known to be valid.
///
/// @param trails each begins at the anchor's height and ends in a tip. One trail shows every tip that it passes through
public record Opening(Nullification nullification, List<Trail> trails) implements Writable {
    public Opening {
        trails = List.copyOf(trails);
    }

    /// Cuts the trails that came with the NULLIFYs, which are valid, down to what the opening needs.
    public static Opening of(Nullification nullification, List<Trail> ofItsVotes) {
        Rank anchor = nullification.highestLock();
        var needed = new ArrayList<Trail>();
        for (Trail trail : ofItsVotes.stream()
                .sorted(Comparator.comparing((Trail each) -> each.tip().rank()).reversed())
                .toList()) {
            Tip tip = trail.tip();
            if (tip.rank().isAbove(anchor) && needed.stream().noneMatch(longer -> longer.passesThrough(tip)))
                needed.add(trail.above(anchor.height()));
        }
        return new Opening(nullification, needed);
    }

    public long epoch() {
        return nullification.epoch();
    }

    /// The view that ended.
    public long view() {
        return nullification.view();
    }

    public List<Signed<Nullify>> votes() {
        return nullification.votes();
    }

    public Rank anchor() {
        return nullification.highestLock();
    }

    /// That of the anchor, unless the anchor is the block before the epoch.
    public @Nullable Certificate<Vote> notarization() {
        return nullification.notarization();
    }

    /// The lineage of the blocks of the view that this opens. The notarization names the lineage before, so this one
    /// hash covers every opening on their chain in the epoch.
    public Hash lineage() {
        return Sha256.of("opening/1", this);
    }

    public List<CompactHeader> headers() {
        return trails.stream()
                .flatMap(trail -> trail.headers().stream())
                .distinct()
                .toList();
    }

    public List<Signed<Vote>> proposes() {
        return trails.stream()
                .flatMap(trail -> trail.proposes().stream())
                .distinct()
                .toList();
    }

    public List<Signed<?>> statements() {
        var all = new ArrayList<>(nullification.statements());
        all.addAll(proposes());
        return all;
    }

    /// What its tips say of the blocks above the anchor.
    public Support support() {
        return new Support(this);
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return isValid(domain, committee, _ -> false);
    }

    /// Takes the signatures of the `checked` PROPOSEs on trust.
    public boolean isValid(SigningDomain domain, Committee committee, Predicate<Signed<Vote>> checked) {
        return isWellFormed(committee)
                && nullification.isValid(domain, committee)
                && proposes().stream().allMatch(signed -> checked.test(signed) || signed.isValid(domain, committee));
    }

    /// All but the signatures. A tip without its trail is never read as absent, or an opener could drop any block.
    boolean isWellFormed(Committee committee) {
        List<Nullify> said = votes().stream().map(Signed::statement).toList();
        if (said.size() != committee.quorum() || !said.stream().allMatch(Nullify::canOpen)) return false;
        Rank anchor = anchor();
        List<Tip> tips = said.stream()
                .map(Nullify::tip)
                .filter(tip -> tip != null && tip.rank().isAbove(anchor))
                .toList();
        return trails.size() <= tips.size()
                && trails.stream().allMatch(trail -> leadsToATip(trail, tips, committee))
                && tips.stream().allMatch(tip -> trails.stream().anyMatch(trail -> trail.passesThrough(tip)))
                && Collections.disjoint(
                        support().splitters(),
                        votes().stream().map(Signed::seat).toList());
    }

    private boolean leadsToATip(Trail trail, List<Tip> tips, Committee committee) {
        CompactHeader lowest = trail.lowest();
        return new Rank(lowest.view(), lowest.height()).equals(anchor())
                && tips.contains(trail.tip())
                && trail.isJoined(committee);
    }

    public static Opening read(Reader in) {
        return new Opening(Nullification.read(in), in.list(Committee.MAX_SIZE, Trail::read));
    }

    @Override
    public void write(Writer out) {
        out.put(nullification).list(trails);
    }
}
