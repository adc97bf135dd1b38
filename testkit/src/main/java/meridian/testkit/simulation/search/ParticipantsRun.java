package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.roster.Bank;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot with banks that have no vote and no node. They pay and change their keys through their gateways under
/// faults, or stay silent in a restart ceremony, after which they must be served again with nothing done at their end.
final class ParticipantsRun {
    private static final int GOVERNORS = 4;
    private static final List<Fault> FAULTS = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.PAUSE,
            Fault.GATEWAY_RESTART,
            Fault.GATEWAY_TAKEOVER,
            Fault.EMPTY_DISK,
            Fault.PARTITION,
            Fault.WITHHELD_MESSAGES,
            Fault.ADVERSARY,
            Fault.TAMPERING);

    private final Dice dice;
    private final Consortium consortium;
    private final Traffic traffic;
    private final Stage stage;
    private final Owed owed;
    private final List<SimBank> participants;

    ParticipantsRun(long seed) {
        dice = new Dice(seed ^ 0x9A27L << 40).fork();
        consortium = WideSeeds.simulation(seed)
                .cores(GOVERNORS)
                .banks(GOVERNORS + 2)
                .sites(1 + dice.nextInt(4))
                .found();
        traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        stage = new Stage(consortium, dice, traffic);
        owed = new Owed(consortium);
        participants = consortium.banks().stream().skip(GOVERNORS).toList();
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        traffic.start(consortium.banks(), (double) dice.scale(2, 12));
        for (SimBank bank : participants)
            insist(
                    new Change.SetClass(listed(bank).name(), false),
                    () -> !listed(bank).governs());
        if (dice.nextBoolean() ? rotateUnderFaults() : staySilentInACeremony()) {
            SimBank bank = dice.pick(participants);
            String name = listed(bank).name();
            var key = ProvenKey.of(consortium.keyring().newKey(dice), name, consortium.domain());
            insist(
                    new Change.AddKey(name, Change.KeyKind.GOVERNANCE, key),
                    () -> listed(bank).governanceKey().equals(key.key()));
            traffic.stop();
            consortium.within(Recovery.PROMISED.multipliedBy(3)).awaitAnswers(traffic.pending());
            consortium.awaitCertificate(bank.account(0).pay(consortium.bank(0).account(7), 1));
        }
        return new Counts(Map.of(Measure.FINGERPRINT, consortium.network().fingerprint()));
    }

    /// Three rotations take six of a participant's eight acts a day.
    private boolean rotateUnderFaults() {
        for (int i = 0; i < 3; i++) {
            String name = listed(dice.pick(participants)).name();
            var key = ProvenKey.of(consortium.keyring().newKey(dice), name, consortium.domain());
            stage.later(() -> Governance.propose(stage, new Change.AddKey(name, Change.KeyKind.PAYMENT, key)));
        }
        stage.repeat(() -> dice.millis(200, 1500), () -> dice.pick(FAULTS).strike(stage));
        consortium.runFor(dice.millis(2000, 3500));
        var recovery = new Recovery(stage);
        recovery.withBareQuorum();
        recovery.withEveryone();
        return true;
    }

    /// Says whether the run can go on: see [Ceremony#hold].
    private boolean staySilentInACeremony() {
        traffic.start(participants, 100);
        consortium.runFor(dice.millis(100, 400));
        traffic.stop();
        consortium.nodes().forEach(dice.nextBoolean() ? Host::cutPower : Host::kill);
        owed.lose(dice.some(2, consortium.members()));
        if (!new Ceremony(consortium, dice).owing(owed).hold()) return false;
        consortium.nodes().forEach(consortium.within(Recovery.PROMISED.multipliedBy(3))::awaitCaughtUp);
        return true;
    }

    private void insist(Change change, BooleanSupplier holds) {
        for (int second = 0; second < Recovery.PROMISED.toSeconds(); second++) {
            Governance.propose(stage, change);
            if (consortium.runUntil(Duration.ofSeconds(1), holds)) return;
        }
        throw Promise.PROGRESS.broken("the ledger would not " + change.describe() + "\n" + consortium.describe());
    }

    private Bank listed(SimBank bank) {
        return consortium.roster().bank(bank.index());
    }
}
