package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.NO_HONEST_OFFENCE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// All that one honest key has signed in one epoch, in which no two statements may conflict. The order in which they
/// are seen does not matter. The offence of two histories is covered by [Chain], which allows only one.
final class Offences {
    private record Position(Vote.Kind kind, long view, long height) {}

    private final String signer;
    private final Sightings sightings;
    private final Map<Hash, Result> resultsByBlock = new HashMap<>();
    private final TreeMap<Long, Outcome> highestVotedByView = new TreeMap<>();
    private final Map<Position, Vote> votes = new HashMap<>();
    private final TreeMap<Long, Vote> highestFinalizeByView = new TreeMap<>();
    private final List<Nullify> nullifies = new ArrayList<>();
    private final TreeMap<Long, Commit> commits = new TreeMap<>();
    private @Nullable Commit ending;

    Offences(String signer, Sightings sightings) {
        this.sightings = sightings;
        this.signer = signer;
    }

    void add(Statement statement) {
        switch (statement) {
            case Vote vote -> add(vote);
            case Outcome outcome -> add(outcome);
            case Nullify nullify -> add(nullify);
            case Commit commit -> add(commit);
        }
    }

    private void add(Vote vote) {
        Vote earlier = votes.putIfAbsent(new Position(vote.kind(), vote.view(), vote.height()), vote);
        if (earlier != null && !earlier.equals(vote)) throw offence("two blocks", earlier, vote);
        if (vote.kind() != Vote.Kind.FINALIZE) return;
        highestFinalizeByView.merge(vote.view(), vote, (one, other) -> one.height() > other.height() ? one : other);
        for (Nullify nullify : nullifies) requireNoSkip(vote, nullify);
    }

    private void add(Nullify nullify) {
        nullifies.add(nullify);
        var highest = highestFinalizeByView.floorEntry(nullify.view());
        if (highest != null) requireNoSkip(highest.getValue(), nullify);
        var voted = highestVotedByView.floorEntry(nullify.view());
        if (voted != null) requireNoSkip(voted.getValue(), nullify);
    }

    private void add(Outcome outcome) {
        add(outcome.asVote());
        requireOneResult(outcome);
        if (outcome.grade() != Outcome.Grade.VOTED) return;
        highestVotedByView.merge(outcome.view(), outcome, (one, other) -> one.height() > other.height() ? one : other);
        for (Nullify nullify : nullifies) requireNoSkip(outcome, nullify);
    }

    private void requireOneResult(Result result) {
        Result earlier = resultsByBlock.putIfAbsent(result.commit().block(), result);
        if (earlier != null && !earlier.commit().equals(result.commit())) throw offence("two results", earlier, result);
    }

    private void requireNoSkip(Outcome voted, Nullify nullify) {
        if (nullify.view() < voted.view()) return;
        Tip tip = nullify.tip();
        boolean keeps = tip != null
                && (tip.rank().view() > voted.view()
                        || (tip.rank().view() == voted.view()
                                && sightings.continues(
                                        tip.block(), voted.commit().block())));
        if (!keeps) throw offence("vote and skip", voted, nullify);
    }

    private void requireNoSkip(Vote finalize, Nullify nullify) {
        if (nullify.view() >= finalize.view() && finalize.rank().isAbove(nullify.lock())) {
            throw offence("finalize and skip", finalize, nullify);
        }
    }

    private void add(Commit commit) {
        requireOneResult(commit);
        Commit earlier = commits.putIfAbsent(commit.height(), commit);
        if (earlier != null && !earlier.equals(commit)) throw offence("two results", earlier, commit);
        if (commit.endsEpoch() && (ending == null || commit.height() < ending.height())) ending = commit;
        if (ending != null && commits.lastKey() > ending.height()) {
            throw offence("past the end", ending, commits.lastEntry().getValue());
        }
    }

    private Promise.Violation offence(String name, Statement one, Statement other) {
        return NO_HONEST_OFFENCE.broken(signer + " signed \"" + name + "\": " + one + " and " + other);
    }
}
