package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TranslatorTest {
    private static final String IBAN = "DE89370400440532013000";

    /// `$0` and `$1` stand for the names of two banks.
    @ParameterizedTest
    @CsvSource(textBlock = """
        TESTDEFF, listed, '',    1, 12, false, false
        TESTDEF1, listed, '',    1, 12, false, false
        TESTDEF1, listed, '',    0, 66, true, false
        TESTDEF1, listed, '',    1, 66, true, false
        TESTDEF1, '',     $1-12, 0, 66, true, false
        TESTDEF1, '',     listed, 0, 66, true, false
        TESTDEF1, '',     0042,  0, 66, false, true
        TESTDEF1, '',     0042,  1, 13, false, false
        TESTDEFF, DE00,   '',    0, 66, true, false
        TESTDEFF, DE00,   '',    1, 66, false, false
        TESTDEFF, '',     $0-66, 0, 66, true, false
        OAKKDEFF, DE00,   '',    0, 66, true, false
        TESTDEF1, '',     Oak-1, 0, 66, true, false
        TESTDEF1, '',     Elm-1, 0, 66, false, true
        """)
    void eachIdentifierOfAPartyIsComparedByItself(
            String bic,
            String iban,
            String other,
            int bank,
            long number,
            boolean contradicts,
            boolean isInDoubt,
            @TempDir Path dir)
            throws IOException {
        Roster roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        UnaryOperator<String> filled = text -> text.replace("listed", IBAN)
                .replace("$0", roster.bank(0).name())
                .replace("$1", roster.bank(1).name());
        Path file = Files.writeString(
                dir.resolve(Directory.NAME),
                filled.apply(
                        "type,identifier,target\nbic,TESTDEFF,$1\niban,listed,$1-12\naccount,0042,$1-13\nbic,OAKKDEFF,Oak\n"));
        var translator = new Translator(Directory.forReceipt(file, roster, List.of()), "EUR", 2, 0);
        var party = new Message.Party(bic, "", "", filled.apply(iban), filled.apply(other));

        assertEquals(contradicts, translator.contradicts(party, new AccountId(bank, number)));
        assertEquals(isInDoubt, translator.mayBeElsewhere(party, bank));
    }

    @Test
    void aBankThatJoinedHasTheIndexThatTheReceiptProves(@TempDir Path dir) throws IOException {
        Roster roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        List<String> names = Stream.concat(roster.banks().stream().map(Bank::name), Stream.of("Elm", "Oak"))
                .toList();
        Path file = Files.writeString(dir.resolve(Directory.NAME), "type,identifier,target\niban," + IBAN + ",Oak-5\n");

        assertEquals(
                new AccountId(names.size() - 1, 5),
                Directory.forReceipt(file, roster, names).accountWithIban(IBAN));
    }
}
