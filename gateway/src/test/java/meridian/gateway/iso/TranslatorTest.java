package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import meridian.gateway.iso.legacy.FormerPayer;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The members 7 and 8 are at bank `$0`, until 7 moves to `$1` on 10 January.
class TranslatorTest {
    private final Genesis genesis =
            Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")));
    private @Nullable CutOver cutOver = CutOver.NONE;

    @TempDir
    Path dir;

    TranslatorTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(textBlock = """
        2027-01-09T12:00:00Z, 2027-01-09,       id=1,    $0-1
        2027-01-10T00:00:01Z, 2027-01-09,       id=1,    $0-1
        2027-01-10T00:00:01Z, 2027-01-09,       id=$0-5, $0-5
        2027-01-10T00:00:01Z, 2027-01-09,       id=2,    $0-2
        2027-01-10T00:00:01Z, 2027-01-10,       id=1,    $1-1
        2027-01-09T16:00:00Z, 2027-01-10+09:00, id=$1-5, $1-5
        2027-01-09T12:00:00Z, 2027-01-10,       id=$1-5, not_yet_due
        """)
    void aDebtorIsFoundWhereItsAgentIsOnTheSettlementDate(String now, String date, String account, String expected)
            throws IOException {
        String rows = "account,1,$0-1,7\naccount,1,$1-1,7\naccount,2,$0-2,*\n";
        String parties = Shorthand.party("Dbtr", "member=7", account) + Shorthand.party("Cdtr", "member=$0", "id=$0-9");
        Instruction read = translate(rows, now, date, parties).instruction();

        assertEquals(filled(expected), said(read, read.from()));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
        2027-01-09T12:00:00Z, member=7,  ambiguous_payee
        2027-01-10T12:00:00Z, member=7,  ambiguous_payee
        2027-01-10T12:00:00Z, member=8,  ambiguous_payee
        2027-01-10T12:00:00Z, member=$1, $1-4
        """)
    void aMoveGivesNoBareRowToAnotherAgent(String now, String agent, String expected) throws IOException {
        String parties = Shorthand.party("Dbtr", "member=$0", "id=$0-9") + Shorthand.party("Cdtr", agent, "id=1");
        Instruction read = translate("account,1,$0-3\naccount,1,$1-4\n", now, "2027-01-09", parties)
                .instruction();

        assertEquals(filled(expected), said(read, read.to()));
    }

    @Test
    void theBankThatMayHavePaidIsFoundWhateverTheClearingSystem() throws IOException {
        cutOver = null;
        String parties = Shorthand.party("Dbtr", "system=DEBLZ member=9", "id=$1-1")
                + Shorthand.party("Cdtr", "member=$0", "id=$0-9");
        Payment payment = translate("member,9,$1\n", "2027-01-09T12:00:00Z", "2027-01-09", parties);

        var view = new AgentView(AgentRegister.founding(genesis.roster()), cutOver, 0);
        var former = new FormerPayer(new Payers(genesis, genesis.roster(), view));
        assertEquals(1, former.bankToAsk(payment));
        assertEquals(
                Obstacle.UNKNOWN_PAYER_BANK, former.instructionToSend(payment).obstacle());
    }

    private Payment translate(String rows, String now, String date, String parties) throws IOException {
        Path file = Files.writeString(dir.resolve(Directory.NAME), filled("type,identifier,target,agent\n" + rows));
        AgentRegister register = AgentRegister.founding(genesis.roster())
                .with(List.of(
                        new AgentEntry(AgentKey.member("7"), AgentEntry.EARLIEST, filled("$0")),
                        new AgentEntry(AgentKey.member("8"), AgentEntry.EARLIEST, filled("$0")),
                        new AgentEntry(AgentKey.member("7"), LocalDate.of(2027, 1, 10), filled("$1"))));
        long nowMs = Instant.parse(now).toEpochMilli();
        var payers = new Payers(genesis, genesis.roster(), new AgentView(register, cutOver, nowMs));
        String xml = filled(Shorthand.message(Shorthand.at("IntrBkSttlmDt", date), parties));
        List<Message> messages = Pacs008.read(xml.getBytes(UTF_8), null, 1).messages();
        Directory directory = Directory.read(file, genesis.roster());
        for (int bank = 0; bank < 2; bank++) {
            for (AccountId otherwise : Arrays.asList(null, new AccountId(bank, 77))) {
                var byBank = new ByBank(bank, otherwise, null);
                translate(new Translator(directory, payers, Route.INSTANT_LIMIT, nowMs, byBank), messages);
            }
        }
        return translate(new Translator(directory, payers, Route.INSTANT_LIMIT, nowMs), messages);
    }

    /// The payee's bank asks for less, and must find the same.
    private static Payment translate(Translator translator, List<Message> messages) {
        Payment payment = translator.translate(messages).getFirst();
        assertEquals(
                new Translator.Ends(
                        payment.payerBank(),
                        payment.payeeBank(),
                        payment.instruction().to()),
                translator.endsOf(payment.transaction()));
        return payment;
    }

    private String said(Instruction read, @Nullable AccountId account) {
        if (read.obstacle() != null) return read.obstacle().label();
        return requireNonNull(account).format(genesis.roster().nameOfBank(account.bank()));
    }

    private String filled(String text) {
        return text.replace("$0", genesis.roster().nameOfBank(0))
                .replace("$1", genesis.roster().nameOfBank(1));
    }
}
