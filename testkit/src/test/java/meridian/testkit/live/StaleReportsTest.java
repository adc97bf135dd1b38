package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.consortium.OwnBank;
import meridian.cli.restart.RestartFiles;
import meridian.protocol.json.Json;
import meridian.protocol.proof.RosterFile;
import meridian.replica.restart.Report;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A report vouches only for what its bank can know now.
class StaleReportsTest extends CeremonySandbox {
    StaleReportsTest(@TempDir Path root) {
        super(root);
    }

    /// It may have cancelled that report, and paid on.
    @Test
    void aParticipantsEarlierReportDoesNotPassForALaterOneThoughItsClockIsAhead() throws Exception {
        run("up --banks 5 --cores 4 --standbys 0 --watchers 0 --gateways 1 --accounts 100 --base-port "
                + TestPorts.freeBase());
        run("propose class B05 participant --enact");
        awaitPayment();
        run("down");
        Path own = root.resolve("B05.report.json");
        String plan = plan(root.resolve("restart.json")) + " " + own;
        String governors = "restart report --highest-seen 0 --out " + root + as("B01", "B02", "B03", "B04");

        // No governor sees it, and its date will fall just after theirs.
        Path elsewhere = root.resolve("elsewhere");
        run("restart report --highest-seen 0 --out " + elsewhere + as("B05"));
        run(governors);
        for (String file : List.of("B05.report.json", "B05.hindsight.json"))
            Files.copy(elsewhere.resolve(file), root.resolve(file));
        fails("B05 may hold a certificate", plan);
        dateAhead(own, Duration.ofSeconds(50));
        fails("B05 may hold a certificate", plan);

        run("restart report --highest-seen 1 --out " + root + as("B05"));
        run(plan);

        Path hindsight = root.resolve("B05.hindsight.json");
        String sound = Files.readString(hindsight);
        String sign = "restart sign " + root.resolve("restart.json") + as("B01");
        Files.writeString(hindsight, sound.replaceFirst("(\"after\"\\s*:\\s*\\[)", "$1\"" + "0".repeat(64) + "\","));
        fails("B05 may hold a certificate", sign);
        Files.writeString(hindsight, sound);
        run(sign);
    }

    /// Its real folder would keep the voting key, while the plan counted it as disarmed.
    @Test
    void theFolderThatANodeLeftBehindIsNotReportedAsThatNode() throws Exception {
        found(4);
        run("down");
        Files.writeString(dir.resolve("core-4/moved"), "192.0.2.1:7000\n");

        fails("core-4 has moved to 192.0.2.1:7000", "restart report --out " + root);
        assertFalse(Files.exists(dir.resolve(RosterFile.RESTART_PENDING)));

        Files.createFile(dir.resolve("core-4/moved.here"));
        report();
    }

    private void dateAhead(Path file, Duration ahead) throws IOException {
        var files = new RestartFiles(cluster().genesis().hash());
        Report made = files.readReport(file).report();
        Report dated = made.offering(made.offers(), made.highestSeen(), System.currentTimeMillis() + ahead.toMillis());
        var signature = OwnBank.of(cluster(), made.bank()).approve(dated).signature();
        Files.write(file, Json.toBytes(files.toJson(new Report.Signed(dated, signature))));
    }
}
