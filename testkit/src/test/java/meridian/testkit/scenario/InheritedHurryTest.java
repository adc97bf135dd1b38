package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static meridian.testkit.scenario.Plots.assertServes;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Trail;
import meridian.protocol.chain.WindowClock;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Tip;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Ledger time is a minute behind, as after an outage. The leader shows its hurried blocks only once the view is lost,
/// and has the next view inherit them from the tips of f liars.
class InheritedHurryTest {
    private final List<BlockHeader> proposed = new ArrayList<>();
    private final Map<Hash, BlockHeader> invented = new HashMap<>();

    @ParameterizedTest
    @CsvSource({"4, 4", "5, 4", "5, 7"})
    void onlyBeforeVersionFiveDoesAViewKeepThem(int rules, int seats) {
        Consortium consortium =
                Simulation.withSeed(1).rules(rules).cores(seats).banks(2).start();
        consortium.network().tap((_, message) -> {
            if (message instanceof Proposal proposal) proposed.add(proposal.header());
        });
        consortium.runFor(ofMillis(450));
        List<SimNode> members = consortium.members();
        int faults = seats / 3;
        var liar = new HiddenChain();
        members.getFirst().corrupt(liar);
        members.subList(seats - faults + 1, seats).forEach(each -> each.corrupt(liar));
        // So that the first opening has every liar's NULLIFY.
        Interference late = consortium
                .network()
                .drop(Plots.fromAnyOf(members.subList(2, 2 + faults)).and(sent -> sent.carries(Nullified.class)));
        members.forEach(each -> each.setClockError(ofMinutes(1)));
        long before = consortium.height();

        consortium.runFor(ofMillis(1500));
        late.end();
        consortium.runFor(ofMillis(500));

        long agedMillis = 0;
        for (long height = before; height < consortium.height(); height++)
            agedMillis += WindowClock.step(
                    consortium.chain().commitAt(height).timeMillis(),
                    consortium.chain().commitAt(height + 1).timeMillis());
        assertFalse(invented.isEmpty());
        assertTrue(rules == 5 ? agedMillis <= 2000 * 9 / 8 + 1000 : agedMillis > 8000, agedMillis + " ms in 2 s");
        assertServes(consortium);
    }

    /// All liars. Seat 0 makes up the longest trail on its lock, and each names it and lends its blocks.
    private final class HiddenChain implements Adversary {
        private @Nullable Nullified lie;

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            BlockHeader header = message instanceof WantBlock(var wanted) ? invented.get(wanted) : null;
            if (header != null) hands.send(from, new FoundBlock(header, null));
            return true;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Proposal) return;
            if (!(message instanceof Nullified truth)
                    || truth.vote().statement().lock().view() > 1) {
                hands.send(to, message);
                return;
            }
            if (lie == null && truth.vote().seat() == 0) lie = invent(truth, hands);
            if (lie == null) hands.after(ofMillis(1), () -> outgoing(to, message, hands));
            else hands.send(to, repeat(lie, truth, hands));
        }

        private static Nullified repeat(Nullified lie, Nullified truth, Hands hands) {
            Nullify said = truth.vote().statement();
            Nullify first = lie.vote().statement();
            var again = new Nullify(said.epoch(), said.view(), first.lock(), first.tip());
            return new Nullified(hands.sign(truth.vote(), again), lie.lock(), lie.trail());
        }

        private Nullified invent(Nullified truth, Hands hands) {
            Nullify said = truth.vote().statement();
            BlockHeader last = proposed.stream()
                    .filter(header -> header.rank().equals(said.lock()))
                    .findFirst()
                    .orElseThrow();
            Trail trail = Trail.from(last);
            for (int i = 0; i < Tip.MAX_ABOVE_LOCK; i++) {
                last = ChainEnd.at(last)
                        .child(last.timeMillis() + WindowClock.LONGEST_STEP_MILLIS, List.of(), List.of());
                invented.put(last.hash(), last);
                Proposal proposal = hands.propose(truth.vote(), last);
                Plots.tellMembers(proposal, hands);
                trail = trail.with(last, proposal.signature());
            }
            var lying = new Nullify(said.epoch(), said.view(), said.lock(), trail.tip());
            return new Nullified(hands.sign(truth.vote(), lying), truth.lock(), trail);
        }
    }
}
