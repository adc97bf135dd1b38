package meridian.testkit.chaos.traffic;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.AccountId;
import meridian.testkit.chaos.history.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A doctored camt.053 must not have the digest that the replay expects.
class CamtTest {
    private static final String SOUND = """
        <Stmt><Id>1/0/1</Id><Acct><Id><Othr><Id>B01-1</Id></Othr></Id></Acct>
        <Bal><Tp><CdOrPrtry><Cd>OPBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">9.00</Amt><CdtDbtInd>CRDT</CdtDbtInd></Bal>
        <Bal><Tp><CdOrPrtry><Cd>CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">6.50</Amt><CdtDbtInd>CRDT</CdtDbtInd></Bal>
        <Ntry><Amt Ccy="EUR">2.50</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>
        <AcctSvcrRef>20/3</AcctSvcrRef><BkTxCd><Prtry><Cd>TRANSFER</Cd></Prtry></BkTxCd>
        <NtryDtls><TxDtls><Refs><Prtry><Tp>LedgerId</Tp><Ref>0000000000000007000000000000000a</Ref></Prtry></Refs>
        <RltdPties><CdtrAcct><Id><Othr><Id>B02-5</Id></Othr></Id></CdtrAcct></RltdPties></TxDtls></NtryDtls></Ntry></Stmt>
        """;

    private static final long EXPECTED =
            Event.digestOf(20, 3, new UUID(7, 10), AccountId.key(0, 1), AccountId.key(1, 5), -250, 650);

    private final Postings postings = new Postings(new Spellings("EUR", 2, List.of("B01", "B02")));

    @Test
    void aSoundStatementPasses() {
        assertEquals(List.of(), Camt.read(SOUND, postings));
        assertEquals(EXPECTED, postings.digest());
    }

    @ParameterizedTest
    @CsvSource({"9.00,9.01", "2.50,2.51", "20/3,20/4", "00a<,00b<", "B02-5,B02-6", "B01-1,B01-2", "Ntry>,Other>"})
    void aChangedOrMissingEntryIsFound(String sound, String doctored) {
        Camt.read(SOUND.replace(sound, doctored), postings);
        assertNotEquals(EXPECTED, postings.digest());
    }

    @Test
    void aWrongClosingBalanceIsFound() {
        assertEquals(List.of("B01-1"), Camt.read(SOUND.replace("6.50", "6.51"), postings));
    }
}
