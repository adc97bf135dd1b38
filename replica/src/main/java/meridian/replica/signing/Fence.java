package meridian.replica.signing;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.ConsensusMessage.RestartQuery;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.replica.follower.Departure;
import meridian.replica.port.Platform;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// Decides whether this node's voting key may be used. A key whose record is missing, damaged or old is destroyed and
/// a fresh one takes its place, so nothing that the node has forgotten can ever conflict. Confined to the ordering
/// loop.
public final class Fence {
    private static final System.Logger LOG = System.getLogger(Fence.class.getName());

    /// What an earlier life of the node asked for may still be ordered for this long.
    private static final Duration SETTLING = Duration.ofSeconds(5);

    private static final Duration KEEPING_INTERVAL = Duration.ofMillis(250);

    /// The ledger has replaced the key, which is kept until the block log reaches this height. The block that ends its
    /// epoch may need its COMMIT, and need it again after a lost message or a restart.
    ///
    /// @param isLive whether that happened while this process ran, and not in an earlier life that it is replaying
    private record Retirement(long height, boolean isLive) {}

    private final Platform platform;
    private final Loop loop;
    private final SigningDomain domain;
    private final String self;
    private final Journal journal;
    private final Sightings sightings;
    private final Timing timing;
    private final Runnable changed;
    private final long startedNanos;
    private @Nullable SigningGuard guard;
    private List<Block> journaled = List.of();

    /// How far the key had voted in earlier lives.
    private long inheritedEpoch;

    private long inheritedHeight;
    private @Nullable Commit missedRestart;

    /// The note of a missed restart may reach the disk after the key was compared, but before any block above this.
    private long noteDueHeight = Long.MAX_VALUE;

    private @Nullable Roster roster;
    private @Nullable RestartCheck check;
    private @Nullable RestartCheck earlierCheck;

    /// Asks how far the ledger is once this process has settled. Whatever lies above that happened while it ran.
    private @Nullable RestartCheck settled;

    private long checkStartedNanos;
    private int roundsWithSigning;
    private boolean oldKeySilent;
    /// The ledger has retired the key with which this process started, so it holds none that it must keep.
    private boolean wasRetired;

    private @Nullable Retirement retirement;
    private long loggedHeight;

    /// Calls `changed` whenever [#guardFor] may have a new answer.
    public Fence(
            Platform platform,
            Loop loop,
            SigningDomain domain,
            String self,
            Journal journal,
            Sightings sightings,
            Timing timing,
            Runnable changed) {
        this.timing = timing;
        this.sightings = sightings;
        this.platform = platform;
        this.loop = loop;
        this.domain = domain;
        this.self = self;
        this.journal = journal;
        this.changed = changed;
        this.startedNanos = loop.nanoTime();
    }

    public void start() {
        journal.open(this::opened);
        loop.every(Duration.ofNanos(timing.nanos(Span.RESEND_INTERVAL)), this::tick);
        loop.every(KEEPING_INTERVAL, this::keepSightings);
    }

    private void keepSightings() {
        if (guard != null && roster != null) journal.keepSightings(sightings.ofVoters(roster));
    }

    private void opened(Journal.Opened record) {
        loop.post(() -> {
            guard = new SigningGuard(domain, journal, record);
            inheritedEpoch = record.marks.view() > 0 ? record.marks.epoch() : 0;
            var decided = guard.decided();
            inheritedHeight = decided == null ? 0 : decided.height();
            if (fencesKeyOfVoidedBranch(guard) || fencesKeyBeyondRestart()) return;
            journaled = record.blocks();
            sightings.recall(record.sightings);
            check = null;
            tick();
        });
    }

    /// After a restart ceremony the ledger uses voided heights and epochs again. What a key signed there would conflict
    /// with what it signs now. One that has never voted stays, since the ceremony may have given it a seat.
    private boolean fencesKeyOfVoidedBranch(SigningGuard opened) {
        if (!platform.disk().list().contains(Departure.KEY_IN_DOUBT)) return false;
        if (opened.hasVotedBefore(Long.MAX_VALUE) || opened.lastCommit() != null) {
            fence("its key has signed before a restart ceremony that voided this node's blocks");
            return true;
        }
        forgetDoubts(List.of(Departure.KEY_IN_DOUBT));
        return false;
    }

    /// Only this folder's key has been checked, and a later life would take over another with no check.
    private void forgetDoubts(List<String> notes) {
        journal.destroyStandIn();
        notes.forEach(platform.disk()::delete);
        platform.disk().sync();
    }

    /// A node that has lost its blocks leaves no branch, so only its record shows that the key voted on one.
    public void missedRestartAt(Commit end) {
        missedRestart = end;
        if (guard != null) fencesKeyBeyondRestart();
    }

    /// The block log holds everything up to this height.
    public void logged(long height) {
        loggedHeight = Math.max(loggedHeight, height);
        retireIfDue();
        if (guard == null || height <= noteDueHeight) return;
        noteDueHeight = Long.MAX_VALUE;
        fencesKeyBeyondRestart();
    }

    private boolean fencesKeyBeyondRestart() {
        if (missedRestart == null) return false;
        if (inheritedEpoch <= missedRestart.epoch() && inheritedHeight <= missedRestart.height()) {
            var notes = platform.disk().list().stream()
                    .filter(name -> name.startsWith(Departure.KEY_UNCHECKED))
                    .toList();
            if (!notes.isEmpty()) forgetDoubts(notes);
            return false;
        }
        fence("its key has voted beyond a restart ceremony that this node's disk did not show");
        return true;
    }

    /// The guard, if its key is the one in this committee and the restart check has cleared it.
    public @Nullable SigningGuard guardFor(Committee committee) {
        int seat = committee.seatOf(self);
        boolean holdsKey = guard != null
                && retirement == null
                && seat != Committee.NO_SEAT
                && committee.member(seat).votingKey().equals(guard.key());
        return holdsKey && isClearedFor(committee) ? guard : null;
    }

    /// The guard whatever its standing, for looking but not for signing statements.
    public @Nullable SigningGuard guard() {
        return guard;
    }

    /// The blocks from the journal, until they are taken.
    public List<Block> journaledBlocks() {
        return journaled;
    }

    /// The blocks from the journal. They are handed over once.
    public List<Block> takeJournaledBlocks() {
        List<Block> blocks = journaled;
        journaled = List.of();
        return blocks;
    }

    /// Whether the ledger knows this node by another voting key than the one that it holds.
    public boolean isFenced() {
        return roster != null
                && keyIn(roster) != null
                && (guard == null || !guard.key().equals(keyIn(roster)));
    }

    /// Whether the fresh key should be ordered, which it should not be while another copy of the node may be
    /// running.
    public boolean wantsKeyOrdered() {
        return guard != null && retirement == null && isFenced() && oldKeySilent;
    }

    public void follow(Roster next, long height) {
        Roster before = roster;
        roster = next;
        if (next.equals(before)) return;
        if (missedRestart != null) noteDueHeight = height;
        if (before != null && guard != null && guard.key().equals(keyIn(before)) && isFenced()) {
            wasRetired = true;
            boolean isLive =
                    settled != null && settled.isComplete(loop.nanoTime()) && height > settled.certifiedHeight();
            retirement = new Retirement(next.committee().firstHeight() - 1, isLive);
            retireIfDue();
        }
        tick();
    }

    private void retireIfDue() {
        Retirement due = retirement;
        if (due == null || loggedHeight < due.height() || recoversKeyInForce()) return;
        if (due.isLive()) stopAfterFence("its voting key was replaced by one that it does not hold");
        else fence("its voting key was replaced after this disk was written");
    }

    /// Shows a restarted node what it has signed. Silence clears nobody, so there is no answer until this node has read
    /// its own signing record and block log.
    ///
    /// @param epoch the newest that this node knows of
    /// @param newest the highest certificate that it holds
    public void asked(Peer.Node from, RestartQuery query, long epoch, @Nullable Certificate<Commit> newest) {
        if (guard == null || roster == null) return;
        sightings.saw(roster.committee(), guard.lock());
        sightings.saw(roster.committee(), newest);
        long height = newest == null ? 0 : newest.statement().height();
        platform.network().send(from, new RestartAnswer(query.nonce(), epoch, height, sightings.of(from)));
    }

    /// Looks for this key's own signature among those that travel, for as long as the key is in use. It checks at most
    /// one, since they may be forged.
    public void notice(List<? extends Signed<?>> statements) {
        if (guard == null || roster == null || statements.isEmpty() || isFenced()) return;
        Committee committee = roster.committee();
        int seat = committee.seatOf(self);
        for (Signed<?> signed : statements) {
            if (signed.seat() != seat || signed.statement().epoch() != committee.epoch() || !guard.lacks(signed))
                continue;
            if (guard.hasForgotten(signed)) fence("its record lacks a signature that it has made, so the disk is old");
            return;
        }
    }

    public void answered(Peer.Node from, RestartAnswer answer) {
        if (settled != null && settled.accept(from, answer)) return;
        SigningGuard current = guard;
        if (current == null || check == null || !check.accept(from, answer)) return;
        if (answer.statements().stream().anyMatch(current::hasForgotten)) {
            fence(from.name() + " holds a signature of this node that its record lacks, so the disk is old");
        } else {
            changed.run();
        }
    }

    /// A start without this node's volume may have had a key ordered. With that key's own record nothing is forgotten.
    private boolean recoversKeyInForce() {
        if (!wasRetired || roster == null || !isFenced() || !journal.canRecover(keyIn(roster))) return false;
        LOG.log(Level.INFO, "takes over the voting key of a start without this data folder");
        dropKey();
        journal.recover(this::opened);
        return true;
    }

    private void tick() {
        if (guard == null || roster == null || retirement != null) return;
        Committee committee = roster.committee();
        boolean isRetired = isFenced() && guard.hasVotedBefore(committee.epoch());
        wasRetired |= isRetired;
        if (recoversKeyInForce()) return;
        if (isRetired) {
            fence("its voting key has been retired");
            return;
        }
        askOnceSettled(committee);
        boolean complete = check != null && check.isComplete(loop.nanoTime());
        if (check == null || (!isClearedFor(committee) && !check.committee().equals(committee))) startCheck(committee);
        else if (!complete) check.ask(platform.network());
        else if (isFenced() && !oldKeySilent) watchOldKey(check, committee);
        // A member that starts late may be the only witness.
        else if (!isFenced() && check.committee().equals(committee)) check.ask(platform.network());
        changed.run();
    }

    private void askOnceSettled(Committee committee) {
        long nowNanos = loop.nanoTime();
        if (nowNanos - startedNanos < SETTLING.toNanos() || (settled != null && settled.isComplete(nowNanos))) return;
        if (settled == null || !settled.committee().equals(committee)) settled = newCheck(committee);
        settled.ask(platform.network());
    }

    private RestartCheck newCheck(Committee committee) {
        return new RestartCheck(
                committee, self, platform.random().nextLong(), loop.nanoTime() + timing.nanos(Span.RESTART_WAIT));
    }

    private void watchOldKey(RestartCheck finished, Committee committee) {
        if (earlierCheck != null && !earlierCheck.equals(finished)) {
            oldKeySilent = !finished.showsSigningSince(earlierCheck);
            if (!oldKeySilent && ++roundsWithSigning == 3)
                platform.stop("another copy of " + self + " is running and signing");
        }
        earlierCheck = finished;
        // Long enough for a running copy to sign the COMMIT of an idle block.
        long roundNanos = 2 * timing.nanos(Span.IDLE_INTERVAL) + timing.nanos(Span.RESEND_INTERVAL);
        if (!oldKeySilent && loop.nanoTime() - checkStartedNanos >= roundNanos) startCheck(committee);
    }

    private void startCheck(Committee committee) {
        checkStartedNanos = loop.nanoTime();
        check = newCheck(committee);
        check.ask(platform.network());
    }

    public boolean isClearedFor(Committee committee) {
        return check != null && check.isComplete(loop.nanoTime()) && check.covers(committee.epoch());
    }

    private void fence(String reason) {
        LOG.log(Level.WARNING, "fenced: " + reason);
        dropKey();
        journal.fence(this::opened);
    }

    private void stopAfterFence(String reason) {
        dropKey();
        journal.fence(_ -> platform.stop(self + " stops because " + reason));
    }

    private void dropKey() {
        guard = null;
        retirement = null;
        journaled = List.of();
        earlierCheck = null;
        oldKeySilent = false;
        changed.run();
    }

    private @Nullable PublicKey keyIn(Roster known) {
        Node node = known.node(self);
        return node == null ? null : node.votingKey();
    }
}
