package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The comparison that `verify-message` makes, with a directory of the payee's bank alone.
class KnownUnlistedDebtorsTest {
    @ParameterizedTest
    @ValueSource(strings = {"CHK-7777", "2002"})
    @KnownBug("a true payment is said to have other accounts")
    void aDebtorThatIsNotListedIsNoContradiction(String debtor, @TempDir Path dir) throws IOException {
        Roster roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        Path file = Files.writeString(
                dir.resolve(Directory.NAME),
                "type,identifier,target\nbic,BBBBDEFF,$\naccount,2002,$-13\n"
                        .replace("$", roster.bank(1).name()));
        var translator = new Translator(Directory.forReceipt(file, roster, List.of()), "EUR", 2, 0);
        var payer = new AccountId(0, 11);
        assertFalse(translator.contradicts(atUnlistedAgent("7777"), payer));

        assertFalse(
                translator.contradicts(atUnlistedAgent(debtor), payer),
                "a true payment is said to have other accounts");
    }

    private static Message.Party atUnlistedAgent(String account) {
        return new Message.Party("AAAADEFF", "", "", "", account);
    }
}
