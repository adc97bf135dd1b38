package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.consortium.BankNames;
import meridian.cli.csv.Spellings;
import meridian.protocol.json.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@AutoService(Subcommand.class)
@Command(name = "balance", description = "Show an account's proven balance and its certified height.")
public final class BalanceCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(paramLabel = "ACCOUNT", description = "Such as B01-1.")
    String written = "";

    @Option(names = "--proof", paramLabel = "FILE", description = "Write the proof that 'verify' checks.")
    @Nullable
    Path proofFile;

    @Option(names = "--min-height", paramLabel = "H", description = "Accept no answer from below this height.")
    long minHeight;

    @Option(names = "--own-floor", description = "You have seen no height above --min-height, so no quorum is needed.")
    boolean ownFloor;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        Spellings spellings = Spellings.of(cluster.genesis());
        String account = new BankNames(cluster).account(written);
        if (proofFile != null) OutputFiles.requireWritable(proofFile);
        try (var http = new ClusterHttp(cluster)) {
            JsonNode answer = new BankGateway(cluster, http, Spellings.bankOf(account))
                    .balance(account, minHeight, ownFloor, proofFile != null);
            if (proofFile != null) OutputFiles.write(proofFile, Json.toBytes(Json.child(answer, "proof")));
            String balance = Json.text(answer, "balance") + " " + spellings.currency();
            Terminal.out().println(account + " holds " + balance + " at height " + Json.integer(answer, "height"));
        }
        return 0;
    }
}
