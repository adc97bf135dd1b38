package meridian.replica.membership;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.roster.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// No BIC or name stands for two banks, even if each proposal was sound when the banks approved it.
class BanksOwnNamesTest {
    private final Consortium ledger = new Consortium(1).underVersion(2);

    @BeforeEach
    void admitFir() {
        ledger.execute(1);
        Act fir = ledger.unmarked(ledger.approved(new Change.AdmitBank(described("Fir", "FIRBDEFF")), 10));
        ledger.state = ledger.state.apply(ledger.header(2, 1, fir));
    }

    @ParameterizedTest
    @CsvSource({
        "Elm, FIRBDEFF, that of Fir",
        "Elm, FIRBDEFFXXX, that of Fir",
        "Elm, FIRBDEFF123, that of Fir",
        "FIR, ELMBDEFF, only in case"
    })
    void anotherBanksSpellingIsRefusedButInBlocksOfEarlierReleases(String name, String bic, String reason) {
        Act.Governance marked = ledger.approved(new Change.AdmitBank(described(name, bic)), 11);
        Act act = ledger.unmarked(marked);

        ledger.assertRefused(reason, marked);
        ledger.assertRefused(reason, act);
        assertNotEquals(
                ledger.roster(), ledger.state.apply(ledger.header(2, 1, act)).roster());
    }

    @Test
    void aReadmittedBankKeepsItsOwnBicAndTakesNoOther() {
        ledger.enact(ledger.approved(new Change.AdmitBank(described("Elm", "ELMBDEFF")), 11));
        ledger.assertRefused("that of Fir", ledger.approved(new Change.ReadmitBank(described("Elm", "FIRBDEFF")), 11));
        ledger.enact(ledger.approved(new Change.ReadmitBank(described("Elm", "ELMBDEFF")), 11));
    }

    private BankDescription described(String name, String bic) {
        BankDescription bank = ledger.newBank(name, Role.WATCHER, "watcher-" + name)
                .description()
                .bank();
        return new BankDescription(
                name,
                bic,
                bank.paymentKey(),
                bank.gatewayKey(),
                bank.governanceKey(),
                bank.treasuryKey(),
                bank.nodes());
    }
}
