package meridian.cli.consortium;

import java.io.IOException;
import java.util.Optional;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;

/// The roster by which a command reads accounts. It never comes from `roster.json`, which nothing proves.
///
/// @param isCurrent whether a quorum has just confirmed it. If not, a bank that it lacks may still exist
public record KnownRoster(Roster roster, boolean isCurrent) {
    /// That of a gateway here, or else of a node here, or else of the genesis.
    public static KnownRoster of(Cluster cluster) throws IOException {
        Optional<RosterFile> confirmed = ConfirmedRoster.ask(cluster);
        if (confirmed.isPresent()) return new KnownRoster(confirmed.get().roster(), true);
        return new KnownRoster(OwnNodes.bestKnownRoster(cluster), false);
    }
}
