package meridian.cli.restart;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile;
import meridian.cli.consortium.OwnBank;
import meridian.protocol.act.Act;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.replica.restart.Abstention;
import meridian.replica.restart.CallOff;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Rehearsal;
import meridian.replica.restart.Report;
import meridian.replica.restart.Salvage;
import meridian.testkit.KnownBug;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.search.Ceremony;
import meridian.transport.process.KeyFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Open bugs of the restart ceremony. Seven banks have a node each, and four of those have seats. Five must sign.
class KnownCeremonyGapsTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(3).banks(7).start();
    private final SimNode honest = consortium.members().get(0);
    private final SimNode liar = consortium.members().get(1);
    private final List<SimNode> lost = consortium.members().subList(2, 4);
    private final SimNode standby = allBut(consortium.members()).getFirst();

    @BeforeEach
    void runAndStop() {
        consortium.runFor(ofSeconds(3));
        consortium.hosts().forEach(Host::kill);
    }

    /// Of the two members that are left, one may be a liar who hides what only this gateway could have shown.
    @Test
    @KnownBug("the plan does not ask")
    void aPlanAsksThoughAWipedGatewayWasStartedAgain() {
        var gateway = consortium.bank(0).gateway();
        lost.forEach(SimNode::wipe);
        gateway.wipe();
        consortium.hosts().forEach(Host::start);
        consortium.runFor(ofSeconds(12));
        var ceremony = new Ceremony(consortium, consortium.newDice());
        var _ = ceremony.hold();

        assertThrows(CommandFailure.class, () -> new Losses().review(ceremony.plan()), "the plan does not ask");
    }

    @Test
    @KnownBug("signers certify with the old committee")
    void signersStayOutWhenTheirVolumesComeBack() {
        List<SimNode> returning = List.of(liar, lost.get(0), lost.get(1));
        List<Volume> volumes =
                returning.stream().map(node -> node.disk().copy()).toList();
        lost.forEach(SimNode::wipe);
        Plan plan = plan(reportsOf(consortium.nodes()));
        allBut(List.of(liar)).forEach(node -> abstain(node, plan));

        for (int i = 0; i < returning.size(); i++) returning.get(i).restore(volumes.get(i));
        consortium.nodes().forEach(Host::start);

        assertFalse(
                consortium.runUntil(
                        ofSeconds(20), () -> consortium.height() > plan.last().height()),
                "signers certify with the old committee");
    }

    @Test
    @KnownBug("a signer follows the old committee")
    void aSignerStaysOutWhenItLosesItsDisk() {
        Volume withKey = liar.disk().copy();
        List<SimNode> present = allBut(lost);
        Plan plan = plan(reportsOf(present));
        present.stream().filter(node -> !node.equals(liar)).forEach(node -> abstain(node, plan));

        liar.restore(withKey);
        standby.wipe();
        consortium.nodes().forEach(Host::start);
        consortium.await(
                "the liar and the two to go on",
                () -> consortium.height() > plan.last().height());

        assertFalse(
                consortium.runUntil(
                        ofSeconds(20), () -> standby.height() > plan.last().height()),
                "a signer follows the old committee");
    }

    @Test
    @KnownBug("neither finished nor called off")
    void honestSignaturesAndRefusalsLeaveAWayOn(@TempDir Path folder) throws IOException {
        Plan plan = plan(reportsOf(consortium.nodes()));
        Roster roster = plan.banks().roster();
        int signatures = 0;
        int refusals = 0;
        for (Bank bank : roster.banks()) {
            var promises = promisesOf(bank.name(), folder);
            if (signatures >= Approval.needed(roster) - 1 && refuses(promises, plan)) {
                refusals++;
            } else {
                var _ = promises.sign(plan);
                signatures++;
            }
        }

        assertTrue(
                signatures >= Approval.needed(roster) || refusals >= CallOff.needed(roster),
                "with " + signatures + " signatures and " + refusals
                        + " refusals the plan can be neither finished nor called off");
    }

    /// Banks that report again offer the same keys, so their first reports stand for their second.
    @Test
    @KnownBug("this restart is refused or called off")
    void aPlanThatWasRefusedForLackOfAReportCanBeSignedWithIt(@TempDir Path folder) throws IOException {
        List<Report.Signed> reports = reportsOf(consortium.nodes());
        String late = bankOf(standby).name();
        Plan first = plan(reports.stream()
                .filter(signed -> !signed.report().bank().equals(late))
                .toList());
        var promises = promisesOf(late, folder);
        var _ = promises.refuse(first.order());

        promises.requireFreeToSign(plan(reports).order());
    }

    private static boolean refuses(Promises promises, Plan plan) throws IOException {
        try {
            var _ = promises.refuse(plan.order());
            return true;
        } catch (CommandFailure notAllowed) {
            return false;
        }
    }

    /// What `restart sign` does to a node.
    private static void abstain(SimNode node, Plan plan) {
        node.whileStopped(stopped -> {
            Abstention.begin(stopped.platform().disk(), plan.order().epoch());
            return plan;
        });
    }

    private List<SimNode> allBut(List<SimNode> others) {
        return consortium.nodes().stream()
                .filter(node -> !others.contains(node))
                .toList();
    }

    private List<Report.Signed> reportsOf(List<SimNode> nodes) {
        return nodes.stream().map(this::reportOf).toList();
    }

    private Report.Signed reportOf(SimNode node) {
        Bank bank = bankOf(node);
        node.expectFence();
        Report report = node.whileStopped(stopped -> {
            var held = new Salvage();
            held.add(stopped);
            var seat = new Act.Restart.Seat(node.name(), stopped.replaceVotingKey());
            return held.report(bank.name(), nowMillis(), List.of(seat));
        });
        var key = consortium.keyring().signerOf(bank.governanceKey());
        return new Report.Signed(
                report,
                Approval.of(report, bank.name(), key, consortium.domain()).signature());
    }

    private Plan plan(List<Report.Signed> reports) {
        return honest.whileStopped(stopped -> new Rehearsal(stopped, nowMillis()).plan(reports, List.of()));
    }

    /// Those of a bank with a governance key in this folder, and no process.
    private Promises promisesOf(String name, Path folder) throws IOException {
        var file = new ClusterFile(
                ClusterFile.VERSION, "genesis.json", 1, 20_000, false, null, null, List.of(), List.of(), List.of());
        var bank = new OwnBank(new Cluster(folder, file), name, consortium.domain());
        KeyFile.create(Files.createDirectories(bank.folder()).resolve("governance.key"));
        return new Promises(bank);
    }

    private Bank bankOf(SimNode node) {
        Roster roster = consortium.roster();
        return roster.bank(roster.requireNode(node.name()).bank());
    }

    private long nowMillis() {
        return consortium.chain().commitAt(consortium.chain().height()).timeMillis();
    }
}
