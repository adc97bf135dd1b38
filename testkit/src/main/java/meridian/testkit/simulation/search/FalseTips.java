package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.CompactHeader;
import meridian.protocol.chain.Opening;
import meridian.protocol.chain.Trail;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Peaks;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tip;
import meridian.protocol.vote.Vote;
import meridian.replica.consensus.Candidates;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// Liars who share their keys, and agree for each view on how to lie about their tips and how to open the next.
final class FalseTips {
    private static final long AN_HOUR_MILLIS = 3_600_000;

    private enum TipLie {
        NONE,
        DENIED,
        /// Their leader shows half of the members another branch.
        SPLIT,
        /// The rest are on a block that they make up. This one they give to nobody.
        WITHHELD,
        FROM_THE_FUTURE,
        LACKING_A_BATCH,
        SOUND
    }

    private enum OpeningLie {
        NONE,
        ANY_QUORUM,
        TOO_FEW,
        NO_TRAILS,
        AT_THE_ANCHOR,
        ANYWHERE
    }

    private record Scheme(TipLie tips, OpeningLie opening) {}

    private record Key(Hands hands, Signed<?> sample) {}

    private final Committee committee;
    private final Dice dice;
    private final TipLie favourite;
    private final Map<Integer, Key> keys = new HashMap<>();
    private final Map<Hash, BlockHeader> headers = new HashMap<>();
    private final List<BlockHeader> proposed = new ArrayList<>();
    private final Map<Hash, BlockHeader> lent = new HashMap<>();
    private final Map<Long, Scheme> schemes = new HashMap<>();
    private final Map<Long, Nullified> firstLies = new HashMap<>();
    private final Map<Long, Map<Integer, Nullified>> votes = new HashMap<>();

    FalseTips(Committee committee, Dice dice) {
        this.committee = committee;
        this.dice = dice;
        favourite = dice.pick(List.of(TipLie.values()));
    }

    Adversary newLiar() {
        return new Liar();
    }

    private Scheme schemeOf(long view) {
        return schemes.computeIfAbsent(
                view,
                _ -> new Scheme(
                        dice.nextBoolean() ? favourite : dice.pick(List.of(TipLie.values())),
                        dice.chance(0.3) ? OpeningLie.ANY_QUORUM : dice.pick(List.of(OpeningLie.values()))));
    }

    private void note(Message message) {
        if (message instanceof Proposal(var header, var _) && headers.put(header.hash(), header) == null)
            proposed.add(header);
        if (message instanceof Nullified vote)
            votesOf(vote.vote().statement().view()).putIfAbsent(vote.vote().seat(), vote);
    }

    private Map<Integer, Nullified> votesOf(long view) {
        return votes.computeIfAbsent(view, _ -> new TreeMap<>());
    }

    /// All of them name the same lock and tip.
    private Nullified lieOf(Nullified truth, Hands hands) {
        long view = truth.vote().statement().view();
        Nullified lie = firstLies.computeIfAbsent(view, _ -> invent(truth, hands));
        return new Nullified(hands.sign(truth.vote(), lie.vote().statement()), lie.lock(), lie.trail());
    }

    private Nullified invent(Nullified truth, Hands hands) {
        Nullify said = truth.vote().statement();
        TipLie lie = schemeOf(said.view()).tips();
        Certificate<Vote> lock = truth.lock();
        BlockHeader locked = lock == null ? null : headers.get(lock.statement().block());
        if (locked == null || lie == TipLie.NONE || lie == TipLie.SPLIT) return truth;
        Trail trail = lie == TipLie.DENIED
                ? null
                : extended(truth.trail() == null ? Trail.from(locked) : truth.trail(), lie, truth.vote(), hands);
        var lying = new Nullify(said.epoch(), said.view(), said.lock(), trail == null ? null : trail.tip());
        return new Nullified(hands.sign(truth.vote(), lying), lock, trail);
    }

    /// If it is not a liar's turn, they sign the block all the same, in their own name or the leader's.
    private @Nullable Trail extended(Trail trail, TipLie lie, Signed<?> own, Hands hands) {
        BlockHeader top = headers.get(trail.tip().block());
        if (top == null || trail.steps().size() == Tip.MAX_ABOVE_LOCK) return null;
        ChainEnd end = ChainEnd.at(top);
        Key key = keys.getOrDefault(end.proposer(), new Key(hands, own));
        int proposer = dice.nextBoolean() ? end.proposer() : key.sample().seat();
        BlockHeader child = new ChainEnd(
                        end.epoch(), end.view(), end.height(), end.block(), end.ancestors(), end.lineage(), proposer)
                .child(
                        top.timeMillis() + (lie == TipLie.FROM_THE_FUTURE ? AN_HOUR_MILLIS : 0),
                        lie == TipLie.LACKING_A_BATCH ? List.of(top.hash()) : List.of(),
                        List.of());
        headers.put(child.hash(), child);
        if (lie != TipLie.WITHHELD) lent.put(child.hash(), child);
        return trail.with(child, key.hands().propose(key.sample(), child).signature());
    }

    /// Another first block for the view, from their own NULLIFYs and any others.
    private @Nullable BlockHeader falseStart(BlockHeader real, OpeningLie lie) {
        List<Nullified> heard = List.copyOf(votesOf(real.view() - 1).values());
        List<Nullified> taken = dice.some(heard.size(), heard).stream()
                .sorted((one, other) -> Boolean.compare(isLiars(other), isLiars(one)))
                .limit(committee.quorum() - (lie == OpeningLie.TOO_FEW ? 1 : 0))
                .toList();
        if (taken.isEmpty()) return null;
        Nullification nullification = Candidates.nullificationOf(taken);
        Certificate<Vote> anchor = nullification.notarization();
        if (anchor == null) return null;
        List<Trail> trails =
                taken.stream().flatMap(vote -> Stream.ofNullable(vote.trail())).toList();
        Opening opening = Opening.of(nullification, lie == OpeningLie.NO_TRAILS ? List.of() : trails);
        CompactHeader base = opening.support().base();
        BlockHeader parent = lie == OpeningLie.ANYWHERE
                ? proposed.get(Math.max(0, proposed.size() - 2 - dice.nextInt(8)))
                : headers.get(
                        base == null || lie == OpeningLie.AT_THE_ANCHOR
                                ? anchor.statement().block()
                                : base.hash());
        if (parent == null) return null;
        int seat = real.descent().proposer();
        return new ChainEnd(
                        real.epoch(), real.view(), parent.height(), parent.hash(), Peaks.EMPTY, opening.lineage(), seat)
                .childBlock(Math.max(real.timeMillis(), parent.timeMillis()), List.of(), List.of(), seat, opening)
                .header();
    }

    private boolean isLiars(Nullified vote) {
        return keys.containsKey(vote.vote().seat());
    }

    private final class Liar implements Adversary {
        private final Equivocator equivocator = new Equivocator();
        private long falselyOpenedView;

        @Override
        public boolean admits(Peer from, Message message, Hands hands) {
            note(message);
            if (message instanceof WantBlock(var block) && lent.containsKey(block))
                hands.send(from, new FoundBlock(lent.get(block), null));
            return true;
        }

        @Override
        public void outgoing(Peer to, Message message, Hands hands) {
            if (message instanceof Voted(var vote)) keys.put(vote.seat(), new Key(hands, vote));
            Message sent = message instanceof Nullified truth ? lieOf(truth, hands) : message;
            note(sent);
            if (sent instanceof Proposal proposal) propose(to, proposal, hands);
            else hands.send(to, sent);
        }

        private void propose(Peer to, Proposal proposal, Hands hands) {
            BlockHeader header = proposal.header();
            OpeningLie lie = schemeOf(header.view() - 1).opening();
            if (header.view() == falselyOpenedView) return;
            if (header.descent().opening() != null && lie != OpeningLie.NONE) {
                falselyOpenedView = header.view();
                hands.after(Duration.ofMillis(dice.nextInt(30)), () -> open(proposal, lie, hands));
            } else if (schemeOf(header.view()).tips() == TipLie.SPLIT
                    && header.descent().ancestors().size() > 8) {
                equivocator.outgoing(to, proposal, hands);
            } else {
                hands.send(to, proposal);
            }
        }

        private void open(Proposal real, OpeningLie lie, Hands hands) {
            BlockHeader header = falseStart(real.header(), lie);
            Proposal first = header == null ? real : hands.propose(real.signed(), header);
            note(first);
            committee.members().stream()
                    .filter(member -> !member.name().equals(hands.name()))
                    .forEach(member -> hands.send(new Peer.Node(member.name()), first));
        }
    }
}
