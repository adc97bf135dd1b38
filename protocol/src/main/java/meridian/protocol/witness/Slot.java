package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tally;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// What has been seen at one [Place], most of it unchecked. Statements wait as objects until they are judged. Those
/// that agree with the result are then packed into one array, since a minute of them would otherwise be a million
/// objects.
final class Slot {
    /// @param from null for what the witness found in its own stores
    /// @param checked whether its signature is known to hold
    record Waiting(Signed<?> signed, @Nullable Peer from, boolean checked) {}

    /// Views begin at 1.
    static final long UNKNOWN_VIEW = 0;

    private static final byte[] NOTHING = {};
    private static final int OVERHEAD_BYTES = 500;

    /// Three of votes, two of OUTCOMEs, and the COMMIT.
    private static final int KINDS = 6;

    final Place place;
    final long createdNanos;
    final List<Waiting> waiting = new ArrayList<>(0);

    /// Checked strays that contradict the result where it was decided. They stay for as long as the slot does, since a
    /// flood can push them out of a [Dossier].
    final List<Signed<?>> rivals = new ArrayList<>(0);

    /// A valid certificate that contradicts the result, or the end of the epoch.
    @Nullable
    Certificate<Commit> rivalCertificate;

    long openedNanos;

    @Nullable
    Commit result;

    /// The view of the result's block.
    long view = UNKNOWN_VIEW;

    /// Whether the result is the host's own, and not one inferred from waiting COMMITs.
    boolean ownResult;

    private byte[] packed = NOTHING;
    private boolean certificateRecalled;

    /// The seats whose packed statements bind an [Oath], and the range of those statements' views.
    private long bindingSeats;

    private long lowestBindingView = Long.MAX_VALUE;
    private long highestBindingView;
    private boolean bindsTips;

    Slot(Place place, long nowNanos) {
        this.place = place;
        this.createdNanos = nowNanos;
    }

    /// Two statements that conflict at one height can never both agree with the same result.
    boolean agrees(Statement statement) {
        if (result == null) return false;
        return switch (statement) {
            case Vote vote -> vote.block().equals(result.block()) && mayBeOf(vote.view());
            case Outcome outcome -> outcome.commit().equals(result) && mayBeOf(outcome.view());
            case Commit _, Nullify _ -> statement.equals(result);
        };
    }

    /// Whether it is a result that no honest history with this slot's result has room for. An OUTCOME for another block
    /// may just have been undone.
    boolean rewrites(Statement statement) {
        return result != null
                && statement instanceof Result claim
                && !claim.commit().equals(result)
                && (claim instanceof Commit || claim.commit().block().equals(result.block()));
    }

    private boolean mayBeOf(long claimed) {
        return view == UNKNOWN_VIEW || claimed == view;
    }

    /// The certificate of the result, if its COMMITs are here. It checks their signatures.
    @Nullable
    Certificate<Commit> certificate(SigningDomain domain, Committee committee) {
        var tally = new Tally<Commit>(domain, committee);
        for (Signed<?> commit : commits()) {
            if (result == null || agrees(commit.statement())) tally.add(commit.as(Commit.class));
        }
        return tally.certificate();
    }

    List<Signed<?>> all() {
        var all = new ArrayList<>(unpacked());
        all.addAll(rivals);
        for (Waiting entry : waiting) all.add(entry.signed());
        return all;
    }

    /// The same as [#all], with what is known of each.
    List<Waiting> entries() {
        var entries = new ArrayList<Waiting>();
        for (Signed<?> signed : rivals) entries.add(new Waiting(signed, null, true));
        for (Signed<?> signed : unpacked()) entries.add(new Waiting(signed, null, false));
        entries.addAll(waiting);
        return entries;
    }

    /// True only once, since the answer opens the slot again.
    boolean mayRecallCertificate() {
        boolean first = !certificateRecalled;
        certificateRecalled = true;
        return first;
    }

    List<Signed<?>> commits() {
        return all().stream()
                .filter(signed -> signed.statement() instanceof Commit)
                .toList();
    }

    /// Whether a rival already proves all that this would. One that differs only in its lineage adds nothing.
    boolean hasRival(Signed<?> signed) {
        return rivals.stream()
                .anyMatch(rival -> rival.seat() == signed.seat()
                        && Position.keyOf(rival.statement()).equals(Position.keyOf(signed.statement()))
                        && Misbehaviour.of(rival, signed) == null);
    }

    /// Keeps statements that agree with the result. Each member has one of each kind, so if there are twice as
    /// many, some are forgeries or repeats, and those must not crowd out the real ones.
    void pack(List<Signed<?>> agreeing, int seats, Predicate<Signed<?>> isGenuine) {
        if (agreeing.isEmpty()) return;
        List<Signed<?>> all = agreeing;
        if (packed.length > 0) {
            var merged = new LinkedHashSet<>(unpacked());
            merged.addAll(agreeing);
            all = List.copyOf(merged);
        }
        if (all.size() > 2 * KINDS * seats) {
            var seen = new HashSet<List<Object>>();
            all = all.stream()
                    .filter(isGenuine)
                    .filter(signed -> seen.add(List.of(signed.seat(), kindOf(signed.statement()))))
                    .toList();
        }
        packed = Packing.pack(all);
        agreeing.forEach(this::index);
    }

    /// Makes everything wait to be judged again, because the result has changed.
    void unpack() {
        for (Signed<?> signed : unpacked()) waiting.add(new Waiting(signed, null, false));
        packed = NOTHING;
    }

    /// A quick filter, never wrongly false: whether the seat's NULLIFY or epoch-ending COMMIT may conflict with
    /// something here.
    boolean mayConflictWith(Signed<?> sweeping) {
        if (sweeping.statement().epoch() != place.epoch()) return false;
        if (!(sweeping.statement() instanceof Nullify nullify)) {
            return place.height() > Place.of(sweeping.statement()).height();
        }
        var highest = new Rank(highestBindingView, place.height());
        boolean denied = highest.isAbove(Oath.LOCK.in(nullify))
                || (bindsTips && !Oath.TIP.in(nullify).isAbove(highest));
        boolean binds = (bindingSeats >> sweeping.seat() & 1) != 0;
        if (binds && denied && lowestBindingView <= nullify.view()) return true;
        for (Waiting entry : waiting) {
            if (Misbehaviour.of(entry.signed(), sweeping) != null) return true;
        }
        return false;
    }

    int bytes() {
        return OVERHEAD_BYTES + packed.length + rivals.size() * Senders.STATEMENT_BYTES;
    }

    private void index(Signed<?> signed) {
        Oath oath = Oath.boundBy(signed.statement());
        if (oath == null) return;
        long signedView = Oath.rankOf(signed.statement()).view();
        bindingSeats |= 1L << signed.seat();
        bindsTips |= oath == Oath.TIP;
        lowestBindingView = Math.min(lowestBindingView, signedView);
        highestBindingView = Math.max(highestBindingView, signedView);
    }

    private static Object kindOf(Statement statement) {
        return switch (statement) {
            case Vote vote -> vote.kind();
            case Outcome outcome -> outcome.grade();
            case Commit _, Nullify _ -> statement.getClass();
        };
    }

    private List<Signed<?>> unpacked() {
        return packed.length == 0 ? List.of() : Packing.unpack(packed);
    }
}
