package meridian.replica.catchup;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.FollowMessage.Pledge;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Writer;

/// The archives' signed promises, and the height up to which they let others drop blocks. Confined to one loop.
public final class Pledges {
    private record Promise(String archive, long height) implements Signable {
        @Override
        public String purpose() {
            return "archive-pledge/1";
        }

        @Override
        public void write(Writer out) {
            out.text(archive).u64(height);
        }
    }

    private final SigningDomain domain;
    private final Map<String, Long> heightByArchive = new HashMap<>();

    public Pledges(SigningDomain domain) {
        this.domain = domain;
    }

    public Pledge sign(Signer identity, String archive, long height) {
        return new Pledge(height, domain.sign(identity, new Promise(archive, height)));
    }

    /// Notes an archive's latest word. A lower pledge replaces a higher one: the archive has lost blocks.
    ///
    /// One that fails its check is passed over and is no lie: a node that is behind may know an older key.
    public void add(Node archive, Pledge pledge) {
        var promise = new Promise(archive.name(), pledge.height());
        if (domain.verify(archive.identityKey(), promise, pledge.signature()))
            heightByArchive.put(archive.name(), pledge.height());
    }

    /// Zero if it has pledged nothing.
    long heightOf(Node archive) {
        return heightByArchive.getOrDefault(archive.name(), 0L);
    }

    /// The highest height that core or standby nodes of 2f+1 different banks have pledged, of which f+1 are honest.
    ///
    /// @param counts which archives' pledges are believed
    public long archivedHeight(Roster roster, Predicate<Node> counts) {
        var heightByBank = new TreeMap<Integer, Long>();
        for (Node node : roster.nodes()) {
            Role role = roster.roleOf(node);
            if (role != Role.CORE && role != Role.STANDBY) continue;
            heightByBank.merge(node.bank(), counts.test(node) ? heightOf(node) : 0, Math::max);
        }
        return heightByBank.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(roster.committee().quorum() - 1L)
                .findFirst()
                .orElse(0L);
    }
}
