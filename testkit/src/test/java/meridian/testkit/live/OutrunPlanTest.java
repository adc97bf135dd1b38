package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.consortium.OwnNodes;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Four banks report and plan, and then the ledger runs on from its old volumes. No signer is left out for good.
class OutrunPlanTest extends CeremonySandbox {
    private static final String NODES = "core-1 core-2 core-3 core-4";

    private final Path file = root.resolve("restart.json");
    private final String refuse = "restart refuse " + file + " --out " + root;

    OutrunPlanTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void anUpgradeStopsNoLedgerThoughTooManySignedUnderAnEarlierReleaseToBeRefused() throws Exception {
        planAndKeepTheVolumes();
        goOn();
        run("down");
        for (String bank : List.of("B01", "B02")) signUnderAnEarlierRelease(file, bank);

        run("start " + NODES);
        awaitProgress();
        assertEquals(0, nodesThatStayOut());

        fails("--signed", "restart cancel");
        fails("has approved a restart", refuse + as("B01"));
        awaitProgress();
        run("bank rotate-key governance" + as("B01"));
        run(refuse + as("B01", "B03", "B04"));
        run("restart cancel --signed " + file + files(List.of("B01", "B03", "B04"), "refusal"));
        awaitPayment();
    }

    /// A signer follows the ledger no further, so it knows only the keys of the plan's roster.
    @Test
    void banksThatHaveSinceReplacedTheirKeysCanCallOffAPlan() throws Exception {
        planAndKeepTheVolumes();
        run("restart sign " + file + as("B01"));
        goOn();
        for (String bank : List.of("B03", "B04")) run("bank rotate-key governance" + as(bank));

        run(refuse + as("B02", "B03", "B04"));
        run("restart cancel" + files(List.of("B02", "B03", "B04"), "refusal"));
        awaitPayment();
    }

    private void planAndKeepTheVolumes() throws IOException {
        found(4);
        run("down");
        for (var node : cluster().nodes()) DurableFiles.copy(dataOf(node.name()), root.resolve(node.name()));
        report();
        run(plan(file));
    }

    private void goOn() throws Exception {
        for (var node : cluster().nodes()) {
            DurableFiles.deleteTree(dataOf(node.name()));
            Files.move(root.resolve(node.name()), dataOf(node.name()));
        }
        run("start " + NODES);
        awaitProgress();
    }

    private void awaitProgress() throws Exception {
        try (var nodes = new OwnNodes(cluster())) {
            eventually("the ledger advances", nodes::seeProgress);
        }
    }
}
