package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Statement;

/// The finalizations and early certificates that each peer showed last. A peer repeats them for as long as they matter,
/// so each has a room of its own here, and none can crowd out another's.
final class Docket {
    /// How many certificates of one sender are checked in a round, apart from those that held in the last.
    private static final int CHECKS_EACH = 4;

    /// A member passes on those of every gateway.
    private static final int CHECKS_EACH_MEMBER = 32;

    private static final int ROUNDS_KEPT = 2;

    /// A bank can open any number of sessions, and has two gateways.
    private static final int ROOMS_EACH_BANK = 3;

    private record Shown(List<Certificate<?>> certificates, long round) {}

    private final Charges charges;
    private final Senders senders;
    private final Map<Peer, Shown> byPeer = new LinkedHashMap<>();
    private Map<Statement, Certificate<?>> valid = Map.of();
    private long round;

    Docket(Charges charges, Senders senders) {
        this.charges = charges;
        this.senders = senders;
    }

    void heard(Peer from, List<Certificate<?>> certificates) {
        int room = senders.isMember(from) ? EvidenceMessage.MAX_DECISIONS : Inquest.SHOWN_EACH_ROUND;
        byPeer.remove(from);
        byPeer.put(from, new Shown(certificates.stream().limit(room).toList(), round));
        List<Peer> sessions = byPeer.keySet().stream()
                .filter(peer -> peer.principal().equals(from.principal()))
                .toList();
        if (sessions.size() > ROOMS_EACH_BANK) byPeer.remove(sessions.getFirst());
    }

    /// The valid ones among those that are wanted, by who showed them.
    ///
    /// @param held the round's valid certificates so far, to which these are added
    Map<Peer, List<Certificate<?>>> select(BiPredicate<Peer, Statement> wanted, Map<Statement, Certificate<?>> held) {
        var selected = new LinkedHashMap<Peer, List<Certificate<?>>>();
        byPeer.forEach((peer, shown) -> senders.charging(peer, () -> {
            int checks = senders.isMember(peer) ? CHECKS_EACH_MEMBER : CHECKS_EACH;
            for (Certificate<?> certificate : shown.certificates) {
                Statement statement = certificate.statement();
                if (!wanted.test(peer, statement)) continue;
                Certificate<?> known = held.getOrDefault(statement, valid.get(statement));
                if (known == null && checks-- > 0 && charges.isGenuine(certificate)) known = certificate;
                if (known == null) continue;
                held.put(statement, known);
                selected.computeIfAbsent(peer, _ -> new ArrayList<>()).add(known);
            }
        }));
        return selected;
    }

    /// @param held the certificates that were found valid in it
    void endRound(Map<Statement, Certificate<?>> held) {
        valid = held;
        round++;
        byPeer.values().removeIf(shown -> round - shown.round > ROUNDS_KEPT);
    }
}
