package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.protocol.act.Change;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What is left of one epoch must do nothing in the next.
class EpochsTest {
    private static final int ALLOWANCE = 12;

    /// `-Depochs=1000` is the full length, which takes minutes.
    private static final int QUICK_EPOCHS = Integer.getInteger("epochs", 40);

    @Test
    void quickEpochsWithLateMessagesLoseNothingAndAccuseNobody() {
        var consortium = Simulation.withSeed(1).standbys(1).start();
        var traffic = consortium.startTraffic(1);
        var dice = consortium.newDice();
        consortium.network().delay(sent -> !sent.message().statements().isEmpty() && dice.chance(0.02), ofSeconds(1));

        var rests = new HashMap<String, Integer>();
        for (int swap = 0; swap < QUICK_EPOCHS; swap++) {
            if (rests.values().stream().anyMatch(count -> count >= ALLOWANCE)) restoreAllowances(consortium);
            SimNode member = dice.pick(consortium.members());
            rests.merge(member.name(), 1, Integer::sum);
            handOver(consortium, member);
        }

        traffic.stop();
        consortium.within(Plots.PROMISED).awaitAnswers(traffic.pending());
        assertTrue(consortium.committee().epoch() > QUICK_EPOCHS);
    }

    @Test
    void watchersThatAreShownVoidVotesBesideTheNextEpochsAccuseNobody() {
        var consortium = Simulation.withSeed(2).standbys(1).watchers(2).sites(4).start();
        consortium.startTraffic(200);
        var votes = new ArrayList<Voted>();
        consortium.network().tap((_, message) -> {
            if (message instanceof Voted voted) votes.add(voted);
        });

        handOver(consortium, consortium.voters().getFirst());
        long contested = consortium.committee().firstHeight();
        consortium.runFor(ofSeconds(1));
        var rivals = votes.stream()
                .filter(voted -> voted.vote().statement().height() == contested)
                .toList();
        assertTrue(
                rivals.stream()
                                .map(voted -> voted.vote().statement().epoch())
                                .distinct()
                                .count()
                        > 1,
                "no block was void");
        for (SimNode watcher : consortium.nodes(Role.WATCHER)) {
            rivals.forEach(
                    voted -> watcher.replica().receive(consortium.leader().peer(), voted));
        }
        consortium.runFor(ofSeconds(10));

        for (SimNode node : consortium.nodes())
            assertEquals(List.of(), node.replica().accountability().report().files());
        Plots.assertServes(consortium);
    }

    /// Rests a member until the standby has its seat, and makes it the next standby.
    static void handOver(Consortium consortium, SimNode member) {
        enact(
                consortium,
                new Change.RestNode(member.name(), true),
                () -> !consortium.roster().isSeated(member.name()));
        enact(
                consortium,
                new Change.RestNode(member.name(), false),
                () -> !consortium.roster().requireNode(member.name()).resting());
    }

    /// No bank may end this many epochs without the consortium's leave.
    static void restoreAllowances(Consortium consortium) {
        for (Bank bank : consortium.roster().banks()) {
            var change = new Change.SuspendBank(bank.name(), false);
            BooleanSupplier hasEpochsLeft = () -> consortium
                    .chain()
                    .membership()
                    .refusalOf(approved(consortium, change), now(consortium))
                    .isPresent();
            if (!hasEpochsLeft.getAsBoolean()) enact(consortium, change, hasEpochsLeft);
        }
    }

    private static Moment now(Consortium consortium) {
        return new Moment(
                consortium.height(),
                consortium.chain().commitAt(consortium.height()).timeMillis());
    }

    private static Bytes approved(Consortium consortium, Change change) {
        Moment now = now(consortium);
        return consortium.approved(
                new Proposal(now.height(), now.timeMillis() + 10_000, change),
                consortium.roster().banks());
    }

    private static void enact(Consortium consortium, Change change, BooleanSupplier done) {
        Bytes act = approved(consortium, change);
        var deadline = consortium.now().plus(Plots.PROMISED);
        do {
            assertTrue(consortium.now().compareTo(deadline) < 0, change::describe);
            var _ = consortium.leader().replica().membership().submit(act);
        } while (!consortium.runUntil(ofMillis(50), done));
    }
}
