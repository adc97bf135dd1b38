package meridian.client.core.trust;

import java.util.List;
import java.util.TreeMap;
import meridian.client.core.port.Environment;
import meridian.client.core.port.SharedCertificates;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// What a gateway believes: the committees since the genesis, and the recent certificates that they signed. Every
/// certificate passes through here, so this is also where a fork shows.
public final class Certificates {
    /// A few seconds' worth under load. Reads at a remembered height cost no signature check.
    private static final int REMEMBERED = 512;

    public interface Listener {
        /// A certificate that was not among those remembered.
        void certified(Certificate<Commit> certificate);

        /// A restart ceremony has ended an epoch here. Whatever was certified before may be void. It comes before
        /// [#committeeChanged].
        void restarted(Commit last);

        /// A restart has replaced the handovers that ended this epoch and all later ones. It comes before
        /// [#restarted].
        void overruled(long epoch);

        void committeeChanged(Committee previous, Committee next);

        /// Two valid certificates that no honest quorum would both sign.
        void forked(Certificate<Commit> one, Certificate<Commit> other);
    }

    private final Pulse pulse;
    private final Listener listener;
    private final SharedCertificates shared;
    private final TreeMap<Long, Certificate<Commit>> recent = new TreeMap<>();
    private EpochChain epochs;
    private long height;
    private long timeMillis;
    private long restartHeight;
    private @Nullable Roster trusted;
    private long trustedHeight;

    public Certificates(Environment environment, SignatureScheme scheme, Listener listener) {
        this.pulse = new Pulse(environment.loop());
        this.listener = listener;
        this.shared = environment.heap().process().certificates();
        this.epochs = EpochChain.of(environment.genesis(), scheme).extend(environment.handovers());
        for (Handover handover : environment.handovers()) {
            if (handover instanceof Handover.Restarted)
                restartHeight = handover.last().height();
        }
    }

    public EpochChain epochs() {
        return epochs;
    }

    /// The last height that the newest restart ceremony kept, or 0 if none is known.
    public long restartHeight() {
        return restartHeight;
    }

    /// The highest certified height seen on the present chain, which is the floor for reads.
    public long height() {
        return height;
    }

    /// The ledger's time when [#height] last grew, or 0.
    public long timeMillis() {
        return timeMillis;
    }

    /// How long ago the highest certificate was made, as far as can be told.
    public long ageNanos() {
        return pulse.ageNanos();
    }

    public @Nullable Certificate<Commit> at(long certifiedHeight) {
        return certifiedHeight > height ? null : recent.get(certifiedHeight);
    }

    /// What leads from the genesis to an anchor's committee.
    public List<Handover> handoversFor(Anchor anchor) {
        return epochs.handoversFor(anchor.certificate());
    }

    /// The same anchor with a certificate that is known to be valid, or null if it proves nothing.
    @Nullable
    Anchor verify(Anchor anchor) {
        var certificate = anchor.isLinked() ? verify(anchor.certificate(), true) : null;
        return certificate == null ? null : new Anchor(certificate, anchor.earlier());
    }

    /// Whether an anchor from below a restart is one that verifiers accept. It may still be of a branch that nobody
    /// reported.
    boolean isUndisputed(Anchor anchor) {
        Commit certified = anchor.certificate().statement();
        return !epochs.isTrusted(anchor)
                && !epochs.voids(certified)
                && epochs.restarts().stream()
                        .map(Restart::order)
                        .filter(order -> order.epoch() >= certified.epoch())
                        .allMatch(order ->
                                anchor.commit().height() <= order.undisputed().orElse(Long.MAX_VALUE))
                && anchor.isLinked()
                && epochs.check(anchor.certificate()) == EpochChain.Verdict.VALID;
    }

    /// A valid certificate of the same statement, or null. It need not be the one offered, whose signatures go
    /// unchecked if the statement is known. Below a restart none counts, since it may be of an abandoned branch.
    public @Nullable Certificate<Commit> verify(Certificate<Commit> offered) {
        return verify(offered, false);
    }

    private @Nullable Certificate<Commit> verify(Certificate<Commit> offered, boolean wasFetched) {
        if (!epochs.isTrusted(Anchor.of(offered))) return null;
        var known = at(offered.statement().height());
        if (known != null && known.statement().equals(offered.statement())) return known;
        Committee committee = epochs.committeeOf(offered.statement().epoch());
        var checked = committee == null ? null : shared.of(offered.statement(), epochs.domain(), committee);
        var certificate = checked == null ? offered : checked;
        var verdict = epochs.check(
                certificate, signers -> checked != null || shared.check(offered, epochs.domain(), signers));
        if (verdict == EpochChain.Verdict.OUTSIDE_EPOCH) checkPastTheEnd(offered);
        return verdict == EpochChain.Verdict.VALID && add(certificate, wasFetched) ? certificate : null;
    }

    /// Takes a certificate whose signatures have been checked, and says whether it fits all the others.
    boolean add(Certificate<Commit> certificate, boolean wasFetched) {
        Commit commit = certificate.statement();
        var rival = rivalOf(commit);
        if (rival != null) {
            listener.forked(rival, certificate);
            return false;
        }
        if (recent.putIfAbsent(commit.height(), certificate) != null) return true;
        if (recent.size() > REMEMBERED) recent.pollFirstEntry();
        if (commit.height() > height) {
            height = commit.height();
            timeMillis = commit.timeMillis();
            pulse.beat(timeMillis, wasFetched);
        }
        if (commit.endsEpoch() && commit.epoch() == epochs.epoch()) extend(Handover.of(certificate));
        listener.certified(certificate);
        return true;
    }

    /// From now on a restart must hold under this roster too, which is proven at that height.
    public void trust(Roster roster, long provenHeight) {
        trusted = roster;
        trustedHeight = provenHeight;
    }

    /// Follows handovers from a node, which may be lying.
    public void follow(List<Handover> handovers) {
        for (Restart restart; (restart = epochs.firstNewRestart(handovers)) != null; ) {
            if (!followThrough(restart, handovers)) break;
        }
        long settledBelow = epochs.epochAfterRestarts();
        for (Handover handover : handovers) {
            if (handover.last().epoch() < settledBelow) continue;
            if (!(handover instanceof Handover.Certified(var certificate))) {
                if (handover.last().epoch() < epochs.epoch()) continue;
                return;
            }
            boolean known = handover.equals(epochs.endOf(handover.last().epoch()));
            if (!known && verify(certificate, true) == null) return;
            if (handover.last().epoch() == epochs.epoch() && !extend(handover)) return;
        }
    }

    /// Goes to the restart's end in one step, since what leads there may contradict all that this gateway has seen.
    private boolean followThrough(Restart restart, List<Handover> handovers) {
        Commit last = restart.order().ends().getLast();
        List<Handover> way = handovers.stream()
                .takeWhile(handover -> handover.last().epoch() <= last.epoch())
                .toList();
        EpochChain before = epochs;
        EpochChain after;
        try {
            after = trusted == null ? before.extend(way) : before.overrule(way, trusted, trustedHeight);
        } catch (MalformedException _) {
            return false;
        }
        Handover end = after.endOf(after.epoch() - 1);
        if (!(end instanceof Handover.Restarted) || !end.last().equals(last) || !after.supersedes(before)) return false;
        epochs = after;
        // The abandoned branch may have begun below the line.
        recent.clear();
        trusted = null;
        restartHeight = last.height();
        height = restartHeight;
        long shared = after.lastSharedEpoch(before);
        if (shared < before.epoch()) listener.overruled(shared);
        listener.restarted(last);
        listener.committeeChanged(before.current(), after.current());
        return true;
    }

    private boolean extend(Handover handover) {
        Committee previous = epochs.current();
        try {
            epochs = epochs.extend(handover);
        } catch (MalformedException _) {
            return false;
        }
        // Nothing after the end of an epoch counts.
        recent.tailMap(epochs.current().firstHeight()).clear();
        listener.committeeChanged(previous, epochs.current());
        return true;
    }

    private @Nullable Certificate<Commit> rivalOf(Commit commit) {
        var same = at(commit.height());
        if (same != null && !same.statement().equals(commit)) return same;
        if (!commit.endsEpoch()) return null;
        if (epochs.endOf(commit.epoch()) instanceof Handover.Certified(var end)) {
            return end.statement().equals(commit) ? null : end;
        }
        var later = recent.higherEntry(commit.height());
        return later != null && later.getValue().statement().epoch() == commit.epoch() ? later.getValue() : null;
    }

    private void checkPastTheEnd(Certificate<Commit> offered) {
        long epoch = offered.statement().epoch();
        Committee committee = epochs.committeeOf(epoch);
        if (committee != null
                && epochs.endOf(epoch) instanceof Handover.Certified(var end)
                && offered.statement().height() > end.statement().height()
                && offered.isValid(epochs.domain(), committee)) {
            listener.forked(end, offered);
        }
    }
}
