package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.iso.IsoDocuments.pacs008;
import static meridian.testkit.iso.IsoDocuments.transaction;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Basis;
import meridian.client.Status;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Roster;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/// `submit` pays at a debtor's new bank whatever the old bank's answer does not show to be held there.
class KnownMovedDebtorsTest {
    private static final SaltKeys KEYS = new SaltKeys(List.of(Hash.ZERO));

    @Test
    @KnownBug("reordered twins are free to be paid again")
    void twinsThatTheOldBankPaidAreHeldThereInAnyOrder() throws IOException {
        Instruction paid = firstOf("100", "200");
        Instruction reordered = firstOf("200", "100");
        assertEquals(paid.id(), reordered.id());
        Operation stored = paid.operation(KEYS.seal(paid.content()));
        assertTrue(isHeld(paid, stored, Status.APPLIED));

        assertTrue(isHeld(reordered, stored, Status.APPLIED), "reordered twins are free to be paid again");
    }

    @Test
    @KnownBug("a cancelled twin is free to be paid")
    void aFirstTwinThatTheOldBankCancelledIsHeldThere() throws IOException {
        Instruction single = firstOf("100");
        assertTrue(isHeld(single, new Operation.Cancel(single.id(), Reference.NONE), Status.CANCELLED));

        Instruction twin = firstOf("100", "200");
        assertTrue(
                isHeld(twin, new Operation.Cancel(twin.id(), Reference.NONE), Status.CANCELLED),
                "a cancelled twin is free to be paid");
    }

    /// The old bank's judgement of what it has stored, as `submit` reads it.
    private static boolean isHeld(Instruction sent, Operation stored, Status status) {
        var outcome = new Answer(status, "", 1, 0, false, Basis.COMMIT);
        return sent.isHeldBy(
                Likeness.judge(sent.asQuestion(), stored, outcome, KEYS).answer());
    }

    /// Of a message whose transactions have no UETR, and differ only in their amounts.
    private static Instruction firstOf(String... amounts) throws IOException {
        Roster roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        String[] transactions = Arrays.stream(amounts)
                .map(amount -> transaction(new UUID(1, 2), "B01-1", "B02-1", amount)
                        .replaceAll("<UETR>.*</UETR>", "")
                        .replace("B01", roster.bank(0).name())
                        .replace("B02", roster.bank(1).name()))
                .toArray(String[]::new);
        byte[] xml = pacs008("twins", transactions).getBytes(UTF_8);
        return new Translator(Directory.of(roster), "EUR", 2, 0)
                .translate(Pacs008.read(new ByteArrayInputStream(xml), amounts.length)
                        .messages())
                .getFirst()
                .instruction();
    }
}
