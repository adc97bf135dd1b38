package meridian.testkit.simulation.search;

import static java.time.Duration.ofMillis;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.ViewEnded;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.vote.Vote;
import meridian.replica.signing.SigningRecord;
import meridian.replica.timing.Span;
import meridian.testkit.invariant.DurableRecord;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.WideSeeds;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Machine;
import meridian.testkit.simulation.network.Envelope;
import meridian.testkit.simulation.network.Interference;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot of nothing but view changes under load, with blocks that only some members have voted for, liars who name
/// false tips and open views falsely, and power that fails as a proposal leaves. Faults at random times almost never
/// meet those few milliseconds.
final class OpeningsRun {
    private static final int ROUNDS = 8;

    private final Dice dice;
    private final Consortium consortium;
    private final Map<Measure, Long> counts = new EnumMap<>(Measure.class);
    private final Map<Hash, Opening> openings = new HashMap<>();
    private final List<SimNode> honest = new ArrayList<>();

    /// The next honest proposer of a block that matches this meets with a fault.
    private Predicate<BlockHeader> isFateful = _ -> false;

    OpeningsRun(long seed) {
        dice = new Dice(seed ^ 0x0BE2L << 40).fork();
        boolean hasShortTurns = dice.chance(0.3);
        consortium = WideSeeds.simulation(seed)
                .cores(dice.chance(0.4) ? 4 : 7)
                .banks(2)
                .sites(2 + dice.nextInt(3))
                .tuned(tuning ->
                        hasShortTurns ? tuning.with(Span.DOUBT, ofMillis(100)).with(Span.TURN, ofMillis(100)) : tuning)
                .found();
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        consortium.awaitService();
        honest.addAll(consortium.members());
        if (dice.chance(0.8)) recruitLiars();
        consortium.network().tap((machine, message) -> {
            if (message instanceof Proposal(var header, var _)) watch(machine, header);
            if (message instanceof Voted(var vote)) requireBaseIsSynced(machine, vote.statement());
        });
        var traffic = consortium.startTraffic(60);
        for (int round = 0; round < ROUNDS; round++) endAView();
        traffic.stop();
        isFateful = _ -> false;
        consortium.runFor(ofMillis(300));
        consortium.note("ends for all but the liars");
        var deadline = consortium.within(Recovery.PROMISED);
        deadline.awaitAnswers(traffic.pending());
        deadline.awaitCertificate(
                consortium.bank(0).account(0).pay(consortium.bank(0).account(7), 1));
        long aheadMillis = consortium.chain().commitAt(consortium.height()).timeMillis()
                - Machine.START_MILLIS
                - consortium.now().toMillis();
        Promise.VOTING_RULES.require(aheadMillis <= 1000, () -> "ledger time is " + aheadMillis + " ms ahead");
        counts.put(Measure.FINGERPRINT, consortium.network().fingerprint());
        return new Counts(counts);
    }

    /// Mostly neighbours, so that one opens the view after the other's.
    private void recruitLiars() {
        var scheme = new FalseTips(consortium.committee(), dice.fork());
        int faults = consortium.committee().faults();
        int from = dice.nextBoolean() ? 0 : dice.nextInt(honest.size() - faults);
        List<SimNode> liars =
                dice.chance(0.8) ? List.copyOf(honest.subList(from, from + faults)) : dice.some(faults, honest);
        liars.forEach(liar -> liar.corruptForGood(scheme::newLiar));
        honest.removeAll(liars);
    }

    private void endAView() {
        if (dice.chance(0.15)) isFateful = header -> header.descent().beginsView();
        else if (dice.chance(0.2))
            isFateful = header -> dice.chance(0.2) || header.descent().endsTurn();
        consortium.runFor(dice.millis(40, 150));
        for (int held = dice.nextInt(4); held > 0; held--) holdBackSomething();
        if (dice.chance(0.1)) consortium.after(dice.millis(1, 80), () -> cutPower(someOf(consortium.members())));
        long view = consortium.view();
        Interference doubts = consortium.network().spreadDoubt(_ -> true);
        consortium.runUntil(Duration.ofSeconds(1), () -> consortium.view() > view);
        doubts.end();
    }

    private void holdBackSomething() {
        Predicate<Envelope> kind = dice.pick(List.of(
                sent -> isVote(sent, Vote.Kind.NOTARIZE),
                sent -> isVote(sent, Vote.Kind.FINALIZE),
                sent -> sent.carries(Proposal.class),
                sent -> sent.carries(Nullified.class) || sent.carries(ViewEnded.class)));
        List<SimNode> senders = dice.nextBoolean() ? consortium.members() : someOf(honest);
        List<SimNode> receivers = dice.nextBoolean() ? consortium.members() : someOf(consortium.members());
        Interference held = consortium
                .network()
                .hold(kind.and(sent -> senders.stream().anyMatch(sent::isFrom))
                        .and(sent -> receivers.stream().anyMatch(sent::isTo)));
        consortium.after(dice.millis(20, 150), held::end);
    }

    private void watch(String machine, BlockHeader header) {
        SimNode proposer = consortium.node(machine);
        Opening opening = header.descent().opening();
        boolean isNew = opening != null && openings.put(header.hash(), opening) == null;
        if (!honest.contains(proposer)) return;
        if (opening != null && isNew) {
            counts.merge(Measure.BASES_ABOVE_THE_ANCHOR, opening.support().base() == null ? 0L : 1L, Long::sum);
            counts.merge(Measure.SPLIT_OPENINGS, opening.support().splitters().isEmpty() ? 0L : 1L, Long::sum);
        }
        if (!isFateful.test(header)) return;
        isFateful = _ -> false;
        if (header.descent().endsTurn()) refuseOwnBlock(proposer);
        else consortium.after(Duration.ofNanos(200_000), () -> returnUnaware(proposer));
    }

    private void requireBaseIsSynced(String machine, Vote vote) {
        Opening opening = vote.kind() == Vote.Kind.NOTARIZE ? openings.get(vote.block()) : null;
        CompactHeader base = opening == null ? null : opening.support().base();
        SimNode voter = consortium.node(machine);
        if (base != null && base.height() > consortium.checker().certifiedHeight() && honest.contains(voter))
            DurableRecord.requireHolds(
                    voter.disk().durableCopyOf(SigningRecord.FOLDER), consortium.domain(), base.hash());
    }

    /// Its clock jumps back, so it does not vote for the block that it has just proposed.
    private void refuseOwnBlock(SimNode proposer) {
        proposer.setClockError(Duration.ofHours(-1));
        consortium.after(dice.millis(20, 200), () -> proposer.setClockError(Duration.ZERO));
    }

    /// It is back in the same view, since it hears nothing of that view's end.
    private void returnUnaware(SimNode proposer) {
        cutPower(List.of(proposer));
        Interference unaware = consortium
                .network()
                .drop(sent -> sent.carries(Nullified.class)
                        || sent.carries(ViewEnded.class)
                        || (sent.isTo(proposer) && sent.carries(Heartbeat.class)));
        consortium.after(ofMillis(300), unaware::end);
    }

    private void cutPower(List<SimNode> nodes) {
        nodes.forEach(Host::cutPower);
        consortium.after(dice.millis(1, 30), () -> nodes.forEach(Host::start));
    }

    private List<SimNode> someOf(List<SimNode> nodes) {
        return dice.some(1 + dice.nextInt(nodes.size()), nodes);
    }

    private static boolean isVote(Envelope sent, Vote.Kind kind) {
        return sent.message() instanceof Voted(var vote) && vote.statement().kind() == kind;
    }
}
