package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.WindowClock;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Ledger time is a minute behind, as after an outage, and a lying leader makes it up in the longest steps that count.
class HurriedWindowTest {
    private static final Duration LOOK = ofMillis(10);

    private record Look(long atMillis, long clockMillis) {}

    private final List<Look> looks = new ArrayList<>();
    private Consortium consortium = Simulation.withSeed(1).rules(5).banks(2).found();
    private final Map<Long, Long> honestlyProposedMillis = new HashMap<>();
    private long longestHonestWaitMillis;
    private long height;
    private long clockMillis;

    /// It has seat 0, and hands over after so many blocks. Seat 1 opens the next view, and so is left out.
    private final class Hurrier extends HandLeader {
        private int blocksLeft;
        private boolean hasBegun;

        Hurrier(int blocks) {
            super(ofMillis(4));
            blocksLeft = blocks;
        }

        /// The ledger's first block can have any time.
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Proposal first && first.header().height() == 1) {
                BlockHeader late = ChainEnd.ofEpoch(
                                consortium.committee(), first.header().parent())
                        .child(first.header().timeMillis() - 60_000, List.of(), List.of());
                super.outgoing(to, hands.propose(first.signed(), late), hands);
                hasBegun = true;
            } else if (hasBegun) {
                super.outgoing(to, message, hands);
            } else {
                hands.send(to, message);
            }
        }

        @Override
        Proposal step(Proposal before, Hands hands) {
            if (blocksLeft-- <= 0) return before;
            BlockHeader parent = before.header();
            int successor = blocksLeft == 0 ? 2 : before.seat();
            long timeMillis = parent.timeMillis() + WindowClock.LONGEST_STEP_MILLIS;
            Proposal next = hands.propose(
                    before.signed(),
                    ChainEnd.at(parent)
                            .childBlock(timeMillis, List.of(), List.of(), successor, null)
                            .header());
            Plots.tellMembers(next, hands);
            return next;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void onlyBeforeVersionFiveDoMembersLetIt(int rules) {
        consortium = Simulation.withSeed(1).rules(rules).banks(2).found();
        hurry(100, false);

        long gained = looks.stream()
                .flatMapToLong(from -> looks.stream()
                        .filter(to -> to.atMillis > from.atMillis)
                        .mapToLong(to -> to.clockMillis - from.clockMillis - (to.atMillis - from.atMillis) * 9 / 8))
                .max()
                .orElseThrow();
        // A look sees a block when it is final, and the votes came up to a step earlier.
        assertTrue(rules == 5 ? gained >= 750 && gained <= 1250 : gained > WindowClock.LIFE_MILLIS, gained + " ms");
        consortium.awaitCertificate(
                consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1));
    }

    @Test
    void theHonestLeaderAfterItLosesNoVoteAndSoonStampsThePresent() {
        hurry(3, true);

        Set<Long> views = new TreeSet<>();
        for (long each = 1; each <= height; each++)
            views.add(consortium.chain().blockAt(each).header().view());
        assertEquals(Set.of(1L), views);
        assertTrue(longestHonestWaitMillis < 50, longestHonestWaitMillis + " ms");
        long lagMillis = Machine.START_MILLIS
                + consortium.now().toMillis()
                - consortium.chain().commitAt(height).timeMillis();
        assertTrue(lagMillis < 300, lagMillis + " ms");
    }

    private void hurry(int blocks, boolean hasWork) {
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal proposal && proposal.seat() != 0)
                honestlyProposedMillis.putIfAbsent(
                        proposal.header().height(), consortium.now().toMillis());
        });
        consortium.startAll();
        consortium.members().getFirst().corrupt(new Hurrier(blocks));
        RogueGateway bank = consortium.turnRogue(consortium.bank(1));
        look();
        consortium.await("a block", () -> consortium.height() > 0);
        // With a batch waiting, the next leader proposes at once.
        long branch = consortium.chain().membership().branch();
        if (hasWork)
            bank.submit(
                    Batch.opening(consortium.domain(), bank.key(), 1, Hash.ZERO, Hash.ZERO, branch),
                    consortium.members());
        for (int i = 0; i < 150; i++) {
            consortium.runFor(LOOK);
            look();
        }
    }

    private void look() {
        Long proposedMillis = honestlyProposedMillis.get(height + 1);
        if (proposedMillis != null)
            longestHonestWaitMillis =
                    Math.max(longestHonestWaitMillis, consortium.now().toMillis() - proposedMillis);
        for (; height < consortium.height(); height++)
            clockMillis += WindowClock.step(
                    consortium.chain().commitAt(height).timeMillis(),
                    consortium.chain().commitAt(height + 1).timeMillis());
        looks.add(new Look(consortium.now().toMillis(), clockMillis));
    }
}
