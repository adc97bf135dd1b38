package meridian.gateway.api;

import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import meridian.client.Answer;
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
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.limit.Spenders;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.presence.Presence;
import meridian.gateway.presence.SignOffs;
import meridian.gateway.queue.PaymentQueue;
import meridian.gateway.queue.QueuePage;
import meridian.gateway.record.PaymentRecord;
import meridian.gateway.store.InboxProgress;
import meridian.gateway.tally.MessageTally;
import meridian.gateway.tally.TallyMetrics;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import meridian.protocol.stage.Stage;
import meridian.server.metrics.Metrics;
import meridian.transport.loop.ThreadLoop;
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
    private final LongAdder held = new LongAdder();
    private final Timer writes;
    private final DirectoryFile directory;
    private final IsoSettings iso;
    private final ExchangeHost exchange;
    private final Spenders spenders;
    private final MessageTally tally;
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
            Metrics metrics,
            int banksOfProcess) {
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
        metrics.counter("gateway.outcomes", "Answers to HTTP writes", bank.and("status", "held"), held::sum);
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
        metrics.gauge(
                "gateway.backup.shares.disk",
                "1 while the loss of the bank's disk may take its backups too",
                bank,
                new SharedDiskGauge(hosted.backupSettings(), hosted.dataFolder())::read);
        tally = TallyMetrics.newTally(metrics, bank, banksOfProcess, hosted.gateway()::roster);
        spenders = new Spenders(hosted.gateway(), saltKeys, () -> LimitsThread.OF_PROCESS, new SecureRandom());
        exchange = new ExchangeHost(hosted, paymentKeyFile, saltKeys, iso, tally, spenders, this::translatorByBank);
        metrics.gauge(
                "gateway.signed.off",
                "1 while the bank has signed off for maintenance",
                bank,
                () -> presence() == Presence.SIGNED_OFF ? 1 : 0);
        String runOut = "Messages that nobody acknowledged in seven days";
        metrics.counter("gateway.messages.run.out", runOut, bank.and("way", "sent"), exchange::sentRunOut);
        metrics.counter("gateway.messages.run.out", runOut, bank.and("way", "received"), exchange::receivedRunOut);
        metrics.counter(
                "gateway.second.credits",
                "Accepted payments that another bank has paid too",
                bank,
                exchange::secondCredits);
        metrics.gauge(
                "gateway.inbox.behind",
                "1 while a bank that uses messages can be shown no offer here",
                bank,
                () -> exchange.progress().isBehind() ? 1 : 0);
        metrics.gauge(
                "gateway.queue.depth",
                "Payments that wait",
                bank,
                () -> exchange.queueSize().depth());
        metrics.gauge(
                "gateway.queue.oldest.seconds",
                "For how long a payment has been due and unpaid",
                bank,
                () -> exchange.queueSize().oldestMs() / 1000.0);
        metrics.gauge(
                "gateway.queue.held",
                "1 while payments wait for their release after a restart ceremony",
                bank,
                () -> exchange.queueSize().isHeld() ? 1 : 0);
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

    /// It starts when the process first sees a limited token.
    private static final class LimitsThread {
        static final Loop OF_PROCESS = new ThreadLoop("limits");

        private LimitsThread() {}
    }

    public Spenders spenders() {
        return spenders;
    }

    MessageTally tally() {
        return tally;
    }

    @Nullable
    Long defaultAccount() {
        return iso.defaultAccounts().get(name);
    }

    Presence presence() {
        return exchange.signOffs().presence();
    }

    /// From then on it listens, since offers are to be rejected at once.
    SignOffs signOffs() {
        var _ = exchange();
        return exchange.signOffs();
    }

    boolean keepsRecord() {
        return exchange.keepsRecord();
    }

    PaymentRecord record() {
        return exchange.record();
    }

    CompletionStage<Settled> noteUnasked(Gateway view, List<Payment> payments, Settled settled, Executor thread) {
        return exchange.noteUnasked(view, payments, settled, thread);
    }

    CompletionStage<Settled> noteRejections(Gateway view, List<Instruction> sent, Settled settled, Executor thread) {
        return exchange.noteRejections(view, sent, settled, thread);
    }

    CompletableFuture<QueuePage> listQueue(PaymentQueue.Query query) {
        return exchange.listQueue(query);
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
        Long number = defaultAccount();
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
        writes.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        for (int i = 0; i < answers.size(); i++) count(answers.status(i), answers.basis(i));
    }

    /// A message that was read is not invalid, but held until its sender or the time has put something right.
    void countAnswers(List<Settlement> settlements, long startNanos) {
        writes.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
        for (Settlement each : settlements) {
            Answer answer = each.answer();
            if (answer.status() == Status.INVALID) held.increment();
            else count(answer.status(), answer.basis());
        }
    }

    private void count(Status status, Basis basis) {
        outcomes.incrementAndGet(status.ordinal());
        certificates.incrementAndGet(basis.ordinal());
    }

    void countInvalid(int count) {
        if (count > 0) outcomes.addAndGet(Status.INVALID.ordinal(), count);
    }
}
