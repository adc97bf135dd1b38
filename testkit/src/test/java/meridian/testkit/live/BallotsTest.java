package meridian.testkit.live;

import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.consortium.OwnNodes;
import meridian.cli.restart.RestartFiles;
import meridian.protocol.committee.Member;
import meridian.protocol.json.Json;
import meridian.protocol.proof.RosterFile;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Four banks, of which two have lost their volumes, always find a way to one restart. None voids a certificate.
class BallotsTest extends CeremonySandbox {
    private static final List<String> LOST = List.of("core-3", "core-4");
    private static final List<String> REVERSED = List.of("core-4", "core-3", "core-2", "core-1");

    private static final String WITHOUT_B04 = " --void-lost-blocks";

    private final Path first = root.resolve("first.json");
    private final Path second = root.resolve("second.json");
    private final Path third = root.resolve("third.json");

    BallotsTest(@TempDir Path root) {
        super(root);
    }

    @BeforeEach
    void loseTwoVolumes() throws Exception {
        found(4);
        run("down " + String.join(" ", LOST));
        // Either survivor plans in some test, and one that is behind must first catch up.
        eventually("the survivors are level", () -> heightOf("core-1") == heightOf("core-2"));
        run("down");
        for (String node : LOST) Files.move(dataOf(node), root.resolve(node));
    }

    /// B02 has not run `finish`, so it still has its report. Its replaced key is in a device that is gone.
    @Test
    void aBankReportsAnewAfterARestartThatItsNodeFollowedAndWithoutAKeyThatIsGone() throws Exception {
        report();
        run(plan(first));
        run("restart sign " + first);
        Path kept = dir.resolve("banks/B02/restart.report");
        byte[] used = Files.readAllBytes(kept);
        for (String node : LOST) DurableFiles.deleteTree(dataOf(node));
        long end = new RestartFiles(cluster().genesis().hash())
                .readPlan(first)
                .plan()
                .last()
                .height();
        run("restart finish " + first);
        eventually("the survivors have the restart", () -> heightOf("core-1") == end && heightOf("core-2") == end);
        run("down");
        Files.write(kept, used);
        Files.createFile(dir.resolve(RosterFile.RESTART_PENDING));
        String gone = "meridian-pkcs11/1 "
                + cluster().genesis().roster().bank(0).governanceKey() + " pkcs11:token=old?module-path="
                + root.resolve("gone.so") + "&pin-source=file:" + root.resolve("pin");
        Files.writeString(dir.resolve("banks/B02/governance.key"), gone + "\n", StandardOpenOption.APPEND);

        report();
        run(plan(second));
        run("restart sign " + second);
        run("restart finish " + second);
        awaitPayment();
    }

    @Test
    void signaturesAndRefusalsOfOnePlanLeaveAWayOnAndTheSamePlanCanBeSignedAgain() throws Exception {
        report();
        run(plan(first) + as("B01"));
        try (var _ = FolderLock.acquire(dir.resolve("banks/B01"))) {
            fails("another process is running", "restart sign " + first + as("B01", "B02"));
        }
        run("restart sign " + first + as("B01", "B02"));
        run("restart refuse " + first + " --out " + root + as("B03", "B04"));
        fails("--ballot 2", "restart sign " + first + as("B03"));

        run(plan(second) + as("B02"));
        run("restart sign " + second);
        run("restart finish " + second);
        awaitPayment();
    }

    /// B04 falls silent after the split.
    @Test
    void aLaterBallotEndsAnEvenSplitAndCarriesForwardAPlanThatMayBeChosen() throws Exception {
        report();
        String reversed = " --member " + String.join(" --member ", REVERSED);
        run(plan(first));
        run(plan(second) + reversed);
        run("restart sign " + first + as("B01", "B02"));
        run("restart sign " + second + as("B03", "B04") + " --node core-1");

        run(plan(third) + reversed);
        for (String bank : List.of("B02", "B03", "B01"))
            run("restart sign " + third + as(bank) + WITHOUT_B04 + " --node core-1");
        fails("has confirmed a plan", "restart refuse " + third + " --out " + root + as("B01"));
        run(plan(first) + as("B02"));
        run("restart sign " + first + as("B02"));
        fails("has confirmed another plan", "restart sign " + first + as("B01"));
        fails("comes too late", "restart sign " + third + as("B02"));

        run(plan(second) + as("B01") + " --ballot 4");
        run("restart sign " + second + as("B01", "B02", "B03") + WITHOUT_B04);
        run("restart finish " + second);
        awaitPayment();
        var members = OwnNodes.bestKnownRoster(cluster()).committee().members();
        assertEquals(REVERSED, members.stream().map(Member::name).toList());
    }

    @Test
    void aVolumeThatComesBackNeitherSignsUnreportedNorHelpsTheOldCommittee() throws Exception {
        report();
        run(plan(first));
        swapVolume("core-3");
        fails("core-3 is on another disk", "restart sign " + first + as("B01", "B02", "B03"));
        swapVolume("core-3");
        run("restart sign " + first);

        for (String node : LOST) swapVolume(node);
        // One has its key from a backup, and the other is without the files beside the genesis.
        Files.delete(dir.resolve("core-3/signed-restart-of-epoch-1"));
        Files.delete(dir.resolve("core-4.signed-restart-of-epoch-1"));
        run("start core-3 core-4");
        eventually("both stay out", () -> nodesThatStayOut() == 2);

        // The new committee lacks the keys that were offered, so it takes a second ceremony.
        run("restart finish " + first);
        report();
        run(plan(second));
        run("restart sign " + second);
        fails("ends an earlier epoch", "restart finish " + first);
        run("restart finish " + second);
        awaitPayment();
    }

    @Test
    void noPlanIsSignedUnaskedBelowABanksBooks() throws Exception {
        run("restart report --highest-seen 0 --out " + root + as("B01", "B02", "B04"));
        run("restart report --highest-seen 1000000 --out " + root + as("B03"));
        fails("B03 may hold a certificate", plan(first));
        run(plan(first) + " --void-lost-blocks");
        fails("B03 may hold a certificate", "restart sign " + first);
    }

    /// Release 2.0.0 left only a file in the bank's folder.
    @Test
    void aSignatureOfAnEarlierReleaseKeepsTheNodesOutAndAllowsNoOtherPlan() throws Exception {
        report();
        run(plan(first));
        DurableFiles.replace(dir.resolve("banks/B01/restart-of-epoch-1"), new byte[32]);
        fails("already signed another", "restart sign " + first + as("B01"));
        fails("has approved a restart", "restart refuse " + first + " --out " + root + as("B01"));
        run("start core-1");
        eventually("it stays out", () -> nodesThatStayOut() == 1);
    }

    @Test
    void aSignatureOfAnEarlierReleaseCanBeCalledOff() throws Exception {
        report();
        run(plan(first));
        signUnderAnEarlierRelease(first, "B01");
        run("restart refuse " + first + " --out " + root + as("B02", "B03", "B04"));
        String cancel = "restart cancel --signed " + first;
        fails("2 banks have refused", cancel + files(BANKS.subList(1, 3), "refusal"));
        fails("is called off, but no node here sees", cancel + files(BANKS.subList(1, 4), "refusal"));

        run(plan(second) + " --member " + String.join(" --member ", REVERSED));
        run("restart sign " + second);
    }

    /// B04 may have cancelled since it reported, and paid.
    @Test
    void theReportOfABankThatDoesNotSignIsNotTakenForItsWord() throws Exception {
        report();
        run(plan(first));
        run("restart sign " + first + as("B01", "B02", "B03"));
        fails("too few approvals", "restart finish " + first);
    }

    /// B01 signs a plan from its own short ledger before B02 reports.
    @Test
    void aSignerThatIsBehindALaterPlanSignsItOnOthersWord() throws Exception {
        for (String node : LOST) Files.move(root.resolve(node), dataOf(node));
        run("start core-2 core-3 core-4 gateway-1");
        for (int i = 0; i < 5; i++) awaitPayment();
        run("down");
        for (String node : LOST) Files.move(dataOf(node), root.resolve(node));
        DurableFiles.deleteTree(dir.resolve("gateway-1/data"));
        String without = " --void-lost-blocks --node core-1";
        run("restart report --highest-seen 0 --out " + root + as("B01", "B03", "B04"));
        String alone =
                "restart plan --member core-1 --out " + first + without + files(List.of("B01", "B03", "B04"), "report");
        fails("--one-seat", alone);
        run(alone + " --one-seat");
        fails("--one-seat", "restart sign " + first + without + as("B01"));
        run("restart sign --one-seat " + first + without + as("B01"));

        for (String node : LOST) swapVolume(node);
        report();
        run(plan(second) + " --node core-2");
        fails("core-1 is behind the plan", "restart sign " + second + as("B01"));
        run("restart sign " + second + as("B02", "B03", "B04"));
        run("restart sign " + second + as("B01"));
        run("restart sign " + second);
        run("restart finish " + second + as("B01"));
        run("restart finish " + second + as("B02"));
        awaitPayment();
    }

    private long heightOf(String node) throws IOException, InterruptedException {
        var entry = cluster().node(node);
        try (var http = new ClusterHttp(cluster())) {
            byte[] status = http.exchange(entry, ClusterHttp.request(entry, "/v1/status", Duration.ofSeconds(30)));
            return Json.integer(Json.parse(status), "height");
        }
    }

    private void swapVolume(String node) throws IOException {
        Files.move(dataOf(node), root.resolve("moving"));
        Files.move(root.resolve(node), dataOf(node));
        Files.move(root.resolve("moving"), root.resolve(node));
    }
}
