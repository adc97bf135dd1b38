package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// How a bank's own act reaches the ledger, as a picocli `@Mixin`: through its own nodes, or in a file that any bank
/// enacts.
final class Carriage {
    /// The ledger takes at most a day, by its own time, which a machine without a network cannot ask for.
    private static final Duration LIFE_IN_A_FILE = Duration.ofHours(23);

    @Option(
            names = "--out",
            paramLabel = "FILE",
            description = "Only sign the act, into a file that any bank can 'enact' within 23 hours. Needs no node.")
    @Nullable
    Path out;

    boolean isByFile() {
        return out != null;
    }

    /// Call it before a new key is made.
    void requireNewFile() {
        if (out != null) ProposalFile.requireNew(out);
    }

    /// Enacts the change, or writes it to the file.
    void carry(OwnBank own, Change.Own change) throws IOException, InterruptedException {
        if (out == null) {
            own.enact(change);
            return;
        }
        requireNewFile();
        Act.Governance act = own.signed(change, LIFE_IN_A_FILE);
        PublicFiles.publish(
                out, new ProposalFile(own.domain().ledger(), act.proposal(), null, act.approvals()).toJson());
        Terminal.note(own.name() + " has signed: " + change.describe() + ". It takes effect once any bank runs"
                + " 'meridian enact " + out + "', which must be before "
                + Instant.ofEpochMilli(act.proposal().expiresMillis()));
    }

    /// The `--enacted` option, of the acts that also change the bank's files.
    static final class Sequel {
        @Option(
                names = "--enacted",
                description = "Finish the job here, once the file from --out has been enacted. It signs nothing.")
        boolean isEnacted;

        boolean isAskedFor(Carriage carriage) {
            if (isEnacted && carriage.isByFile())
                throw new CommandFailure("give --out before the act is enacted, and --enacted after it");
            return isEnacted;
        }

        /// Takes the operator's word only where no process here is up to date. Returns the roster if one is.
        static Optional<Roster> require(OwnBank own, Predicate<Roster> showsTheAct) throws IOException {
            Optional<Roster> roster = KnownRoster.current(own.cluster());
            if (roster.isPresent() && !showsTheAct.test(roster.get()))
                throw new CommandFailure(
                        "the ledger does not show that act, so nothing was changed; enact its file first");
            return roster;
        }

        static void announce(String where) {
            Terminal.note("After that, run this command " + where + " with --enacted in place of --out");
        }
    }
}
