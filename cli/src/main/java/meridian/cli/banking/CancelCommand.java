package meridian.cli.banking;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ClusterOption;
import meridian.cli.csv.Spellings;
import meridian.cli.payment.BankGateway;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.protocol.json.Json;
import meridian.protocol.operation.Kind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@AutoService(Subcommand.class)
@Command(
        name = "cancel",
        description = "Make sure that an id never pays, or learn that it has. Exits with 0 only if it is certified"
                + " never to apply.")
public final class CancelCommand implements Subcommand {
    private static final String NOT_SETTLED = ": the id is not settled; try again";
    private static final Set<String> ON_ACCOUNTS =
            Set.of(Kind.OPEN.label(), Kind.FREEZE.label(), Kind.UNFREEZE.label(), Kind.CLOSE.label());

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(index = "0", paramLabel = "BANK", description = "The paying bank.")
    String bank = "";

    @Parameters(index = "1", paramLabel = "UUID", description = "The id to use up.")
    String id = "";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        UUID given = Spellings.id(id);
        try (var http = new ClusterHttp(cluster)) {
            var gateway = new BankGateway(cluster, http, bank);
            Answer own = cancel(gateway, given);
            // An earlier release's pay-linked paid under this id in place of the given one.
            UUID derived = CommandIds.derived(given, CommandIds.FIRST_LINKED);
            Optional<Answer> earlier = own.status().isCertified() && !own.isApplied()
                    ? gateway.outcome(derived).filter(Answer::isApplied)
                    : Optional.empty();
            report(gateway, earlier.isPresent() ? derived : given, earlier.orElse(own));
        } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow e) {
            throw new CommandFailure("pending (" + Causes.describe(e) + ")" + NOT_SETTLED, e);
        }
        return 0;
    }

    private static Answer cancel(BankGateway gateway, UUID id) throws InterruptedException {
        ObjectNode cancel = Json.object().put("kind", Kind.CANCEL.label()).put("id", id.toString());
        return gateway.send(BankGateway.Body.ofOperations(List.of(cancel)), null, Duration.ofSeconds(15))
                .getFirst();
    }

    private static void report(BankGateway gateway, UUID id, Answer answer) throws InterruptedException {
        if (answer.status() == Status.EXPIRED)
            throw new CommandFailure(answer.describe() + ": the id may have paid; look for it in the bank's feed");
        if (!answer.status().isCertified()) throw new CommandFailure(answer.describe() + NOT_SETTLED);
        Terminal.out()
                .println(
                        answer.describe() + ": id " + id + ", height " + answer.height() + ", index " + answer.index());
        if (answer.isApplied()) throw new CommandFailure("too late: it has been applied" + adviceFrom(gateway, id));
        if (answer.status() == Status.DECLINED && ON_ACCOUNTS.contains(kindOf(gateway, id))) {
            throw new CommandFailure("too late: if its command named other accounts, those went ahead;"
                    + " repeat it with the same --id to see their outcomes");
        }
    }

    private static String kindOf(BankGateway gateway, UUID id) throws InterruptedException {
        return Json.parse(gateway.get("/v1/transfers/" + id)).path("kind").asString("");
    }

    private static String adviceFrom(BankGateway gateway, UUID id) throws InterruptedException {
        return kindOf(gateway, id).equals(Kind.HOLD.label())
                ? ". It placed a hold, which a cancel does not release; 'hold show' tells what became of it"
                : "";
    }
}
