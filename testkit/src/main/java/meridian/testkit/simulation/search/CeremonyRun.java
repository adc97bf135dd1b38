package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.client.Await;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage.VoteCertified;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.operation.Operation;
import meridian.protocol.vote.Vote;
import meridian.replica.restart.Dropped;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Interference;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which more than f disks are lost while certificates rest on locks or tips alone. Faults at random
/// times almost never leave so little behind.
final class CeremonyRun {
    /// All that the one member that is sure to keep its disk knows of the last certified blocks.
    private enum Knows {
        ITS_VOTES,
        ITS_TIP,
        ITS_LOCK,
        THE_FINALIZATION
    }

    private final Dice dice;
    private final Consortium consortium;
    private final Owed owed;
    private final FalseReports falseReports;
    private final List<SimNode> mayBeLost;
    private final SimNode survivor;

    CeremonyRun(long seed, int rules) {
        dice = new Dice(seed ^ 0xCE7EL << 40).fork();
        consortium = WideSeeds.simulation(seed)
                .rules(rules)
                .cores(7)
                .standbys(0)
                .banks(2)
                .sites(2 + dice.nextInt(3))
                .found();
        owed = new Owed(consortium);
        falseReports = new FalseReports(consortium);
        mayBeLost = new ArrayList<>(dice.some(7, consortium.members()));
        survivor = mayBeLost.removeLast();
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        var traffic = consortium.startTraffic((double) dice.scale(100, 400));
        consortium.runFor(dice.millis(100, 300));
        consortium.network().drop(sent -> sent.message() instanceof ClientMessage.Present);
        if (dice.nextBoolean()) leaveADeadLock(mayBeLost.removeLast());
        Knows knows = dice.pick(List.of(Knows.values()));
        payEarly(consortium.bank(0), 30);
        certifyWithLittleTrace(knows);
        traffic.stop();

        consortium.hosts().forEach(dice.nextBoolean() ? Host::cutPower : Host::kill);
        consortium.network().heal();
        List<SimNode> lost = dice.nextBoolean() ? mayBeLost : mayBeLost.subList(0, 3);
        var ceremony = new Ceremony(consortium, dice).owing(owed);
        switch (dice.nextInt(3)) {
            case 0 -> ceremony.reporting(falseReports.withForgedLock(lost.getFirst()));
            case 1 -> ceremony.reporting(falseReports.withRivalTip(owed.certified(), lost));
            default -> {}
        }
        owed.lose(lost);
        if (dice.nextBoolean())
            consortium.banks().forEach(bank -> bank.gateways().forEach(SimGateway::wipe));
        var counts = new EnumMap<>(Map.of(Measure.RESTART_CEREMONIES, 1L));
        if (owed.certified().stream().anyMatch(result -> result.height() > consortium.height()))
            counts.put(Measure.RESTARTS_OVER_EARLY_CERTIFICATES, 1L);
        if (ceremony.hold()) {
            var deadline = consortium.within(Recovery.PROMISED.multipliedBy(3));
            consortium.nodes().forEach(deadline::awaitCaughtUp);
            deadline.awaitAnswers(traffic.pending());
        }
        counts.put(
                Measure.DISPUTED_BLOCKS,
                ceremony.plan().dropped().stream()
                        .filter(dropped -> dropped.reason() == Dropped.Reason.DISPUTED)
                        .count());
        counts.put(Measure.FINGERPRINT, consortium.network().fingerprint());
        return new Counts(counts);
    }

    /// One member alone locks on the first blocks of a view, where no tip can save them, and stops. The next view
    /// drops them.
    private void leaveADeadLock(SimNode loner) {
        long view = consortium.view();
        long locks = dice.scale(1, 8);
        List<Vote> locked = new ArrayList<>();
        consortium.network().tap((machine, message) -> {
            if (machine.equals(loner.name())
                    && message instanceof Voted(var vote)
                    && vote.statement().kind() == Vote.Kind.FINALIZE
                    && vote.statement().view() > view) locked.add(vote.statement());
        });
        var unheard = withhold(Vote.Kind.NOTARIZE, to -> !to.equals(loner.name()));
        var unnamed = consortium
                .network()
                .drop(sent -> sent.from().equals(loner.name()) && !(sent.message() instanceof Voted));
        consortium.runUntil(Duration.ofSeconds(2), () -> locked.size() >= locks);
        loner.kill();
        long last = consortium.view();
        consortium.await("the next view", () -> consortium.view() > last);
        unheard.end();
        unnamed.end();
    }

    /// A gateway stores an early certificate only if it has answered a caller from it.
    private void payEarly(SimBank bank, int times) {
        if (times == 0 || !bank.gateway().isUp()) return;
        var transfer = new Operation.Transfer(
                bank.newId(), bank.account(0).id(), bank.account(7).id(), 1);
        var _ = bank.gateway().submit(transfer, null, Await.FIRST, Recovery.PROMISED);
        consortium.after(dice.millis(2, 10), () -> payEarly(bank, times - 1));
    }

    private void certifyWithLittleTrace(Knows knows) {
        // The survivor's COMMIT is then needed for a certificate.
        var uninformed = consortium.members().stream()
                .filter(member -> !member.equals(survivor))
                .sorted((one, other) -> Boolean.compare(one.isUp(), other.isUp()))
                .limit(consortium.committee().faults())
                .map(SimNode::name)
                .toList();
        withhold(Vote.Kind.FINALIZE, to -> knows != Knows.THE_FINALIZATION || uninformed.contains(to));
        if (knows == Knows.ITS_TIP) {
            // Only a view that has a lock has tips.
            consortium.runFor(dice.millis(1, 50));
            withhold(Vote.Kind.NOTARIZE, _ -> true);
        } else if (knows != Knows.ITS_LOCK) {
            withhold(Vote.Kind.NOTARIZE, survivor.name()::equals);
        }
        consortium.runFor(dice.millis(40, 120));
    }

    /// Loses these votes, alone or as a certificate. A view's opening still shows its lock.
    private Interference withhold(Vote.Kind kind, Predicate<String> from) {
        return consortium
                .network()
                .drop(sent -> from.test(sent.to())
                        && switch (sent.message()) {
                            case Voted(var vote) -> vote.statement().kind() == kind;
                            case VoteCertified(var certificate) ->
                                certificate.statement().kind() == kind;
                            default -> false;
                        });
    }
}
