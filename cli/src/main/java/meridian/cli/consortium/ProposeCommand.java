package meridian.cli.consortium;

import static java.util.Objects.requireNonNullElse;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.PublicFiles;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.layout.BankFolder;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.ClosingTime;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "propose", description = "Write a proposal for the banks to approve.")
public final class ProposeCommand extends CommandGroup {
    @Command(description = "Admit new banks. One that describes no node joins as a participant.")
    void admit(
            @Mixin Draft draft,
            @Parameters(
                            paramLabel = "DESCRIPTION",
                            arity = "1..*",
                            description = "A bank's NAME.bank.json, or a folder of them.")
                    List<Path> descriptions)
            throws IOException, InterruptedException {
        if (descriptions.size() == 1 && !Files.isDirectory(descriptions.getFirst())) {
            draft.write(Change.AdmitBank::new, descriptions.getFirst());
            return;
        }
        Cluster cluster = draft.dir.open();
        List<SignedDescription> all = Admissions.read(descriptions);
        Roster roster = KnownRoster.of(cluster).roster();
        var banks = all.stream()
                .filter(signed -> !Admissions.isAdmitted(signed.bank(), roster))
                .toList();
        if (banks.size() < all.size())
            Terminal.note((all.size() - banks.size()) + " of these banks have been admitted already, and are left out");
        if (banks.isEmpty()) return;
        Admissions.review(banks.stream().map(SignedDescription::bank).toList(), roster);
        draft.write(List.of(Motion.admitting(cluster.genesis().hash(), banks, draft.expiresMillis())));
    }

    @Command(
            name = "class",
            description = "Give a participant a vote, or take it from a governor that has no node left.")
    void setClass(
            @Mixin Draft draft,
            @Parameters(paramLabel = "BANK") String bank,
            @Parameters(paramLabel = "governor|participant") String name)
            throws IOException, InterruptedException {
        if (!name.equals("governor") && !name.equals("participant"))
            throw new CommandFailure("a bank is a governor or a participant");
        draft.write(new Change.SetClass(bank, name.equals("governor")));
    }

    @Command(description = "Change one bank's quotas, and nobody else's. 'meridian roster banks' lists them.")
    void quotas(
            @Mixin Draft draft,
            @Option(
                            names = "--accounts",
                            paramLabel = "N",
                            description = "That it may ever open, counting those that it has opened.")
                    @Nullable
                    Long accounts,
            @Option(names = "--holds", paramLabel = "N", description = "That it may have open at once.") @Nullable
                    Long holds,
            @Option(
                            names = "--bytes-per-day",
                            paramLabel = "N",
                            description = "Of its batches. With 0 it follows bank_bytes_per_day.")
                    @Nullable
                    Long bytes,
            @Option(
                            names = "--credits",
                            paramLabel = "N",
                            description = "That it may pay by message in ten seconds. It needs version 5 of the rules.")
                    @Nullable
                    Long credits,
            @Parameters(paramLabel = "BANK") String name)
            throws IOException, InterruptedException {
        if (accounts == null && holds == null && bytes == null && credits == null)
            throw new CommandFailure("give --accounts, --holds, --bytes-per-day or --credits");
        Roster roster = KnownRoster.requireSeen(draft.dir.open());
        Bank bank = roster.requireBank(name);
        Quotas present = roster.quotasOf(bank.index());
        var quotas = new Quotas(
                requireNonNullElse(accounts, present.accounts()),
                requireNonNullElse(holds, present.holds()),
                requireNonNullElse(bytes, present.bytesPerDay()),
                requireNonNullElse(credits, present.credits()));
        if (quotas.accounts() > present.accounts() || quotas.holds() > present.holds())
            roster.with(bank.with(bank.charter().with(quotas))).requireQuotasToFit();
        draft.write(new Change.SetQuotas(name, quotas));
    }

    @Command(description = "Readmit a convicted bank, or one that lost its keys, with all keys and nodes new.")
    void readmit(@Mixin Draft draft, @Parameters(paramLabel = "DESCRIPTION") Path description)
            throws IOException, InterruptedException {
        draft.write(Change.ReadmitBank::new, description);
    }

    @Command(description = "Stop a bank from paying, approving and holding a seat.")
    void suspend(@Mixin Draft draft, @Parameters(paramLabel = "BANK") String bank)
            throws IOException, InterruptedException {
        draft.write(new Change.SuspendBank(bank, true));
    }

    @Command(description = "End a bank's suspension, or restore its allowance of epochs.")
    void reinstate(@Mixin Draft draft, @Parameters(paramLabel = "BANK") String bank)
            throws IOException, InterruptedException {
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
            throws IOException, InterruptedException {
        OwnBank own = OwnBank.in(draft.dir.open(), bank);
        draft.requireNewFile();
        draft.write(new Change.AddNode(own.name(), BankFolder.addNode(own.cluster(), own.name(), node)));
    }

    @Command(name = "remove-node", description = "Remove a standby or watcher.")
    void removeNode(@Mixin Draft draft, @Parameters(paramLabel = "NODE") String node)
            throws IOException, InterruptedException {
        draft.write(new Change.RemoveNode(node));
    }

    @Command(name = "revoke-key", description = "Revoke a key of a bank that cannot do so itself, being suspended.")
    void revokeKey(
            @Mixin Draft draft,
            @Parameters(paramLabel = "BANK") String bank,
            @Parameters(paramLabel = "PUBLIC_KEY") String key)
            throws IOException, InterruptedException {
        Names.checkBank(bank);
        draft.write(new Change.RevokeKey(bank, PublicKey.fromHex(key)));
    }

    @Command(description = "Record where a node runs, so that swaps can spread the seats.")
    void locate(
            @Mixin Draft draft,
            @Parameters(paramLabel = "NODE") String node,
            @Parameters(paramLabel = "SITE[/MACHINE]") String location)
            throws IOException, InterruptedException {
        draft.write(new Change.LocateNode(node, Location.parse(location)));
    }

    @Command(
            description = "Grow or shrink the committee, once enough nodes are ready. Its present size calls that off.")
    void seats(
            @Mixin Draft draft,
            @Parameters(paramLabel = "COUNT", description = "4, 7, 10, 13 and so on, up to 61.") int seats)
            throws IOException, InterruptedException {
        draft.write(new Change.Resize(seats));
    }

    @Command(name = "day-close", description = "Have each business day close by itself, and give it a date.")
    void dayClose(
            @Mixin Draft draft,
            @Parameters(
                            index = "0",
                            paramLabel = "TIME",
                            description = "Such as 18:00 or 24:00, or 'off' to go back to votes.")
                    String time,
            @Parameters(index = "1", arity = "0..1", paramLabel = "ZONE", description = "Such as Europe/Berlin or UTC.")
                    @Nullable
                    String zone)
            throws IOException, InterruptedException {
        draft.write(new Change.ScheduleDays(time.equals("off") && zone == null ? null : closingAt(time, zone)));
    }

    private static ClosingTime closingAt(String time, @Nullable String zone) {
        if (zone == null || !time.matches("([01][0-9]|2[0-3]):[0-5][0-9]|24:00"))
            throw new CommandFailure("give a time and a zone, such as 18:00 Europe/Berlin, or 'off' alone");
        try {
            Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
            return ClosingTime.of(LocalTime.parse(time.replace("24:00", "00:00")), ZoneId.of(zone), now);
        } catch (DateTimeException _) {
            throw new CommandFailure(zone + " is no time zone; give one such as Europe/Berlin or UTC");
        }
    }

    @Command(description = "Change a parameter. 'meridian roster parameters' lists them.")
    void set(
            @Mixin Draft draft,
            @Parameters(paramLabel = "PARAMETER") String name,
            @Parameters(paramLabel = "VALUE") long value)
            throws IOException, InterruptedException {
        draft.write(new Change.SetParameter(Parameter.named(name), value));
    }

    @Command(
            description =
                    "Switch to a version of the rules, or call a switch off by naming the present one. A node that does not know the version stops at the switch.")
    void rules(
            @Mixin Draft draft,
            @Option(
                            names = "--in",
                            paramLabel = "DELAY",
                            description =
                                    "How long after 'enact', at the pace of blocks then, such as 30s, 10m or 2h (default: 10s).")
                    @Nullable
                    String in,
            @Parameters(paramLabel = "VERSION") int version,
            @Parameters(paramLabel = "HEIGHT", arity = "0..1", description = "An exact height, in place of the delay.")
                    @Nullable
                    Long height)
            throws IOException, InterruptedException {
        if (height != null && in != null) throw new CommandFailure("give a height or --in, not both");
        Cluster cluster = draft.dir.open();
        Duration delay = height != null ? null : Ladder.parseDelay(requireNonNullElse(in, "10s"));
        var changes = height != null
                ? List.of(new Change.SwitchRules(version, height))
                : Ladder.rungs(version, OwnNodes.rosterOf(cluster).height(), draft.life());
        if (height != null && !Review.needsMotion(changes.getFirst())) {
            draft.write(changes.getFirst());
            return;
        }
        Review.check(changes.getFirst(), cluster);
        var motions = new ArrayList<>(List.of(draft.motion(changes, delay)));
        if (draft.enacts && NewForms.holdUnder(version))
            motions.addAll(agentsIn(Registration.directoryOf(cluster), null, draft));
        draft.write(motions);
    }

    @Command(
            description =
                    "Enter a directory's bic and member rows in the ledger's register, which says which bank pays for each debtor's agent.")
    void agents(
            @Mixin Draft draft,
            @Option(
                            names = "--from",
                            paramLabel = "DATE",
                            description =
                                    "The first settlement date of agents that move or leave. The ledger wants two days' notice (default: two days after the proposal expires).")
                    @Nullable
                    LocalDate from,
            @Parameters(paramLabel = "FILE", arity = "0..1", description = "Default: directory.csv in D.") @Nullable
                    Path file)
            throws IOException, InterruptedException {
        Path directory = file != null ? file : Registration.directoryOf(draft.dir.open());
        if (!Files.isRegularFile(directory)) throw new CommandFailure("there is no file " + directory);
        List<Motion> motions = agentsIn(directory, from, draft);
        if (motions.isEmpty())
            Terminal.note("The register already has every agent of " + directory + ", so there is nothing to propose");
        else draft.write(motions);
    }

    /// None if the register has them all.
    private static List<Motion> agentsIn(Path directory, @Nullable LocalDate from, Draft draft) throws IOException {
        Cluster cluster = draft.dir.open();
        LocalDate soonest = AgentRegister.firstDayWithNotice(Expiry.after(Duration.ZERO, Proposal.MAX_LIFE, cluster));
        if (from != null && from.isBefore(soonest)) throw new CommandFailure("--from cannot be before " + soonest);
        long expiresMillis = draft.expiresMillis();
        LocalDate moveDay = requireNonNullElse(from, AgentRegister.firstDayWithNotice(expiresMillis));
        var parts = Registration.partsFor(directory, OwnNodes.stateOf(cluster), moveDay);
        if (parts.isEmpty()) return List.of();
        Motion motion = Motion.of(cluster.genesis().hash(), parts, null, expiresMillis);
        long moving = motion.agents().stream()
                .filter(entry -> entry.firstDay().equals(moveDay))
                .count();
        if (moving > 0) {
            Terminal.note(moving + " of the agents already have a bank, and change for settlement dates from " + moveDay
                    + ". That must be enacted by " + moveDay.minusDays(AgentRegister.NOTICE_DAYS) + ", in UTC");
        }
        return List.of(motion);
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

        @Option(
                names = "--enact",
                description = "In a sandbox: approve it with every bank's key and enact it, with no file.")
        boolean enacts;

        Duration life() {
            if (days < 1 || days >= Proposal.MAX_LIFE.toDays()) throw new CommandFailure("--days is from 1 to 29");
            return enacts ? Registration.BRIEF_LIFE : Duration.ofDays(days);
        }

        long expiresMillis() throws IOException {
            return Expiry.after(life(), Proposal.MAX_LIFE, dir.open());
        }

        void requireNewFile() throws IOException {
            var _ = life();
            if (enacts) Sandboxed.enoughBanks(dir.open());
            else ProposalFile.requireNew(out);
        }

        Motion motion(List<? extends Change> changes, @Nullable Duration delay) throws IOException {
            return Motion.of(dir.open().genesis().hash(), changes, delay, expiresMillis());
        }

        /// @param motions only one, unless they are to be enacted
        void write(List<Motion> motions) throws IOException, InterruptedException {
            requireNewFile();
            motions.forEach(motion -> Terminal.note("Proposing to " + motion.describe()));
            if (enacts) Sandboxed.enact(dir.open(), motions);
            else PublicFiles.publish(out, motions.getFirst().toJson());
        }

        void write(Function<BankDescription, Change> change, Path description)
                throws IOException, InterruptedException {
            SignedDescription signed = PublicFiles.read(description, SignedDescription::fromJson);
            write(change.apply(signed.verified(Ed25519.SCHEME)), signed.signature());
        }

        void write(Change change) throws IOException, InterruptedException {
            write(change, null);
        }

        private void write(Change change, @Nullable Signature descriptionSignature)
                throws IOException, InterruptedException {
            requireNewFile();
            Review.check(change, dir.open());
            var file = new ProposalFile(
                    dir.open().genesis().hash(),
                    ProposalFile.propose(change, expiresMillis()),
                    descriptionSignature,
                    List.of());
            Terminal.note("Proposing to " + change.describe());
            if (enacts) Sandboxed.enact(dir.open(), file.proposal());
            else PublicFiles.publish(out, file.toJson());
        }
    }
}
