package meridian.testkit.catchup;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.protocol.wire.Bytes;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.storage.HeightRange;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Tuning;
import meridian.testkit.simulation.network.Envelope;

/// What the scenarios about catching up have in common.
final class Stories {
    /// A snapshot every hundred blocks or so, in chunks of one record.
    static final FollowerSettings SETTINGS = Tuning.SMALL.follower().withSizes(5_000, 0, 16 << 10);

    private Stories() {}

    static Simulation plan(long seed) {
        return Simulation.withSeed(seed).banks(4).tuned(tuning -> tuning.with(SETTINGS));
    }

    /// Starts everything, with traffic that goes on for good.
    static Consortium busy(Simulation plan) {
        Consortium consortium = plan.start();
        consortium.startTraffic(15);
        return consortium;
    }

    /// Runs until the chain has grown by so many blocks.
    static void advance(Consortium consortium, int blocks) {
        long height = consortium.height() + blocks;
        consortium.within(Duration.ofMinutes(2)).await(blocks + " more blocks", () -> consortium.height() >= height);
    }

    /// Admits a bank with one node, which is not started.
    static SimNode admit(Consortium consortium, Role role) {
        BankDescription bank = consortium.newBank(role);
        long expiry = consortium.chain().commitAt(consortium.height()).timeMillis() + 60_000;
        Bytes act = consortium.approved(
                new Proposal(1, expiry, new Change.AdmitBank(bank)),
                consortium.roster().banks());
        assertEquals(
                Optional.empty(), consortium.leader().replica().membership().submit(act));
        consortium.await(
                "the admission",
                () -> consortium.roster().node(bank.nodes().getFirst().name()) != null);
        consortium.welcome(bank);
        return consortium.nodes().getLast();
    }

    /// Collects the matching messages that are sent from now on.
    static List<Envelope> watch(Consortium consortium, Class<? extends Message> type, Predicate<Envelope> matches) {
        var seen = new ArrayList<Envelope>();
        consortium.network().watch(envelope -> {
            if (envelope.carries(type) && matches.test(envelope)) seen.add(envelope);
        });
        return seen;
    }

    static List<HeightRange> held(SimNode node) {
        return node.replica().follower().blocks().holdings().ranges();
    }

    static void awaitWholeChain(Consortium consortium, SimNode node) {
        long height = consortium.height();
        consortium.within(ofSeconds(60)).await(node + " to hold every block", () -> {
            return node.replica().follower().blocks().holdings().completeHeight() >= height;
        });
    }

    /// Waits until the nodes have all that was certified a moment ago, and say that they are current.
    static void awaitCurrent(Consortium consortium, Duration limit, List<SimNode> nodes) {
        var deadline = consortium.within(limit);
        nodes.forEach(deadline::awaitCaughtUp);
        deadline.await(
                nodes + " to be current",
                () -> nodes.stream().allMatch(node -> node.replica().catchup().isCurrent()));
    }
}
