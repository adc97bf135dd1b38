package meridian.testkit.load.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Survey;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;

/// Fetches balances and transfers from whichever node can give them. A node's CSV has no quoting or variation, so
/// its tens of millions of rows are simply split.
public final class NodeExports {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MAX_NODES_TRIED = 5;
    private static final int MAX_SURVEYS = 5;

    private interface Fetch<T> {
        T from(Entry node) throws IOException, InterruptedException;
    }

    private final Cluster cluster;
    private final ClusterHttp http;
    private final Spellings spellings;

    public NodeExports(Cluster cluster, ClusterHttp http, Spellings spellings) {
        this.cluster = cluster;
        this.http = http;
        this.spellings = spellings;
    }

    public Balances balances(long minHeight) throws InterruptedException {
        return fromAnyNode("its balances", node -> {
            HttpResponse<InputStream> answer = open(node, "/v1/exports/balances?limits=true&min_height=" + minHeight);
            long height = answer.headers().firstValueAsLong("Meridian-Height").orElseThrow();
            try (InputStream csv = answer.body()) {
                return new BalanceRows(
                                name -> bankIndex(spellings, name),
                                spellings.banks().size())
                        .read(csv, height);
            }
        });
    }

    /// Makes a listener for each attempt, passes it the transfers of the heights `(after, through]`, and returns it.
    public <T extends Consumer<Posting>> T transfers(long after, long through, Supplier<T> listeners)
            throws InterruptedException {
        return fromAnyNode("its transfers", node -> {
            T listener = listeners.get();
            readRows(open(node, "/v1/exports/transfers?from=" + (after + 1) + "&to=" + through), row -> {
                String[] cells = row.split(",", -1);
                if (!cells[3].isEmpty() && !cells[4].isEmpty()) listener.accept(posting(cells));
            });
            return listener;
        });
    }

    private Posting posting(String[] cells) {
        UUID id = UUID.fromString(cells[2]);
        return new Posting(
                Long.parseLong(cells[0]),
                Integer.parseInt(cells[1]),
                id.getMostSignificantBits(),
                id.getLeastSignificantBits(),
                key(cells[3]),
                key(cells[4]),
                cells[6].equals("applied") ? Amount.parse(cells[5], spellings.decimals()) : 0,
                cells[6].equals("applied"));
    }

    private long key(String account) {
        return AccountId.parse(account, name -> bankIndex(spellings, name)).key();
    }

    /// Banks that were admitted after the genesis all count as one that the model does not follow.
    public static int bankIndex(Spellings spellings, String name) {
        int index = spellings.bankIndex(name);
        return index < 0 ? spellings.banks().size() : index;
    }

    private HttpResponse<InputStream> open(Entry node, String path) throws InterruptedException {
        return http.open(node, ClusterHttp.request(node, path, TIMEOUT));
    }

    private static void readRows(HttpResponse<InputStream> answer, Consumer<String> rows) throws IOException {
        try (var text = new BufferedReader(new InputStreamReader(answer.body(), US_ASCII), 1 << 16)) {
            text.lines().skip(1).forEach(rows);
        }
    }

    private <T> T fromAnyNode(String what, Fetch<T> fetch) throws InterruptedException {
        String cause = "none is running";
        List<Entry> candidates = candidates();
        // A survey has a short deadline, which a cold JVM can spend on its first handshakes.
        for (int survey = 1; candidates.isEmpty() && survey < MAX_SURVEYS; survey++) candidates = candidates();
        for (Entry node : candidates) {
            try {
                return fetch.from(node);
            } catch (IOException | RuntimeException e) {
                cause = Causes.describe(e);
            }
        }
        throw new CommandFailure("no node could export " + what + ": " + cause);
    }

    /// Nodes that keep every block, nearly current ones first, and among those standbys, which nobody waits for.
    private List<Entry> candidates() {
        var survey = new Survey(cluster, http);
        return cluster.nodes().reversed().stream()
                .filter(node -> survey.reportOf(node).isPresent()
                        && !survey.roleOf(node).equals("watcher"))
                .sorted(Comparator.comparing((Entry node) -> !survey.isCurrent(node))
                        .thenComparing(node -> !survey.roleOf(node).equals("standby")))
                .limit(MAX_NODES_TRIED)
                .toList();
    }
}
