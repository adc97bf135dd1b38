package meridian.testkit.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.client.Await;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import meridian.testkit.simulation.machine.Dice;

/// A bank's own systems, which outlive its gateways.
public final class SimBank {
    private final World world;
    private final int index;
    private final Roster roster;
    private final Dice dice;
    private final List<SimGateway> gateways = new ArrayList<>();
    private SimGateway gateway;
    private Await await = Await.DEFAULT;

    SimBank(World world, int index, int site) {
        this.world = world;
        this.index = index;
        this.roster = world.checker().chain().roster();
        this.dice = world.dice().fork();
        gateway = new SimGateway(
                world,
                "gateway-" + (index + 1),
                site,
                index,
                roster,
                roster.bank(index).paymentKeys().getFirst(),
                false);
        gateways.add(gateway);
    }

    public int index() {
        return index;
    }

    public BankSecrets secrets() {
        return world.founding().secrets.get(index);
    }

    /// The gateway that the bank's systems call.
    public SimGateway gateway() {
        return gateway;
    }

    public List<SimGateway> gateways() {
        return List.copyOf(gateways);
    }

    /// Its payments wait for this certificate from now on.
    public void waitFor(Await certificate) {
        await = certificate;
    }

    Await await() {
        return await;
    }

    /// Starts a spare on another machine, with an empty disk.
    public SimGateway addSpare() {
        return addGateway(true);
    }

    /// Starts another gateway, which opens unasked unless it is a spare.
    public SimGateway addGateway(boolean isSpare) {
        String name = gateways.getFirst().name() + (char) ('a' + gateways.size());
        var added = new SimGateway(world, name, gateway.site(), index, roster, gateway.paymentKey(), isSpare);
        gateways.add(added);

        added.start();
        return added;
    }

    /// Tells one of its gateways to take over, and calls that one from now on.
    public void switchTo(SimGateway next) {
        gateway.makeSpare();
        gateway = next;
        next.takeOver();
    }

    /// Number 0 is a rich treasury, 1 to 6 hold 1,000 each and are used by [Traffic], and 7 to 20 begin empty.
    public SimAccount account(long number) {
        return new SimAccount(this, new AccountId(index, number));
    }

    public UUID newId() {
        return new UUID(dice.nextLong(), dice.nextLong());
    }

    /// Sends any operation and returns at once.
    public Payment submit(Operation operation) {
        return submit(List.of(operation)).getFirst();
    }

    /// Sends operations in one call.
    public List<Payment> submit(List<? extends Operation> operations) {
        return submitAt(gateway, operations);
    }

    public List<Payment> submitAt(SimGateway chosen, List<? extends Operation> operations) {
        var payments = new ArrayList<Payment>();
        var group = new ArrayList<Payment>();
        for (Operation operation : operations) {
            group.add(new Payment(this, operation, group));
            payments.add(group.getLast());
            if (!(operation instanceof Operation.Transfer transfer && transfer.linked())) group = new ArrayList<>();
        }
        chosen.submit(payments, await);
        return payments;
    }

    /// Runs, repeating a read for as long as it is unavailable, and returns what it found.
    public <T> T awaitRead(Function<SimGateway, CompletableFuture<T>> read) {
        var latest = new ArrayList<>(List.of(read.apply(gateway)));
        world.await(World.PATIENCE, "a read at " + gateway, () -> {
            if (latest.getLast().isCompletedExceptionally()) latest.add(read.apply(gateway));
            return latest.getLast().isDone();
        });
        return latest.getLast().join();
    }

    long ledgerHeight() {
        return Math.max(
                world.checker().certifiedHeight(), world.checker().banks().highestEarly());
    }

    @Override
    public String toString() {
        return secrets().name();
    }
}
