package meridian.replica.signing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.RestartAnswer;
import meridian.protocol.message.ConsensusMessage.RestartQuery;
import meridian.protocol.port.Network;
import meridian.protocol.vote.Commit;

/// One round of asking a committee what it has seen this node sign. 2f answers are enough, so that a bare quorum can
/// restart together; the rest are waited for briefly, since any one of them may be the only witness.
public final class RestartCheck {

    private final Committee committee;
    private final List<Peer.Node> asked;
    private final long nonce;
    private final long waitUntilNanos;
    private final Map<Peer.Node, RestartAnswer> answers = new LinkedHashMap<>();

    /// The highest in any answer.
    private long answeredEpoch = Long.MIN_VALUE;

    public RestartCheck(Committee committee, String self, long nonce, long waitUntilNanos) {
        this.committee = committee;
        this.asked = committee.members().stream()
                .filter(member -> !member.name().equals(self))
                .map(member -> new Peer.Node(member.name()))
                .toList();
        this.nonce = nonce;
        this.waitUntilNanos = waitUntilNanos;
    }

    public Committee committee() {
        return committee;
    }

    public void ask(Network network) {
        network.broadcast(
                asked.stream().filter(peer -> !answers.containsKey(peer)).toList(), new RestartQuery(nonce));
    }

    /// Returns whether this is a first answer to this very round.
    public boolean accept(Peer.Node from, RestartAnswer answer) {
        if (answer.nonce() != nonce || !asked.contains(from) || answers.putIfAbsent(from, answer) != null) return false;
        answeredEpoch = Math.max(answeredEpoch, answer.epoch());
        return true;
    }

    public boolean isComplete(long nowNanos) {
        return answers.size() == asked.size()
                || (answers.size() >= 2 * committee.faults() && nowNanos - waitUntilNanos >= 0);
    }

    /// The highest certificate that anyone who answered claims to hold.
    public long certifiedHeight() {
        return answers.values().stream().mapToLong(RestartAnswer::height).max().orElse(0);
    }

    /// Whether the check speaks for this epoch: for a later one if nobody who answered had reached it, and for its
    /// own unless f+1 have seen it end. They show only this node's newest statements, which may be another key's.
    public boolean covers(long epoch) {
        if (epoch != committee.epoch()) return answeredEpoch < epoch;
        return answers.values().stream()
                        .filter(answer -> answer.epoch() > epoch)
                        .count()
                <= committee.faults();
    }

    /// Whether f+1 members have seen a newer COMMIT from this node's name than in an earlier round. An honest one
    /// is among them, so something is signing under that name right now.
    public boolean showsSigningSince(RestartCheck earlier) {
        return answers.keySet().stream()
                        .filter(peer ->
                                earlier.commitHeight(peer) > 0 && commitHeight(peer) > earlier.commitHeight(peer))
                        .count()
                > committee.faults();
    }

    private long commitHeight(Peer.Node peer) {
        return Stream.ofNullable(answers.get(peer))
                .flatMap(answer -> answer.statements().stream())
                .mapToLong(signed -> signed.statement() instanceof Commit commit ? commit.height() : 0)
                .max()
                .orElse(0);
    }
}
