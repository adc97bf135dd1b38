package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Where the [AgentHistory] gives a transaction to another bank than the one that paid it, or should.
class KnownHistoryGapsTest {
    private static final String BIC = "MOVEDEFF";
    private static final Message.Party AGENT = new Message.Party(BIC, "", "", "", "");

    /// The base point of Ed25519: a valid key that no founder has.
    private static final PublicKey OAKS_KEY = PublicKey.fromHex("58" + "66".repeat(31));

    private Roster roster;
    private Path file;

    @BeforeEach
    void found(@TempDir Path dir) throws IOException {
        roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        file = dir.resolve(Directory.NAME);
    }

    /// Release 2.0.0 kept no history, and paid at the bank that the changes gave.
    @Test
    @KnownBug("the former bank may reject what 2.0.0 paid")
    void anUpgradeDoesNotLeaveAPaidMessageToTheFormerBank() throws IOException {
        list(Directory.NAME, roster.bank(0).name());
        list(Directory.CHANGES, roster.bank(1).name());

        assertNotEquals(
                0, Directory.read(file, roster).firstBankOf(AGENT), "the former bank may reject what 2.0.0 paid");
    }

    @Test
    @KnownBug("the bank that joined may pay it again")
    void aBankThatJoinsDoesNotTakeOverAMessageThatGaveItsName() throws IOException {
        var debtor = new Message.Party(BIC, "Oak", "", "", "");
        list(Directory.NAME, roster.bank(0).name());
        int before = Directory.read(file, roster).firstBankOf(debtor);

        var oak = new Bank(roster.banks().size(), "Oak", null, List.of(), List.of(), OAKS_KEY, null, false, false);
        list(Directory.NAME, oak.name());
        int after = Directory.read(file, roster.with(oak)).firstBankOf(debtor);

        if (before >= 0) assertEquals(before, after, "the bank that joined may pay it again");
    }

    @Test
    @KnownBug("the deleted row is back")
    void oneReloadUndoesAMistakenRowThatWasCorrectedAndDeleted() throws IOException {
        list(Directory.NAME, roster.bank(0).name());
        DirectoryFile running = DirectoryFile.open(file, file.resolveSibling("data"), roster);

        list(Directory.NAME, roster.bank(1).name());
        Path history = file.resolveSibling(HistoryFile.NAME);
        Files.write(
                history,
                Files.readAllLines(history).stream()
                        .filter(row -> !row.contains(BIC))
                        .toList());

        assertEquals(1, running.reload(roster).firstBankOf(AGENT), "the deleted row is back");
    }

    private void list(String name, String bank) throws IOException {
        Files.writeString(file.resolveSibling(name), "type,identifier,target\nbic," + BIC + "," + bank + "\n");
    }
}
