package meridian.cli.restart;

import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.consortium.OwnBank;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Plan;
import picocli.CommandLine.Option;

/// Whether a bank agrees to a plan that voids certificates, as a picocli `@Mixin`.
final class Losses {
    private static final String ADVICE = ": find a member that has it, or go on with --void-lost-blocks";

    @Option(
            names = "--void-lost-blocks",
            description = "Go on although no report has a block that was certified. Its certificates become void.")
    boolean accepted;

    /// Tells of all that the plan drops, and refuses a certain loss that was not accepted.
    void review(Plan plan) {
        for (Dropped dropped : plan.dropped()) {
            String banks = String.join(", ", dropped.banks());
            if (dropped.reason() == Dropped.Reason.DISPUTED) {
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

    /// A gateway stores only some of the certificates that it sees.
    void requireReached(OwnBank bank, Plan plan) {
        long seen = Withdrawal.seenHeight(bank);
        if (seen >= plan.last().height() && !accepted) {
            throw new CommandFailure("the gateway of " + bank.name() + " saw height " + seen
                    + " certified, and no report holds that block" + ADVICE);
        }
    }
}
