package meridian.replica.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import meridian.protocol.act.Complaint;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;

/// What this node has seen for itself of one member. No third party's word enters it, so no liar can frame anyone.
final class Conduct {
    private static final int MAX_WAITING = 2048;
    /// Time spent keeping up pays off this many times as much absence, so restarts that are far apart never add up.
    private static final int RECOVERY_RATE = 4;

    /// A lying leader can make any member lag by keeping blocks from it, and any bank by keeping batches. So lag is
    /// excused for this long after the member has blamed either. A liar that always does so keeps a seat in which
    /// it delays nobody.
    private static final long EXCUSE_NANOS = Duration.ofSeconds(2).toNanos();

    /// A member that has said nothing for this long is not just fetching.
    private static final long SILENT_FETCHER_NANOS = Duration.ofSeconds(1).toNanos();

    /// For this long after an outage a member may be catching up. Until then that outage can use up only most of the
    /// patience, so one costs no seat, and two in quick succession do.
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(10).toNanos();

    /// A member may limp for this part of `slowness_millis`.
    static final int PATIENCE_DIVISOR = 4;

    /// A member whose port refuses counts as stopped after this part of `silence_millis`.
    private static final int STOPPED_DIVISOR = 12;

    private static final long ABSURD_TRIP_NANOS = Duration.ofMinutes(1).toNanos();

    /// How long a member may take to start after an outage, in time that the ledger runs.
    private static final long START_NANOS = Duration.ofMinutes(1).toNanos();

    private final Member member;
    private final Inbox inbox = new Inbox();
    private final Gait gait;
    private final Outages outages = new Outages();
    private final WarmUp warmUp = new WarmUp();
    private final List<Signed<Commit>> ahead = new ArrayList<>();
    private final long seatedAtHeight;
    private long signedHeight;
    private boolean contradicted;
    private long silentNanos;
    private long absentNanos;
    private long lateNanos;
    private long excusedNanos;
    private long fetchingNanos;
    private long catchingUpNanos;
    private long unsignedNanos;
    private long syncNanos;

    /// What [#lateNanos] may reach while the member is out or catching up.
    private long outageCeilingNanos;

    /// Whether its connection has closed since it last restarted. A pause or a cut closes it too.
    private boolean hasDisconnected;

    /// While it has yet to come back from an outage, the first height after that outage. Otherwise zero.
    private long resumedHeight;

    private long startingNanos;

    Conduct(Member member, long seatedAtHeight, Duration heartbeatInterval) {
        this.gait = new Gait(heartbeatInterval);
        this.member = member;
        this.seatedAtHeight = seatedAtHeight;
        this.signedHeight = seatedAtHeight;
    }

    Member member() {
        return member;
    }

    Inbox inbox() {
        return inbox;
    }

    Gait gait() {
        return gait;
    }

    /// What the member last said of its disk.
    long syncNanos() {
        return syncNanos;
    }

    /// Compares the member's COMMITs with this node's own. It checks at most two signatures: the highest result that
    /// agrees, and one that does not.
    void review(OwnResults own, SigningDomain domain, Parameters parameters) {
        Inbox.Mail mail = inbox.take();
        if (mail.heard()) silentNanos = 0;
        mail.beats().forEach(this::note);
        hasDisconnected |= mail.disconnected() && hasSigned();
        if (hasDisconnected && (inbox.refuses() || mail.isStarting())) {
            hasDisconnected = false;
            warmUp.restarted(parameters);
        }
        ahead.addAll(mail.commits());
        Signed<Commit> agreeing = null;
        Signed<Commit> differing = null;
        for (Signed<Commit> signed : ahead) {
            Commit ours = own.at(signed.statement().height());
            if (ours == null) continue;
            if (!ours.equals(signed.statement())) differing = signed;
            else if (ours.height()
                    > (agreeing == null ? signedHeight : agreeing.statement().height())) agreeing = signed;
        }
        if (agreeing != null && isSigned(agreeing, domain)) {
            signedHeight = agreeing.statement().height();
            unsignedNanos = 0;
        }
        contradicted = contradicted || (differing != null && isSigned(differing, domain));
        ahead.removeIf(signed -> signed.statement().height() <= own.height());
        ahead.subList(0, Math.max(0, ahead.size() - MAX_WAITING)).clear();
    }

    private void note(Inbox.Beat beat) {
        outages.sign();
        syncNanos = beat.syncNanos();
        gait.beat(beat.arrivedNanos(), syncNanos);
        long echoNanos = beat.heartbeat().echoNanos();
        if (echoNanos != 0)
            gait.roundTrip(Math.min(beat.arrivedNanos() - echoNanos, ABSURD_TRIP_NANOS), beat.arrivedNanos());
        if (beat.heartbeat().suspects()) excusedNanos = EXCUSE_NANOS;
        if (beat.heartbeat().fetches()) excusedNanos = fetchingNanos = EXCUSE_NANOS;
    }

    /// Whether it says that it trails for batches which their banks have kept from it.
    boolean isFetching() {
        return fetchingNanos > 0 && silentNanos < SILENT_FETCHER_NANOS;
    }

    boolean hasSigned() {
        return signedHeight > seatedAtHeight;
    }

    long lagNanos(OwnResults own, long nowNanos) {
        return own.leadNanos(signedHeight, nowNanos);
    }

    /// The ledger has resumed at this height.
    void resumedAt(long height) {
        resumedHeight = height;
        startingNanos = 0;
    }

    /// Counts a stretch of time in which the ledger ran. A member that is back in time starts with a clean record.
    void chargeStart(long elapsedNanos, boolean isAlongside) {
        if (resumedHeight == 0) return;
        startingNanos += elapsedNanos;
        if (!isAlongside || signedHeight < resumedHeight) return;
        if (isStarting()) {
            absentNanos = lateNanos = 0;
            outages.forget();
            warmUp.begin();
        }
        resumedHeight = 0;
    }

    /// Whether it has yet to come back from an outage, and still has time to.
    boolean isStarting() {
        return resumedHeight != 0 && startingNanos < START_NANOS && !contradicted;
    }

    /// Counts a stretch of time in which the ledger ran. Any message wipes it out.
    void chargeSilence(long elapsedNanos) {
        silentNanos += elapsedNanos;
    }

    /// Counts a stretch of time in which the ledger ran and the member was this far behind. One that is heard and
    /// signs nothing for most of the patience is not late, but absent.
    void chargeLag(long elapsedNanos, long lagNanos, long patienceNanos, long nowNanos) {
        unsignedNanos += elapsedNanos;
        boolean counts = excusedNanos == 0 && (unsignedNanos < patienceNanos / 4 * 3 || catchingUpNanos > 0);
        gait.lag(counts ? lagNanos - 2 * syncNanos : 0, nowNanos);
        excusedNanos = Math.max(0, excusedNanos - elapsedNanos);
        fetchingNanos = Math.max(0, fetchingNanos - elapsedNanos);
    }

    /// Counts a stretch of time in which the ledger ran, and the member limped or did not. One that has stopped beating
    /// is of no more use than one that limps.
    void chargeLimp(long elapsedNanos, boolean limps, long patienceNanos, Parameters parameters) {
        if (outages.pass(elapsedNanos, parameters)) {
            long mostNanos = patienceNanos / 5 * 4;
            outageCeilingNanos = outages.isRelapse() ? lateNanos + mostNanos : Math.max(lateNanos, mostNanos);
        }
        if (!outages.isOut()) warmUp.pass(elapsedNanos);
        catchingUpNanos = outages.isOut() ? CATCH_UP_NANOS : Math.max(0, catchingUpNanos - elapsedNanos);
        long ceilingNanos = Math.min(ceiling(patienceNanos), catchingUpNanos > 0 ? outageCeilingNanos : Long.MAX_VALUE);
        lateNanos = Math.clamp(lateNanos + (limps || outages.isOut() ? elapsedNanos : -elapsedNanos), 0, ceilingNanos);
    }

    /// How late it is, if it has limped or been out for long enough to go. Otherwise zero.
    long limpingNanos(long patienceNanos, Parameters parameters) {
        if (outages.areTooMuch()) return outages.latenessNanos();
        return lateNanos >= patienceNanos && warmUp.isOver(parameters) ? Math.max(1, gait.usualLatenessNanos()) : 0;
    }

    /// Whether its process has ended, and no other listens yet. One that is only starting late has not stopped.
    boolean hasStopped(Parameters parameters) {
        return inbox.refuses()
                && silentNanos >= nanos(parameters, Parameter.SILENCE_MILLIS) / STOPPED_DIVISOR
                && hasSigned()
                && !isStarting();
    }

    void chargeAbsence(long elapsedNanos, boolean absent, Parameters parameters) {
        long absence = absent ? elapsedNanos : -RECOVERY_RATE * elapsedNanos;
        absentNanos = Math.clamp(absentNanos + absence, 0, ceiling(nanos(parameters, Parameter.ABSENCE_MILLIS)));
    }

    /// @param isUrgent whether the ledger cannot wait for a member that has stopped
    Optional<Complaint> complaint(Parameters parameters, long patienceNanos, boolean isUrgent) {
        if (silentNanos >= nanos(parameters, Parameter.SILENCE_MILLIS) || (isUrgent && hasStopped(parameters)))
            return because(Complaint.Reason.SILENT);
        if (contradicted) return because(Complaint.Reason.CONTRADICTING);
        if (absentNanos >= nanos(parameters, Parameter.ABSENCE_MILLIS)) return because(Complaint.Reason.ABSENT);
        if (limpingNanos(patienceNanos, parameters) > 0) return because(Complaint.Reason.SLOW);
        return Optional.empty();
    }

    static long nanos(Parameters parameters, Parameter millis) {
        return Duration.ofMillis(parameters.get(millis)).toNanos();
    }

    /// A little above the threshold, so that a complaint is steady and still ends soon after its cause.
    private static long ceiling(long thresholdNanos) {
        return thresholdNanos / 10 * 11;
    }

    private Optional<Complaint> because(Complaint.Reason reason) {
        return Optional.of(new Complaint(member.name(), reason));
    }

    private boolean isSigned(Signed<Commit> signed, SigningDomain domain) {
        return domain.verify(member.votingKey(), signed.statement(), signed.signature());
    }
}
