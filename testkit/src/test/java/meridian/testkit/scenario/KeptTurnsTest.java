package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Beat;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Signed;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Two liars pass the turn back and forth, too quickly for any of a turn's timeouts. Each sends the block that ends its
/// turn while the other still leads, and the block before that only afterwards.
class KeptTurnsTest {
    /// The seat between them opens the next view, so it gets no turn in this one.
    private static final int FIRST = 0;

    private static final int SECOND = 2;

    private record Key(Hands hands, Signed<?> sample) {}

    private final Consortium consortium = Simulation.withSeed(1).cores(7).start();
    private final Map<Integer, Key> keys = new HashMap<>();
    private @Nullable BlockHeader lastHonest;
    private int turns;

    @Test
    void twoLiarsCannotKeepTheTurnBetweenThem() {
        consortium.runFor(ofMillis(400));
        consortium.members().get(FIRST).corrupt(new Accomplice());
        consortium.members().get(SECOND).corrupt(new Accomplice());
        consortium.await("both keys and a block", () -> keys.size() == 2 && lastHonest != null);
        BlockHeader opening = child(requireNonNull(lastHonest), FIRST);
        BlockHeader closing = child(opening, SECOND);
        propose(closing);
        pass(opening, closing);
        consortium.runFor(ofMillis(100));

        var bank = consortium.bank(0);
        consortium.within(ofSeconds(4)).awaitCertificate(bank.account(0).pay(bank.account(1), 1));
        assertTrue(turns > 2);
    }

    /// The closing block of this turn has been sent, and its opening one has not.
    private void pass(BlockHeader opening, BlockHeader closing) {
        turns++;
        BlockHeader nextOpening = child(closing, closing.descent().successor());
        BlockHeader nextClosing = child(nextOpening, closing.descent().proposer());
        propose(nextClosing);
        consortium.after(ofMillis(10), () -> propose(opening));
        consortium.after(ofMillis(20), () -> pass(nextOpening, nextClosing));
    }

    private static BlockHeader child(BlockHeader parent, int successor) {
        return ChainEnd.at(parent)
                .childBlock(parent.timeMillis() + 10, List.of(), List.of(), successor, null)
                .header();
    }

    private void propose(BlockHeader block) {
        Key key = requireNonNull(keys.get(block.descent().proposer()));
        Plots.tellMembers(key.hands.propose(key.sample, block), key.hands);
    }

    private final class Accomplice implements Adversary {
        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            switch (message) {
                case Voted(var vote) -> keys.put(vote.seat(), new Key(hands, vote));
                case Proposal proposal
                when lastHonest == null -> {
                    lastHonest = proposal.header();
                    Plots.tellMembers(proposal, hands);
                }
                case Beat _ -> hands.send(to, message);
                case Heartbeat beat -> hands.send(to, Plots.contented(beat));
                default -> {}
            }
        }
    }
}
