package meridian.replica.signing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import org.jspecify.annotations.Nullable;

/// The newest statement of each kind that each node has sent here, kept to show it back after its restart. They are
/// not checked: a node can only spoil its own, and it checks them when they come back.
public final class Sightings {
    private static final int NULLIFY_SLOT = Vote.Kind.values().length;
    private static final int COMMIT_SLOT = NULLIFY_SLOT + 1;
    private static final Comparator<Statement> AGE =
            Comparator.comparingLong(Statement::epoch).thenComparing(Sightings::rank);

    private final Map<Peer.Node, Map<Integer, Signed<?>>> newest = new HashMap<>();

    public void saw(Peer.Node signer, Signed<?> signed) {
        newest.computeIfAbsent(signer, _ -> new TreeMap<>())
                .merge(
                        slot(signed.statement()),
                        signed,
                        (old, seen) -> AGE.compare(seen.statement(), old.statement()) > 0 ? seen : old);
    }

    /// Notes the signatures of a certificate, which outlasts this node's own restart.
    public void saw(Committee committee, @Nullable Certificate<?> certificate) {
        if (certificate == null || certificate.statement().epoch() != committee.epoch()) return;
        for (Signed<?> signed : certificate.signed())
            saw(new Peer.Node(committee.member(signed.seat()).name()), signed);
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
