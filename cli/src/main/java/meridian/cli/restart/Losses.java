package meridian.cli.restart;

import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.consortium.OwnBank;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Hindsight;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import picocli.CommandLine.Option;

/// Whether a bank agrees to a plan that voids certificates or trusts one bank, as a picocli `@Mixin`.
final class Losses {
    private static final int MOST_NAMED = 64;
    private static final String ADVICE = ": find a member that has it, or go on with --void-lost-blocks";

    @Option(
            names = "--void-lost-blocks",
            description =
                    "Go on although the plan leaves out a block that was or may have been certified. Its certificates become void.")
    boolean accepted;

    @Option(
            names = "--one-seat",
            description =
                    "Go on although the plan leaves one seat, whose bank alone then certifies. Add seats at once.")
    boolean allowsOneSeat;

    /// Tells of all that the plan drops, and refuses a loss, or one that another report could prevent, that was not
    /// accepted.
    ///
    /// @param admitted the banks that are known to have joined after the plan's roster
    void review(Plan plan, List<String> admitted, List<Hindsight> hindsight) {
        List<String> reporters =
                plan.reports().stream().map(signed -> signed.report().bank()).toList();
        if (plan.members().size() == 1 && plan.banks().roster().committee().size() > 1 && !allowsOneSeat) {
            throw new CommandFailure(
                    "with one seat, " + plan.members().getFirst().bankName()
                            + " alone could fork the ledger: get a fourth bank's node, or go on with --one-seat");
        }
        review(plan.dropped(), reporters);
        review(Doubt.of(plan, reporters, admitted, hindsight));
        if (admitted.isEmpty()) return;
        String doubt = "the plan cannot ask " + listed(admitted)
                + ", whose admission came after its roster, for certificates that no report shows";
        if (!accepted)
            throw new CommandFailure(
                    doubt + ": plan on a node that has those blocks, or go on with --void-lost-blocks");
        Terminal.note("Going on although " + doubt);
    }

    private static String listed(List<String> banks) {
        if (banks.size() <= MOST_NAMED) return String.join(", ", banks);
        return String.join(", ", banks.subList(0, MOST_NAMED)) + " and " + (banks.size() - MOST_NAMED) + " more";
    }

    private void review(Doubt found) {
        if (found.unheard().isEmpty()) return;
        String doubt = listed(found.unheard()) + " may hold a certificate that no report shows";
        if (!found.atLarge().isEmpty()) {
            doubt += ", and if " + listed(found.atLarge()) + " ever come back the old committee may certify more";
        }
        if (!accepted) {
            throw new CommandFailure(doubt + ": have each of those banks report with a --highest-seen that the"
                    + " reports prove, and one with no vote into a folder that has every governor's report, with its *"
                    + HindsightFiles.SUFFIX
                    + " then kept beside the files given here; or go on with --void-lost-blocks");
        }
        Terminal.note("Going on although " + doubt + ". Any above the plan's blocks is void");
    }

    void review(List<Dropped> blocks, List<String> reporters) {
        for (Dropped dropped : blocks) {
            String banks = String.join(", ", dropped.banks());
            if (dropped.reason() == Dropped.Reason.DISPUTED) {
                List<String> absent = dropped.banks().stream()
                        .filter(bank -> !reporters.contains(bank))
                        .toList();
                if (!absent.isEmpty() && !accepted) {
                    throw new CommandFailure(
                            "block " + dropped.height() + " has a rival, and " + String.join(", ", absent)
                                    + " may hold a certificate for it: get their reports, or go on with --void-lost-blocks");
                }
                Terminal.note("Block " + dropped.height() + " is left out, since its proposer signed a rival. It has "
                        + (banks.isEmpty() ? "no batches" : "batches of " + banks)
                        + ", and any certificate for it is void");
            } else if (accepted) {
                Terminal.note("Block " + dropped.height() + " is lost, which voids the certificate of " + banks);
            } else {
                throw new CommandFailure("the reports lack block " + dropped.height() + " or one below it, though "
                        + banks + " can show its certificate" + ADVICE);
            }
        }
    }

    /// For a bank whose present report the plan lacks.
    void requireProved(Report own, Plan plan) {
        long proved = plan.banks().certificate().statement().height();
        if (own.highestSeen().orElse(Long.MAX_VALUE) > proved && !accepted) {
            throw new CommandFailure("the plan leaves out the report of " + own.bank()
                    + ", which may hold a certificate above height " + proved + ADVICE);
        }
    }

    /// A gateway stores only some of the certificates that it sees. A bank with no ledger to replay on must still
    /// keep those that it has presented itself.
    void requireReached(OwnBank bank, Plan plan) {
        Report own = Withdrawal.reportOf(bank).report();
        long seen = Math.max(
                Math.max(Withdrawal.seenHeight(bank), own.highestSeen().orElse(0)),
                own.certifiedSince(plan.order().epoch()));
        if (seen >= plan.last().height() && !accepted) {
            throw new CommandFailure(
                    bank.name() + " saw height " + seen + " certified, and no report holds that block" + ADVICE);
        }
    }
}
