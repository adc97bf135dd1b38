package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;

/// An epilogue to a run: under load f+1 members lose their disks, and the banks hold a [Ceremony].
final class WorstDay {
    private WorstDay() {}

    static void strike(Stage stage, Dice dice) {
        Consortium consortium = stage.consortium;
        List<SimNode> honest = consortium.members().stream()
                .filter(node -> consortium.checker().trusts(node.name()))
                .toList();
        if (!canFillEverySeat(consortium.roster())) return;
        var owed = new Owed(consortium);
        var traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING).start(consortium.banks(), 100);
        consortium.runFor(dice.millis(100, 1000));
        if (dice.nextBoolean()) endAnEpoch(stage, dice, dice.pick(honest));

        List<SimNode> lost = dice.some(consortium.committee().faults() + 1, honest);
        if (dice.nextBoolean()) consortium.hosts().forEach(Host::cutPower);
        owed.lose(lost);
        consortium.runFor(dice.millis(100, 2000));
        cleanUpAfterLiars(consortium);
        // A liar may have been convicted meanwhile.
        if (!canFillEverySeat(consortium.roster())
                || !new Ceremony(consortium, dice).owing(owed).hold()) return;

        new Recovery(stage).afterRestart();
        traffic.stop();
        consortium.within(Duration.ofSeconds(30)).awaitAnswers(traffic.pending());
    }

    /// Lets the disaster fall while a swap is final and not yet certified, or just after.
    private static void endAnEpoch(Stage stage, Dice dice, SimNode leaving) {
        Consortium consortium = stage.consortium;
        long epoch = consortium.committee().epoch();
        if (consortium.roster().nodes().stream().noneMatch(consortium.roster()::isCandidate)) return;
        Governance.propose(stage, new Change.RestNode(leaving.name(), true));
        consortium.runUntil(Duration.ofSeconds(2), () -> consortium.committee().epoch() > epoch);
        consortium.runFor(dice.millis(1, 100));
    }

    private static boolean canFillEverySeat(Roster roster) {
        long banks = roster.nodes().stream()
                .filter(roster::mayHoldSeat)
                .map(Node::bank)
                .distinct()
                .count();
        return banks >= roster.committee().size();
    }

    /// Their banks take part, so whatever their disks claim is gone first.
    private static void cleanUpAfterLiars(Consortium consortium) {
        consortium.network().heal();
        for (SimNode node : consortium.nodes()) {
            if (consortium.checker().trusts(node.identityName())) continue;
            node.reform();
            node.restoreSpeed();
            node.wipe();
        }
    }
}
