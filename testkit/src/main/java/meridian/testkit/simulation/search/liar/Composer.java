package meridian.testkit.simulation.search.liar;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.message.ClientMessage.Submit;
import meridian.protocol.message.ConsensusMessage.FoundBlock;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.message.ConsensusMessage.OfferAct;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.protocol.message.ConsensusMessage.WantBatches;
import meridian.protocol.message.ConsensusMessage.WantBlock;
import meridian.protocol.message.Doubt;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hands;
import org.jspecify.annotations.Nullable;

/// One liar. It lets its replica hear and say some part of what an honest one would, and adds a few [Habit]s.
final class Composer implements Adversary {
    private static final int ANCESTORS_LENT = 64;

    private enum Doubts {
        HONEST,
        NEVER,
        OF_EVERY_HONEST_LEADER
    }

    private record Place(long epoch, Rank rank, int proposer) {}

    final Cabal cabal;
    final Outcomes outcomes;
    private final String name;
    private final Taste taste;
    private final Taste lasting;
    private final Taste censorship;
    private final List<Habit> habits;
    private final Tips tips;
    private final Map<Place, Hash> signed = new HashMap<>();

    /// The share of the kinds of message that it ignores, and of those that it holds back from some or all.
    private final double deafness;

    private final double reticence;

    private @Nullable Hands hands;

    Composer(Cabal cabal, String name, Taste taste) {
        this.cabal = cabal;
        this.name = name;
        this.taste = taste;
        this.lasting = taste.withoutWhims();
        this.censorship = lasting.about("censors");
        this.deafness = lasting.pick("deafness", List.of(0.0, 0.0, 0.0, 0.05, 0.3));
        this.reticence = lasting.pick("reticence", List.of(0.0, 0.0, 0.0, 0.1, 0.5));
        this.outcomes = new Outcomes(this, taste.about("outcomes"));
        this.tips = new Tips(this, taste.about("tips"));
        this.habits = IntStream.rangeClosed(
                        1, lasting.hasQuirk("is busy", 0.9) ? (int) lasting.scale("habits", 2, 5) : 1)
                .mapToObj(number -> new Habit(this, taste.about("#" + number)))
                .toList();
    }

    static String kindOf(Message message) {
        return message.getClass().getSimpleName();
    }

    static String nameOf(Peer peer) {
        return switch (peer) {
            case Peer.Node node -> node.name();
            case Peer.Gateway gateway -> "gateway " + gateway.bank();
        };
    }

    Hands hands() {
        return requireNonNull(hands);
    }

    Remix remix() {
        return new Remix(cabal.notebook, cabal.keys, hands(), taste.dice());
    }

    Branches branches() {
        return new Branches(cabal, remix(), hands(), censorship);
    }

    /// Null while it has no seat.
    <S extends Statement> @Nullable Signed<S> sign(S statement) {
        return cabal.keys.sign(cabal.keys.seatOf(name), statement);
    }

    @Override
    public void steal(Signer identity) {
        cabal.keys.stolen(name, identity);
    }

    @Override
    public void start(Hands given) {
        hands = given;
        habits.forEach(Habit::start);
    }

    @Override
    public boolean admits(Peer from, Message message, Hands given) {
        cabal.notebook.heard(from, message);
        habits.forEach(habit -> habit.incoming(from, message));
        if (lasting.hasQuirk("ignores " + kindOf(message), deafness)) return false;
        return switch (message) {
            case Submit(var batch) -> !Branches.censors(censorship, batch);
            case RelayedBatch(var batch) -> !Branches.censors(censorship, batch) && !cabal.ownBatches.contains(batch);
            case OfferAct _ -> !Branches.censorsActs(censorship);
            case WantBlock(var block)
            when taste.likes("lends blocks", 0.8) -> {
                lendBlock(from, block);
                yield false;
            }
            case WantBatches want
            when taste.likes("lends batches", 0.8) -> {
                want.batches().forEach(hash -> lendBatch(from, hash));
                yield false;
            }
            default -> true;
        };
    }

    @Override
    public void outgoing(Peer to, Message message, Hands given) {
        cabal.notebook.said(message);
        cabal.keys.said(message, given);
        boolean replaced = false;
        for (Habit habit : habits) replaced |= habit.outgoing(to, message);
        if (replaced || (message instanceof EvidenceMessage && lasting.likes("is discreet", 0.8))) return;
        if (message instanceof Nullified && doubts() != Doubts.HONEST && isLedByALiar()) return;
        Message said = switch (message) {
            case Heartbeat beat -> withDoubts(beat);
            case Nullified nullified -> tips.inPlaceOf(nullified);
            default -> message;
        };
        String kind = kindOf(message);
        if (!lasting.hasQuirk("holds back " + kind, reticence)) send(to, said, 0);
        else holdBack(to, said, taste.about(kind));
    }

    /// Sends what it composed itself, as far as its line allows.
    void lie(Peer to, Message message, long delayMicros) {
        if (!nameOf(to).equals(name) && cabal.mayAfford(message)) send(to, message, delayMicros);
    }

    private void send(Peer to, Message message, long delayMicros) {
        if (delayMicros > 0) {
            hands().after(Duration.of(delayMicros, ChronoUnit.MICROS), () -> send(to, message, 0));
            return;
        }
        Proposal proposal = proposalIn(message);
        if (proposal != null && !maySign(proposal.header())) {
            hands().send(to, new FoundBlock(proposal.header(), null));
            return;
        }
        if (proposal != null) cabal.showed(name, to, proposal, message instanceof Proposal);
        hands().send(to, message);
    }

    /// Most liars want to keep their seat, and know better than to sign two blocks at one height.
    private boolean maySign(BlockHeader block) {
        var place = new Place(block.epoch(), block.rank(), block.descent().proposer());
        return signed.computeIfAbsent(place, _ -> block.hash()).equals(block.hash())
                || lasting.likes("is reckless", 0.25);
    }

    private static @Nullable Proposal proposalIn(Message message) {
        if (message instanceof FoundBlock found) return found.proposal();
        return message instanceof Proposal proposal ? proposal : null;
    }

    private void holdBack(Peer to, Message message, Taste kind) {
        if (kind.likes("from some", 0.6) && kind.likes("not from " + nameOf(to), 0.5)) send(to, message, 0);
        else if (kind.likes("for a while", 0.5)) send(to, message, kind.scale("micros", 1000, 2_000_000));
    }

    private Doubts doubts() {
        return lasting.pick("doubts", List.of(Doubts.values()));
    }

    private boolean isLedByALiar() {
        List<BlockHeader> proposed = cabal.notebook.proposed;
        return !proposed.isEmpty()
                && cabal.keys.holds(proposed.getLast().descent().proposer());
    }

    private Heartbeat withDoubts(Heartbeat beat) {
        Doubt doubt = switch (doubts()) {
            case HONEST -> beat.doubt();
            case NEVER -> Doubt.NONE;
            case OF_EVERY_HONEST_LEADER -> isLedByALiar() ? Doubt.NONE : lasting.pick("cause", List.of(Doubt.values()));
        };
        long skips = beat.skips();
        for (int seat = 0; seat < hands().roster().committee().size() && lasting.likes("rigs the turns", 0.5); seat++)
            skips = cabal.keys.holds(seat) ? skips & ~(1L << seat) : skips | 1L << seat;
        return new Heartbeat(
                beat.epoch(),
                beat.view(),
                doubt,
                skips,
                skips == beat.skips() ? beat.unheard() : skips,
                beat.windowBytes(),
                beat.certifiedHeight(),
                beat.sentNanos(),
                beat.echoNanos(),
                beat.wallMillis(),
                beat.syncNanos(),
                beat.reading());
    }

    private void lendBlock(Peer to, Hash block) {
        BlockHeader header = cabal.notebook.header(block);
        for (long left = taste.scale("blocks lent", 2, ANCESTORS_LENT); header != null && left > 0; left--) {
            lie(to, new FoundBlock(header, signatureToLend(header)), 0);
            header =
                    header.height() > cabal.notebook.executedHeight + 1 ? cabal.notebook.header(header.parent()) : null;
        }
    }

    private @Nullable Signature signatureToLend(BlockHeader header) {
        Signed<Vote> fresh = taste.hasQuirk("signs on request", 0.3)
                ? cabal.keys.sign(header.descent().proposer(), header.vote(Vote.Kind.PROPOSE))
                : null;
        return fresh != null ? fresh.signature() : cabal.notebook.signatures.get(header.hash());
    }

    private void lendBatch(Peer to, Hash hash) {
        Batch batch = cabal.notebook.batch(hash);
        if (batch != null) lie(to, new RelayedBatch(batch), 0);
    }
}
