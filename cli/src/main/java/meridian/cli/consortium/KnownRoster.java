package meridian.cli.consortium;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.MembershipState;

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

    /// Empty unless a gateway here sees a quorum, or a node here is up to date.
    static Optional<Roster> current(Cluster cluster) throws IOException {
        Optional<Roster> confirmed = ConfirmedRoster.ask(cluster).map(RosterFile::roster);
        if (confirmed.isPresent()) return confirmed;
        try (var nodes = new OwnNodes(cluster)) {
            return nodes.areCurrent() ? nodes.state().map(MembershipState::roster) : Optional.empty();
        }
    }

    /// That of a node here, or else of a gateway here. Empty if none answers.
    static Optional<Roster> seen(Cluster cluster) throws IOException {
        try (var nodes = new OwnNodes(cluster)) {
            Optional<Roster> own = nodes.state().map(MembershipState::roster);
            return own.isPresent() ? own : ConfirmedRoster.ask(cluster).map(RosterFile::roster);
        }
    }

    static Roster requireSeen(Cluster cluster) throws IOException {
        return seen(cluster).orElseThrow(() -> OwnNodes.noneServes(cluster));
    }

    /// As [#of], or that of the genesis once `limit` has passed.
    public static KnownRoster within(Duration limit, Cluster cluster) throws IOException, InterruptedException {
        var asking = new FutureTask<>(() -> of(cluster));
        Thread.ofPlatform().daemon().start(asking);
        try {
            return asking.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return new KnownRoster(cluster.genesis().roster(), false);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }
}
