package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.gateway.json.Invalid;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// `$0` and `$1` stand for the names of two banks, and `/` for a line end.
class AgentHistoryTest {
    private static final Message.Party SAVINGS = new Message.Party("", "SAVINGS", "", "", "");

    private Roster roster;
    private Path file;

    @BeforeEach
    void found(@TempDir Path dir) throws IOException {
        roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        file = dir.resolve(Directory.NAME);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        bic,SAVEDEFF,$0                    | bic,SAVEDEFF,$1                    | SAVEDEFF    | ''    | 0
        bic,SAVEDEFF,$0                    | ''                                 | SAVEDEFFXXX | ''    | 0
        bic,SAVEDEFF,$0                    | bic,SAVEDEFF,$0/bic,SAVEDEFF123,$1 | SAVEDEFF123 | ''    | 0
        bic,SAVEDEFF,$0/bic,SAVEDEFF123,$1 | bic,SAVEDEFF,$0                    | SAVEDEFF123 | ''    | 1
        bic,SAVEDEFF,$0                    | member,42,$1                       | SAVEDEFF    | 42    | 0
        bic,SAVEDEFF,$0                    | member,42,$1                       | ''          | 42    | 1
        bic,SAVEDEFF,$0                    | bic,SAVEDEFF,$1                    | SAVEDEFF    | $1    | 1
        member,"#a,""b",$0                 | member,"#a,""b",$1                 | ''          | #a,"b | 0
        bic,SAVEDEFF,$0                    | bic,SAVEDEFF,$1                    | ELSEDEFF    | ''    | -1
        """)
    void aLaterProcessKnowsTheFirstBankOfAnAgent(String before, String after, String bic, String member, int first)
            throws IOException {
        write(Directory.NAME, before);
        Directory.read(file, roster);
        write(Directory.NAME, after);

        assertEquals(
                first, Directory.read(file, roster).firstBankOf(new Message.Party(bic, filled(member), "", "", "")));
    }

    @Test
    void withNoHistoryTheMainFileIsOlderThanItsChanges() throws IOException {
        write(Directory.NAME, "member,SAVINGS,$0");
        write(Directory.CHANGES, "member,SAVINGS,$1");
        assertEquals(0, Directory.read(file, roster).firstBankOf(SAVINGS));
    }

    /// The roster may be older than the bank, or the bank may join later and become the first.
    @ParameterizedTest
    @CsvSource({"EUR", "USD"})
    void aFirstBankThatTheRosterLacksHoldsThePaymentBack(String currency) throws IOException {
        write(Directory.NAME, "member,SAVINGS,Oak");
        DirectoryFile running = DirectoryFile.open(file, file.resolveSibling("data"), roster);
        write(Directory.NAME, "member,SAVINGS,$1");

        for (Directory directory : List.of(running.reload(roster), Directory.read(file, roster))) {
            Payment payment = paymentOfSavings(directory, currency);
            assertEquals(Obstacle.ASK_FORMER_BANK, payment.instructionAt(1).obstacle());
            assertEquals(-1, payment.payerBank());
        }

        write(HistoryFile.NAME, "member,SAVINGS,$1");
        assertNull(
                paymentOfSavings(running.reload(roster), "EUR").instructionAt(1).obstacle());
    }

    @Test
    void aLaterBankThatTheRosterLacksHoldsNothingBack() throws IOException {
        write(HistoryFile.NAME, "member,SAVINGS,$1/member,SAVINGS,Oak");
        write(Directory.NAME, "member,SAVINGS,$1");
        assertNull(paymentOfSavings(Directory.read(file, roster), "EUR")
                .instructionAt(1)
                .obstacle());
    }

    @Test
    void aRunningGatewayRestoresALostHistoryAndFollowsACorrectedOne() throws IOException {
        write(Directory.NAME, "member,SAVINGS,$0");
        DirectoryFile running = DirectoryFile.open(file, file.resolveSibling("data"), roster);
        Files.delete(file.resolveSibling(HistoryFile.NAME));
        write(Directory.NAME, "member,SAVINGS,$1");
        running.reload(roster);
        assertEquals(0, Directory.read(file, roster).firstBankOf(SAVINGS));

        write(HistoryFile.NAME, "member,SAVINGS,$1");
        assertEquals(1, running.reload(roster).firstBankOf(SAVINGS));
    }

    @Test
    void aRowThatCannotBeRememberedIsNotUsed() throws IOException {
        write(Directory.NAME, "");
        DirectoryFile running = DirectoryFile.open(file, file.resolveSibling("data"), roster);
        Files.createDirectories(file.resolveSibling(HistoryFile.NAME + ".new").resolve("in the way"));
        write(Directory.NAME, "member,SAVINGS,$0");

        assertThrows(Invalid.class, () -> running.reload(roster));
        assertEquals(-1, running.under(roster).bankWithMemberId("SAVINGS"));
    }

    private Payment paymentOfSavings(Directory directory, String currency) {
        String xml = """
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>
                <PmtId><UETR>5a1e0c3e-7b1d-4c55-9d0a-2f6b8e41c702</UETR></PmtId>
                <IntrBkSttlmAmt Ccy="%1$s">10.00</IntrBkSttlmAmt>
                <DbtrAcct><Id><Othr><Id>%2$s-1</Id></Othr></Id></DbtrAcct>
                <DbtrAgt><FinInstnId><ClrSysMmbId><MmbId>SAVINGS</MmbId></ClrSysMmbId></FinInstnId></DbtrAgt>
                <CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>%2$s</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
                <CdtrAcct><Id><Othr><Id>%2$s-2</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>
                """.formatted(currency, roster.bank(1).name());
        Document document =
                Pacs008.read(new ByteArrayInputStream(("<Document>" + xml + "</Document>").getBytes(UTF_8)), 1);
        return new Translator(directory, "EUR", 2, 0)
                .translate(document.messages())
                .getFirst();
    }

    private void write(String name, String rows) throws IOException {
        Files.writeString(file.resolveSibling(name), filled("type,identifier,target/" + rows + "/"));
    }

    private String filled(String text) {
        return text.replace("/", "\n")
                .replace("$0", roster.bank(0).name())
                .replace("$1", roster.bank(1).name());
    }
}
