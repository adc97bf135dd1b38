package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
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
    private long finalizingSeats;
    private long lowestFinalizedView = Long.MAX_VALUE;
    private long highestFinalizedView;

    Slot(Place place, long nowNanos) {
        this.place = place;
        this.createdNanos = nowNanos;
    }

    /// Two statements that conflict at one height can never both agree with the same result.
    boolean agrees(Statement statement) {
        if (result == null) return false;
        if (!(statement instanceof Vote vote)) return statement.equals(result);
        return vote.block().equals(result.block()) && (view == UNKNOWN_VIEW || vote.view() == view);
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

    boolean hasRival(Signed<?> signed) {
        return rivals.stream()
                .anyMatch(rival ->
                        rival.seat() == signed.seat() && rival.statement().equals(signed.statement()));
    }

    /// Keeps statements that agree with the result. Honest members sign at most four each, so if there are twice as
    /// many, some are forgeries or repeats, and those must not crowd out the real ones.
    void pack(List<Signed<?>> agreeing, int seats, Predicate<Signed<?>> isGenuine) {
        if (agreeing.isEmpty()) return;
        List<Signed<?>> all = agreeing;
        if (packed.length > 0) {
            var merged = new LinkedHashSet<>(unpacked());
            merged.addAll(agreeing);
            all = List.copyOf(merged);
        }
        if (all.size() > 8 * seats) {
            var seen = new HashSet<Map.Entry<Integer, Statement>>();
            all = all.stream()
                    .filter(isGenuine)
                    .filter(signed -> seen.add(Map.entry(signed.seat(), signed.statement())))
                    .limit(4L * seats)
                    .toList();
        }
        packed = new Writer(200 * all.size()).list(all, Signed::writeAny).toBytes();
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
        boolean aboveLock = highestFinalizedView > nullify.lock().view()
                || (highestFinalizedView == nullify.lock().view()
                        && place.height() > nullify.lock().height());
        boolean finalized = (finalizingSeats >> sweeping.seat() & 1) != 0;
        if (finalized && aboveLock && lowestFinalizedView <= nullify.view()) return true;
        for (Waiting entry : waiting) {
            if (Misbehaviour.of(entry.signed(), sweeping) != null) return true;
        }
        return false;
    }

    int bytes() {
        return OVERHEAD_BYTES + packed.length + rivals.size() * Senders.STATEMENT_BYTES;
    }

    private void index(Signed<?> signed) {
        if (signed.statement() instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE) {
            finalizingSeats |= 1L << signed.seat();
            lowestFinalizedView = Math.min(lowestFinalizedView, vote.view());
            highestFinalizedView = Math.max(highestFinalizedView, vote.view());
        }
    }

    private List<Signed<?>> unpacked() {
        return packed.length == 0 ? List.of() : new Reader(packed).list(8 * Committee.MAX_SIZE, Signed::readAny);
    }
}
