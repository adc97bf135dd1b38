package meridian.gateway.api;

import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import meridian.client.Answers;
import meridian.client.Basis;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.client.host.HostedGateway;
import meridian.gateway.exchange.Exchange;
import meridian.gateway.exchange.ExchangeHost;
import meridian.gateway.iso.ByBank;
import meridian.gateway.iso.DirectoryFile;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Translator;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.store.InboxProgress;
import meridian.protocol.operation.AccountId;
import meridian.protocol.stage.Stage;
import meridian.server.metrics.Metrics;
import org.jspecify.annotations.Nullable;

/// One bank that this process serves, with its metrics.
public final class Tenant {
    static final int MAX_REPORTS = 4;
    private static final int MAX_HOLD_SEARCHES = 32;

    private final String name;
    private final HostedGateway hosted;
    private final DiskWatch disk;
    private final Path paymentKeyFile;
    private final Path gatewayKeyFile;
    private final AtomicLongArray outcomes = new AtomicLongArray(Status.values().length);
    private final AtomicLongArray certificates = new AtomicLongArray(Basis.values().length);
    private final Timer writes;
    private final DirectoryFile directory;
    private final IsoSettings iso;
    private final ExchangeHost exchange;
    private final OpenBodies openBodies = new OpenBodies();
    private final Semaphore reports = new Semaphore(MAX_REPORTS);
    private final Semaphore holdSearches = new Semaphore(MAX_HOLD_SEARCHES);

    public Tenant(
            String name,
            HostedGateway hosted,
            Path paymentKeyFile,
            Path gatewayKeyFile,
            DirectoryFile directory,
            IsoSettings iso,
            SaltKeys saltKeys,
            Metrics metrics) {
        this.directory = directory;
        this.iso = iso;
        this.name = name;
        this.hosted = hosted;
        disk = new DiskWatch(hosted.dataFolder());
        this.paymentKeyFile = paymentKeyFile;
        this.gatewayKeyFile = gatewayKeyFile;
        Tags bank = Tags.of("bank", name);
        this.writes = metrics.latency("gateway.write", "From an HTTP write to its answer", bank);
        metrics.stages("gateway.stage", Stage.AT_GATEWAY, bank, hosted.gateway()::stages);
        metrics.watch(hosted.network(), bank);
        metrics.watchKey(hosted.gateway().post()::signer, bank.and("key", "payment"));
        for (Status status : Status.values()) {
            Tags tags = bank.and("status", status.label());
            metrics.counter("gateway.outcomes", "Answers to HTTP writes", tags, () -> outcomes.get(status.ordinal()));
        }
        for (Basis basis : List.of(Basis.VOTED, Basis.LOCKED, Basis.COMMIT)) {
            metrics.counter(
                    "gateway.certified",
                    "Certified answers to HTTP writes, by what they rest on",
                    bank.and("certificate", basis.label()),
                    () -> certificates.get(basis.ordinal()));
        }
        for (GatewayState state : GatewayState.values()) {
            Tags tags = bank.and("state", state.label());
            gauge(metrics, "state", "1 for the state that it is in", tags, now -> now.state() == state ? 1 : 0);
        }
        gauge(metrics, "can.pay", "1 while the bank can pay here", bank, now -> now.canPay() ? 1 : 0);
        gauge(metrics, "quorum", "1 while certificates arrive", bank, now -> now.quorum() ? 1 : 0);
        gauge(metrics, "height", "The highest certified height seen", bank, GatewayStatus::height);
        gauge(metrics, "early.certificates", "Still waiting for their COMMITs", bank, GatewayStatus::earlyCertificates);
        gauge(metrics, "waiting.operations", "Accepted and not yet signed", bank, GatewayStatus::waitingOperations);
        gauge(metrics, "inflight.batches", "Signed and not yet certified", bank, GatewayStatus::batchesInFlight);
        gauge(
                metrics,
                "unindexed.batches",
                "Of the bank's chain",
                bank,
                now -> now.chainBatches() - now.indexedBatches());
        metrics.gauge(
                "gateway.backup.age.seconds",
                "Since the newest whole backup was taken",
                bank,
                () -> hosted.backupStatus().age().toSeconds());
        metrics.gauge(
                "gateway.backup.pending.bytes",
                "That the backup under way has yet to store",
                bank,
                () -> hosted.backupStatus().pendingBytes());
        exchange = new ExchangeHost(hosted, paymentKeyFile, saltKeys, iso.stampZone(), this::translatorByBank);
        String runOut = "Messages that nobody acknowledged in seven days";
        metrics.counter("gateway.messages.run.out", runOut, bank.and("way", "sent"), exchange::sentRunOut);
        metrics.counter("gateway.messages.run.out", runOut, bank.and("way", "received"), exchange::receivedRunOut);
        metrics.gauge(
                "gateway.inbox.behind",
                "1 while a bank that uses messages can be shown no offer here",
                bank,
                () -> exchange.progress().isBehind() ? 1 : 0);
        hosted.closeFirst(exchange::close);
        exchange.resume();
    }

    private void gauge(Metrics metrics, String metric, String help, Tags tags, ToDoubleFunction<GatewayStatus> value) {
        metrics.gauge(
                "gateway." + metric,
                help,
                tags,
                () -> value.applyAsDouble(gateway().status()));
    }

    public Gateway gateway() {
        return hosted.gateway();
    }

    public String name() {
        return name;
    }

    HostedGateway hosted() {
        return hosted;
    }

    DiskWatch disk() {
        return disk;
    }

    DirectoryFile directory() {
        return directory;
    }

    OpenBodies openBodies() {
        return openBodies;
    }

    InboxProgress inboxProgress() {
        return exchange.progress();
    }

    Exchange exchange() {
        return exchange.exchange();
    }

    BankPayer payerOfUnasked() {
        return exchange.payerOfUnasked();
    }

    /// By the present directory and register, for what is paid unasked.
    Translator translator() {
        return translator(null);
    }

    private Translator translator(@Nullable ByBank byBank) {
        Payers payers = BankPayer.payersAt(gateway());
        return new Translator(
                directory.under(payers.roster()), payers, iso.instantLimit(), System.currentTimeMillis(), byBank);
    }

    /// The same for a message between banks.
    Translator translatorByBank() {
        int bank = gateway().bank();
        Long number = iso.defaultAccounts().get(name);
        return translator(new ByBank(bank, number == null ? null : new AccountId(bank, number), iso.stampZone()));
    }

    /// Bounds the statements and net positions under way, each of which holds a thread, memory and a file.
    Semaphore reports() {
        return reports;
    }

    /// Bounds the lookups of holds under way, each of which holds a thread.
    Semaphore holdSearches() {
        return holdSearches;
    }

    Path gatewayKeyFile() {
        return gatewayKeyFile;
    }

    Path paymentKeyFile() {
        return paymentKeyFile;
    }

    void countAnswers(Answers answers, long startNanos) {
        countAnswers(answers.size(), answers::status, answers::basis, startNanos);
    }

    void countAnswers(int count, IntFunction<Status> statuses, IntFunction<Basis> bases, long startNanos) {
        writes.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        for (int i = 0; i < count; i++) {
            outcomes.incrementAndGet(statuses.apply(i).ordinal());
            certificates.incrementAndGet(bases.apply(i).ordinal());
        }
    }

    void countInvalid(int count) {
        if (count > 0) outcomes.addAndGet(Status.INVALID.ordinal(), count);
    }
}
