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
    /// A member whose results are this far behind is of no use to a quorum.
    private static final long ABSENT_LAG_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int MAX_WAITING = 2048;
    /// Time spent keeping up pays off this many times as much absence, so restarts that are far apart never add up.
    private static final int RECOVERY_RATE = 4;

    /// A lying leader can make any member late by keeping blocks from it, so lateness is excused for this long after
    /// the member has blamed the leader. A liar that always does so keeps a seat in which it delays nobody.
    private static final long EXCUSE_NANOS = Duration.ofSeconds(2).toNanos();

    /// How long a member may take to start after an outage, in time that the ledger runs.
    private static final long START_NANOS = Duration.ofMinutes(1).toNanos();

    private final Member member;
    private final Inbox inbox = new Inbox();
    private final List<Signed<Commit>> ahead = new ArrayList<>();
    private final long seatedAtHeight;
    private long signedHeight;
    private boolean contradicted;
    private long silentNanos;
    private long absentNanos;
    private long lateNanos;
    private long excusedNanos;

    /// While it has yet to come back from an outage, the first height after that outage. Otherwise zero.
    private long resumedHeight;

    private long startingNanos;

    Conduct(Member member, long seatedAtHeight) {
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

    /// Compares the member's COMMITs with this node's own. It checks at most two signatures: the highest result that
    /// agrees, and one that does not.
    void review(OwnResults own, SigningDomain domain) {
        Inbox.Mail mail = inbox.take();
        if (mail.heard()) silentNanos = 0;
        if (mail.blamesLeader()) excusedNanos = EXCUSE_NANOS;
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
        if (agreeing != null && isSigned(agreeing, domain))
            signedHeight = agreeing.statement().height();
        contradicted = contradicted || (differing != null && isSigned(differing, domain));
        ahead.removeIf(signed -> signed.statement().height() <= own.height());
        ahead.subList(0, Math.max(0, ahead.size() - MAX_WAITING)).clear();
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
        if (isStarting()) absentNanos = lateNanos = 0;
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

    /// Counts a stretch of time in which the ledger ran and the member was this far behind.
    void chargeLag(long elapsedNanos, long lagNanos, Parameters parameters) {
        chargeAbsence(elapsedNanos, lagNanos >= ABSENT_LAG_NANOS, parameters);
        boolean late = excusedNanos == 0 && lagNanos > nanos(parameters, Parameter.LATENESS_MILLIS);
        excusedNanos = Math.max(0, excusedNanos - elapsedNanos);
        long lateness = late ? elapsedNanos : -elapsedNanos;
        lateNanos = Math.clamp(lateNanos + lateness, 0, ceiling(parameters, Parameter.SLOWNESS_MILLIS));
    }

    void chargeAbsence(long elapsedNanos, boolean absent, Parameters parameters) {
        long absence = absent ? elapsedNanos : -RECOVERY_RATE * elapsedNanos;
        absentNanos = Math.clamp(absentNanos + absence, 0, ceiling(parameters, Parameter.ABSENCE_MILLIS));
    }

    Optional<Complaint> complaint(Parameters parameters) {
        if (silentNanos >= nanos(parameters, Parameter.SILENCE_MILLIS)) return because(Complaint.Reason.SILENT);
        if (contradicted) return because(Complaint.Reason.CONTRADICTING);
        if (absentNanos >= nanos(parameters, Parameter.ABSENCE_MILLIS)) return because(Complaint.Reason.ABSENT);
        if (lateNanos >= nanos(parameters, Parameter.SLOWNESS_MILLIS)) return because(Complaint.Reason.SLOW);
        return Optional.empty();
    }

    static long nanos(Parameters parameters, Parameter millis) {
        return Duration.ofMillis(parameters.get(millis)).toNanos();
    }

    /// A little above the threshold, so that a complaint is steady and still ends soon after its cause.
    private static long ceiling(Parameters parameters, Parameter millis) {
        return nanos(parameters, millis) / 10 * 11;
    }

    private Optional<Complaint> because(Complaint.Reason reason) {
        return Optional.of(new Complaint(member.name(), reason));
    }

    private boolean isSigned(Signed<Commit> signed, SigningDomain domain) {
        return domain.verify(member.votingKey(), signed.statement(), signed.signature());
    }
}
