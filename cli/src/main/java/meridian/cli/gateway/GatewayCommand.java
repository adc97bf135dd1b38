package meridian.cli.gateway;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.CommandGroup;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.cluster.Startup;
import meridian.client.store.GatewayName;
import meridian.gateway.GatewaySettings;
import meridian.gateway.access.Scope;
import meridian.gateway.access.TokenFile;
import meridian.gateway.iso.SaltFile;
import meridian.gateway.store.BackupByHand;
import meridian.transport.process.DraftFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "gateway",
        description = "Add a spare gateway, let it take over, back it up, limit a token or sign off.")
public final class GatewayCommand extends CommandGroup {
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /// The cluster and the bank, as a picocli `@Mixin`.
    static final class Target {
        @Mixin
        ClusterOption dir = new ClusterOption();

        @Parameters(index = "0", paramLabel = "BANK", description = "Such as B01.")
        String bank = "";

        BankGateways open() throws IOException {
            Cluster cluster = dir.open();
            bank = cluster.ownBank(bank);
            return new BankGateways(cluster, bank);
        }
    }

    @Command(
            name = "add-spare",
            description = "Create and start a second gateway, which takes any call and writes if the first fails.")
    void addSpare(
            @Mixin Target target,
            @Option(names = "--port", paramLabel = "P", required = true, description = "For its HTTP API.") int port)
            throws IOException, InterruptedException {
        Entry spare = target.open().addSpare(port);
        new Startup(target.dir.open()).startListening(List.of(spare));
        Terminal.out().println(spare + " is a spare for " + target.bank + " at " + spare.url());
    }

    @Command(
            name = "takeover",
            description = "Make one of the bank's gateways its writer now, and the one that opens after an outage.")
    void takeOver(
            @Mixin Target target,
            @Parameters(index = "1", paramLabel = "NAME", description = "Such as gateway-31.") String name)
            throws IOException, InterruptedException {
        BankGateways gateways = target.open();
        Entry next = gateways.named(name);
        Entry operated = BankTokens.forScope(gateways.cluster(), next, Scope.OPERATE);
        try (var http = new ClusterHttp(gateways.cluster())) {
            // Nothing changes for a gateway that is down. One that has just started on a busy machine is only slow.
            http.exchange(next, ClusterHttp.request(operated, "/v1/status", Duration.ofSeconds(30)));
            gateways.makeWriter(next);
            Terminal.note("Waiting for " + next + " to index the chain and have its opening certified");
            post(http, operated, "/v1/takeover?timeout_ms=" + PATIENCE.toMillis());
        }
        Terminal.out().println(next + " writes for " + target.bank + " at " + next.url());
    }

    @Command(name = "sign-off", description = "Have all the bank's gateways reject instant offers, for maintenance.")
    void signOff(@Mixin Target target) throws IOException, InterruptedException {
        new Controls(target.open()).sign(true);
    }

    @Command(name = "sign-on", description = "Take offers again.")
    void signOn(@Mixin Target target) throws IOException, InterruptedException {
        new Controls(target.open()).sign(false);
    }

    @Command(
            name = "limit",
            description = "Change a token's limits. Those that are not given stay, and 'none' lifts one.")
    void limit(
            @Mixin Target target,
            @Parameters(index = "1", paramLabel = "TOKEN", description = "Its name, such as payments.") String token,
            @Option(names = "--accounts", paramLabel = "LIST", defaultValue = "", description = "Such as B01-1,B01-2.")
                    String accounts,
            @Option(names = "--max-amount", paramLabel = "AMOUNT", defaultValue = "", description = "Of one payment.")
                    String maxAmount,
            @Option(
                            names = "--max-per-day",
                            paramLabel = "AMOUNT",
                            defaultValue = "",
                            description = "Over all the bank's gateways.")
                    String maxPerDay)
            throws IOException, InterruptedException {
        new Controls(target.open())
                .limit(
                        token,
                        Map.of(
                                TokenFile.ACCOUNTS,
                                accounts,
                                TokenFile.MAX_AMOUNT,
                                maxAmount,
                                TokenFile.MAX_PER_DAY,
                                maxPerDay));
    }

    @Command(name = "limits", description = "Show the bank's limited tokens, and what each has used today.")
    void limits(@Mixin Target target) throws IOException, InterruptedException {
        new Controls(target.open()).showLimits();
    }

    @Command(
            name = "backup",
            description = "Copy the ids and the store of the bank's running gateway, and check the copy.")
    void backUp(
            @Mixin Target target,
            @Parameters(index = "1", paramLabel = "FOLDER", description = "A new or empty one.") Path folder)
            throws IOException, InterruptedException {
        DraftFolder.requireFree(folder);
        BankGateways gateways = target.open();
        try (var http = new ClusterHttp(gateways.cluster())) {
            Entry here = gateways.runningHere(http);
            BackupByHand store = storeOf(gateways, here, target.bank);
            Entry running = BankTokens.forScope(gateways.cluster(), here, Scope.OPERATE);
            Terminal.note("Copying and checking");
            report(folder, store.make(folder, () -> post(http, running, "/v1/snapshot")));
        }
    }

    @Command(name = "check-backup", description = "Read all of a backup, and say what it holds.")
    void checkBackup(@Mixin Target target, @Parameters(index = "1", paramLabel = "FOLDER") Path folder)
            throws IOException {
        BankGateways gateways = target.open();
        report(folder, storeOf(gateways, gateways.anyLocal(), target.bank).check(folder));
    }

    @Command(
            name = "restore",
            description = "Give a stopped gateway a backup's ids and store. It fetches the rest when it starts.")
    void restore(
            @Mixin Target target,
            @Parameters(index = "1", paramLabel = "FOLDER") Path folder,
            @Option(
                            names = "--into",
                            paramLabel = "NAME",
                            defaultValue = "",
                            description = "A spare, if not the writer.")
                    String name)
            throws IOException {
        BankGateways gateways = target.open();
        Entry gateway = gateways.requireLocal(name.isEmpty() ? gateways.writer() : gateways.named(name));
        BackupByHand store = storeOf(gateways, gateway, target.bank);
        report(store.data(), store.restore(folder));
    }

    private static BackupByHand storeOf(BankGateways gateways, Entry gateway, String bank) throws IOException {
        GatewaySettings settings = GatewaySettings.read(gateways.cluster().settingsOf(gateway));
        GatewaySettings.HostedBank hosted = settings.banks().stream()
                .filter(each -> each.bank().equals(bank))
                .findFirst()
                .orElseThrow(() -> new CommandFailure(gateway + " does not serve " + bank));
        return new BackupByHand(
                gateways.ledger(),
                gateways.index(),
                () -> SaltFile.open(bank, hosted.paymentKey()),
                settings.data().resolve(bank),
                GatewayName.of(settings.name(), settings.data().resolve(bank), hosted.spare()));
    }

    private static byte[] post(ClusterHttp http, Entry gateway, String path) throws InterruptedException {
        return http.exchange(
                gateway,
                ClusterHttp.request(gateway, path, PATIENCE.plusSeconds(10)).POST(BodyPublishers.noBody()));
    }

    private static void report(Path folder, BackupByHand.Contents backup) {
        Terminal.out()
                .println(folder + " holds " + backup.ids().ids() + " ids, through height "
                        + backup.ids().marker().height());
        Terminal.note("The backup has " + (backup.hasTables() ? "the store's tables" : "no tables") + ", and "
                + (backup.hasMessages() ? "the waiting messages and the mark" : "no waiting message or mark"));
        if (!backup.isListed())
            Terminal.note("It is of an earlier release and has no list of its parts, so a missing one would not show");
    }
}
