package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.live.LiveCluster.transfer;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import meridian.client.GatewayState;
import meridian.client.core.Gateway;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedBankTest {
    /// A file in the place of its index's folder makes every write there fail.
    @Test
    void aBankWhoseDiskFailsIsOpenedAgainBesideItsNeighboursAndRepeatsNothing(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            String paid = transfer(randomUUID(), "B01-1", "B02-1", "1.00");
            String height = pay(ledger, "B01", paid).field("height");
            Gateway failing = ledger.gatewayOf("B01");
            Gateway neighbour = ledger.gatewayOf("B02");
            Path index = dir.resolve(GATEWAY + "/B01/index");
            String later = transfer(randomUUID(), "B01-2", "B02-1", "1.00");

            Path aside = Files.move(index, dir.resolve("index"));
            Files.createFile(index);
            SmallLedger.await("B01 has stopped", () -> {
                ledger.asBank("B01", "/v1/transfers?timeout_ms=100", transfer(randomUUID(), "B01-3", "B02-1", "0.01"));
                return failing.status().state() == GatewayState.STOPPED;
            });
            assertEquals(
                    "applied",
                    pay(ledger, "B02", transfer(randomUUID(), "B02-1", "B01-1", "1.00"))
                            .field("status"));

            Files.createSymbolicLink(dir.resolve("mended"), aside);
            Files.move(dir.resolve("mended"), index, StandardCopyOption.ATOMIC_MOVE);
            ledger.awaitServing(GATEWAY);
            assertEquals(height, pay(ledger, "B01", paid).field("height"));
            assertEquals("applied", pay(ledger, "B01", later).field("status"));
            assertSame(neighbour, ledger.gatewayOf("B02"));
            assertEquals(
                    "applied",
                    pay(ledger, "B02", transfer(randomUUID(), "B02-1", "B01-1", "1.00"))
                            .field("status"));
            assertTrue(ledger.call(GATEWAY, null, "/metrics", null)
                    .text()
                    .contains("meridian_gateway_can_pay{bank=\"B01\"} 1"));
            assertTrue(Files.isSameFile(dir.resolve(GATEWAY + "/B01/early"), dir.resolve(GATEWAY + "/B02/early")));
        }
    }

    @Test
    void aFolderThatCannotBeOpenedKeepsOnlyItsOwnBankFromStarting(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            String paid = transfer(randomUUID(), "B01-1", "B02-1", "1.00");
            String height = pay(ledger, "B01", paid).field("height");
            ledger.stop(GATEWAY);
            Path first = damageEvidence(dir, "B01");
            Path second = damageEvidence(dir, "B02");
            Path third = damageEvidence(dir, "B03");
            assertThrows(StartupException.class, () -> ledger.start(GATEWAY));

            Files.delete(second);
            Files.delete(third);
            ledger.start(GATEWAY);
            SmallLedger.await(
                    "B02 serves",
                    () -> ledger.call(GATEWAY, null, "/health/B02", null).status() == 200);

            String neighbours = transfer(randomUUID(), "B02-1", "B01-1", "1.00");
            assertEquals("applied", pay(ledger, "B02", neighbours).field("status"));
            for (var refusal : List.of(pay(ledger, "B01", paid), ledger.call(GATEWAY, null, "/health/B01", null))) {
                assertEquals(503, refusal.status());
                assertEquals("cannot_open", refusal.field("error"));
                assertEquals("the gateway of B01 cannot be opened: damaged_evidence", refusal.field("message"));
            }

            Files.delete(first);
            ledger.awaitServing(GATEWAY);
            assertEquals(height, pay(ledger, "B01", paid).field("height"));
        }
    }

    @Test
    void aBankWhoseFolderIsTakenAwayWhileItRunsGetsAWholeNewOne(@TempDir Path dir) throws Exception {
        try (var ledger = new SmallLedger(dir)) {
            String paid = transfer(randomUUID(), "B01-1", "B02-1", "1.00");
            String height = pay(ledger, "B01", paid).field("height");
            Gateway failing = ledger.gatewayOf("B01");

            Files.move(dir.resolve(GATEWAY, "B01"), dir.resolve("taken"));
            SmallLedger.await("B01 has stopped", () -> {
                ledger.asBank("B01", "/v1/transfers?timeout_ms=100", transfer(randomUUID(), "B01-3", "B02-1", "0.01"));
                return failing.status().state() == GatewayState.STOPPED;
            });

            ledger.awaitServing(GATEWAY);
            assertEquals(height, pay(ledger, "B01", paid).field("height"));
            assertTrue(Files.exists(dir.resolve(GATEWAY, "B01", "early")));
        }
    }

    private static Path damageEvidence(Path dir, String bank) throws IOException {
        Path evidence = Files.createDirectories(dir.resolve(GATEWAY, bank, "evidence"));
        return Files.writeString(evidence.resolve("0".repeat(64) + ".evidence"), "damaged");
    }

    private static SmallLedger.Answer pay(SmallLedger ledger, String bank, String body) throws Exception {
        return ledger.asBank(bank, "/v1/transfers?timeout_ms=60000", body);
    }
}
