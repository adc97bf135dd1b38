package meridian.protocol.witness;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.Offence;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The newest strays of one seat in one epoch, each with a checked signature, indexed so that an arriving vote is
/// compared with hardly any of them.
final class Dossier {
    /// How a stray got in. Each kind pushes out only its own, and the allowances fill theirs in no less than a
    /// minute.
    enum Admission {
        NEAR(2048),
        FAR(2048),
        EXEMPT(1024);

        private final int kept;

        Admission(int kept) {
            this.kept = kept;
        }
    }

    private static final int MAX_UNTRACED = 16;
    private static final int MAX_UNTRACED_VOTES = 128;
    private static final Duration BURST = Duration.ofSeconds(2);

    /// Separate, so that strays at invented views and heights cannot crowd out those near the [Frontier].
    final TokenBucket near;

    final TokenBucket far;

    /// A COMMIT, or an OUTCOME for the same block, that contradicts a result. It is traced before the others, which a
    /// flood could replace.
    @Nullable
    Signed<?> rivalResult;

    /// Stray results that have not been compared with the history under [#latestAgreeing].
    final Deque<Signed<?>> untraced = new ArrayDeque<>();

    /// Stray votes and OUTCOMEs that have not been compared with the seat's [LastVotes].
    final Deque<Signed<?>> untracedVotes = new ArrayDeque<>();

    /// The same for NULLIFYs.
    final Deque<Signed<?>> untracedNullifies = new ArrayDeque<>();

    /// The seat's highest COMMIT that equals the host's own result. Its signature is not checked.
    @Nullable
    Signed<?> latestAgreeing;

    private final Map<Object, Signed<?>> strays = new HashMap<>();
    private final Map<Admission, Deque<Signed<?>>> oldestFirst = new EnumMap<>(Admission.class);
    private final List<Denials> denials = Oath.ALL.stream().map(Denials::new).toList();
    private @Nullable Signed<?> lowestEnding;
    private @Nullable Signed<?> highestCommit;

    Dossier(int straysPerSecond, long nowNanos) {
        near = new TokenBucket(straysPerSecond, BURST, nowNanos);
        far = new TokenBucket(straysPerSecond, BURST, nowNanos);
    }

    /// The stray that says exactly this, if there is one.
    @Nullable
    Signed<?> find(Statement statement) {
        Signed<?> known = strays.isEmpty() ? null : strays.get(Position.keyOf(statement));
        return known != null && known.statement().equals(statement) ? known : null;
    }

    @Nullable
    Signed<?> proposalAt(long view, long height) {
        return strays.get(new Position(Vote.Kind.PROPOSE, view, height));
    }

    /// @param currentView the entries that are farthest from it make room
    void add(Signed<?> stray, Admission admission, long currentView) {
        Statement statement = stray.statement();
        strays.put(Position.keyOf(statement), stray);
        Deque<Signed<?>> alike = oldestFirst.computeIfAbsent(admission, _ -> new ArrayDeque<>());
        alike.addLast(stray);
        if (alike.size() > admission.kept) {
            Signed<?> oldest = alike.removeFirst();
            strays.remove(Position.keyOf(oldest.statement()), oldest);
        }
        denials.forEach(each -> each.add(stray, currentView));
        if (statement instanceof Commit commit) {
            if (highestCommit == null || commit.height() > heightOf(highestCommit)) highestCommit = stray;
            if (commit.endsEpoch() && (lowestEnding == null || commit.height() < heightOf(lowestEnding))) {
                lowestEnding = stray;
            }
        }
        if (statement instanceof Result) {
            untraced.addLast(stray);
            if (untraced.size() > MAX_UNTRACED) untraced.removeFirst();
        }
        if (statement instanceof Nullify || Offence.voteIn(statement) != null) {
            Deque<Signed<?>> queue = statement instanceof Nullify ? untracedNullifies : untracedVotes;
            queue.addLast(stray);
            if (queue.size() > MAX_UNTRACED_VOTES) queue.removeFirst();
        }
    }

    /// An offence between a stray and this statement, whose own signature may still be false.
    @Nullable
    Misbehaviour conflictWith(Signed<?> signed) {
        if (strays.isEmpty()) return null;
        for (Signed<?> stray : counterpartsOf(signed.statement())) {
            Misbehaviour conflict = stray == null ? null : Misbehaviour.of(stray, signed);
            if (conflict != null) return conflict;
        }
        for (Denials each : denials) {
            Misbehaviour conflict = each.conflictWith(signed);
            if (conflict != null) return conflict;
        }
        return null;
    }

    private List<@Nullable Signed<?>> counterpartsOf(Statement statement) {
        var found = new ArrayList<@Nullable Signed<?>>();
        found.add(strays.get(Position.keyOf(statement)));
        Vote vote = Offence.voteIn(statement);
        if (vote != null && vote.kind() != Vote.Kind.PROPOSE) {
            for (Enum<?> kind : Position.BACKING) found.add(strays.get(new Position(kind, vote.view(), vote.height())));
        }
        if (statement instanceof Outcome outcome) found.add(strays.get(Position.keyOf(outcome.commit())));
        if (statement instanceof Commit) {
            found.add(lowestEnding);
            found.add(highestCommit);
            found.add(rivalResult);
        }
        return found;
    }

    /// The stray result whose turn it is, if it is below that height.
    @Nullable
    Signed<?> nextToTrace(long height) {
        Signed<?> next = rivalResult;
        if (next != null && heightOf(next) < height) {
            rivalResult = null;
            return next;
        }
        next = untraced.pollFirst();
        if (next == null) return null;
        untraced.addLast(next);
        return heightOf(next) < height ? next : null;
    }

    /// Whether it swears to a lower lock or tip than every NULLIFY held for that view.
    boolean deniesMore(Nullify nullify) {
        return denials.stream().anyMatch(each -> each.deniesMore(nullify));
    }

    Stream<Signed<?>> denialsOf(Statement binding) {
        return denials.stream().flatMap(each -> Stream.ofNullable(each.denialOf(binding)));
    }

    /// Notes an unchecked statement that went into the window.
    void packed(Statement statement) {
        for (Denials each : denials) each.packed(statement);
    }

    boolean mayDenyPacked(Nullify nullify) {
        return denials.stream().anyMatch(each -> each.mayDenyPacked(nullify));
    }

    private static long heightOf(Signed<?> signed) {
        return Place.of(signed.statement()).height();
    }
}
