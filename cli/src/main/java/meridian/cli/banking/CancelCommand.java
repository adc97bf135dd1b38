package meridian.cli.banking;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.BankGateway;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(
        name = "cancel",
        description = "Make sure that an id never pays, or learn that it has. Exits with 0 only if it moved no money.")
public final class CancelCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(index = "0", paramLabel = "BANK", description = "The paying bank.")
    String bank = "";

    @Parameters(index = "1", paramLabel = "UUID", description = "The id to use up.")
    String id = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        ObjectNode cancel = Json.object()
                .put("kind", Kind.CANCEL.label())
                .put("id", Spellings.id(id).toString());
        try (var http = new ClusterHttp(cluster)) {
            var gateway = new BankGateway(cluster, http, bank);
            var answer = gateway.send(BankGateway.Body.ofOperations(List.of(cancel)), null, Duration.ofSeconds(15))
                    .getFirst();
            if (!answer.status().isCertified())
                throw new CommandFailure(answer.describe() + ": the id is not settled; try again");
            Terminal.out()
                    .println(answer.describe() + ": id " + id + ", height " + answer.height() + ", index "
                            + answer.index());
            if (answer.isApplied()) throw new CommandFailure("too late: it has been applied" + adviceFrom(gateway));
        }
        return 0;
    }

    private String adviceFrom(BankGateway gateway) throws InterruptedException {
        String kind = Json.parse(gateway.get("/v1/transfers/" + Spellings.id(id)))
                .path("kind")
                .asString("");
        return kind.equals(Kind.HOLD.label())
                ? ". It placed a hold, which a cancel does not release; 'hold show' tells what became of it"
                : "";
    }
}
