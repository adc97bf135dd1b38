package meridian.cli.restart;

import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.consortium.OwnBank;
import meridian.protocol.roster.Bank;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.ResultCertificate;
import meridian.replica.restart.Doubt;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Plan;
import picocli.CommandLine.Option;

/// Whether a bank agrees to a plan that voids certificates, as a picocli `@Mixin`.
final class Losses {
    private static final String ADVICE = ": find a member that has it, or go on with --void-lost-blocks";

    @Option(
            names = "--void-lost-blocks",
            description =
                    "Go on although the plan leaves out a block that was or may have been certified. Its certificates become void.")
    boolean accepted;

    /// Tells of all that the plan drops, and refuses a loss, or one that another report could prevent, that was not
    /// accepted.
    void review(Plan plan) {
        List<String> reporters =
                plan.reports().stream().map(signed -> signed.report().bank()).toList();
        review(plan.dropped(), reporters);
        Doubt.about(plan).ifPresent(doubt -> {
            if (!accepted)
                throw new CommandFailure(doubt.describe() + ": get more reports, or go on with --void-lost-blocks");
            Terminal.note("Going on although " + doubt.describe());
        });
        List<String> absent = plan.banks().roster().banks().stream()
                .map(Bank::name)
                .filter(bank -> !reporters.contains(bank))
                .toList();
        if (!absent.isEmpty())
            Terminal.note("No report from " + String.join(", ", absent)
                    + ": any certificate of theirs above the plan's blocks becomes void");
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

    /// A gateway stores only some of the certificates that it sees. A bank with no ledger to replay on must still
    /// keep those that it has presented itself.
    void requireReached(OwnBank bank, Plan plan) {
        long seen = Withdrawal.reportOf(bank).report().backing().results().stream()
                .map(ResultCertificate::commit)
                .filter(result -> result.epoch() >= plan.order().epoch())
                .mapToLong(Commit::height)
                .reduce(Withdrawal.seenHeight(bank), Math::max);
        if (seen >= plan.last().height() && !accepted) {
            throw new CommandFailure("the gateway of " + bank.name() + " saw height " + seen
                    + " certified, and no report holds that block" + ADVICE);
        }
    }
}
