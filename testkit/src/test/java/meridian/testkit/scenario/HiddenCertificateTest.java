package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage.CommitCertified;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// While one honest member restarts, f liars vote but keep their COMMITs, so they alone hold the certificates. They
/// show the newest to the returning member in an [Offer], and otherwise say no more. 2f+1 honest members are then up.
class HiddenCertificateTest {
    enum Shown {
        NONE,
        NEWEST,
        /// Each makes the ledger seem to move.
        ONE_BY_ONE
    }

    @ParameterizedTest(name = "{0} members, shown: {1}")
    @CsvSource({"7, NONE", "7, NEWEST", "4, NEWEST", "4, ONE_BY_ONE"})
    void aMemberDoesNotStandAsideForBlocksThatNoLogHolds(int size, Shown shown) {
        Consortium consortium = Simulation.withSeed(1).cores(size).banks(2).start();
        consortium.runFor(ofSeconds(1));
        List<SimNode> members = consortium.members();
        SimNode returning = members.getLast();
        List<Hoarder> liars = members.subList(0, consortium.committee().faults()).stream()
                .map(liar -> {
                    var hoarder = new Hoarder(shown == Shown.NONE ? new Peer.Node("nobody") : returning.peer());
                    liar.corrupt(hoarder);
                    return hoarder;
                })
                .toList();
        returning.kill();
        consortium.runFor(ofSeconds(4));
        for (int i = 0; shown == Shown.ONE_BY_ONE && i < 30; i++) {
            liars.getFirst()
                    .stock
                    .add(requireNonNull(members.getFirst()
                            .replica()
                            .follower()
                            .blocks()
                            .holdings()
                            .newest()));
            consortium.runFor(ofMillis(250));
        }

        liars.forEach(liar -> liar.isSilent = true);
        returning.start();
        // A real node takes seconds to load its state, and asks its peers for offers meanwhile.
        returning.holdUp("execution", ofSeconds(1));
        Duration began = consortium.now();
        var bank = consortium.bank(1);
        Payment payment = bank.account(0).pay(bank.account(1), 1);
        while (!payment.isCertified() && consortium.now().minus(began).toSeconds() < 120) {
            consortium.runFor(ofMillis(500));
            liars.getFirst().stock.poll();
            if (payment.isAnswered() && !payment.isCertified()) payment.retry();
        }

        Duration waited = consortium.now().minus(began);
        assertTrue(
                waited.compareTo(Plots.PROMISED) <= 0,
                () -> (payment.isCertified() ? "served only after " : "still not served after ") + waited.toSeconds()
                        + " s; aside: " + returning.replica().catchup().isAside() + "\n" + consortium.describe());
    }

    private static final class Hoarder implements Adversary {
        private final Peer.Node victim;
        /// What it offers before its newest.
        final Queue<Certificate<Commit>> stock = new ArrayDeque<>();

        boolean isSilent;

        Hoarder(Peer.Node victim) {
            this.victim = victim;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Offer offer) {
                var certificate = stock.isEmpty() ? offer.newest() : stock.peek();
                if (to.equals(victim)) hands.send(to, new Offer(List.of(), certificate, List.of(), null));
                return;
            }
            boolean showsAResult = message instanceof Committed
                    || message instanceof CommitCertified
                    || message instanceof FollowMessage
                    || message instanceof ClientMessage
                    || message instanceof EvidenceMessage;
            if (!isSilent && !showsAResult) hands.send(to, message);
        }
    }
}
