package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static meridian.testkit.http.SmallLedger.GATEWAY;
import static meridian.testkit.iso.IsoDocuments.account;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import meridian.client.store.GatewayName;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.store.BackupByHand;
import meridian.protocol.json.Json;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.StartupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A return that quotes the creditor of its offer, in place of the account that was credited, needs the offer's
/// parties. Only a backup can bring those back.
class RestoredStoreApiTest extends FollowUpsOverHttp {
    private static final int PAYEE = 1;

    @Test
    void aWipedGatewayRestoresItsStoreBeforeAnyoneAsksAndSaysWhenItCanTakeOffers() throws Exception {
        backUpEvery(1);
        UUID id = paidIntoAnotherAccount(1);
        // The second one was begun after the payment.
        for (int i = 0; i < 2; i++) {
            List<Path> before = tableBackups();
            SmallLedger.await("a new backup", () -> tableBackups().stream().anyMatch(each -> !before.contains(each)));
        }
        List<Path> underWay = tableBackups();
        SmallLedger.await("it is whole", () -> !underWay.containsAll(tableBackups()));

        ledger.stop(GATEWAY);
        DurableFiles.deleteTree(dataOfPayee());
        ledger.start(GATEWAY);

        SmallLedger.await("it can take offers", () -> inboxAt("B02").equals("ready"));
        assertEquals("ACSC", giveBackByItsOffer(id, 1));
        assertEquals("ACSC", next("B02", "pacs.002", id).path("status").asString());
    }

    @Test
    void aBackupByHandHasThePartiesAndTheMessagesAndIsChecked(@TempDir Path dir) throws Exception {
        backUpEvery(600);
        UUID id = paidIntoAnotherAccount(3);
        UUID transfer = randomUUID();
        assertEquals("ACSC", send("B03", pacs009(transfer, "B03-5")));
        var _ = next("B02", "pacs.009", transfer);
        SaltKeys keys = ledger.saltKeysOf("B02");
        var name = GatewayName.of(GATEWAY, dataOfPayee(), false);
        var byHand = new BackupByHand(ledger.genesis().hash(), PAYEE, () -> keys, dataOfPayee(), name);
        Path backup = dir.resolve("backup");
        var _ = byHand.make(backup, () -> assertDoesNotThrow(() -> ledger.asBank("B02/operate", "/v1/snapshot", "")));

        ledger.stop(GATEWAY);
        for (String lost : List.of(GATEWAY, "gateway-backups")) DurableFiles.deleteTree(directory.resolveSibling(lost));
        byHand.check(backup);
        byHand.restore(backup);
        ledger.start(GATEWAY);

        assertEquals("ACSC", giveBackByItsOffer(id, 3));
        var _ = next("B02", "pacs.009", transfer);
        try (var files = Files.walk(backup.resolve("sealed"))) {
            for (Path file : files.filter(
                            each -> each.toFile().isFile() && each.toFile().length() > 0)
                    .toList()) {
                byte[] sound = Files.readAllBytes(file);
                byte[] flipped = sound.clone();
                flipped[sound.length / 2] ^= 1;
                Files.write(file, flipped);
                assertThrows(StartupException.class, () -> byHand.check(backup), file.toString());
                Files.write(file, sound);
            }
        }
    }

    private void backUpEvery(int seconds) throws Exception {
        ledger.stop(GATEWAY);
        ledger.editGateway(settings -> settings.put("backup_interval_s", seconds));
        ledger.start(GATEWAY);
        ledger.awaitServing(GATEWAY);
    }

    private UUID paidIntoAnotherAccount(int account) throws Exception {
        UUID id = randomUUID();
        String sent = pacs008("M", transaction(id, "B01-" + account, "B02-" + account, "9"))
                .replace(STAMP, Instant.now().toString());
        assertEquals("ACSC", offerAndJudge(sent, id, verdict(id, "ACCP", creditor(account + 1))));
        return id;
    }

    private String giveBackByItsOffer(UUID id, int account) throws Exception {
        return send("B02", pacs004("R", part("R" + account, id, "1", creditor(account))));
    }

    private static String creditor(int account) {
        return tag("OrgnlTxRef", tag("CdtrAcct", tag("Id", account("B02-" + account))));
    }

    private String inboxAt(String bank) throws Exception {
        return Json.text(ledger.asBank(bank, "/v1/status", null).json().path("inbox"), "state");
    }

    private Path dataOfPayee() {
        return directory.resolveSibling(GATEWAY).resolve("B02");
    }

    private List<Path> tableBackups() throws IOException {
        Path folder = directory.resolveSibling(
                "gateway-backups/tables/" + ledger.genesis().hash() + "/" + PAYEE + "/manifests");
        if (Files.notExists(folder)) return List.of();
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches("[0-9a-f-]+"))
                    .toList();
        }
    }
}
