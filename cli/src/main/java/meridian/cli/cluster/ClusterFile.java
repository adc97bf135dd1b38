package meridian.cli.cluster;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The contents of `cluster.json`. Paths are relative to the cluster's folder.
///
/// @param accounts how many there were at the genesis, which sizes the heaps
/// @param drill whether nodes run the test kit's build
/// @param certificate what the HTTP servers of a cluster on several hosts identify themselves with
/// @param thisHost whose processes this folder runs; none for a layout that is yet to be copied to its hosts
/// @param gateways one entry for each bank; entries with the same name are one process
/// @param spares further gateways, which follow their bank's chain without writing
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ClusterFile(
        int version,
        String genesis,
        long accounts,
        int basePort,
        boolean drill,
        @Nullable String certificate,
        @Nullable String thisHost,
        List<Entry> nodes,
        List<Entry> gateways,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Entry> spares) {
    static final String NAME = "cluster.json";
    public static final int VERSION = 1;

    public ClusterFile {
        requireText("genesis", genesis);
        nodes = List.copyOf(requireNonNull(nodes, "'nodes' is missing"));
        gateways = List.copyOf(requireNonNull(gateways, "'gateways' is missing"));
        spares = List.copyOf(spares);
        if (certificate != null) requireText("certificate", certificate);
    }

    private static void requireText(String field, @Nullable String text) {
        require(text != null, "'" + field + "' is missing");
        var _ = Path.of(text); // Most of these become paths, and this refuses what none can hold.
    }

    /// A node, or one bank's gateway.
    ///
    /// @param token for payments through a gateway, or for a node's exports
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Entry(String name, String bank, String host, String data, String pidFile, String url, String token) {
        public Entry {
            requireText("name", name);
            requireText("bank", bank);
            requireText("host", host);
            requireText("data", data);
            requireText("pid_file", pidFile);
            requireText("url", url);
            requireText("token", token);
        }

        /// What the process was created as. A node's role on the ledger may have changed since.
        public ProcessKind kind() {
            return ProcessKind.ofName(name);
        }

        Entry withUrl(String other) {
            return new Entry(name, bank, host, data, pidFile, other, token);
        }

        Entry withToken(String other) {
            return new Entry(name, bank, host, data, pidFile, url, other);
        }

        /// Keeps the token out of logs and messages.
        @Override
        public String toString() {
            return name;
        }
    }

    public ClusterFile withDrill(boolean on) {
        return new ClusterFile(
                version, genesis, accounts, basePort, on, certificate, thisHost, nodes, gateways, spares);
    }

    public ClusterFile withGateways(List<Entry> writers, List<Entry> following) {
        return new ClusterFile(
                version, genesis, accounts, basePort, drill, certificate, thisHost, nodes, writers, following);
    }

    public ClusterFile withNode(Entry node) {
        var more = Stream.concat(nodes.stream(), Stream.of(node)).toList();
        return new ClusterFile(
                version, genesis, accounts, basePort, drill, certificate, thisHost, more, gateways, spares);
    }

    public ClusterFile withoutNode(Entry node) {
        var rest = nodes.stream().filter(other -> !other.equals(node)).toList();
        return new ClusterFile(
                version, genesis, accounts, basePort, drill, certificate, thisHost, rest, gateways, spares);
    }

    ClusterFile withEach(UnaryOperator<Entry> change) {
        return new ClusterFile(
                version,
                genesis,
                accounts,
                basePort,
                drill,
                certificate,
                thisHost,
                nodes.stream().map(change).toList(),
                gateways.stream().map(change).toList(),
                spares.stream().map(change).toList());
    }

    public ClusterFile onHost(String host) {
        return new ClusterFile(version, genesis, accounts, basePort, drill, certificate, host, nodes, gateways, spares);
    }
}
