package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.PublicFiles;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.layout.BankFolder;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Parameter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "propose", description = "Write a proposal for the banks to approve.")
public final class ProposeCommand extends CommandGroup {
    @Command(description = "Admit a new bank.")
    void admit(@Mixin Draft draft, @Parameters(paramLabel = "DESCRIPTION") Path description) throws IOException {
        draft.write(Change.AdmitBank::new, description);
    }

    @Command(description = "Readmit a convicted bank, or one that lost its keys, with all keys and nodes new.")
    void readmit(@Mixin Draft draft, @Parameters(paramLabel = "DESCRIPTION") Path description) throws IOException {
        draft.write(Change.ReadmitBank::new, description);
    }

    @Command(description = "Stop a bank from paying, approving and holding a seat.")
    void suspend(@Mixin Draft draft, @Parameters(paramLabel = "BANK") String bank) throws IOException {
        draft.write(new Change.SuspendBank(bank, true));
    }

    @Command(description = "End a bank's suspension, or restore its allowance of epochs.")
    void reinstate(@Mixin Draft draft, @Parameters(paramLabel = "BANK") String bank) throws IOException {
        draft.write(new Change.SuspendBank(bank, false));
    }

    @Command(
            name = "add-node",
            description = "Make the keys and folder of a new standby or watcher of your bank, and propose it.")
    void addNode(
            @Mixin Draft draft,
            @Option(
                            names = "--bank",
                            paramLabel = "BANK",
                            description = "Needed only where the folder holds several banks.")
                    @Nullable
                    String bank,
            @Parameters(
                            paramLabel = "NAME=HOST:PORT[@SITE]",
                            description = "The name begins with standby- or watcher-.")
                    String node)
            throws IOException {
        OwnBank own = OwnBank.in(draft.dir.open(), bank);
        draft.requireNewFile();
        draft.write(new Change.AddNode(own.name(), BankFolder.addNode(own.cluster(), own.name(), node)));
    }

    @Command(name = "remove-node", description = "Remove a standby or watcher.")
    void removeNode(@Mixin Draft draft, @Parameters(paramLabel = "NODE") String node) throws IOException {
        draft.write(new Change.RemoveNode(node));
    }

    @Command(name = "revoke-key", description = "Revoke a key of a bank that cannot do so itself, being suspended.")
    void revokeKey(
            @Mixin Draft draft,
            @Parameters(paramLabel = "BANK") String bank,
            @Parameters(paramLabel = "PUBLIC_KEY") String key)
            throws IOException {
        Names.checkBank(bank);
        draft.write(new Change.RevokeKey(bank, PublicKey.fromHex(key)));
    }

    @Command(description = "Record where a node runs, so that swaps can spread the seats.")
    void locate(
            @Mixin Draft draft,
            @Parameters(paramLabel = "NODE") String node,
            @Parameters(paramLabel = "SITE[/MACHINE]") String location)
            throws IOException {
        draft.write(new Change.LocateNode(node, Location.parse(location)));
    }

    @Command(description = "Change a parameter. 'meridian roster parameters' lists them.")
    void set(
            @Mixin Draft draft,
            @Parameters(paramLabel = "PARAMETER") String name,
            @Parameters(paramLabel = "VALUE") long value)
            throws IOException {
        draft.write(new Change.SetParameter(Parameter.named(name), value));
    }

    @Command(description = "Switch the execution rules at a height. A node that does not know the version stops there.")
    void rules(
            @Mixin Draft draft,
            @Parameters(paramLabel = "VERSION") int version,
            @Parameters(paramLabel = "HEIGHT") long height)
            throws IOException {
        draft.write(new Change.SwitchRules(version, height));
    }

    /// The options that every proposal takes.
    static final class Draft {
        @Mixin
        ClusterOption dir = new ClusterOption();

        @Option(names = "--out", paramLabel = "FILE", description = "Default: ${DEFAULT-VALUE}.")
        Path out = Path.of("proposal.json");

        @Option(
                names = "--days",
                paramLabel = "N",
                description = "How long it stays open, at most 29 (default: ${DEFAULT-VALUE}).")
        int days = 7;

        void requireNewFile() {
            if (days < 1 || days >= Proposal.MAX_LIFE.toDays()) throw new CommandFailure("--days is from 1 to 29");
            ProposalFile.requireNew(out);
        }

        void write(Function<BankDescription, Change> change, Path description) throws IOException {
            SignedDescription signed = PublicFiles.read(description, SignedDescription::fromJson);
            write(change.apply(signed.verified(Ed25519.SCHEME)), signed.signature());
        }

        void write(Change change) throws IOException {
            write(change, null);
        }

        private void write(Change change, @Nullable Signature descriptionSignature) throws IOException {
            requireNewFile();
            Review.check(change, dir.open());
            var file = new ProposalFile(
                    dir.open().genesis().hash(),
                    ProposalFile.propose(change, Expiry.after(Duration.ofDays(days), Proposal.MAX_LIFE, dir.open())),
                    descriptionSignature,
                    List.of());
            Terminal.note("Proposing to " + change.describe());
            PublicFiles.publish(out, file.toJson());
        }
    }
}
