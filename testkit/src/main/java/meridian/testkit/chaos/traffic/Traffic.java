package meridian.testkit.chaos.traffic;

import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Gateways;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Recorder;

/// Sets every bank's callers to work.
public final class Traffic {
    private static final int SCRIPTS = 4;
    private static final Duration DAY = Duration.ofSeconds(5);

    private static final long TICK_MICROS = 250_000;

    private Traffic() {}

    private static void noteStall(Recorder recorder) throws InterruptedException {
        long dueMicros = recorder.nowMicros() + TICK_MICROS;
        Thread.sleep(TICK_MICROS / 1000);
        if (recorder.nowMicros() > dueMicros + TICK_MICROS) recorder.add(at -> new Event.Stall(at, at - dueMicros));
    }

    /// Offers `rate` transfers a second in all, until the crew finishes.
    ///
    /// @param clients one for each bank
    public static void start(
            Cluster cluster,
            Genesis genesis,
            List<Gateways> gateways,
            List<ClusterHttp> clients,
            Plan plan,
            Recorder recorder,
            int rate,
            Crew crew) {
        var newestHeight = new AtomicLong();
        var tellers = new ArrayList<Teller>();
        for (Gateways own : gateways) {
            tellers.add(new Teller(
                    own.bank(), new Api(cluster, clients.get(own.bank()), own), plan, genesis, recorder, newestHeight));
        }
        crew.repeat(Duration.ZERO, () -> noteStall(recorder));
        var dice = new SplittableRandom(plan.header().seed());
        for (Teller teller : tellers) new Bank(teller, crew).start(Math.ceilDiv(rate, tellers.size()), dice.split());

        // Outside faults go with rates at which reading everything back would be a load test of its own.
        boolean readsBack = plan.header().injectsFaults();
        if (readsBack) crew.repeat(DAY, new Bookkeeper(tellers)::closeDay);
        for (Teller teller : tellers) {
            SplittableRandom own = dice.split();
            crew.start(() -> new FeedReader(teller, plan.header().openingHeight() + 1).read(crew, readsBack, own));
        }

        // Accounts and references can be used only once, so these must differ between runs with one seed.
        var fresh = new SplittableRandom(plan.header().tag());
        for (int i = 0; i < SCRIPTS; i++) {
            SplittableRandom own = fresh.split();
            crew.repeat(Duration.ofMillis(200), () -> new Script(tellers, own).play());
        }
        if (FourthRules.holdUnder(genesis.rulesVersion())) startRemittances(tellers, crew, fresh);
    }

    private static void startRemittances(List<Teller> tellers, Crew crew, SplittableRandom fresh) {
        var inbox = new Inbox(tellers.getLast(), crew);
        var refunded = new Inbox(tellers.getFirst(), crew);
        var tally = new Remittances.Tally();
        crew.start(() -> tally.expectSomePaid(crew, inbox.teller().recorder()));
        for (int i = 0; i < SCRIPTS; i++) {
            SplittableRandom forPayee = fresh.split();
            SplittableRandom forPayers = fresh.split();
            crew.repeat(Duration.ofMillis(200), () -> inbox.serve(forPayee));
            crew.repeat(Duration.ofMillis(200), () -> new Remittances(tellers, inbox, tally, forPayers).play(crew));
        }
        for (int i = 0; i < SCRIPTS; i++) {
            SplittableRandom own = fresh.split();
            crew.repeat(Duration.ofMillis(200), () -> new Refunds(tellers, refunded, own).play(crew));
        }
        SplittableRandom forRefunded = fresh.split();
        crew.repeat(Duration.ofMillis(200), () -> refunded.serve(forRefunded));
        for (Inbox each : List.of(inbox, refunded)) {
            SplittableRandom own = fresh.split();
            crew.start(() -> each.settle(own));
            crew.repeat(Duration.ofSeconds(5), each::leaveDeadPoll);
        }
        crew.repeat(Duration.ofSeconds(1), new Recalls(tellers.get(1), refunded, fresh.split())::sendNext);
        if (tellers.size() < 4) return;
        Teller any = tellers.getFirst();
        boolean ownsDirectory = any.plan().header().injectsFaults() && !Files.exists(Meddling.directoryOf(any));
        SplittableRandom forMeddling = fresh.split();
        crew.repeat(Duration.ofMillis(200), () -> new Meddling(tellers, inbox, ownsDirectory, forMeddling).play(crew));
    }
}
