package meridian.replica.consensus;

import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Limits;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.WindowClock;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tally;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.replica.signing.SigningGuard;
import org.jspecify.annotations.Nullable;

/// Backs the leader's blocks with NOTARIZE votes, turns notarizations into FINALIZE votes, and finds finalizations.
final class Voter {
    private static final int MAX_AHEAD_BLOCKS = 2 * BlockTree.MAX_DEPTH;

    private final SigningDomain domain;
    private final Committee committee;
    private final SigningGuard guard;
    private final BlockTree tree;
    private final Finalizer finalizer;
    private final Readings readings;
    private final WindowPace pace;
    private final Surroundings around;
    private final Inheritance inheritance;
    private final NavigableMap<Rank, Tally<Vote>> notarizations = new TreeMap<>();
    private final NavigableMap<Rank, Tally<Vote>> finalizations = new TreeMap<>();

    /// The newest finalization or early certificate, or else what an earlier life last decided on.
    private @Nullable Certificate<?> finalization;

    /// The highest of the view. It is the lock too, unless headers are missing between it and this node's chain.
    private @Nullable Certificate<Vote> notarization;

    Voter(
            SigningDomain domain,
            Committee committee,
            SigningGuard guard,
            BlockTree tree,
            Finalizer finalizer,
            Readings readings,
            WindowPace pace,
            Surroundings around) {
        this.pace = pace;
        this.domain = domain;
        this.committee = committee;
        this.guard = guard;
        this.tree = tree;
        this.finalizer = finalizer;
        this.readings = readings;
        this.around = around;
        inheritance = new Inheritance(committee, tree);
        finalization = guard.ground();
    }

    void enteredView() {
        notarization = null;
        notarizations.clear();
        // The last view's FINALIZE votes still count: they release what was in flight when its leader failed.
        finalizations.headMap(new Rank(guard.view() - 1, 0)).clear();
    }

    /// Votes for every block that has become possible on the way to this one.
    void voteTowards(Link proposed) {
        holdLock();
        Path path = tree.assemble(proposed.hash(), proposed.height(), false);
        if (!path.complete()) around.lacks(path);
        if (guard.hasNullified()) return;
        long parentTimeMillis = path.root().timeMillis();
        long uncertifiedBytes = tree.uncertifiedBytes(path.root().block());
        long lastWithRoom = path.lastHeightWithRoom();
        long parentReading = pace.rootReading();
        long nowNanos = around.nanoTime();
        Link backed = null;
        for (Link link : path.links()) {
            if (link.height() > tree.certifiedHeight()) uncertifiedBytes += link.sizeBytes();
            long reading = parentReading + WindowClock.step(parentTimeMillis, link.header.timeMillis());
            if (link.kept) pace.learn(reading, nowNanos);
            else if (BlockTree.beginsView(link.header)) pace.learn(parentReading, nowNanos);
            Signature propose = link.kept ? null : link.signature;
            if (propose != null
                    && fits(link, uncertifiedBytes)
                    && (link.height() <= lastWithRoom || link.sizeBytes() == 0)
                    && isTimely(link, parentTimeMillis, around.wallMillis())
                    && pace.allows(reading, nowNanos)
                    && inherit(path, link.header)
                    && guard.notarize(
                            link.whole(),
                            propose,
                            readings.allowing(link.height(), link.header.timeMillis()),
                            this::cast)) {
                link.kept = true;
                backed = link;
                pace.backed(parentReading, reading);
            }
            parentReading = reading;
            parentTimeMillis = link.header.timeMillis();
        }
        if (backed != null)
            around.speculate(path.links().stream()
                    .limit(backed.height() - path.root().height())
                    .map(Link::whole)
                    .toList());
    }

    /// If this block begins the view, checks those that the view inherits, and has them synced with the vote.
    private boolean inherit(Path path, BlockHeader block) {
        Opening opening = block.descent().opening();
        if (opening == null || block.view() != guard.view() || guard.chain() != null) return true;
        if (!inheritance.isAcceptable(path, opening)) return false;
        for (Link link : Inheritance.unseen(path, opening)) {
            guard.keep(link.whole());
            link.kept = true;
        }
        return true;
    }

    /// Whether a vote for the block, which brings the uncertified bytes to this sum, is within the limit.
    static boolean fits(Link link, long uncertifiedBytes) {
        return link.sizeBytes() == 0 || uncertifiedBytes <= Limits.UNCERTIFIED_BYTES;
    }

    private static boolean isTimely(Link link, long parentTimeMillis, long wallMillis) {
        long timeMillis = link.header.timeMillis();
        return timeMillis == parentTimeMillis || timeMillis <= wallMillis + Limits.CLOCK_LEAD_MILLIS;
    }

    /// Locks on the highest notarization, if it can be joined to this node's chain by now.
    void lock() {
        if (notarization == null || guard.hasNullified()) return;
        Vote vote = notarization.statement();
        if (!vote.rank().isAbove(guard.lockRank()) || guard.finalizeVote(notarization, tree::header, this::cast))
            return;
        around.lacks(tree.assemble(vote.block(), vote.height(), true));
    }

    /// Stores and executes the blocks that a FINALIZE passed over, so that this member can vouch for their results.
    void holdLock() {
        Certificate<Vote> lock = guard.lock();
        if (lock == null || guard.isLockHeld() || lock.statement().view() != guard.view()) return;
        Path path = tree.assemble(lock.statement().block(), lock.statement().height(), true);
        if (!path.complete()) return;
        for (Link link : path.links()) {
            if (!link.kept) guard.keep(link.whole());
            link.kept = true;
        }
        guard.holdLock();
        ChainEnd backed = guard.chain();
        if (backed != null && backed.height() == path.height())
            around.speculate(path.links().stream().map(Link::whole).toList());
    }

    /// Runs on the journal's loop.
    private void cast(Signed<Vote> vote) {
        around.broadcast(new Voted(vote));
        around.post(() -> count(vote, true));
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
        return tallies.computeIfAbsent(vote.rank(), _ -> new Tally<>(domain, committee));
    }

    /// Whether a certificate on this vote would tell this node anything.
    boolean isNews(Vote vote) {
        return switch (vote.kind()) {
            case PROPOSE -> false;
            case NOTARIZE ->
                vote.view() >= guard.view()
                        && vote.rank()
                                .isAbove(
                                        notarization == null
                                                ? guard.lockRank()
                                                : notarization.statement().rank());
            case FINALIZE -> vote.height() > finalizer.height();
        };
    }

    /// Acts on a valid finalization, or a notarization of the current view.
    void certified(Certificate<Vote> certificate) {
        Vote vote = certificate.statement();
        if (vote.kind() == Vote.Kind.NOTARIZE) {
            notarization = certificate;
            lock();
            notarizations.headMap(vote.rank(), true).clear();
            around.notarized(vote);
            around.changed();
        } else {
            finalized(vote, certificate);
        }
    }

    /// A valid early certificate makes its block final too.
    void certifiedEarly(Certificate<Outcome> certificate) {
        finalized(certificate.statement().asVote(), certificate);
    }

    private void finalized(Vote vote, Certificate<?> certificate) {
        finalization = certificate;
        finalizer.reach(vote.block(), vote.height(), certificate);
        finalizations.keySet().removeIf(rank -> rank.height() <= vote.height());
        around.finalized();
    }

    @Nullable
    Certificate<Vote> notarization() {
        return notarization;
    }

    /// A liar can give its FINALIZE to only some members, and the others may be needed for the certificate.
    void shareFinalization() {
        if (finalization != null) around.broadcast(showing(finalization));
    }

    private static ConsensusMessage showing(Certificate<?> ground) {
        var signatures = ground.signatures();
        return switch (ground.statement()) {
            case Vote vote -> new ConsensusMessage.VoteCertified(new Certificate<>(vote, signatures));
            case Outcome outcome -> new ConsensusMessage.EarlyCertified(new Certificate<>(outcome, signatures));
            case Commit commit -> new ConsensusMessage.CommitCertified(new Certificate<>(commit, signatures));
            case Nullify _ -> throw new IllegalArgumentException("a NULLIFY decides nothing");
        };
    }

    /// Forgets tallies that a certificate of results has overtaken.
    void prune() {
        notarizations.keySet().removeIf(rank -> rank.height() <= finalizer.height());
        finalizations.keySet().removeIf(rank -> rank.height() <= finalizer.height());
    }

    /// Nothing above this height is kept, so whatever a liar sends is soon overtaken and dropped.
    long horizon() {
        Nullification ended = guard.nullification();
        long start = ended == null ? 0 : ended.highestLock().height() + Tip.MAX_ABOVE_LOCK;
        return Math.max(finalizer.height(), start) + MAX_AHEAD_BLOCKS;
    }
}
