package meridian.cli.consortium;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterOption;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.SigningDomain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@AutoService(Subcommand.class)
@Command(
        name = "enact",
        description =
                "Put an approved proposal, or a bank's signed act, on the ledger, and wait until it takes effect.")
public final class EnactCommand implements Subcommand {
    @Mixin
    ClusterOption dir = new ClusterOption();

    @Parameters(
            paramLabel = "PROPOSAL",
            arity = "1..*",
            description =
                    "Copies of one proposal, whose approvals are pooled. A switch of the rules may come with a proposal of agents.")
    List<Path> files = List.of();

    @Option(
            names = "--without-agents",
            description = "Switch the rules although the agents of directory.csv cannot then pay.")
    boolean mayLeaveAgents;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Cluster cluster = dir.open();
        SigningDomain domain = cluster.genesis().domain(Ed25519.SCHEME);
        List<Path> motions = files.stream().filter(Motion::isIn).toList();
        if (motions.size() == files.size()) {
            new Enacting(
                            cluster,
                            files.stream()
                                    .map(file -> Motion.read(file, domain))
                                    .toList())
                    .run(mayLeaveAgents);
            return 0;
        }
        if (!motions.isEmpty()) throw new CommandFailure("the files hold different proposals");
        var copies = files.stream().map(file -> ProposalFile.read(file, domain)).toList();
        Proposal proposal = copies.getFirst().proposal();
        if (!copies.stream().allMatch(copy -> copy.proposal().equals(proposal)))
            throw new CommandFailure("the files hold different proposals");
        Review.requireNoMotion(proposal.change());
        Review.check(proposal.change(), cluster);
        var offered = copies.stream()
                .flatMap(copy -> copy.approvals().stream())
                .distinct()
                .toList();
        OwnNodes.enact(cluster, Approvals.actOf(proposal, offered, KnownRoster.requireSeen(cluster), domain));
        if (proposal.change() instanceof Change.RestNode(var node, var resting) && resting) {
            try (var nodes = new OwnNodes(cluster)) {
                nodes.awaitHandOver(node);
            }
        }
        return 0;
    }
}
