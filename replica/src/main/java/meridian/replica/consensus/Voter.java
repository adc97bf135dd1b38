package meridian.replica.consensus;

import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tally;
import meridian.protocol.vote.Vote;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Follows the leader's chain with NOTARIZE votes, turns notarizations into FINALIZE votes, and finds finalizations.
final class Voter {
    static final int MAX_UNCERTIFIED_BYTES = 32 << 20;

    private static final int MAX_AHEAD_BLOCKS = 2 * BlockTree.MAX_DEPTH;
    static final long MAX_CLOCK_LEAD_MILLIS = 1000;

    private final Shared shared;
    private final Seat seat;
    private final SigningGuard guard;
    private final LeaderWatch watch;
    private final Finalizer finalizer;
    private final Coalesced voting;
    private final NavigableMap<Rank, Tally<Vote>> notarizations = new TreeMap<>();
    private final NavigableMap<Rank, Tally<Vote>> finalizations = new TreeMap<>();
    private @Nullable Certificate<Vote> finalization;
    private @Nullable Link latest;
    /// The newest notarization of the view, while headers are missing between it and this node's chain.
    private @Nullable Certificate<Vote> unjoined;

    Voter(Shared shared, LeaderWatch watch, Finalizer finalizer) {
        this.shared = shared;
        this.seat = shared.seat();
        this.guard = shared.guard();
        this.watch = watch;
        this.finalizer = finalizer;
        this.voting = new Coalesced(seat, this::vote);
    }

    void enteredView() {
        latest = null;
        unjoined = null;
        notarizations.clear();
        // The last view's FINALIZE votes still count: they release what was in flight when its leader failed.
        finalizations.headMap(new Rank(guard.view() - 1, 0)).clear();
    }

    long finalizedHeight() {
        return finalizer.height();
    }

    /// Takes a block that its proposer has signed.
    void follow(Link proposed, long arrivedNanos) {
        if (latest == null || proposed.height() > latest.height()) {
            latest = proposed;
            watch.proposed(proposed, arrivedNanos);
        }
        advance();
    }

    /// Votes for every block that has become possible.
    void advance() {
        voting.request();
    }

    private void vote() {
        if (guard.hasNullified()) return;
        if (unjoined != null) lock(unjoined);
        if (latest == null) return;
        Path path = shared.tree().pathToProposed(latest);
        long parentTimeMillis = path.root().timeMillis();
        long uncertifiedBytes = shared.tree().uncertifiedBytes(path.root().block());
        for (Link link : path.links()) {
            if (link.height() > shared.tree().certifiedHeight()) uncertifiedBytes += link.sizeBytes();
            boolean needed = !link.kept && link.signature != null;
            boolean fits = link.sizeBytes() == 0 || uncertifiedBytes <= MAX_UNCERTIFIED_BYTES;
            if (needed && fits && isTimely(link, parentTimeMillis) && guard.notarize(link.whole(), this::cast)) {
                link.kept = true;
            }
            parentTimeMillis = link.header.timeMillis();
        }
    }

    private void lock(Certificate<Vote> notarization) {
        Vote vote = notarization.statement();
        boolean settled = !isNews(vote) || guard.finalizeVote(notarization, shared.tree()::header, this::cast);
        unjoined = settled ? null : notarization;
        if (!settled) shared.tree().pathTo(vote.block(), vote.height());
    }

    private boolean isTimely(Link link, long parentTimeMillis) {
        long timeMillis = link.header.timeMillis();
        return timeMillis == parentTimeMillis || timeMillis <= seat.wallMillis() + MAX_CLOCK_LEAD_MILLIS;
    }

    /// Runs on the journal's loop.
    private void cast(Signed<Vote> vote) {
        seat.broadcast(new Voted(vote));
        seat.post(() -> count(vote, true));
    }

    void count(Signed<Vote> signed, boolean own) {
        Tally<Vote> tally = tallyFor(signed.statement());
        if (tally == null) return;
        Certificate<Vote> certificate = own ? tally.addTrusted(signed) : tally.add(signed);
        if (certificate != null) certified(certificate);
    }

    private @Nullable Tally<Vote> tallyFor(Vote vote) {
        boolean inReach = vote.height() > finalizer.height() && vote.height() <= horizon();
        if (!inReach
                || vote.view() > guard.view()
                || vote.view() < guard.view() - 1
                || !isNews(vote)
                || isBelowUnjoined(vote)) return null;
        var tallies = vote.kind() == Vote.Kind.NOTARIZE ? notarizations : finalizations;
        return tallies.computeIfAbsent(vote.rank(), _ -> new Tally<>(seat.domain(), seat.committee()));
    }

    private boolean isBelowUnjoined(Vote vote) {
        return vote.kind() == Vote.Kind.NOTARIZE
                && unjoined != null
                && vote.height() <= unjoined.statement().height();
    }

    /// Whether a certificate on this vote would tell this node anything.
    boolean isNews(Vote vote) {
        return switch (vote.kind()) {
            case PROPOSE -> false;
            case NOTARIZE -> vote.view() >= guard.view() && vote.rank().isAbove(guard.lockRank());
            case FINALIZE -> vote.height() > finalizer.height();
        };
    }

    /// Acts on a valid finalization, or a notarization of the current view.
    void certified(Certificate<Vote> certificate) {
        Vote vote = certificate.statement();
        if (vote.kind() == Vote.Kind.NOTARIZE) {
            lock(certificate);
            notarizations.headMap(vote.rank(), true).clear();
            watch.notarized(vote);
            advance();
        } else {
            finalization = certificate;
            shared.patience().finalized();
            finalizer.reach(vote.block(), vote.height());
            finalizations.keySet().removeIf(rank -> rank.height() <= vote.height());
        }
    }

    /// A liar can give its FINALIZE to only some members, and the others may be needed for the certificate.
    void shareFinalization() {
        if (finalization != null) seat.broadcast(new ConsensusMessage.VoteCertified(finalization));
    }

    /// Forgets tallies that a certificate of results has overtaken.
    void prune() {
        notarizations.keySet().removeIf(rank -> rank.height() <= finalizer.height());
        finalizations.keySet().removeIf(rank -> rank.height() <= finalizer.height());
    }

    /// Nothing above this height is kept, so whatever a liar sends is soon overtaken and dropped.
    long horizon() {
        Nullification opening = guard.opening();
        long start = opening == null ? 0 : opening.highestLock().height();
        return Math.max(finalizer.height(), start) + MAX_AHEAD_BLOCKS;
    }
}
