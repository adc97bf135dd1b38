package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.cli.consortium.OwnNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Some of seven banks sign a restart, and then the old committee goes on. Five banks would finish it. B02 lies.
class CallOffTest extends CeremonySandbox {
    private static final List<String> PRESENT = List.of("B01", "B02", "B05", "B06", "B07");

    private final Path file = root.resolve("restart.json");
    private final String sign = "restart sign --void-lost-blocks " + file;
    private final String refuse = "restart refuse " + file + " --out " + root;

    CallOffTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void aBankThatHasSignedGoesOnOnlyOnceTheRestartCanNeverBeFinished() throws Exception {
        planWhileCore2KeepsItsKey();
        run(sign + as("B01", "B05", "B06"));

        run("start core-2 core-3 core-4");
        eventually("the old committee ends its epoch", () -> epoch() > 1);
        fails("can still be finished", "restart cancel");
        fails("can still be finished", "restart cancel --bank B07");
        fails("restart", "start gateway-1");

        run(refuse + as("B02", "B03", "B04", "B07"));
        fails("3 banks have refused", "restart cancel" + files(List.of("B02", "B03", "B04"), "refusal"));
        fails("comes too late", sign + " --bank B07 --node core-1");
        run("restart cancel" + files(List.of("B02", "B03", "B04", "B07"), "refusal"));
        run("up");
    }

    /// All that the liar lacks is its own signature, which it adds once the others have gone on.
    @Test
    void aRestartCannotBeFinishedOnceItsSignersHaveGoneOnWithoutIt() throws Exception {
        planWhileCore2KeepsItsKey();
        run(sign + as("B01", "B05", "B06", "B07"));
        fails("too few approvals: 0 of the 5", "restart finish " + file);

        run("start core-2 core-3 core-4");
        run(refuse + as("B01", "B03", "B04", "B05"));
        run("restart cancel" + files(List.of("B01", "B03", "B04", "B05"), "refusal"));
        eventually("the signers see the ledger advance", () -> exitCode("restart cancel") == 0);
        awaitPayment();

        run("down");
        run("restart report --abandon-branch --out " + root + as("B02"));
        Files.write(dir.resolve("banks/B02/restart.report"), Files.readAllBytes(root.resolve("liars-report")));
        Files.move(root.resolve("offered"), root.resolve("signing"));
        Files.move(dataOf("core-2"), root.resolve("emptied"));
        Files.move(
                root.resolve("signing"), Files.createDirectory(dataOf("core-2")).resolve("signing"));
        run(sign + as("B02"));
        for (String bank : List.of("B01", "B05", "B06", "B07")) fails("comes too late", sign + as(bank));
        fails("too few approvals: 0 of the 5", "restart finish " + file);
    }

    /// All have reported, but the volumes of two members may yet come back.
    @Test
    void noPlanIsConfirmedWhileTheOldCommitteeCouldGoOn() throws Exception {
        found(7);
        run("down");
        run("restart report --highest-seen 0 --out " + root);
        String seats = " --member core-1 --member core-2 --member standby-1 --member standby-2";
        run("restart plan --out " + file + seats + files(PRESENT, "report") + files(List.of("B03", "B04"), "report"));
        String signers = sign + as(PRESENT.toArray(String[]::new));
        run(signers);
        fails("too few approvals", "restart finish " + file);

        run(signers + " --members-gone");
        run("restart finish " + file);
    }

    private void planWhileCore2KeepsItsKey() throws IOException {
        found(7);
        run("down core-3 core-4");
        run("down core-2");
        Path signing = dataOf("core-2").resolve("signing");
        Files.move(signing, root.resolve("kept"));
        run("restart report --out " + root + as(PRESENT.toArray(String[]::new)));
        Files.copy(dir.resolve("banks/B02/restart.report"), root.resolve("liars-report"));
        Files.move(signing, root.resolve("offered"));
        Files.move(root.resolve("kept"), signing);
        run("restart plan --void-lost-blocks --out " + file + files(PRESENT, "report"));
    }

    private long epoch() throws IOException {
        return OwnNodes.bestKnownRoster(cluster()).committee().epoch();
    }
}
