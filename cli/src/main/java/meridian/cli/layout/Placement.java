package meridian.cli.layout;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ProcessKind;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Location;

/// Which process runs where, on which ports, and for which banks.
///
/// The base port is kept for a benchmark's hosts to meet at. Each process then has three: for its peers, for HTTP,
/// and a spare.
record Placement(
        int governors,
        int basePort,
        List<Spot> nodes,
        List<Spot> gateways,
        List<Spot> spares,
        Map<String, String> sitesByHost) {
    static final String LOOPBACK = "127.0.0.1";
    private static final String ONLY_SITE = "main";
    private static final int PORTS_PER_PROCESS = 3;
    private static final int MAX_PORT = 0xffff;

    /// One process. A node has one bank, and a gateway may have several.
    record Spot(String name, ProcessKind kind, List<String> banks, Address peers) {
        Address http() {
            return new Address(peers.host(), peers.port() + 1);
        }
    }

    /// The processes of each kind go round the hosts for that kind.
    ///
    /// @param sites of every host that has a core node or a standby, or of none
    static Placement of(Size size, int basePort, Function<ProcessKind, List<String>> hosts, Map<String, String> sites) {
        int processes = size.cores() + size.standbys() + size.watchers() + (size.spares() ? 2 : 1) * size.gateways();
        if (basePort < 1 || basePort > MAX_PORT - processes * PORTS_PER_PROCESS) {
            throw new CommandFailure("the base port is from 1 to " + (MAX_PORT - processes * PORTS_PER_PROCESS));
        }
        List<String> names = size.bankNames();
        int voters = size.cores() + size.standbys();
        var all = new ArrayList<Spot>();
        for (ProcessKind kind : ProcessKind.values()) {
            List<List<String>> owners = switch (kind) {
                case CORE -> inTurn(names, 0, size.cores());
                case STANDBY -> inTurn(names, size.cores(), size.standbys());
                case WATCHER -> inTurn(names.subList(0, size.governors()), voters, size.watchers());
                case GATEWAY -> byLoad(names, size.shares().work(names.size()), size.gateways());
            };
            for (int i = 0; i < owners.size(); i++) {
                String host = hosts.apply(kind).get(i % hosts.apply(kind).size());
                var address = new Address(host, basePort + 1 + all.size() * PORTS_PER_PROCESS);
                all.add(new Spot(kind.nameOf(i + 1), kind, owners.get(i), address));
            }
        }
        int nodes = voters + size.watchers();
        int writers = nodes + size.gateways();
        List<String> gatewayHosts = hosts.apply(ProcessKind.GATEWAY);
        for (int i = 0; writers + i < processes; i++) {
            Spot writer = all.get(nodes + i);
            String host = hostOfSpare(writer, gatewayHosts, all.subList(nodes, all.size()), sites);
            var address = new Address(host, basePort + 1 + all.size() * PORTS_PER_PROCESS);
            String name = ProcessKind.GATEWAY.nameOf(size.gateways() + i + 1);
            all.add(new Spot(name, ProcessKind.GATEWAY, writer.banks(), address));
        }
        var placement = new Placement(
                size.governors(),
                basePort,
                all.subList(0, nodes),
                all.subList(nodes, writers),
                all.subList(writers, processes),
                sites);
        placement.checkSites(hosts);
        return placement;
    }

    /// The least busy host in another site, and of those the next in the list. A host with no site is one by itself.
    private static String hostOfSpare(Spot writer, List<String> hosts, List<Spot> placed, Map<String, String> sites) {
        String own = writer.peers().host();
        String site = sites.get(own);
        var fromNext = new ArrayList<>(hosts);
        Collections.rotate(fromNext, -hosts.indexOf(own) - 1);
        Optional<String> apart = fromNext.stream()
                .filter(host -> !host.equals(own) && (site == null || !site.equals(sites.get(host))))
                .min(Comparator.comparingLong(host -> placed.stream()
                        .filter(spot -> spot.peers().host().equals(host))
                        .count()));
        if (apart.isPresent()) return apart.get();
        if (sites.values().stream().distinct().count() < 2) {
            return fromNext.getFirst();
        }
        throw new CommandFailure("every gateway host is in one site, whose loss would take both of a bank's gateways;"
                + " add a host of another site to --gateway-hosts");
    }

    private void checkSites(Function<ProcessKind, List<String>> listed) {
        for (String host : sitesByHost.keySet()) {
            if (!hosts().contains(host) && !listed.apply(ProcessKind.GATEWAY).contains(host))
                throw new CommandFailure("--sites names " + host + ", which runs nothing");
        }
        for (Spot node : nodes) {
            String host = node.peers().host();
            if (!sitesByHost.isEmpty() && node.kind() != ProcessKind.WATCHER && !sitesByHost.containsKey(host))
                throw new CommandFailure("--sites gives no site for " + host + ", which runs " + node.name());
        }
        nodes.forEach(this::locationOf);
    }

    Location locationOf(Spot node) {
        String host = node.peers().host();
        return isLoopback() ? Location.UNKNOWN : Location.parse(sitesByHost.getOrDefault(host, ONLY_SITE) + "/" + host);
    }

    private static List<List<String>> inTurn(List<String> banks, int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(i -> List.of(banks.get(i % banks.size())))
                .toList();
    }

    /// Evens out the gateways' work.
    private static List<List<String>> byLoad(List<String> banks, double[] work, int gateways) {
        var groups = new ArrayList<List<String>>();
        for (int i = 0; i < gateways; i++) groups.add(new ArrayList<>());
        var loads = new double[gateways];
        for (int rank = 1; rank <= banks.size(); rank++) {
            int lightest = IntStream.range(0, gateways)
                    .boxed()
                    .min(Comparator.comparingDouble(i -> loads[i]))
                    .orElseThrow();
            groups.get(lightest).add(banks.get(rank - 1));
            loads[lightest] += work[rank - 1];
        }
        return groups;
    }

    List<Spot> all() {
        var all = new ArrayList<>(nodes);
        all.addAll(gateways);
        all.addAll(spares);
        return all;
    }

    List<String> hosts() {
        return all().stream().map(spot -> spot.peers().host()).distinct().toList();
    }

    boolean isLoopback() {
        return hosts().equals(List.of(LOOPBACK));
    }
}
