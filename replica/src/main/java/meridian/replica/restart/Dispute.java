package meridian.replica.restart;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;

/// Where the reports' [Rivals] part from the branch that a plan keeps. Between there and the restart's end a
/// certificate may be of either, so verifiers take it only with a path to that end.
///
/// The plan's uncertified blocks are always in dispute, since each may be the rival of a lost one. No report rules
/// that out: its bank may have cancelled it, got a certificate and gone away.
final class Dispute {
    private final long lastKept;
    private final long settled;
    private final long certified;
    private final LongFunction<Optional<Commit>> chain;
    private final Map<Long, Optional<Commit>> read = new HashMap<>();

    /// No height above it is shared by all branches.
    private long atMost;

    /// The lowest up to which a rival is known to be the kept branch.
    private long traced = Long.MAX_VALUE;

    private boolean isForked;
    private boolean hasCause;

    /// @param epochs those of the kept branch, before the restart
    /// @param certified the planner's last certified height
    /// @param chain its results below the restart's `end`, as far as this node has them
    Dispute(
            List<Report> reports,
            EpochChain epochs,
            long certified,
            long end,
            LongFunction<Optional<Commit>> chain,
            Predicate<ResultCertificate> isValid) {
        this.chain = chain;
        lastKept = end - 1;
        this.certified = certified;
        Handover restart = epochs.endOf(epochs.epochAfterRestarts() - 1);
        settled = restart == null ? 0 : restart.last().height();
        List<ResultCertificate> shown = reports.stream()
                .flatMap(Report::certificates)
                .map(ResultCertificate::of)
                .filter(isValid)
                .toList();
        atMost = Math.max(Math.max(settled, certified), highestKept(shown).orElse(0));
        Rivals rivals = reports.stream().map(Report::rivals).reduce(Rivals.NONE, Rivals::and);
        for (LedgerFork fork : rivals.forks()) {
            if (!epochs.wasRestartedSince(fork.epoch()) && fork.isValid(epochs)) add(fork);
        }
        for (Report report : reports) {
            add(report.rivals().abandoned(), isValid);
            if (showsLossAbove(certified, report, isValid)) atMost = Math.min(atMost, certified);
        }
    }

    /// Empty if no height is in dispute. If nothing shows where a fork began, all since the last restart are.
    OptionalLong undisputed() {
        if (traced < lastKept) return OptionalLong.of(Math.max(settled, Math.min(traced, atMost)));
        if (isForked) return OptionalLong.of(settled);
        return atMost < lastKept ? OptionalLong.of(atMost) : OptionalLong.empty();
    }

    /// Whether another node may have found this. It can differ from [#undisputed] where either lacks old blocks.
    boolean allows(OptionalLong claimed) {
        long height = claimed.orElse(lastKept);
        return height <= atMost
                && height >= settled
                && (claimed.isEmpty() || hasCause || height >= certified || claimed.equals(undisputed()));
    }

    private void add(LedgerFork fork) {
        Commit one = fork.one().statement().commit();
        Commit other = fork.contradiction().commit();
        long height = Math.min(one.height(), other.height());
        hasCause = true;
        partsAt(height);
        boolean beginsHere = keptAt(height)
                .map(Commit::historyRoot)
                .filter(root -> root.equals(one.historyRoot()) && root.equals(other.historyRoot()))
                .isPresent();
        if (beginsHere) traced = Math.min(traced, height - 1);
    }

    /// One bank's. If they lie wholly above the kept branch, nothing shows where they began.
    private void add(List<List<ResultCertificate>> abandoned, Predicate<ResultCertificate> isValid) {
        boolean sharesAny = abandoned.stream().flatMap(List::stream).anyMatch(held -> isKept(held.commit()));
        for (List<ResultCertificate> branch : abandoned) {
            List<Long> left = heightsLeftOut(branch, isValid);
            hasCause |= !left.isEmpty();
            List<Long> rivals =
                    left.stream().filter(height -> keptAt(height).isPresent()).toList();
            rivals.forEach(this::partsAt);
            if (rivals.isEmpty() && left.stream().noneMatch(height -> height > lastKept)) continue;
            isForked |= !sharesAny;
            traced = Math.min(traced, highestKept(branch).orElse(Long.MAX_VALUE));
        }
    }

    private boolean showsLossAbove(long certified, Report report, Predicate<ResultCertificate> isValid) {
        List<ResultCertificate> held =
                report.certificates().map(ResultCertificate::of).toList();
        return heightsLeftOut(held, isValid).stream().anyMatch(height -> height > certified)
                || report.highestSeen().orElse(0)
                        > Math.max(certified, highestKept(held).orElse(0));
    }

    private List<Long> heightsLeftOut(List<ResultCertificate> held, Predicate<ResultCertificate> isValid) {
        return held.stream()
                .filter(each -> !isKept(each.commit()) && isValid.test(each))
                .map(each -> each.commit().height())
                .toList();
    }

    private OptionalLong highestKept(List<ResultCertificate> held) {
        return held.stream()
                .map(ResultCertificate::commit)
                .filter(this::isKept)
                .mapToLong(Commit::height)
                .max();
    }

    private void partsAt(long height) {
        isForked = true;
        atMost = Math.min(atMost, Math.max(settled, height - 1));
    }

    private boolean isKept(Commit result) {
        return keptAt(result.height()).filter(result::equals).isPresent();
    }

    private Optional<Commit> keptAt(long height) {
        return height > lastKept ? Optional.empty() : read.computeIfAbsent(height, chain::apply);
    }
}
