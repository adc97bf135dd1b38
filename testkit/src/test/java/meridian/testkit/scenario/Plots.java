package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Bank;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;

/// Steps that many scenarios share.
final class Plots {
    static final Duration PROMISED = Duration.ofSeconds(10);

    private Plots() {}

    /// Every bank must get a fresh transfer certified within the promised ten seconds.
    static void assertServes(Consortium consortium) {
        var deadline = consortium.within(PROMISED);
        consortium.banks().stream()
                .map(bank -> bank.account(0).pay(bank.account(1), 1))
                .toList()
                .forEach(deadline::awaitCertificate);
    }

    /// Nothing is certified until this ends, though every member still answers the gateways.
    static Interference stopOrdering(Consortium consortium) {
        return consortium.network().drop(sent -> sent.carries(ConsensusMessage.class));
    }

    /// A list that grows with each statement that leaves the node under its present seat.
    static List<Statement> statementsOf(Consortium consortium, SimNode node) {
        var statements = new ArrayList<Statement>();
        int seat = consortium.committee().seatOf(node.name());
        consortium.network().tap((machine, message) -> {
            if (!machine.equals(node.name())) return;
            message.statements().stream()
                    .filter(signed -> signed.seat() == seat)
                    .forEach(signed -> statements.add(signed.statement()));
        });
        return statements;
    }

    /// Has a node offer the change with these banks' approvals, and waits until it takes effect.
    static void enact(Consortium consortium, SimNode through, Change change, List<Bank> approvers) {
        var proposal =
                new Proposal(1, consortium.chain().commitAt(consortium.height()).timeMillis() + 60_000, change);
        assertEquals(Optional.empty(), through.replica().membership().submit(consortium.approved(proposal, approvers)));
        consortium.await(
                "it takes effect",
                () -> SwapTest.acts(consortium).stream().anyMatch(deed -> deed.startsWith(change.describe())));
    }

    static void switchRules(Consortium consortium, int rules) {
        long epoch = consortium.committee().epoch();
        var change = new Change.SwitchRules(rules, consortium.height() + 10);
        enact(consortium, consortium.node("core-1"), change, consortium.roster().governors());
        consortium.await("the switch", () -> consortium.committee().epoch() > epoch);
        consortium.runFor(Duration.ofSeconds(1));
    }

    /// Why views have ended so far, as one member counts them.
    static Map<Doubt, Long> viewChanges(SimNode member) {
        return member.replica().orderingReport().viewChanges();
    }

    /// The seats that this member would give no turn, by its heartbeats of the next tenth of a second.
    static Set<Integer> skippedBy(Consortium consortium, SimNode member) {
        var skipped = new TreeSet<Integer>();
        consortium.network().tap((machine, message) -> {
            if (message instanceof Heartbeat beat && machine.equals(member.name()))
                BitSet.valueOf(new long[] {beat.skips()}).stream().forEach(skipped::add);
        });
        consortium.runFor(Duration.ofMillis(100));
        return Set.copyOf(skipped);
    }

    static void tellMembers(Message message, Hands hands) {
        for (var member : hands.roster().committee().members()) {
            if (!member.name().equals(hands.name())) hands.send(new Peer.Node(member.name()), message);
        }
    }

    static boolean isVote(Envelope envelope, Vote.Kind kind) {
        return envelope.message() instanceof Voted voted
                && voted.vote().statement().kind() == kind;
    }

    static Predicate<Envelope> toAnyOf(List<SimNode> nodes) {
        return envelope -> nodes.stream().anyMatch(envelope::isTo);
    }

    static Predicate<Envelope> fromAnyOf(List<SimNode> nodes) {
        return envelope -> nodes.stream().anyMatch(envelope::isFrom);
    }

    /// The same heartbeat with no doubt and no skips.
    static Heartbeat contented(Heartbeat beat) {
        return new Heartbeat(
                beat.epoch(),
                beat.view(),
                Doubt.NONE,
                0,
                0,
                beat.windowBytes(),
                beat.certifiedHeight(),
                beat.sentNanos(),
                beat.echoNanos(),
                beat.wallMillis(),
                beat.syncNanos(),
                beat.reading());
    }

    static Heartbeat restated(Heartbeat beat, Doubt doubt, long skips, int windowBytes) {
        return new Heartbeat(
                beat.epoch(),
                beat.view(),
                doubt,
                skips,
                beat.unheard(),
                windowBytes,
                beat.certifiedHeight(),
                beat.sentNanos(),
                beat.echoNanos(),
                beat.wallMillis(),
                beat.syncNanos(),
                beat.reading());
    }

    static boolean isHeartbeat(Envelope envelope) {
        return envelope.carries(Heartbeat.class);
    }
}
