package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.GatewayState;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.ReceiptLookup;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.core.GatewayListener;
import meridian.client.core.port.Environment;
import meridian.client.core.port.Heap;
import meridian.gateway.iso.FinalAnswers;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.shard.Shards;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.Message;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.witness.WitnessPool;
import meridian.testkit.invariant.Banks;
import meridian.testkit.simulation.machine.MeteredSignatures;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.machine.Tally;
import meridian.testkit.simulation.network.Endpoint;
import org.jspecify.annotations.Nullable;

/// A machine that runs the production gateway core. Whatever it answers through these methods is checked.
public final class SimGateway extends Host {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration CALL_DELAY = Duration.ofMillis(20);

    private static final Answer NO_ANSWER = Answer.uncertified(Status.PENDING, Reasons.STOPPED);

    private final int bank;
    private Roster roster;
    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private @Nullable SimIndex index;
    private @Nullable Gateway core;
    private Map.@Nullable Entry<Gateway, BankPayer> unasked;
    private Network connections = (_, _) -> {};
    private Supplier<Heap.Budgets> budgets = () -> Heap.Budgets.of(Long.MAX_VALUE);
    private SimSpool spool = new SimSpool();
    private SimMinutes minutes = new SimMinutes();
    private PublicKey keyOnDisk;
    private PublicKey keyInUse;
    private boolean spare;
    private int rulesKnown = Genesis.LATEST_RULES;

    private int takeovers;

    /// @param roster what its roster file holds
    SimGateway(World world, String name, int site, int bank, Roster roster, PublicKey paymentKey, boolean spare) {
        super(world, name, site);
        this.bank = bank;
        this.roster = roster;
        this.keyOnDisk = this.keyInUse = paymentKey;
        this.spare = spare;
    }

    /// The running program, for what this class does not offer. Its answers are not checked.
    public Gateway core() {
        return requireNonNull(core, "the gateway has never been started");
    }

    /// A further loop of the running process.
    public Loop loop(String name) {
        return process().loop(name);
    }

    /// What the running process has for transactions that are paid unasked, with the keys of its first call.
    public BankPayer payerOfUnasked(SaltKeys keys) {
        Gateway running = core();
        if (unasked == null || !unasked.getKey().equals(running)) {
            var shards = new Shards(List.of(loop("shard-0"), loop("shard-1")));
            var means = new BankPayer.Means(keys, new FinalAnswers(), null);
            unasked = Map.entry(running, new BankPayer(running, shards, means, new FeedSearch(running)));
        }
        return unasked.getValue();
    }

    /// Whether it takes writes and sees certificates.
    public boolean isServing() {
        return isUp()
                && core().status().state() == GatewayState.WRITING
                && core().status().quorum();
    }

    /// How often it has become the writer: at a start, or by taking over from another.
    public int takeovers() {
        return takeovers;
    }

    /// From its next start it stands for a release that knows no later version of the rules.
    public void knowRulesUpTo(int version) {
        rulesKnown = version;
    }

    /// Kills it and leaves it the index of a release that gave rejections no names.
    public void takeIndexOfAnEarlierRelease() {
        kill();
        requireNonNull(index).dropEndedNames();
    }

    /// Kills it and leaves it an empty disk.
    public void wipe() {
        kill();
        note("loses its index");
        index = null;
        minutes = new SimMinutes();
        spool = new SimSpool();
    }

    public void shareHeap(Heap.Budgets ofProcess) {
        budgets = () -> ofProcess;
    }

    public SimSpool spool() {
        return spool;
    }

    /// Kills it, and spoils every slot of its file of certificates. Its index stays.
    public void loseEarlyCertificates() {
        kill();
        if (index != null) index.loseEarlyCertificates();
    }

    /// Kills it and gives it the disk of a gateway in another run, which must have the same genesis.
    public void takeDiskOf(SimGateway other) {
        kill();
        index = other.index;
        spool = other.spool;
    }

    /// Adds a record to the evidence on its disk, as an earlier release may have.
    public void plantEvidence(byte[] record) {
        requireNonNull(index).keepEvidence(record);
    }

    /// The early certificates on its disk, and the newest COMMIT certificate there.
    public List<ResultCertificate> storedCertificates() {
        return index == null ? List.of() : index.early().read();
    }

    /// The payment key that it signs with, or will at its next start.
    public PublicKey paymentKey() {
        return isUp() ? keyInUse : keyOnDisk;
    }

    /// Replaces the key in its file, and asks a running process to take it up. That may fail, so see [#paymentKey].
    public void usePaymentKey(PublicKey key) {
        keyOnDisk = key;
        if (!isUp()) return;
        process().run(() -> {
            var _ = core().usePaymentKey(world.founding().keyring.signerOf(key), CALL_TIMEOUT)
                    .thenRun(() -> keyInUse = key);
        });
    }

    /// Takes up another gateway key. There is no TLS here, so what is left of that is a new session under the same
    /// program, which hears nothing of the old connections' end.
    public void changeGatewayKey() {
        if (!isUp() || isPaused()) return;
        note("connects with a new key");
        Endpoint next = reconnect();
        connections = next;
        next.listen(core());
    }

    /// Begins a planned stop, and leaves the process running.
    public void handOver() {
        if (!isUp()) return;
        note("hands over");
        process().run(() -> {
            var _ = core().handOver(CALL_TIMEOUT);
        });
    }

    public void hangIndex() {
        note("has its index hang");
        if (index != null) index.hang();
    }

    public void damageIndex() {
        note("has its index damaged");
        world.checker().banks().forgot(bank, name());
        if (index != null) index.damage();
    }

    public CompletableFuture<BalanceProof> balance(AccountId account, long minHeight) {
        return balance(account, minHeight, false);
    }

    /// For `ownFloor`, see [Gateway#withOwnFloor].
    public CompletableFuture<BalanceProof> balance(AccountId account, long minHeight, boolean ownFloor) {
        return read(
                minHeight, ownFloor, gateway -> gateway.balance(account, minHeight, CALL_TIMEOUT), (read, proof) -> {
                    proof.verify(world.founding().genesis, world.founding().scheme);
                    read.found(account, proof.state(), proof.height(), proof.early() != null);
                });
    }

    public CompletableFuture<Lookup> lookup(UUID id, long minHeight) {
        return lookup(id, minHeight, false);
    }

    public CompletableFuture<Lookup> lookup(UUID id, long minHeight, boolean ownFloor) {
        return read(
                minHeight,
                ownFloor,
                gateway -> gateway.lookup(id, minHeight, CALL_TIMEOUT),
                (read, found) -> read.found(id, found));
    }

    public CompletableFuture<ReceiptLookup> receipt(UUID id) {
        return read(0, false, gateway -> gateway.receipt(id, 0, CALL_TIMEOUT), (read, found) -> {
            read.found(id, found.lookup());
            if (found.receipt() == null) return;
            found.receipt().verify(world.founding().genesis, world.founding().scheme);
            read.found(id, found.receipt());
        });
    }

    public CompletableFuture<Feed> feed(long fromHeight) {
        return read(
                0,
                false,
                gateway -> gateway.feed(fromHeight, 0, Feed.PRESENT, 0, CALL_TIMEOUT),
                (read, feed) -> read.found(fromHeight, feed));
    }

    void submit(List<Payment> payments, Await await) {
        List<Operation> operations = payments.stream().map(Payment::operation).toList();
        List<UUID> ids = operations.stream().map(Operation::id).toList();
        List<Consumer<Answer>> checks =
                operations.stream().map(each -> arrived(each, ids, await)).toList();
        payments.forEach(Payment::called);
        var packed = new OperationsBuilder(bank, operations.size());
        operations.forEach(packed::addSealed);
        call(gateway -> gateway.submit(packed.packed(), null, await, CALL_TIMEOUT), answers -> {
            for (int i = 0; i < payments.size(); i++) {
                Answer answer = answers == null ? NO_ANSWER : answers.get(i);
                checks.get(i).accept(answer);
                payments.get(i).answered(answer, world.scheduler().nowNanos());
            }
        });
    }

    public CompletableFuture<Answer> submit(Operation operation, @Nullable Turn turn, Duration timeout) {
        return submit(operation, turn, Await.DEFAULT, timeout);
    }

    public CompletableFuture<Answer> submit(Operation operation, @Nullable Turn turn, Await await, Duration timeout) {
        var answered = new CompletableFuture<Answer>();
        Consumer<Answer> check = arrived(operation, List.of(), await);
        call(gateway -> gateway.submit(Operations.pack(bank, List.of(operation)), turn, await, timeout), answers -> {
            Answer answer = answers == null ? NO_ANSWER : answers.get(0);
            check.accept(answer);
            answered.complete(answer);
        });
        return answered;
    }

    void takeOver() {
        spare = false;
        note("takes over");
        if (isUp()) {
            process().run(() -> {
                var _ = core().takeOver(CALL_TIMEOUT);
            });
        }
    }

    /// Keeps its later lives from taking over when they start.
    void makeSpare() {
        spare = true;
    }

    @Override
    Peer identity() {
        return new Peer.Gateway(bank, machine.dice().nextLong());
    }

    /// Its disk syncs no answer's height before that completes.
    public void holdHeightsUntil(CompletableFuture<Void> end) {
        requireNonNull(index).early().holdHeightsUntil(end);
    }

    @Override
    void launch(SimProcess life, Endpoint network) {
        Founding founding = world.founding();
        index = index == null
                ? new SimIndex(
                        bank,
                        machine.dice().fork(),
                        life.loop("index"),
                        height -> world.checker().banks().indexed(name(), height))
                : index.reopen(life.loop("index"));
        index.early().syncOn(sync -> {
            tally().add(Tally.Deed.SYNCS, 1);
            life.loop("early").post(sync);
        });
        connections = network;
        var scheme = new MeteredSignatures(founding.scheme, machine.processor());
        var environment = new Environment(
                founding.genesis,
                rulesKnown,
                roster,
                List.of(),
                scheme,
                bank,
                world.tuning().client().withSpare(spare),
                life.loop("gateway"),
                life.loop("signer")::post,
                new CurrentConnections(),
                index,
                new Heap(budgets.get()),
                new WitnessPool(life.loop("evidence"), scheme),
                minutes.reopen(),
                machine.dice().fork());
        world.checker().banks().forgot(bank, name());
        world.checker().banks().hasHorizon(bank, environment.settings().idHorizon());
        keyInUse = keyOnDisk;
        core = new Gateway(environment, founding.keyring.signerOf(keyInUse), listenerFor(life));
        core.start();
        network.listen(core);
    }

    @Override
    boolean hasCauseToStop() {
        return false;
    }

    @Override
    void ended(boolean powerLost) {
        if (powerLost && index != null) index.early().losePower();
        List.copyOf(calls).forEach(call -> call.completeExceptionally(new UnavailableException("the gateway died")));
    }

    @Override
    String report() {
        return core().status().toString();
    }

    private Consumer<Answer> arrived(Operation operation, List<UUID> call, Await await) {
        return world.checker().banks().submitted(bank, name(), operation, call, await);
    }

    private GatewayListener listenerFor(SimProcess life) {
        return new GatewayListener() {
            @Override
            public void stateChanged(GatewayState state) {
                note("is " + state);
                if (state == GatewayState.WRITING) takeovers++;
            }

            @Override
            public void rosterChanged(Roster proven) {
                roster = proven;
            }

            @Override
            public void failed(Throwable cause) {
                world.scheduler().at(0, () -> life.stop(cause.toString()));
            }
        };
    }

    private <T> CompletableFuture<T> read(
            long minHeight,
            boolean ownFloor,
            Function<Gateway, CompletableFuture<T>> request,
            BiConsumer<Banks.Read, T> check) {
        Banks.Read read = world.checker().banks().beginRead(bank, name(), minHeight, ownFloor);
        var result = new CompletableFuture<T>();
        call(gateway -> request.apply(ownFloor ? gateway.withOwnFloor() : gateway), found -> {
            if (found == null) {
                result.completeExceptionally(new UnavailableException("no answer"));
                return;
            }
            check.accept(read, found);
            result.complete(found);
        });
        return result;
    }

    /// Gives `then` the result, or null if there is none to be had. That is a step of its own, since a future would
    /// swallow a failed check. A failure comes after a pause, so that time passes for a caller who retries.
    private <T> void call(Function<Gateway, CompletableFuture<T>> request, Consumer<@Nullable T> then) {
        var call = new CompletableFuture<T>();
        calls.add(call);
        var _ = call.whenComplete((value, failure) -> {
            calls.removeIf(CompletableFuture::isDone);
            world.scheduler().after(failure == null ? Duration.ZERO : CALL_DELAY, () -> {
                if (failure != null) requireUnavailable(failure);
                then.accept(value);
            });
        });
        if (!isUp()) {
            ended(false);
            return;
        }
        process().run(() -> {
            var _ = request.apply(core()).whenComplete((value, failure) -> {
                if (failure == null) call.complete(value);
                else call.completeExceptionally(failure);
            });
        });
    }

    private void requireUnavailable(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (!(cause instanceof UnavailableException)) throw new AssertionError(name() + " failed a call", failure);
    }

    private final class CurrentConnections implements Network {
        @Override
        public void send(Peer to, Message message) {
            connections.send(to, message);
        }

        @Override
        public void broadcast(Collection<? extends Peer> to, Message message) {
            connections.broadcast(to, message);
        }
    }
}
