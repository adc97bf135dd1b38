package meridian.cli.cluster;

import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.client.store.KeptTwins;
import meridian.gateway.GatewaySettings;

/// How many gateways a bank has. `cluster.json` lists neither those that were set up by hand nor programs that use the
/// SDK, so the gateways on this host may know of more.
public record GatewayCount(Cluster cluster, String bank) {
    /// The most that the folder lists, or that a gateway here has been told of or has heard from.
    public int known() {
        int count = cluster.gatewaysOf(bank).size();
        for (Entry gateway : local()) {
            var settings = GatewaySettings.read(cluster.settingsOf(gateway));
            int twins = KeptTwins.in(settings.data().resolve(bank)).read();
            count = Math.max(count, Math.max(statedIn(settings), twins + 1));
        }
        return count;
    }

    /// Why a process must not start: it is a spare that another gateway no longer counts.
    static Optional<CommandFailure> objectionTo(Cluster cluster, Entry process) {
        return cluster.file().spares().stream()
                .filter(spare -> spare.name().equals(process.name()))
                .flatMap(spare -> new GatewayCount(cluster, spare.bank()).objectionTo(spare).stream())
                .findFirst();
    }

    private Optional<CommandFailure> objectionTo(Entry spare) {
        int listed = cluster.gatewaysOf(bank).size();
        return local().stream()
                .filter(other -> !other.equals(spare) && statesFewer(other, listed))
                .findFirst()
                .map(other -> new CommandFailure(
                        ("%s was not started, since the settings of %s count fewer than the %d gateways of %s in cluster.json."
                                        + " Run 'meridian gateway add-spare' with its port, or take it out of that file")
                                .formatted(spare, other, listed, bank)));
    }

    private boolean statesFewer(Entry gateway, int listed) {
        try {
            int stated = statedIn(GatewaySettings.read(cluster.settingsOf(gateway)));
            return stated > 0 && stated < listed;
        } catch (RuntimeException _) {
            // Settings that cannot be read are no reason to keep down the gateway that can serve.
            return false;
        }
    }

    private int statedIn(GatewaySettings settings) {
        return settings.banks().stream()
                .filter(hosted -> hosted.bank().equals(bank))
                .mapToInt(GatewaySettings.HostedBank::gateways)
                .sum();
    }

    private List<Entry> local() {
        return cluster.gatewaysOf(bank).stream()
                .filter(gateway -> gateway.host().equals(cluster.file().thisHost()))
                .toList();
    }
}
