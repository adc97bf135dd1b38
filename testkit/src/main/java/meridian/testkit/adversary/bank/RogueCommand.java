package meridian.testkit.adversary.bank;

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
import meridian.cli.cluster.Survey;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "rogue",
        description = {
            "Act as a hostile bank that floods, forges, or sends its batches to only some members.",
            "It deposes the bank's gateway. Run 'bench --without BANK' beside it to see what that costs the others."
        })
public final class RogueCommand implements Subcommand {
    private static final String LEADER = "leader";
    private static final String VOTERS = "voters";

    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(index = "0", paramLabel = "BANK", description = "A founding bank whose keys are in the folder.")
    String bankName = "";

    @Option(names = "--rate", required = true, paramLabel = "R", description = "Transfers a second, copies included.")
    int rate;

    @Option(names = "--seconds", required = true, paramLabel = "S", description = "How long to send.")
    int seconds;

    @Option(names = "--batch", paramLabel = "N", description = "Transfers in each signed batch (default: 1000).")
    int transfersPerBatch = 1000;

    @Option(
            names = "--to",
            split = ",",
            paramLabel = "NODE",
            description = "Send only to these: members' names, 'leader', or 'voters' for all others, as at the start.")
    List<String> to = List.of(LEADER, VOTERS);

    @Option(names = "--forged", description = "Give the batches false signatures.")
    boolean forged;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (rate < 1 || seconds < 1) throw new CommandFailure("--rate and --seconds are above zero");
        if (transfersPerBatch < 1 || transfersPerBatch > Limits.BATCH_OPERATIONS) {
            throw new CommandFailure("--batch is from 1 to " + Limits.BATCH_OPERATIONS);
        }
        Cluster cluster = dir.open();
        Genesis genesis = cluster.genesis();
        int bank = genesis.roster().requireBank(bankName).index();
        Survey survey = survey(cluster);
        List<String> recipients = recipients(survey);
        Terminal.note(bankName + " sends to " + recipients + "; " + survey.leader() + " leads");
        var conduct = new Rogue.Conduct(bank, peers(recipients), rate, transfersPerBatch, forged);
        try (var line = new DirectLine(cluster, bank)) {
            var rogue =
                    new Rogue(line, genesis.domain(Ed25519.SCHEME), peers(survey.committee()), survey.epoch(), conduct);
            rogue.run(Duration.ofSeconds(seconds));
            Terminal.out()
                    .println(Json.object()
                            .put("sent_per_second", rogue.sent() / seconds)
                            .put("certified_per_second", rogue.certified() / seconds));
        }
        return 0;
    }

    private static Survey survey(Cluster cluster) throws IOException {
        try (var http = new ClusterHttp(cluster)) {
            var survey = new Survey(cluster, http);
            if (survey.committee().isEmpty()) throw new CommandFailure("no node answers");
            return survey;
        }
    }

    private List<String> recipients(Survey survey) {
        for (String word : to) {
            if (word.equals(LEADER) || word.equals(VOTERS) || survey.committee().contains(word)) continue;
            throw new CommandFailure(word + " is not one of the members, " + survey.committee());
        }
        return survey.committee().stream()
                .filter(member -> to.contains(member) || to.contains(member.equals(survey.leader()) ? LEADER : VOTERS))
                .toList();
    }

    private static List<Peer.Node> peers(List<String> names) {
        return names.stream().map(Peer.Node::new).toList();
    }
}
