package meridian.gateway.iso;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgentTest {
    /// `$0` and `$1` stand for the names of two founders, of which the second has the BIC `TESTDEFF`.
    @ParameterizedTest
    @CsvSource(textBlock = """
        '',           $0,       '', $0
        SAVEDEFF,     42,       $0, $0
        TESTDEFF,     $0,       '', $0
        TESTDEFF,     '',       '', $1
        testdeffxxx,  '',       '', $1
        TESTDEFF,     42,       '', $1
        SAVEDEFF,     bank:Oak, '', Oak
        SAVEDEFF,     bank:123, '', null
        TESTDEFF123,  '',       '', null
        TESTDEFFXXX1, '',       '', null
        SAVEDEFF,     Oak,      '', null
        '',           Oak,      '', null
        '',           '',       '', null
        """)
    void onlyWhatNoDirectoryOrLaterBankCanChangeFixesABank(String bic, String memberId, String otherId, String bank)
            throws IOException {
        Roster founders = withBic(vector(), 1);
        String first = founders.bank(0).name();

        var agent = new Agent(bic, memberId.replace("$0", first), otherId.replace("$0", first));
        assertEquals(
                bank.replace("$0", first).replace("$1", founders.bank(1).name()),
                String.valueOf(agent.bankFixedBy(founders)));
    }

    @ParameterizedTest
    @CsvSource({"TESTDEFF, 42, true", "TESTDEFF, bank:Oak, false", "SAVEDEFF, 42, false", "'', 42, false"})
    void aBicOfTwoBanksIsNeithers(String bic, String memberId, boolean isNeithers) throws IOException {
        Roster founders = withBic(vector(), 1);
        var agent = new Agent(bic, memberId, "");

        assertFalse(agent.restsOnSharedBic(founders, founders));
        assertEquals(isNeithers, agent.restsOnSharedBic(founders, withBic(founders, 2)));
    }

    private static Roster withBic(Roster roster, int index) {
        Bank bank = roster.bank(index);
        return roster.with(new Bank(
                index, bank.name(), "TESTDEFF", List.of(), List.of(), bank.governanceKey(), null, false, false));
    }

    private static Roster vector() throws IOException {
        return Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
    }
}
