package meridian.replica.consensus;

import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.chain.BlockHeader;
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
    private @Nullable Nullification leadersOpening;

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
        leadersOpening = null;
        notarizations.clear();
        // The last view's FINALIZE votes still count: they release what was in flight when its leader failed.
        finalizations.headMap(new Rank(guard.view() - 1, 0)).clear();
    }

    long finalizedHeight() {
        return finalizer.height();
    }

    /// Whether a proposal is worth checking: of this view, newer than the last, and not absurdly far ahead.
    boolean wants(BlockHeader header) {
        return header.view() == guard.view()
                && (latest == null || header.height() > latest.height())
                && header.height() <= horizon();
    }

    /// Takes the leader's newest block, whose signature is checked and vouches for its ancestors too.
    void follow(Link proposed, @Nullable Nullification opening, long arrivedNanos) {
        latest = proposed;
        if (opening != null) leadersOpening = opening;
        shared.acts().remove(proposed.header.acts());
        watch.proposed(proposed, arrivedNanos);
        advance();
    }

    /// Votes for every block that has become possible.
    void advance() {
        voting.request();
    }

    private void vote() {
        if (latest == null || guard.hasNullified()) return;
        Path path = shared.tree().pathTo(latest.hash, latest.height());
        watch.votingOn(path);
        long parentTimeMillis = path.root().timeMillis();
        long uncertifiedBytes = shared.tree().uncertifiedBytes(path.root().block());
        for (Link link : path.links()) {
            if (link.height() > shared.tree().certifiedHeight()) uncertifiedBytes += link.sizeBytes();
            boolean needed = !link.kept && new Rank(link.header.view(), link.height()).isAbove(guard.lockRank());
            boolean fits = link.sizeBytes() == 0 || uncertifiedBytes <= MAX_UNCERTIFIED_BYTES;
            if (needed
                    && fits
                    && isTimely(link, parentTimeMillis)
                    && guard.notarize(link.whole(), leadersOpening, this::cast)) {
                link.kept = true;
            }
            parentTimeMillis = link.header.timeMillis();
        }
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
        if (!inReach || vote.view() > guard.view() || vote.view() < guard.view() - 1 || !isNews(vote)) return null;
        var tallies = vote.kind() == Vote.Kind.NOTARIZE ? notarizations : finalizations;
        return tallies.computeIfAbsent(vote.rank(), _ -> new Tally<>(seat.domain(), seat.committee()));
    }

    /// Whether a certificate on this vote would tell this node anything.
    boolean isNews(Vote vote) {
        return switch (vote.kind()) {
            case PROPOSE -> false;
            case NOTARIZE -> vote.view() >= guard.view() && vote.rank().isAbove(guard.lockRank());
            case FINALIZE -> vote.height() > finalizer.height();
        };
    }

    /// Acts on a valid notarization or finalization. The first may move the guard to a later view.
    void certified(Certificate<Vote> certificate) {
        Vote vote = certificate.statement();
        if (vote.kind() == Vote.Kind.NOTARIZE) {
            guard.finalizeVote(certificate, this::cast);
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
