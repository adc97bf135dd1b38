package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Committee;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.testkit.adversary.Whisperer;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which every node fails at once while a seat changes hands. Faults at random times almost never meet those
/// few milliseconds.
final class OutageRun {
    private static final long SILENCE_MILLIS = 500;

    private final Dice dice;
    private final Consortium consortium;
    private final Map<Measure, Long> counts = new EnumMap<>(Measure.class);
    private boolean isActProposed;

    OutageRun(long seed) {
        dice = new Dice(seed ^ 0x0A7AL << 40).fork();
        consortium = WideSeeds.simulation(seed)
                .cores(dice.chance(0.3) ? 4 : 7)
                .standbys(1 + dice.nextInt(2))
                .banks(2)
                .sites(1 + dice.nextInt(4))
                .parameter(Parameter.SILENCE_MILLIS, SILENCE_MILLIS)
                .found();
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal proposal)
                isActProposed |= !proposal.header().acts().isEmpty();
        });
        var traffic = consortium.startTraffic((double) dice.scale(2, 100));
        consortium.after(Duration.ofSeconds(2), traffic::stop);
        SimNode leaver = dice.pick(consortium.members());
        if (dice.chance(0.25)) interruptConviction(leaver);
        else interruptSwap(leaver);
        traffic.stop();
        consortium.nodes().stream().filter(this::isHonest).forEach(Host::start);
        consortium.within(Recovery.PROMISED).awaitAnswers(traffic.pending());
        var deadline = consortium.within(Recovery.PROMISED);
        consortium.nodes().stream().filter(this::isHonest).forEach(deadline::awaitCaughtUp);
        for (SimNode node : consortium.nodes())
            Promise.PROGRESS.require(node.fences() == 0, () -> node + " was fenced though its disk is whole");
        counts.put(Measure.FINGERPRINT, consortium.network().fingerprint());
        return new Counts(counts);
    }

    private void interruptConviction(SimNode cheat) {
        var others = new ArrayList<>(consortium.members());
        others.remove(cheat);
        cheat.corrupt(new Whisperer(dice.pick(others).name()));
        consortium.await(
                "the conviction", () -> !consortium.nodes(Role.CONVICTED).isEmpty());
        consortium.runFor(dice.millis(1, 500));
        failEverywhere();
        Duration started = consortium.now();
        consortium.nodes().forEach(Host::start);
        consortium
                .within(Recovery.PROMISED)
                .await("the cheat to lose its seat", () -> !consortium.roster().isSeated(cheat.name()));
        counts.put(Measure.SLOWEST_EVICTION_MS, consortium.now().minus(started).toMillis());
        serveEveryBank();
    }

    private void interruptSwap(SimNode leaver) {
        Committee old = consortium.committee();
        if (dice.nextBoolean()) leaver.pause();
        else leaver.cutPower();
        consortium.await("a swap is proposed", () -> isActProposed);
        if (dice.nextBoolean()) holdUpBlockLogs();
        consortium.runFor(consortium
                .network()
                .weather()
                .betweenSites()
                .multipliedBy(dice.nextInt(500))
                .dividedBy(100));
        consortium.runFor(dice.millis(1, 20));
        failEverywhere();
        if (old.faults() > 1 && dice.chance(0.2)) returnWithOneLate(leaver);
        else returnWithTheFewest(old);
    }

    /// The signing records are then all that has the epoch's end.
    private void holdUpBlockLogs() {
        consortium.nodes().stream().filter(Host::isUp).forEach(node -> node.holdUp("storage", dice.millis(10, 300)));
    }

    /// The late one is the newcomer, if there is one by now.
    private void returnWithOneLate(SimNode leaver) {
        var members = new ArrayList<>(consortium.members());
        members.remove(leaver);
        SimNode late = members.getLast();
        consortium.nodes().stream().filter(node -> !node.equals(late)).forEach(Host::start);
        serveEveryBank();
        consortium.runFor(Duration.ofMillis(4 * SILENCE_MILLIS));
        Promise.PROGRESS.require(consortium.roster().isSeated(late.name()), () -> late + " had no time to start");
    }

    /// A quorum of the new committee must do if one of them has stored the handover. Otherwise it takes a quorum of
    /// each committee, and no more than that is started.
    private void returnWithTheFewest(Committee old) {
        Committee known = consortium.committee();
        startQuorumOf(known);
        consortium.runFor(Duration.ofMillis(100));
        if (!isHandoverStored(old)) {
            if (!known.equals(old)) counts.put(Measure.OUTAGES_INSIDE_A_HANDOVER, 1L);
            startQuorumOf(old);
            consortium
                    .within(Recovery.PROMISED)
                    .await(
                            "the old committee's work",
                            () -> consortium.committee().epoch() > old.epoch() || isServing());
            startQuorumOf(consortium.committee());
        }
        serveEveryBank();
    }

    private boolean isServing() {
        return consortium.banks().stream().allMatch(bank -> bank.gateway().isServing());
    }

    private boolean isHandoverStored(Committee old) {
        return consortium.nodes().stream()
                .anyMatch(node ->
                        node.isUp() && node.replica().follower().epochs().epoch() > old.epoch());
    }

    /// The gateways go too, since what they remember must not be needed.
    private void failEverywhere() {
        consortium.note("every process fails");
        consortium.hosts().forEach(dice.chance(0.7) ? Host::cutPower : Host::kill);
        consortium.runFor(dice.millis(2500, 20_000));
        consortium.banks().forEach(bank -> bank.gateway().start());
    }

    /// The last seat is a newcomer's, so it is always among them.
    private void startQuorumOf(Committee committee) {
        List<SimNode> members = committee.members().stream()
                .map(member -> consortium.node(member.name()))
                .toList();
        if (committee.epoch() > 1 && members.stream().filter(Host::isUp).count() < committee.quorum())
            members.getLast().start();
        var down = members.stream().filter(node -> !node.isUp()).toList();
        dice.some(Math.max(0, down.size() - committee.faults()), down).forEach(Host::start);
    }

    private void serveEveryBank() {
        var deadline = consortium.within(Recovery.PROMISED);
        consortium.banks().stream()
                .map(bank -> bank.account(0).pay(bank.account(7), 1))
                .toList()
                .forEach(deadline::awaitCertificate);
    }

    private boolean isHonest(SimNode node) {
        return consortium.checker().trusts(node.identityName());
    }
}
