package meridian.testkit.simulation.search;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.ClientSettings;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.Tuning;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Costs;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Weather;

/// A plot on machines whose work takes time. The banks send several times what the ledger can take, while f members
/// are starved of CPU and another stutters. Then the load turns light, and the starved members stay starved. Every
/// bank must soon be served again, and every node must become current.
public final class Overload {
    static final Duration SERVED_WITHIN = ofSeconds(5);
    static final Duration CURRENT_WITHIN = ofSeconds(20);

    /// A transfer stands for 200. Its long reference makes it large, so that headers and certificates weigh little.
    private static final Costs COSTS = Costs.REAL.scaled(200, 50);

    private static final Reference LONG_REFERENCE = Reference.of(new byte[Reference.MAX_BYTES]);

    /// At least three times what such a ledger certifies.
    private static final int TRANSFERS_PER_SECOND = 25_000;

    /// Gateways' questions grow with their number, and a member's means of answering do not.
    private static final int ALL_BANKS = 30;

    private static final int LIGHT_CALLS_PER_SECOND = 4;
    private static final Duration CALL_PAUSE = ofMillis(20);
    private static final Duration LONGEST_LIGHT_WAIT = ofSeconds(1);

    private final Dice dice;
    private final Consortium consortium;
    private final boolean isCrowded;
    private boolean isOver;

    public Overload(long seed) {
        dice = new Dice(seed).fork().fork().fork();
        isCrowded = isCrowded(seed);
        int replyBytes = (int) dice.scale(32 << 10, 128 << 10);
        consortium = WideSeeds.simulation(seed)
                .cores(dice.chance(0.7) ? 4 : 7)
                .banks(isCrowded ? ALL_BANKS : 4 + dice.nextInt(5))
                .sites(1 + dice.nextInt(4))
                .tuned(tuning -> tuning.with(Tuning.SMALL.follower().withSizes(5_000, 1, replyBytes))
                        .with(clientSettings()))
                .found();
        consortium.network().setWeather(Weather.CALM.withQueue((int) dice.scale(64, 1024)));
    }

    private ClientSettings clientSettings() {
        return ClientSettings.DEFAULT
                .withMaxBatchOperations(40)
                .withWindowBatches((int) dice.scale(8, 32))
                .withMaxQueuedOperations(500);
    }

    /// One seed in 20 plays it with a few banks, and one in 40 with all, which takes several times as long.
    static boolean isPlayedBy(long seed) {
        return seed % 20 == 7 || isCrowded(seed);
    }

    private static boolean isCrowded(long seed) {
        return seed % 40 == 37;
    }

    public Consortium consortium() {
        return consortium;
    }

    public void play() {
        consortium.nodes().forEach(node -> node.limitCores(1 + dice.nextDouble(2), COSTS));
        consortium.startAll();
        consortium.awaitService();

        List<SimNode> troubled = dice.some(consortium.committee().faults() + 1, consortium.members());
        troubled.stream().skip(1).forEach(node -> node.limitCores(0.3 + dice.nextDouble(0.4), COSTS));
        stutter(troubled.getFirst());
        consortium.banks().forEach(this::flood);
        if (isCrowded) missResults();
        consortium.note("an overload begins");
        consortium.runFor(isCrowded ? dice.millis(8000, 12_000) : dice.millis(3000, 8000));
        consortium.hosts().forEach(Host::requireBoundedMemory);
        isOver = true;
        troubled.getFirst().resume();
        consortium.note("the overload ends");
        recover();
        consortium.hosts().forEach(Host::requireBoundedMemory);
    }

    private void stutter(SimNode node) {
        if (isOver) return;
        node.pause();
        consortium.after(dice.millis(50, 500), () -> {
            node.resume();
            consortium.after(dice.millis(100, 1000), () -> stutter(node));
        });
    }

    /// A busy gateway drops what has waited too long, and must then ask for the results. Work is free on the gateways
    /// here, so the network drops those for them.
    private void missResults() {
        double share = 0.2 + dice.nextDouble(0.4);
        consortium
                .network()
                .drop(envelope -> !isOver && envelope.carries(ClientMessage.Executed.class) && dice.chance(share));
    }

    private void flood(SimBank bank) {
        if (isOver) return;
        long perCall = TRANSFERS_PER_SECOND
                * CALL_PAUSE.toMillis()
                / 1000
                / consortium.banks().size();
        bank.submit(Stream.generate(() -> transfer(bank)).limit(perCall).toList());
        consortium.after(CALL_PAUSE, () -> flood(bank));
    }

    private Operation transfer(SimBank bank) {
        int payee = dice.pick(consortium.banks()).index();
        return new Operation.Transfer(
                bank.newId(), new AccountId(bank.index(), 0), new AccountId(payee, 1), 1, 0, LONG_REFERENCE, false);
    }

    private void recover() {
        var current = consortium.within(CURRENT_WITHIN);
        Traffic light = consortium.startTraffic(LIGHT_CALLS_PER_SECOND);
        consortium.runFor(SERVED_WITHIN);
        requireService();
        for (SimNode node : consortium.nodes()) {
            current.awaitCaughtUp(node);
            current.await(node + " to be current", node.replica().catchup()::isCurrent);
        }
        requireService();
        light.stop();
    }

    /// No payment is sent twice, so a refusal fails the run.
    private void requireService() {
        var probes = new ArrayList<Payment>();
        for (SimBank bank : consortium.banks()) probes.add(bank.submit(transfer(bank)));
        Promise.PROGRESS.require(
                consortium.runUntil(LONGEST_LIGHT_WAIT, () -> probes.stream().allMatch(Payment::isCertified)),
                () -> "a light load is not served after an overload: "
                        + probes.stream().filter(probe -> !probe.isCertified()).toList() + "\n"
                        + consortium.describe());
    }
}
