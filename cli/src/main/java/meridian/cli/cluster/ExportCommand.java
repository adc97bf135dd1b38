package meridian.cli.cluster;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Download;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(name = "export", description = "Print CSV of a running node's own balances or transfers.")
public final class ExportCommand implements Subcommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    enum Table {
        BALANCES,
        TRANSFERS
    }

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "TABLE", description = "'balances' or 'transfers'.")
    Table table = Table.BALANCES;

    @Option(names = "--node", required = true, paramLabel = "NAME", description = "Such as core-1.")
    String name = "";

    @Option(names = "--from", paramLabel = "H", description = "Transfers from this height; balances no older than it.")
    @Nullable
    Long from;

    @Option(names = "--to", paramLabel = "H", description = "Transfers up to and including this height.")
    @Nullable
    Long to;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        Entry node = cluster.node(name);
        try (var http = new ClusterHttp(cluster)) {
            HttpResponse<InputStream> answer = http.open(node, ClusterHttp.request(node, path(), TIMEOUT));
            print(http, node, answer.body());
            answer.headers().firstValue("Meridian-Height").ifPresent(height -> Terminal.note("At height " + height));
        }
        return 0;
    }

    private static void print(ClusterHttp http, Entry node, InputStream body) throws InterruptedException {
        try {
            var _ = new Vigil(http, "/health").whileAlive(node, List.of(), () -> {
                Download.print(body, "the export");
                return true;
            });
        } catch (Vigil.Silent e) {
            throw new CommandFailure("the export is incomplete: " + e.getMessage(), e);
        }
    }

    private String path() {
        if (table == Table.BALANCES) {
            if (to != null) throw new CommandFailure("--to is for transfers; a node holds only its newest balances");
            return "/v1/exports/balances" + (from == null ? "" : "?min_height=" + from);
        }
        return "/v1/exports/transfers?" + (from == null ? "" : "from=" + from + "&") + (to == null ? "" : "to=" + to);
    }
}
