package meridian.replica.membership;

import static java.util.stream.Collectors.partitioningBy;
import static meridian.protocol.wire.MalformedException.require;

import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Reseating;
import meridian.protocol.committee.Committee;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;

/// What every change of seats needs: each newcomer, and a quorum of the next committee, freshly attest that they are
/// ready.
final class Attested {
    private Attested() {}

    /// The attestations that hold. A liar can void its own at any moment, by changing its identity key. So from version
    /// 2
    /// one that does not hold is left out, and the act stands if the others suffice.
    ///
    /// @param requireMore refuses attestations that are too few for another reason
    static List<Attestation> by(Draft draft, Act.OfAttestedSeats act, Consumer<List<Attestation>> requireMore) {
        Consumer<List<Attestation.Signed>> requireSupport = some -> {
            requireReadyQuorum(draft.roster, act.seats(), statementsOf(some));
            requireMore.accept(statementsOf(some));
        };
        requireSupport.accept(act.attestations());
        var byValidity = act.attestations().stream()
                .collect(partitioningBy(signed -> signed.holds(
                        draft.roster,
                        draft.standstills().seenFrom(signed.statement().executed(), draft.now),
                        draft.domain)));
        List<Attestation.Signed> valid = byValidity.getOrDefault(true, List.of());
        List<Attestation.Signed> invalid = byValidity.getOrDefault(false, List.of());
        if (invalid.isEmpty()) return statementsOf(valid);
        String refusal = "the attestation of " + invalid.getFirst().statement().node() + " is stale or forged";
        require(draft.hasVersion2(), refusal);
        try {
            requireSupport.accept(valid);
        } catch (MalformedException e) {
            throw new MalformedException(refusal + ", and without it " + e.getMessage());
        }
        return statementsOf(valid);
    }

    /// The newcomers, if all who leave hold seats and all who join may take one.
    static List<Node> newcomers(Roster roster, Reseating seats) {
        var left = new HashSet<String>();
        for (String name : seats.leaving()) {
            require(roster.isSeated(roster.requireNode(name).name()), name + " holds no seat");
            require(left.add(name), name + " leaves twice");
        }
        List<Node> joining = seats.joining().stream().map(roster::requireNode).toList();
        for (Node node : joining)
            require(
                    roster.isCandidate(node),
                    node.name() + " is not a standby of a bank in good standing with no seat");
        return joining;
    }

    private static void requireReadyQuorum(Roster roster, Reseating seats, List<Attestation> attestations) {
        List<String> next = seats.appliedTo(roster.committee());
        var ready = new HashSet<String>();
        for (Attestation attestation : attestations) {
            String node = attestation.node();
            require(next.contains(node), node + " would not be in the new committee");
            require(ready.add(node), node + " attests twice");
        }
        for (String node : seats.joining()) require(ready.contains(node), node + " has not said that it is ready");
        require(ready.size() >= Committee.quorumOf(next.size()), "fewer than 2f+1 of the new committee are ready");
    }

    private static List<Attestation> statementsOf(List<Attestation.Signed> attestations) {
        return attestations.stream().map(Attestation.Signed::statement).toList();
    }
}
