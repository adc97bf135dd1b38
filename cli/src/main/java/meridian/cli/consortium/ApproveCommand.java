package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import meridian.cli.CommandFailure;
import meridian.cli.SharedFile;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.protocol.roster.Approval;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "approve", description = "Add your bank's signature to a proposal's file. Needs no network.")
public final class ApproveCommand implements Subcommand {
    @Mixin
    BankOption bank = new BankOption();

    @Parameters(paramLabel = "PROPOSAL")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException, InterruptedException {
        OwnBank own = bank.open();
        ProposalFile proposed = ProposalFile.read(file, own.domain());
        own.noteKeyThatWaits();
        Review.requirePresentForm(proposed.proposal());
        Review.check(proposed.proposal().change(), own.cluster());
        Terminal.note(own.name() + " approves, until "
                + Instant.ofEpochMilli(proposed.proposal().expiresMillis()) + ": "
                + proposed.proposal().change().describe());
        Approval approval = own.approve(proposed.proposal());
        SharedFile.add(file, real -> {
            ProposalFile now = ProposalFile.read(real, own.domain());
            if (!now.proposal().equals(proposed.proposal()))
                throw new CommandFailure(file + " has just been replaced by another proposal, which is not approved");
            return now.with(approval).toJson();
        });
        return 0;
    }
}
