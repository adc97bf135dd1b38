package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.WATCHER;
import static meridian.testkit.http.SmallLedger.await;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/// Any one node's status is enough to find a bad disk, whoever owns it.
class SlowDiskTest {
    private static final Duration FOR_GOOD = Duration.ofDays(1);
    private static SmallLedger ledger;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
        ledger = new SmallLedger(dir);
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @AfterEach
    void mend() throws Exception {
        for (String node : List.of("core-2", "core-3")) ledger.delaySyncs(node, Duration.ZERO);
        for (String node : List.of("core-1", "core-2", "core-3", "core-4")) ledger.awaitServing(node);
    }

    @Test
    void twoSlowDisksAreNamedByAnotherMemberAndOnAWatchersPage() throws Exception {
        ledger.delaySyncs("core-2", Duration.ofMillis(120));
        ledger.delaySyncs("core-3", Duration.ofMillis(120));

        for (String node : List.of("core-1", WATCHER)) {
            await(node + " names them", () -> {
                ledger.asBank("B01", "/v1/transfers", transfer(randomUUID(), "B01-1", "B02-1", "0.01"));
                JsonNode status = statusOf(node);
                return slowDisksIn(status).equals(List.of("core-2", "core-3"))
                        && status.path("stages_ms")
                                        .valueStream()
                                        .mapToDouble(JsonNode::asDouble)
                                        .sum()
                                > 3 * 120;
            });
        }
        await(
                "the metric tells",
                () -> ledger.asOperator("core-1", "/metrics")
                        .text()
                        .contains("meridian_member_slow{member=\"core-2\"} 1"));
    }

    @Test
    void membersWhoseDisksHangAreBlamedByAllAndBlameNobodyElse() throws Exception {
        ledger.delaySyncs("core-2", FOR_GOOD);
        ledger.delaySyncs("core-3", FOR_GOOD);

        for (String node : List.of("core-1", WATCHER)) {
            await(
                    node + " names them",
                    () -> statusOf(node)
                            .path("stalled")
                            .path("detail")
                            .asString("")
                            .endsWith("missing: core-2 (disk hung), core-3 (disk hung)"));
        }
        await(
                "core-2 blames its disk",
                () -> statusOf("core-2").at("/stalled/reason").asString("").equals("disk_hung"));
        JsonNode own = statusOf("core-2");
        assertEquals("[\"B02\"]", own.path("stalled").path("call").toString());
        assertEquals("disk_hung", own.path("alarms").path(0).path("code").asString());
    }

    private static JsonNode statusOf(String node) throws Exception {
        return ledger.asOperator(node, "/v1/overview").json().path("status");
    }

    /// Leaves out any disk of this machine that is a little slow by itself.
    private static List<String> slowDisksIn(JsonNode status) {
        return status.path("slow")
                .valueStream()
                .filter(slow -> slow.path("cause").asString().equals("disk"))
                .map(slow -> slow.path("member").asString())
                .filter(member ->
                        status.path("members").path(member).path("sync_ms").asDouble(0) >= 100)
                .toList();
    }
}
