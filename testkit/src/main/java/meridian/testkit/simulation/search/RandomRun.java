package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.ImpatientCallers;
import meridian.testkit.simulation.MessageTraffic;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;

/// All that one seed does. Each seed uses only some kinds of fault, since a few kinds that strike often reach states
/// that all kinds together, each hiding the others, do not.
public final class RandomRun {
    public static final int MIN_BLOCKS = 200;
    public static final int MIN_VIEWS = 200;

    private static final Duration LONGEST_FILLING = Duration.ofMinutes(5);

    /// One seed in this many has faults that were added later. No seed that had failed before is among them, so those
    /// still draw what they drew.
    private static final int EXTENDED_EVERY = 20;

    private static final int EXTENDED_REMAINDER = 11;

    /// Likewise for the seeds in which a bank also pays by pacs.008.
    private static final int MESSAGES_EVERY = 22;
    private static final int MESSAGES_REMAINDER = 2;

    /// And for those in which two banks offer payments to a third.
    private static final Map<Integer, Integer> OFFERS_REMAINDER_BY_DIVISOR = Map.of(26, 4, 27, 1);

    /// And for those in which they also meddle with the offers.
    private static final int MEDDLING_EVERY = 29;

    private static final int MEDDLING_REMAINDER = 20;

    /// And for those in which nodes limp, by themselves at first and then beside the other faults.
    private static final int LIMPING_EVERY = 28;

    private static final Set<Long> LIMPING_REMAINDERS = Set.of(5L, 23L, 26L);

    private static final double SHARE_OF_EXTENDED_WITH_RUSH = 0.3;
    private static final double SHARE_WITH_DUELS = 0.3;
    private static final double SHARE_WITH_WORST_DAY = 0.1;

    /// For those faults and the epilogue, so that they shift no other draw.
    private final Dice extras;

    private final Dice duelling;
    private final boolean extended;
    private final boolean rushed;
    private final boolean sendsMessages;
    private final boolean makesOffers;
    private final boolean meddles;
    private final boolean limps;
    private final Dice dice;
    private final Consortium consortium;
    private final Traffic traffic;
    private final Stage stage;

    private RandomRun(long seed) {
        dice = new Dice(seed).fork().fork();
        extras = new Dice(~seed).fork();
        duelling = new Dice(Long.reverse(seed)).fork();
        extended = seed % EXTENDED_EVERY == EXTENDED_REMAINDER;
        sendsMessages = seed % MESSAGES_EVERY == MESSAGES_REMAINDER;
        meddles = seed % MEDDLING_EVERY == MEDDLING_REMAINDER;
        limps = LIMPING_REMAINDERS.contains(seed % LIMPING_EVERY);
        makesOffers = meddles
                || OFFERS_REMAINDER_BY_DIVISOR.entrySet().stream()
                        .anyMatch(each -> seed % each.getKey() == each.getValue());
        rushed = extended && extras.chance(SHARE_OF_EXTENDED_WITH_RUSH);
        consortium = Setups.draw(seed, dice, rushed ? Rush.BANKS : 0, extended && extras.nextBoolean());
        traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        stage = new Stage(consortium, dice, traffic);
    }

    /// Runs a seed to its end.
    ///
    /// @throws AssertionError if a promise is broken or anything throws, with the command that repeats it
    public static Counts run(long seed) {
        if (Overload.isPlayedBy(seed)) {
            var overload = new Overload(seed);
            Plot.FAULTS.explaining(seed, overload.consortium(), () -> {
                overload.play();
                return Counts.NONE;
            });
        }
        var run = new RandomRun(seed);
        return Plot.FAULTS.explaining(seed, run.consortium, run::play);
    }

    private Counts play() {
        consortium.startAll();
        if (rushed) Rush.start(stage, extras.fork());
        if (extended) stage.repeat(() -> extras.millis(50, 1000), () -> Governance.rotateGatewayKey(stage));
        if (extended) stage.repeat(() -> extras.millis(100, 1500), () -> ProcessFaults.holdUpALoop(stage));
        var callers = new ImpatientCallers(consortium, duelling.fork());
        if (duelling.chance(SHARE_WITH_DUELS)) Duels.start(stage, duelling, callers);
        List<MessageTraffic> messages = sendsMessages
                ? List.of(
                        new MessageTraffic(consortium.bank(0), extras.fork(), List.of(MessageTraffic.Change.values())))
                : List.of();
        List<OfferTraffic> offers = makesOffers ? List.of(startOffers()) : List.of();
        traffic.start(consortium.banks(), (double) dice.scale(3, 30));
        consortium.runFor(dice.millis(50, 1000));
        if (dice.chance(0.15)) DiskFaults.rollBackInPlainSight(stage);
        if (limps) startLimping();
        strike();
        consortium.hosts().forEach(Host::requireBoundedMemory);
        consortium.note("ends, and a bare quorum is healed");
        var recovery = new Recovery(stage);
        Duration resumed = recovery.withBareQuorum();
        consortium.note("ends for everyone");
        recovery.withEveryone();
        traffic.stop();
        callers.stop();
        messages.forEach(MessageTraffic::finish);
        long offersPaid = offers.stream().mapToLong(OfferTraffic::finish).sum();
        settle();
        if (extras.chance(SHARE_WITH_WORST_DAY)) WorstDay.strike(stage, extras);
        return Counts.of(consortium, resumed).plus(new Counts(Map.of(Counts.Measure.OFFERS_PAID, offersPaid)));
    }

    private void startLimping() {
        Dice limping = extras.fork();
        ProcessFaults.limp(stage, limping);
        stage.repeat(() -> limping.millis(1000, 8000), () -> ProcessFaults.limp(stage, limping));
        consortium.runFor(limping.millis(2000, 10_000));
    }

    private OfferTraffic startOffers() {
        var offers = new OfferTraffic(consortium, extras.fork());
        if (meddles) offers.meddle(extras.fork());
        stage.repeat(
                () -> extras.millis(500, 4000), () -> stage.forAWhile(offers.makeLie(extras.pick(stage.unreliable()))));
        return offers;
    }

    private void strike() {
        List<Fault> kinds = dice.some((int) dice.scale(2, Fault.values().length), List.of(Fault.values()));
        long meanGapMillis = dice.scale(100, 1000);
        stage.repeat(() -> dice.millis(meanGapMillis / 10, meanGapMillis * 4), () -> {
            Fault fault = dice.pick(kinds);
            consortium.note(fault.name());
            fault.strike(stage);
        });
        consortium.runFor(dice.millis(2000, 8000));
        // The faults go on while every leader is doubted, until the run has had its share of views.
        var doubts = NetworkFaults.suspectEveryLeader(stage, 0.6 + dice.nextDouble(0.4));
        consortium.runUntil(Duration.ofSeconds(8), () -> consortium.checker().views() >= MIN_VIEWS);
        doubts.end();
        consortium.runFor(dice.millis(1, 1000));
    }

    /// Every payment that was left pending gets its outcome, and a run that the faults kept short is filled up.
    private void settle() {
        if (consortium.checker().views() < MIN_VIEWS) {
            var doubts = NetworkFaults.suspectEveryLeader(stage, 1);
            consortium
                    .within(LONGEST_FILLING)
                    .await("more views", () -> consortium.checker().views() >= MIN_VIEWS);
            doubts.end();
        }
        var deadline = consortium.within(Duration.ofSeconds(30));
        deadline.awaitAnswers(traffic.pending());
        SimBank bank = consortium.bank(0);
        while (consortium.height() < MIN_BLOCKS)
            consortium.awaitCertificate(bank.account(0).pay(bank.account(7), 1));
        for (SimBank each : consortium.banks()) each.awaitRead(gateway -> gateway.feed(1));
        consortium.requireEveryBlockHeld();
    }
}
