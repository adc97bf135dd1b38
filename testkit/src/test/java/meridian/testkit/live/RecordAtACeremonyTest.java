package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static meridian.testkit.live.LiveCluster.eventually;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.message.OverHttp;
import meridian.client.host.BankStore;
import meridian.gateway.record.NextStep;
import meridian.gateway.sdk.Messages;
import meridian.gateway.sdk.PaymentRow;
import meridian.gateway.sdk.Sent;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A ceremony voids blocks of which a bank's record, and its reader, have had the outcomes.
class RecordAtACeremonyTest extends CeremonySandbox {
    private static final Duration WAIT = Duration.ofSeconds(30);

    /// As a bank's system would have them.
    private final Map<UUID, PaymentRow> booked = new HashMap<>();

    private @Nullable String cursor;
    private int ceremonies;

    RecordAtACeremonyTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void whatWasVoidedIsPendingAgainAndWhatHoldsStaysBooked() throws Exception {
        found(4);
        try (var http = new ClusterHttp(cluster())) {
            var bank = new Messages(new OverHttp(http, cluster().gatewaysOf("B01")));
            var _ = bank.find(Map.of(), WAIT);
            UUID paid = pay(UUID.randomUUID(), "1", http);
            UUID rejected = pay(UUID.randomUUID(), "900000", http);
            awaitPayment();
            keepACopy();
            UUID voidPaid = pay(UUID.randomUUID(), "2", http);
            UUID voidRejected = pay(UUID.randomUUID(), "900000", http);
            awaitBooked(
                    bank,
                    Map.of(
                            paid,
                            NextStep.DEBIT,
                            rejected,
                            NextStep.RELEASE,
                            voidPaid,
                            NextStep.DEBIT,
                            voidRejected,
                            NextStep.RELEASE));

            restartFromTheCopyWithTheOldStore();

            awaitBooked(bank, Map.of(paid, NextStep.DEBIT, rejected, NextStep.RELEASE));
            assertEquals(1, ceremonies);
            assertEquals(
                    List.of(voidRejected, voidPaid),
                    bank.find(Map.of("status", "PDNG"), WAIT).payments().stream()
                            .map(PaymentRow::id)
                            .toList());
            var _ = pay(voidPaid, "2", http);
            awaitBooked(bank, Map.of(paid, NextStep.DEBIT, rejected, NextStep.RELEASE, voidPaid, NextStep.DEBIT));
        }
    }

    private void restartFromTheCopyWithTheOldStore() throws Exception {
        Path store = BankStore.folderIn(
                dir.resolve("gateway-1/data/B01"), cluster().genesis().hash(), 0);
        run("down");
        Files.move(store, root.resolve("store"));
        loseAllButTheCopy();
        DurableFiles.deleteTree(dir.resolve("gateway-1/data-backups"));
        report();
        Path file = root.resolve("restart.json");
        run(plan(file));
        for (int round = 1; round <= 3; round++) {
            for (String bank : BANKS) run("restart sign " + file + as(bank) + " --node core-1");
        }
        Files.createDirectories(store.getParent());
        Files.move(root.resolve("store"), store);
        run("restart finish " + file);
        awaitPayment();
    }

    /// Pays unasked, until that is final.
    private UUID pay(UUID id, String amount, ClusterHttp http) throws Exception {
        byte[] xml = pacs008("M", transaction(id, "B01-2", "B02-2", amount)).getBytes(UTF_8);
        var gateway = new OverHttp(http, cluster().gatewaysOf("B01"));
        eventually(
                "it is final",
                () -> Sent.read(gateway.call("/v1/pacs.008", xml)).first().isFinal());
        return id;
    }

    private void awaitBooked(Messages bank, Map<UUID, NextStep> expected) throws Exception {
        eventually("the bank has booked " + expected, () -> {
            Messages.Outcomes page = bank.outcomes(cursor, Duration.ofSeconds(5));
            cursor = page.cursor();
            if (page.voidFromHeight() > 0) {
                ceremonies++;
                booked.values().removeIf(row -> row.height() >= page.voidFromHeight());
            }
            page.outcomes().stream()
                    .filter(row -> !row.text("type").isEmpty())
                    .forEach(row -> booked.put(row.id(), row));
            return expected.equals(
                    booked.values().stream().collect(Collectors.toMap(PaymentRow::id, PaymentRow::next)));
        });
    }
}
