package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The committees from the genesis on, each vouched for by the one before. A certificate counts only under the
/// committee that was in office at its height, so old receipts stay valid and a retired committee certifies nothing
/// new. Immutable.
public final class EpochChain {
    /// The most handovers in one file.
    public static final int MAX_HANDOVERS = 1 << 16;

    /// Room for a file with that many, of seven seats each.
    public static final int MAX_FILE_BYTES = 128 << 20;

    /// A page takes no further restart once those in it have this many bytes.
    private static final int PAGE_BYTES = 1 << 20;

    /// The most handovers in one message.
    public static final int PAGE = 256;

    public enum Verdict {
        VALID("it is valid"),
        /// Not wrong yet: fetch the missing handovers and ask again.
        UNKNOWN_EPOCH("no handover leads to its epoch"),
        OUTSIDE_EPOCH("its committee was not in office at its height"),
        NO_QUORUM("it is not signed by 2f+1 distinct members of this ledger's committee");

        private final String reason;

        Verdict(String reason) {
            this.reason = reason;
        }

        public String reason() {
            return reason;
        }
    }

    private final SigningDomain domain;
    private final Committee founding;

    /// Those of the genesis. None if only its committee is known.
    private final List<Bank> founders;

    private final List<Handover> handovers;

    private EpochChain(SigningDomain domain, Committee founding, List<Bank> founders, List<Handover> handovers) {
        this.founders = founders;
        this.domain = domain;
        this.founding = founding;
        this.handovers = handovers;
    }

    public static EpochChain of(Genesis genesis, SignatureScheme scheme) {
        Roster first = genesis.roster();
        return new EpochChain(genesis.domain(scheme), first.committee(), first.banks(), List.of());
    }

    public static EpochChain of(SigningDomain domain, Committee founding) {
        return new EpochChain(domain, founding, List.of(), List.of());
    }

    public SigningDomain domain() {
        return domain;
    }

    /// The same committees, for a thread that needs another scheme to check with.
    public EpochChain checkingWith(SignatureScheme scheme) {
        return new EpochChain(new SigningDomain(domain.ledger(), scheme), founding, founders, handovers);
    }

    boolean wasFoundedBy(Roster roster) {
        return !founders.isEmpty()
                && roster.banks().equals(founders)
                && roster.committee().equals(founding);
    }

    /// The newest committee that this chain knows of.
    public Committee current() {
        return handovers.isEmpty() ? founding : handovers.getLast().next();
    }

    public long epoch() {
        return current().epoch();
    }

    public @Nullable Committee committeeOf(long epoch) {
        if (epoch < founding.epoch() || epoch > epoch()) return null;
        return epoch == founding.epoch()
                ? founding
                : handovers.get(position(epoch) - 1).next();
    }

    /// The committee in office at a height, as far as this chain knows.
    public Committee committeeAt(long height) {
        for (Handover handover : handovers.reversed()) {
            if (handover.next().firstHeight() <= height) return handover.next();
        }
        return founding;
    }

    /// The handover that ended this epoch, if it has ended.
    public @Nullable Handover endOf(long epoch) {
        return epoch < founding.epoch() || epoch >= epoch() ? null : handovers.get(position(epoch));
    }

    /// What someone who is in `epoch` lacks.
    public List<Handover> handoversFrom(long epoch) {
        return handovers.subList(position(epoch), handovers.size());
    }

    /// The first [#PAGE] of those, or fewer where restarts, each with a whole roster, would not fit in a message.
    public List<Handover> pageFrom(long epoch) {
        List<Handover> lacking = handoversFrom(epoch);
        int count = 0;
        for (long bytes = 0; count < Math.min(PAGE, lacking.size()); count++) {
            if (!(lacking.get(count) instanceof Handover.Restarted restarted)) continue;
            if (bytes > PAGE_BYTES && restarted.step() == 0) break;
            bytes += restarted.encoded().length;
        }
        return lacking.subList(0, count);
    }

    /// Whether a ceremony has ended this epoch or a later one.
    public boolean wasRestartedSince(long epoch) {
        return handoversFrom(epoch).stream().anyMatch(Handover.Restarted.class::isInstance);
    }

    /// The epoch that the newest restart began, or else the founding one. No handover before it can be overruled.
    public long epochAfterRestarts() {
        for (Handover handover : handovers.reversed()) {
            if (handover instanceof Handover.Restarted) return handover.next().epoch();
        }
        return founding.epoch();
    }

    /// The end of the first restart at or above this height. Below it a certificate may be of a branch that the banks
    /// abandoned, so only what lies in this end's history is true.
    public @Nullable Certificate<Commit> restartOver(long height) {
        Certificate<Commit> first = null;
        for (Handover handover : handovers.reversed()) {
            if (handover.last().height() < height) break;
            if (completesRestart(handover)) first = handover.certificate();
        }
        return first;
    }

    /// Whether a valid anchor is of the kind that its height needs: see [#restartOver].
    public boolean isTrusted(Anchor anchor) {
        Certificate<Commit> end = restartOver(anchor.commit().height());
        return end == null || end.statement().equals(anchor.certificate().statement());
    }

    /// Whether a restart has ended the commit's epoch, or a later one, at or below its height and with another result.
    public boolean voids(Commit commit) {
        return handoversFrom(commit.epoch()).stream()
                .filter(Handover.Restarted.class::isInstance)
                .map(Handover::last)
                .anyMatch(end -> end.height() <= commit.height() && !end.equals(commit));
    }

    /// Whether this chain knows of more restarts than the other, or of as many and of more epochs.
    public boolean supersedes(EpochChain other) {
        if (current().equals(other.current())) return false;
        int byRestarts = Integer.compare(restarts().size(), other.restarts().size());
        return byRestarts > 0 || (byRestarts == 0 && epoch() > other.epoch());
    }

    /// The last epoch to which both chains lead by the same handovers.
    public long lastSharedEpoch(EpochChain other) {
        int shared = 0;
        while (shared < Math.min(handovers.size(), other.handovers.size())
                && handovers
                        .get(shared)
                        .last()
                        .equals(other.handovers.get(shared).last())) shared++;
        return founding.epoch() + shared;
    }

    /// What a receipt must carry beside this valid certificate. One without signatures needs its restart too.
    public List<Handover> handoversFor(Certificate<Commit> certificate) {
        Commit commit = certificate.statement();
        Handover restart = certificate.signatures().isEmpty() ? restartThatOrdered(commit) : null;
        return handoversTo(restart == null ? commit.epoch() : restart.next().epoch());
    }

    /// What leads from the genesis to the committee of `epoch`.
    public List<Handover> handoversTo(long epoch) {
        return handovers.subList(0, position(epoch));
    }

    public Verdict check(Certificate<Commit> certificate) {
        return check(certificate, committee -> certificate.isValid(domain, committee));
    }

    /// The same, for a caller that may know already whether a committee has signed it.
    public Verdict check(Certificate<Commit> certificate, Predicate<Committee> isSignedBy) {
        Commit commit = certificate.statement();
        Committee committee = committeeOf(commit.epoch());
        if (committee == null) return commit.epoch() > epoch() ? Verdict.UNKNOWN_EPOCH : Verdict.OUTSIDE_EPOCH;
        Handover end = endOf(commit.epoch());
        boolean inOffice = commit.height() >= committee.firstHeight()
                && (end == null || commit.height() <= end.last().height());
        if (!inOffice) return Verdict.OUTSIDE_EPOCH;
        if (end != null && commit.height() == end.last().height()) {
            // A restart may stand in for a certificate that did exist, so each form of the same end meets the other.
            boolean isTheEnd = commit.equals(end.last());
            if (isTheEnd && certificate.signatures().isEmpty() && restartThatOrdered(commit) != null) {
                return Verdict.VALID;
            }
            if (!isTheEnd && end instanceof Handover.Restarted) return Verdict.OUTSIDE_EPOCH;
        }
        return isSignedBy.test(committee) ? Verdict.VALID : Verdict.NO_QUORUM;
    }

    public boolean isValid(Certificate<Commit> certificate) {
        return check(certificate) == Verdict.VALID;
    }

    /// The certified statement.
    ///
    /// @throws MalformedException with the reason, if the certificate is not valid
    public Commit verify(Certificate<Commit> certificate) {
        Verdict verdict = check(certificate);
        if (verdict == Verdict.VALID) return certificate.statement();
        throw new MalformedException(
                "the certificate of height " + certificate.statement().height() + " fails: " + verdict.reason());
    }

    public EpochChain extend(Handover handover) {
        return extend(List.of(handover));
    }

    /// Follows handovers in order. Those that the chain already has are passed over.
    ///
    /// @throws MalformedException if one is invalid, leaves a gap, or contradicts the chain
    public EpochChain extend(List<Handover> more) {
        var longer = new ArrayList<>(handovers);
        var chain = new EpochChain(domain, founding, founders, Collections.unmodifiableList(longer));
        for (Handover handover : more) {
            Handover known = chain.endOf(handover.last().epoch());
            if (known == null) {
                chain.requireSuccessor(handover);
                longer.add(handover);
            } else {
                require(
                        known.last().equals(handover.last()) && known.next().equals(handover.next()),
                        "a handover contradicts the known end of its epoch");
            }
        }
        return longer.size() == handovers.size() ? this : chain;
    }

    /// The first restart among these handovers that this chain lacks.
    public @Nullable Restart firstNewRestart(List<Handover> more) {
        for (Handover handover : more) {
            if (handover instanceof Handover.Restarted(var restart, var _)
                    && restartThatOrdered(restart.order().ends().getLast()) == null) return restart;
        }
        return null;
    }

    /// Like [#extend], for one who has a roster of its own. A restart that counts the banks as of an earlier height
    /// must hold under that roster too. Handovers that lead to a restart overrule those of a branch that it
    /// abandoned.
    ///
    /// @param trusted the roster at `height`. Its consortium must have signed a restart that overrules, or the keys
    ///     of a retired committee could certify banks of their own, and so undo all since
    public EpochChain overrule(List<Handover> more, Roster trusted, long height) {
        Restart first = firstNewRestart(more);
        require(
                first == null || first.rosterHeight() >= height || first.isBackedBy(trusted, domain),
                "too few banks have signed the restart with the governance keys in force at height " + height);
        for (Handover handover : more) {
            long epoch = handover.last().epoch();
            Handover known = endOf(epoch);
            if (known == null || known.last().equals(handover.last()) || wasRestartedSince(epoch)) continue;
            EpochChain rival = new EpochChain(domain, founding, founders, handoversTo(epoch)).extend(more);
            boolean isOrdered = rival.handoversFrom(epoch).stream()
                    .anyMatch(end -> end instanceof Handover.Restarted ordered
                            && completesRestart(ordered)
                            && ordered.restart().isBackedBy(trusted, domain));
            if (isOrdered) return rival;
            break;
        }
        return extend(more);
    }

    /// The restart ceremonies so far, oldest first.
    public List<Restart> restarts() {
        return handovers.stream()
                .filter(EpochChain::completesRestart)
                .map(handover -> ((Handover.Restarted) handover).restart())
                .toList();
    }

    private static boolean completesRestart(Handover handover) {
        return handover instanceof Handover.Restarted(var restart, int step)
                && step == restart.order().ends().size() - 1;
    }

    private void requireSuccessor(Handover handover) {
        switch (handover) {
            case Handover.Certified(var certificate) -> verify(certificate);
            case Handover.Restarted(var restart, var _) -> restart.check(this);
        }
        require(
                handover.last().epoch() == epoch()
                        && handover.last().height() >= current().firstHeight()
                        && handover.next().epoch() == epoch() + 1
                        && handover.next().firstHeight() == handover.last().height() + 1,
                "a handover's committee does not follow its last height");
    }

    private @Nullable Handover restartThatOrdered(Commit end) {
        for (Handover handover : handoversFrom(end.epoch())) {
            if (handover instanceof Handover.Restarted(var restart, var _)
                    && restart.order().ends().contains(end)) return handover;
        }
        return null;
    }

    private int position(long epoch) {
        return Math.clamp(epoch - founding.epoch(), 0, handovers.size());
    }
}
