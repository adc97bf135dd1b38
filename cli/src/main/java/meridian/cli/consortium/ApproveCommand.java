package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.SharedFile;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "approve", description = "Add your bank's signature to a proposal's file. Needs no network.")
public final class ApproveCommand implements Subcommand {
    @Mixin
    BankOption bank = new BankOption();

    @Parameters(paramLabel = "PROPOSAL")
    Path file = Path.of("");

    @Option(
            names = "--ready",
            description =
                    "For a switch of the rules: give your word that all your bank's processes know them, where this folder cannot ask.")
    boolean vouches;

    @Override
    public Integer call() throws IOException, InterruptedException {
        OwnBank own = bank.open();
        own.noteKeyThatWaits();
        if (Motion.isIn(file)) approve(Motion.read(file, own.domain()), own);
        else approve(ProposalFile.read(file, own.domain()), own);
        return 0;
    }

    private void approve(Motion motion, OwnBank own) throws IOException, InterruptedException {
        requireAVote(own);
        Change.SwitchRules rules = motion.rules();
        if (rules != null) Review.check(rules, own.cluster());
        if (!motion.banks().isEmpty())
            Admissions.review(motion.banks(), KnownRoster.of(own.cluster()).roster());
        motion.banks().forEach(admitted -> Terminal.note("  " + new Change.AdmitBank(admitted).describe()));
        motion.agents().forEach(entry -> Terminal.note("  " + entry.describe()));
        Terminal.note(own.name() + " approves, until " + motion.expires() + ": " + motion.describe());
        Motion signed =
                motion.approvedBy(own, rules == null ? Readiness.Statement.NONE : readinessOf(own, rules.version()));
        SharedFile.add(file, real -> {
            Motion now = Motion.read(real, own.domain());
            if (!now.isCopyOf(motion)) throw replaced();
            return now.pooledWith(signed).toJson();
        });
    }

    private Readiness.Statement readinessOf(OwnBank own, int version) throws IOException {
        var statement = Readiness.of(own.cluster(), version, Map.of()).statementOf(own.name(), vouches);
        if (!statement.those(false).isEmpty()) {
            Terminal.note("Down, or not ready for version " + version + ": " + String.join(", ", statement.those(false))
                    + ". The file says so: approve again once they run a build that knows it");
        } else if (own.isOffline() && !vouches) {
            Terminal.note(
                    "No process of " + own.name() + " counts as ready for it. If all are, approve again with --ready");
        }
        return statement;
    }

    private static void requireAVote(OwnBank own) throws IOException {
        if (own.isOffline()) return;
        boolean governs = KnownRoster.current(own.cluster())
                .map(roster -> roster.bankNamed(own.name()))
                .map(Bank::governs)
                .orElse(true);
        if (!governs) throw new CommandFailure(own.name() + " is a participant, and has no vote");
    }

    private CommandFailure replaced() {
        return new CommandFailure(file + " has just been replaced by another proposal, which is not approved");
    }

    private void approve(ProposalFile proposed, OwnBank own) throws IOException, InterruptedException {
        if (!(proposed.proposal().change() instanceof Change.Own)) requireAVote(own);
        Review.requirePresentForm(proposed.proposal());
        Review.check(proposed.proposal().change(), own.cluster());
        Terminal.note(own.name() + " approves, until "
                + Instant.ofEpochMilli(proposed.proposal().expiresMillis()) + ": "
                + proposed.proposal().change().describe());
        Approval approval = own.approve(proposed.proposal());
        SharedFile.add(file, real -> {
            ProposalFile now = ProposalFile.read(real, own.domain());
            if (!now.proposal().equals(proposed.proposal())) throw replaced();
            return now.with(approval).toJson();
        });
    }
}
