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
/// @param clocks allow the base's time, if that is later than the anchor's. An opening that has them is of version 2
public record Opening(
        Nullification nullification,
        List<Trail> trails,
        @Nullable Clocks clocks) implements Writable {
    public Opening {
        trails = List.copyOf(trails);
    }

    public Opening(Nullification nullification, List<Trail> trails) {
        this(nullification, trails, null);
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
        return Sha256.of("opening/" + version(), this);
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

    /// Whether voters may keep its base, as far as time goes. No voter's own clock has a say, since every opening may
    /// have that base. This is no part of being valid: older views were opened without clocks.
    public boolean showsItsTime() {
        CompactHeader base = support().base();
        if (base == null || (clocks != null && clocks.allow(base.height(), base.timeMillis()))) return true;
        return trails.stream()
                .anyMatch(trail -> base.hash().equals(trail.blockAt(base.height()))
                        && trail.lowest().timeMillis() == base.timeMillis());
    }

    /// This opening with the first of these clocks that allows its base, if it needs any.
    public Opening timedBy(List<Clocks> offered) {
        CompactHeader base = support().base();
        if (base == null || showsItsTime()) return this;
        return offered.stream()
                .filter(each -> each.allow(base.height(), base.timeMillis()))
                .findFirst()
                .map(each -> new Opening(nullification, trails, each))
                .orElse(this);
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return isValid(domain, committee, _ -> false);
    }

    /// Takes the signatures of the `checked` PROPOSEs on trust.
    public boolean isValid(SigningDomain domain, Committee committee, Predicate<Signed<Vote>> checked) {
        return isWellFormed(committee)
                && nullification.isValid(domain, committee)
                && (clocks == null || clocks.isValid(domain, committee))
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

    private int version() {
        return clocks == null ? 1 : 2;
    }

    public static Opening read(Reader in) {
        int version = in.version(2);
        return new Opening(
                Nullification.read(in),
                in.list(Committee.MAX_SIZE, Trail::read),
                version == 1 ? null : Clocks.read(in));
    }

    @Override
    public void write(Writer out) {
        out.version(version()).put(nullification).list(trails);
        if (clocks != null) out.put(clocks);
    }
}
