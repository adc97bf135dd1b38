package meridian.protocol.witness;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The newest strays of one seat in one epoch, each with a checked signature, indexed so that an arriving vote is
/// compared with hardly any of them.
final class Dossier {
    private static final int MAX_STRAYS = 1024;
    private static final int MAX_VIEWS = 256;
    private static final int MAX_UNTRACED = 16;
    private static final int MAX_UNTRACED_VOTES = 128;
    private static final Duration BURST = Duration.ofSeconds(2);

    /// Where an honest member signs at most one vote of a kind, or one COMMIT.
    private record Position(Vote.@Nullable Kind kind, long view, long height) {}

    /// Separate, so that strays at invented views and heights cannot crowd out those near the [Frontier].
    final TokenBucket near;

    final TokenBucket far;

    /// A COMMIT that contradicts a result. It is traced before the others, which a flood could replace.
    @Nullable
    Signed<?> rivalCommit;

    /// Stray COMMITs that have not been compared with the history under [#latestAgreeing].
    final Deque<Signed<?>> untraced = new ArrayDeque<>();

    /// Stray votes that have not been compared with the seat's [LastVotes].
    final Deque<Signed<Vote>> untracedVotes = new ArrayDeque<>();

    /// The seat's highest COMMIT that equals the host's own result. Its signature is not checked.
    @Nullable
    Signed<?> latestAgreeing;

    private final SequencedMap<Object, Signed<?>> strays = new LinkedHashMap<>();
    private final NavigableMap<Long, Signed<?>> lowestLockByView = new TreeMap<>();
    private final NavigableMap<Long, Signed<?>> highestFinalizeByView = new TreeMap<>();
    private @Nullable Signed<?> lowestEnding;
    private @Nullable Signed<?> highestCommit;

    /// No FINALIZE packed in this seat's name, in this view or a later one before the next entry, outranks the value.
    private final NavigableMap<Long, Rank> packedCeilings = new TreeMap<>();

    Dossier(int straysPerSecond, long nowNanos) {
        near = new TokenBucket(straysPerSecond, BURST, nowNanos);
        far = new TokenBucket(straysPerSecond, BURST, nowNanos);
    }

    /// The stray that says exactly this, if there is one.
    @Nullable
    Signed<?> find(Statement statement) {
        Signed<?> known = strays.isEmpty() ? null : strays.get(keyOf(statement));
        return known != null && known.statement().equals(statement) ? known : null;
    }

    @Nullable
    Signed<?> proposalAt(long view, long height) {
        return strays.get(new Position(Vote.Kind.PROPOSE, view, height));
    }

    /// @param currentView the entries that are farthest from it make room
    void add(Signed<?> stray, long currentView) {
        strays.put(keyOf(stray.statement()), stray);
        if (strays.size() > MAX_STRAYS) strays.pollFirstEntry();
        switch (stray.statement()) {
            case Nullify nullify -> lowestLockByView.merge(nullify.view(), stray, Dossier::lowerLock);
            case Vote vote
            when vote.kind() == Vote.Kind.FINALIZE -> highestFinalizeByView.merge(vote.view(), stray, Dossier::higher);
            case Vote _, Outcome _ -> {}
            case Commit commit -> {
                highestCommit = highestCommit == null ? stray : higher(highestCommit, stray);
                if (commit.endsEpoch() && (lowestEnding == null || commit.height() < heightOf(lowestEnding))) {
                    lowestEnding = stray;
                }
                untraced.addLast(stray);
                if (untraced.size() > MAX_UNTRACED) untraced.removeFirst();
            }
        }
        if (stray.statement() instanceof Vote vote) {
            untracedVotes.addLast(new Signed<>(vote, stray.seat(), stray.signature()));
            if (untracedVotes.size() > MAX_UNTRACED_VOTES) untracedVotes.removeFirst();
        }
        trim(lowestLockByView, currentView);
        trim(highestFinalizeByView, currentView);
    }

    /// An offence between a stray and this statement, whose own signature may still be false.
    @Nullable
    Misbehaviour conflictWith(Signed<?> signed) {
        if (strays.isEmpty()) return null;
        Misbehaviour conflict = pair(strays.get(keyOf(signed.statement())), signed);
        if (conflict != null) return conflict;
        return switch (signed.statement()) {
            case Vote vote ->
                switch (vote.kind()) {
                    case PROPOSE -> null;
                    case NOTARIZE -> pair(strays.get(keyOf(vote.as(Vote.Kind.FINALIZE))), signed);
                    case FINALIZE -> {
                        Misbehaviour rival = pair(strays.get(keyOf(vote.as(Vote.Kind.NOTARIZE))), signed);
                        yield rival != null ? rival : denialOf(signed, vote.view());
                    }
                };
            case Nullify nullify -> {
                Map.Entry<Long, Signed<?>> highest = highestFinalizeByView.floorEntry(nullify.view());
                yield highest == null ? null : pair(highest.getValue(), signed);
            }
            case Outcome _ -> null;
            case Commit _ -> {
                Misbehaviour pastTheEnd = pair(lowestEnding, signed);
                yield pastTheEnd != null ? pastTheEnd : pair(highestCommit, signed);
            }
        };
    }

    /// The stray COMMIT whose turn it is, if it is below that height.
    @Nullable
    Signed<?> nextToTrace(long height) {
        Signed<?> next = rivalCommit;
        if (next != null && heightOf(next) < height) {
            rivalCommit = null;
            return next;
        }
        next = untraced.pollFirst();
        if (next == null) return null;
        untraced.addLast(next);
        return heightOf(next) < height ? next : null;
    }

    /// Whether no NULLIFY held for that view denies as much.
    boolean isLowestLock(Nullify nullify) {
        Signed<?> held = lowestLockByView.get(nullify.view());
        return held == null || ((Nullify) held.statement()).lock().isAbove(nullify.lock());
    }

    /// Notes an unchecked FINALIZE that went into the window.
    void packed(Vote finalize) {
        packedCeilings.merge(finalize.view(), finalize.rank(), (old, next) -> next.isAbove(old) ? next : old);
        if (packedCeilings.size() <= MAX_VIEWS) return;
        long lowestView = packedCeilings.pollFirstEntry().getKey();
        packedCeilings.put(lowestView, packedCeilings.pollFirstEntry().getValue());
    }

    /// False for every honest NULLIFY, unless someone has forged a FINALIZE. That spares a search of the whole window.
    boolean mayDenyPacked(Nullify nullify) {
        Map.Entry<Long, Rank> ceiling = packedCeilings.floorEntry(nullify.view());
        return ceiling != null && ceiling.getValue().isAbove(nullify.lock());
    }

    private @Nullable Misbehaviour denialOf(Signed<?> finalize, long view) {
        for (Signed<?> nullify : lowestLockByView.tailMap(view).values()) {
            Misbehaviour conflict = pair(nullify, finalize);
            if (conflict != null) return conflict;
        }
        return null;
    }

    private static @Nullable Misbehaviour pair(@Nullable Signed<?> stray, Signed<?> signed) {
        return stray == null ? null : Misbehaviour.of(stray, signed);
    }

    /// Two NULLIFYs never conflict, so each is its own key.
    private static Object keyOf(Statement statement) {
        return switch (statement) {
            case Vote vote -> new Position(vote.kind(), vote.view(), vote.height());
            case Commit commit -> new Position(null, 0, commit.height());
            case Nullify _, Outcome _ -> statement;
        };
    }

    private static void trim(NavigableMap<Long, Signed<?>> byView, long currentView) {
        if (byView.size() <= MAX_VIEWS) return;
        if (byView.lastKey() - currentView > currentView - byView.firstKey()) byView.pollLastEntry();
        else byView.pollFirstEntry();
    }

    private static Signed<?> lowerLock(Signed<?> one, Signed<?> other) {
        return ((Nullify) one.statement()).lock().isAbove(((Nullify) other.statement()).lock()) ? other : one;
    }

    private static Signed<?> higher(Signed<?> one, Signed<?> other) {
        return heightOf(other) > heightOf(one) ? other : one;
    }

    private static long heightOf(Signed<?> signed) {
        return Place.of(signed.statement()).height();
    }
}
