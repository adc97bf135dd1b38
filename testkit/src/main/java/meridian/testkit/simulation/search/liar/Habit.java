package meridian.testkit.simulation.search.liar;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.Voted;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Node;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// One thing that a liar does again and again: on a cue it composes something, and sends it to some, sooner or later.
final class Habit {
    private enum Cue {
        OWN_PROPOSAL,
        OUTGOING,
        INCOMING,
        CLOCK
    }

    private enum Craft {
        BRANCH,
        VOTE,
        /// The cue itself, with other fields.
        VARIATION,
        ANY_MESSAGE
    }

    private static final List<Cue> CUES_FOR_BRANCHES =
            List.of(Cue.OWN_PROPOSAL, Cue.OWN_PROPOSAL, Cue.OWN_PROPOSAL, Cue.CLOCK, Cue.CLOCK, Cue.INCOMING);
    private static final List<Cue> OTHER_CUES = List.of(Cue.OUTGOING, Cue.OUTGOING, Cue.INCOMING, Cue.CLOCK);

    private final Composer liar;
    private final Notebook notebook;
    private final Taste taste;
    private final Taste lasting;
    private final Craft craft;
    private final Cue cue;

    /// A broadcast comes by once for each receiver, and all in one half must be told the same lie.
    private @Nullable Message lastCue;

    private List<Message> forFirstHalf = List.of();
    private List<Message> forSecondHalf = List.of();
    private boolean isResting;

    Habit(Composer liar, Taste taste) {
        this.liar = liar;
        this.notebook = liar.cabal.notebook;
        this.taste = taste;
        this.lasting = taste.withoutWhims();
        this.craft = lasting.likes("leads", 0.5) ? Craft.BRANCH : lasting.pick("makes", List.of(Craft.values()));
        this.cue = lasting.pick("on", craft == Craft.BRANCH ? CUES_FOR_BRANCHES : OTHER_CUES);
    }

    void start() {
        if (cue == Cue.CLOCK) liar.hands().every(pause(), () -> strike(null, null));
    }

    /// Returns whether the replica's message is to be left out.
    @SuppressWarnings("ReferenceEquality") // An equal message that is sent again is a new cue.
    boolean outgoing(Peer to, Message message) {
        boolean leadsByHand = craft == Craft.BRANCH && message instanceof Proposal;
        boolean cued = cue == Cue.OUTGOING ? heeds(message) : cue == Cue.OWN_PROPOSAL && leadsByHand;
        if (cued && message != lastCue) compose(message);
        if (cued) tell(to);
        return (cued || leadsByHand) && taste.likes("instead", 0.7);
    }

    /// It rests after each time, or its answers to answers would never end.
    void incoming(Peer from, Message message) {
        if (cue != Cue.INCOMING || isResting || !heeds(message)) return;
        isResting = true;
        liar.hands().after(pause(), () -> isResting = false);
        strike(from, message);
    }

    private boolean heeds(Message message) {
        return lasting.likes("heeds " + Composer.kindOf(message), 0.3);
    }

    private Duration pause() {
        return Duration.ofMillis(lasting.scale("pause", 5, 400));
    }

    private void strike(@Nullable Peer from, @Nullable Message heard) {
        compose(heard);
        if (from != null && taste.likes("answers", 0.4)) {
            tell(from);
            return;
        }
        liar.hands().roster().nodes().stream().map(Node::peer).forEach(this::tell);
        if (taste.likes("tells gateways", 0.3)) notebook.gateways.forEach(this::tell);
    }

    private void compose(@Nullable Message from) {
        lastCue = from;
        forFirstHalf = make(from, taste);
        forSecondHalf = taste.hasQuirk("has two faces", 0.15) ? make(from, taste.about("second face")) : forFirstHalf;
    }

    private void tell(Peer to) {
        Taste peer = taste.about("to " + Composer.nameOf(to));
        if (taste.hasQuirk("is choosy", 0.3) && peer.likes("nothing", 0.5)) return;
        List<Message> messages = liar.hands().isInSecondHalf(to) ? forSecondHalf : forFirstHalf;
        long delayMicros = 0;
        if (taste.hasQuirk("is late", 0.25))
            delayMicros = (taste.likes("unevenly", 0.5) ? peer : taste).scale("micros", 500, 1_000_000);
        long gapMicros = taste.likes("leaves gaps", 0.8) ? taste.scale("gap micros", 200, 5000) : 0;
        for (long left = taste.scale("times", 1, 4); left > 0; left--) {
            for (Message message : taste.likes("backwards", 0.5) ? messages.reversed() : messages) {
                liar.lie(to, message, delayMicros);
                delayMicros += gapMicros;
            }
        }
    }

    private List<Message> make(@Nullable Message from, Taste with) {
        return switch (craft) {
            case BRANCH -> liar.branches().compose(with);
            case VOTE -> votes(with);
            case VARIATION -> from == null ? anyMessage(with) : listOf(variation(from, with));
            case ANY_MESSAGE -> anyMessage(with);
        };
    }

    private List<Message> votes(Taste with) {
        List<BlockHeader> among = with.likes("for composed blocks", 0.6) ? notebook.composed : notebook.proposed;
        if (among.isEmpty()) return List.of();
        BlockHeader block = with.likes("for older ones", 0.3) ? Notebook.recent(among, with.dice()) : among.getLast();
        return Stream.of(Vote.Kind.values())
                .filter(kind -> with.likes(kind.name(), kind == Vote.Kind.PROPOSE ? 0.1 : 0.8))
                .<Signed<Vote>>flatMap(kind -> Stream.ofNullable(liar.sign(block.vote(kind))))
                .<Message>map(this::voted)
                .toList();
    }

    private Voted voted(Signed<Vote> vote) {
        notebook.count(vote);
        return new Voted(vote);
    }

    private List<Message> anyMessage(Taste with) {
        int kinds = (int) with.scale("kinds", 1, 6);
        Class<?> kind = with.pick("kind " + with.dice().nextInt(kinds), Remix.KINDS);
        List<Message> seen = notebook.messagesOf(kind);
        Message message = seen.isEmpty() || with.likes("invents", 0.2)
                ? liar.remix().invent(kind)
                : Notebook.recent(seen, with.dice());
        return listOf(message != null && with.likes("varies", 0.7) ? variation(message, with) : message);
    }

    private @Nullable Message variation(Message message, Taste with) {
        return liar.remix().near(message, with.about(Composer.kindOf(message)));
    }

    private static List<Message> listOf(@Nullable Message message) {
        return message == null ? List.of() : List.of(message);
    }
}
