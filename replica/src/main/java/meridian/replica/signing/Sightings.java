package meridian.replica.signing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The newest statement of each kind that each node has sent here, kept to show it back after its restart. They are
/// not checked: a node can only spoil its own, and it checks them when they come back. The signing record has each last
/// vote,
/// since no certificate need hold a slow member's signatures, and every node may restart at once.
public final class Sightings {
    private static final int NULLIFY_SLOT = Vote.Kind.values().length;
    private static final int COMMIT_SLOT = NULLIFY_SLOT + 1;
    private static final Comparator<Statement> AGE =
            Comparator.comparingLong(Statement::epoch).thenComparing(Sightings::rank);

    private final Map<Peer.Node, Map<Integer, Signed<?>>> newest = new HashMap<>();
    private final Map<Peer.Node, Signed<?>> lastVotes = new HashMap<>();

    /// One statement and the node that sent it, as the signing record stores them.
    record Sighting(String signer, Signed<?> signed) implements Writable {
        static List<Sighting> readAll(Reader in) {
            return in.list(Roster.MAX_NODES, each -> new Sighting(Names.read(each), Signed.readAny(each)));
        }

        @Override
        public void write(Writer out) {
            Signed.writeAny(out.text(signer), signed);
        }
    }

    /// The last vote of each node that has a voting key. A disk that lacks any of its votes lacks that one.
    List<Sighting> ofVoters(Roster roster) {
        return roster.nodes().stream()
                .filter(node -> !node.isWatcher())
                .flatMap(node ->
                        Stream.ofNullable(lastVotes.get(node.peer())).map(vote -> new Sighting(node.name(), vote)))
                .toList();
    }

    void recall(List<Sighting> stored) {
        stored.forEach(each -> saw(new Peer.Node(each.signer()), each.signed()));
    }

    /// The signer has just sent it.
    public void saw(Peer.Node signer, Signed<?> signed) {
        // One claim to lead accounts for all of a view's proposals, so they show little.
        if (note(signer, signed) && slot(signed.statement()) != Vote.Kind.PROPOSE.ordinal())
            lastVotes.put(signer, signed);
    }

    /// Says whether it is news.
    private boolean note(Peer.Node signer, Signed<?> signed) {
        Map<Integer, Signed<?>> slots = newest.computeIfAbsent(signer, _ -> new TreeMap<>());
        Signed<?> old = slots.get(slot(signed.statement()));
        if (old != null && AGE.compare(signed.statement(), old.statement()) <= 0) return false;
        slots.put(slot(signed.statement()), signed);
        return true;
    }

    /// Notes the signatures of a certificate.
    void saw(Committee committee, @Nullable Certificate<?> certificate) {
        if (certificate == null || certificate.statement().epoch() != committee.epoch()) return;
        for (Signed<?> signed : certificate.signed())
            note(new Peer.Node(committee.member(signed.seat()).name()), signed);
    }

    public List<Signed<?>> of(Peer.Node signer) {
        return List.copyOf(newest.getOrDefault(signer, Map.of()).values());
    }

    private static int slot(Statement statement) {
        return switch (statement) {
            case Vote vote -> vote.kind().ordinal();
            case Outcome outcome -> slot(outcome.asVote());
            case Nullify _ -> NULLIFY_SLOT;
            case Commit _ -> COMMIT_SLOT;
        };
    }

    private static Rank rank(Statement statement) {
        return switch (statement) {
            case Vote vote -> vote.rank();
            case Outcome outcome -> outcome.rank();
            case Nullify nullify -> new Rank(nullify.view(), 0);
            case Commit commit -> new Rank(0, commit.height());
        };
    }
}
