package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.gateway.json.Invalid;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// `$0` and `$1` stand for the names of two banks. [Shorthand] has the spelling of agents and accounts.
class RouterTest {
    private static final String IBAN = "DE89370400440532013000";
    private static final String HEADER = "type,identifier,target,system,agent,branch,issuer,scheme,account_type\n";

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
        system=GBDSC member=990001              | id=1234                    | $1-1
        system=GBDSC member=990002              | id=1234                    | $1-2
        bic=TESTGB22 system=GBDSC member=990002 | id=1234                    | $1-2
        system=GBDSC member=990003              | id=1234                    | unknown_payee_bank
        bic=TESTGB22 system=GBDSC member=990003 | id=1234                    | unknown_payee_account
        system=AUBSB member=990001              | id=1234                    | unknown_payee_bank
        bic=TESTGB22 system=AUBSB member=990001 | id=1234                    | unknown_payee_account
        bic=ZZZZAU2S system=GBDSC member=990001 | id=1234                    | ambiguous_payee
        member=990001                           | id=1234                    | ambiguous_payee
        bic=TESTGB22                            | id=1234                    | unknown_payee_account
        bic=TESTGB22LDS                         | id=1234                    | $1-3
        bic=TESTGB22YRK                         | id=1234                    | unknown_payee_account
        system=GBDSC member=990001 branch=7     | id=1234                    | $1-4
        system=GBDSC member=990001 branch=8     | id=1234                    | unknown_payee_account
        system=GBDSC member=990001              | id=1234 issuer=0001        | $1-5
        system=GBDSC member=990001              | id=1234 issuer=0002        | unknown_payee_account
        system=GBDSC member=990001              | id=1234 scheme=CUID        | $1-6
        system=GBDSC member=990001              | id=1234 scheme=BBAN        | $1-1
        system=GBDSC member=990001              | id=1234 type=SVGS          | $1-7
        system=GBDSC member=990001              | id=1234 type=CACC          | $1-1
        system=GBDSC member=990002 branch=9     | id=55 issuer=0002          | $1-8
        bic=TESTGB22YRK                         | id=55                      | $1-8
        bic=TESTGB22                            | id=55 scheme=CUID          | unknown_payee_account
        system=GBDSC member=990001              | id=66                      | ambiguous_payee
        system=GBDSC member=990002              | id=66                      | $1-9
        system=GBDSC member=990001              | id=77                      | ambiguous_payee
        bic=TESTGB22                            | id=77                      | $1-11
        system=GBDSC member=990002 branch=9     | id=$1-12 issuer=0002       | $1-12
        """)
    void oneNumberIsAnotherCustomerAtEachAgentBranchIssuerSchemeAndType(String agent, String account, String expected)
            throws IOException {
        list("""
                bic,TESTGB22,$1
                member,990001,$1,GBDSC
                member,990002,$1,GBDSC
                account,1234,$1-1,,990001
                account,1234,$1-2,GBDSC,990002
                account,1234,$1-3,,TESTGB22LDS
                account,1234,$1-4,,990001,7
                account,1234,$1-5,,990001,,0001
                account,1234,$1-6,,990001,,,cuid
                account,1234,$1-7,,990001,,,,SVGS
                account,55,$1-8,,*,*,*
                account,66,$1-9,,*
                account,66,$1-10,,990001
                account,77,$1-11
                """);
        assertBothSides("EUR", agent, account, expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        EUR | member=200000                           | id=1234             | $1-7
        EUR | other=200000                            | id=1234             | $1-7
        EUR | bic=TESTGB22                            | id=1234             | $1-7
        EUR | bic=TESTGB22XXX                         | id=1234             | $1-7
        EUR | bic=TESTGB22 other=TESTGB22XXX          | id=1234             | $1-7
        EUR | bic=TESTGB22 other=NOTPROVIDED          | id=1234             | $1-7
        EUR | bic=TESTGB22 other=TESTGB22LDS          | id=1234             | ambiguous_payee
        EUR | member=$1                               | id=1234             | $1-7
        EUR | member=bank:$1                          | id=1234             | $1-7
        EUR | bic=TESTGB22 system=GBDSC member=200000 | id=1234             | $1-7
        GBP | system=GBDSC member=200000              | id=1234             | $1-7
        EUR | bic=TESTGB22LDS                         | iban=listed         | $1-8
        EUR | bic=ZZZZAU2S member=bank:$1             | id=$1-9             | $1-9
        EUR | system=GBDSC member=200000              | id=1234             | ambiguous_payee
        GBP | system=AUBSB member=200000              | id=1234             | ambiguous_payee
        GBP | scheme=AUBSB other=200000               | id=1234             | ambiguous_payee
        GBP | system=AUBSB member=$1                  | id=1234             | ambiguous_payee
        GBP | bic=ZZZZAU2S system=AUBSB member=200000 | id=1234             | ambiguous_payee
        GBP | bic=ZZZZAU2S member=200000              | id=1234             | ambiguous_payee
        GBP | bic=TESTGB22 member=200001              | id=1234             | ambiguous_payee
        GBP | member=200000 other=sub                 | id=1234             | ambiguous_payee
        GBP | bic=TESTGB22LDS                         | id=1234             | ambiguous_payee
        GBP | member=200000 branch=7                  | id=1234             | ambiguous_payee
        GBP | member=200000                           | id=1234 issuer=0001 | ambiguous_payee
        GBP | member=200000                           | id=1234 scheme=CUID | ambiguous_payee
        GBP | member=200000                           | id=1235             | unknown_payee_account
        GBP | bic=TESTGB22 member=$0                  | id=1234             | unknown_payee_bank
        """)
    void aDirectoryWithThreeColumnsCountsWhereItIsUnambiguous(
            String currency, String agent, String account, String expected) throws IOException {
        Files.writeString(
                file,
                filled(
                        "type,identifier,target\nbic,TESTGB22,$1\nmember,200000,$1\naccount,1234,$1-7\niban,listed,$1-8\n"));
        assertBothSides(currency, agent, account, expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        member=$1    | member=$1                   | id=1234     | $1-1
        member=$0    | member=$1                   | id=1234     | unknown_payee_account
        member=$0    | member=$1                   | iban=listed | unknown_payee_account
        member=$0    | member=$1                   | id=$1-5     | unknown_payee_account
        bic=ZZZZAU2S | member=$1                   | id=1234     | unknown_payee_bank
        name=Other   | member=$1                   | id=1234     | unknown_payee_bank
        other=NOTPROVIDED | member=$1              | id=1234     | $1-1
        member=$1    | ''                          | id=1234     | $1-1
        member=$1    | other=NOTPROVIDED           | id=1234     | $1-1
        member=$1    | name=Other                  | id=1234     | unknown_payee_account
        member=$1    | bic=SMALGB22                | id=1234     | $1-2
        member=$1    | bic=SMALGB22                | iban=listed | $1-8
        member=$1    | bic=ZZZZAU2S                | id=1234     | unknown_payee_account
        member=$1    | bic=ZZZZAU2S                | id=55       | unknown_payee_account
        member=$1    | system=GBDSC member=990009  | id=1234     | $1-3
        member=$1    | system=AUBSB member=990009  | id=1234     | unknown_payee_account
        """)
    void theInstructedAgentIsPaidAndARowMustNameAnyAgentBehindIt(
            String instructed, String agent, String account, String expected) throws IOException {
        list("""
                account,1234,$1-1
                account,1234,$1-2,,SMALGB22XXX
                account,1234,$1-3,GBDSC,990009
                account,55,$1-4,,*
                iban,listed,$1-8
                """);
        String settling = Shorthand.agent("InstdAgt", instructed);
        String parties = Shorthand.party("Dbtr", "member=$0", "id=$0-1") + Shorthand.party("Cdtr", agent, account);
        var router = new Router(Directory.read(file, roster), "EUR");

        assertEquals(filled(expected), payee(router.route(route(settling, parties), 0)));
        assertEquals(filled(expected), payee(router.route(route("", settling + parties), 0)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        bic=TESTDEFF | iban=listed | 1 | 12 | SAME
        bic=TESTDEF1 | iban=listed | 1 | 12 | SAME
        bic=TESTDEF1 | iban=listed | 0 | 66 | OTHER
        bic=TESTDEF1 | iban=listed | 1 | 66 | OTHER
        bic=TESTDEF1 | id=$1-12    | 0 | 66 | OTHER
        bic=TESTDEF1 | id=listed   | 0 | 66 | UNLISTED
        bic=TESTDEFF | id=0042     | 1 | 13 | SAME
        bic=TESTDEFF | id=0042     | 1 | 14 | OTHER
        bic=TESTDEF1 | id=0042     | 0 | 66 | UNLISTED
        bic=TESTDEF1 | id=0042     | 1 | 13 | UNLISTED
        ''           | id=0042     | 1 | 13 | UNLISTED
        bic=TESTDEFF | id=0042 issuer=2 | 1 | 13 | UNLISTED
        bic=TESTDEFF | iban=DE00   | 0 | 66 | OTHER
        bic=TESTDEFF | iban=DE00   | 1 | 66 | UNLISTED
        bic=TESTDEFF | id=$0-66    | 0 | 66 | OTHER
        bic=OAKKDEFF | iban=DE00   | 0 | 66 | OTHER
        bic=TESTDEF1 | id=Oak-1    | 0 | 66 | OTHER
        bic=TESTDEF1 | id=Elm-1    | 0 | 66 | UNLISTED
        """)
    void aCustomerIsTheAccountThatWasPaidOnlyIfTheDirectorySaysSo(
            String agent, String account, int bank, long number, Router.Match expected) throws IOException {
        list("bic,TESTDEFF,$1\niban,listed,$1-12\naccount,0042,$1-13\nbic,OAKKDEFF,Oak\n");
        var router = new Router(Directory.forReceipt(file, roster, List.of()), "EUR");
        Route route = route("", Shorthand.party("Cdtr", agent, account));

        assertEquals(expected, router.compare(route.creditor(), route.payeeAgent(), new AccountId(bank, number)));
    }

    @Test
    void theRegisterComesBeforeARowFromItsEntrysFirstDay() throws IOException {
        list("bic,MOVEGB22,$0\nbic,GONEGB22,$0\nbic,ROWSGB22,$0\n");
        LocalDate day = LocalDate.of(2027, 3, 1);
        String second = roster.bank(1).name();
        AgentRegister register = AgentRegister.founding(roster)
                .with(List.of(
                        new AgentEntry(AgentKey.bic("MOVEGB22"), day, second),
                        new AgentEntry(AgentKey.bic("GONEGB22"), day, null),
                        new AgentEntry(AgentKey.member("GBDSC", "7"), AgentEntry.EARLIEST, second)));
        Directory directory = Directory.read(file, roster);
        Function<LocalDate, List<Integer>> banksOn = date -> Stream.of(
                        "bic=MOVEGB22", "bic=GONEGB22", "bic=ROWSGB22", "system=GBDSC member=7", "member=$1")
                .map(agent -> route("", Shorthand.agent("CdtrAgt", agent)).payeeAgent())
                .map(new Router(directory.withRegister(register, date), "EUR")::bankOf)
                .toList();

        assertEquals(List.of(0, 0, 0, 1, 1), banksOn.apply(day.minusDays(1)));
        assertEquals(List.of(1, -1, 0, 1, 1), banksOn.apply(day));
    }

    @Test
    void theRowsOfAgentsBecomeKeysOfTheRegisterAsMessagesSpellThem() throws IOException {
        list("bic,test gb 22,$0\nmember,7,$0,gbdsc\nmember,7,$1\nmember,a  b,$1\niban,listed,$1-1\n");
        Files.writeString(
                file.resolveSibling(Directory.CHANGES), filled("type,identifier,target,action\nmember,7,$1,remove\n"));

        assertEquals(
                Map.of(
                        AgentKey.bic("TESTGB22"), Optional.of(filled("$0")),
                        AgentKey.member("GBDSC", "7"), Optional.of(filled("$0")),
                        AgentKey.member("7"), Optional.empty(),
                        AgentKey.member("a b"), Optional.of(filled("$1"))),
                DirectoryAgents.read(file, roster));
    }

    @Test
    void aBankThatJoinedHasTheIndexThatTheReceiptProves() throws IOException {
        List<String> names = Stream.concat(roster.banks().stream().map(Bank::name), Stream.of("Elm", "Oak"))
                .toList();
        list("iban,listed,Oak-5\n");

        assertEquals(
                new AccountId(names.size() - 1, 5),
                Directory.forReceipt(file, roster, names).accountWithIban(IBAN));
    }

    @Test
    void qualifiedRowsHoldInAnIndexAndAChangeTouchesOnlyItsOwnRow() throws IOException {
        list("member,1,$1,GBDSC\naccount,1234,$1-1,,1,7\naccount,1234,$1-2,,1,8\naccount,55,$1-3,,*,*\n"
                + ("account," + "0".repeat(100) + ",$1-4\n").repeat(10_000));
        Files.writeString(file.resolveSibling(Directory.CHANGES), filled("""
                type,identifier,target,agent,branch,action
                account,1234,$1-1,1,7,remove
                """));

        assertBothSides("EUR", "system=GBDSC member=1 branch=7", "id=1234", "unknown_payee_account");
        assertBothSides("EUR", "system=GBDSC member=1 branch=8", "id=1234", "$1-2");
        assertBothSides("EUR", "system=GBDSC member=1 branch=8", "id=55", "$1-3");
        assertTrue(Files.exists(file.resolveSibling("directory.csv.index3")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        bic,TESTDEFF,$1,GBDSC        | system is only for a row of the type member or account
        member,1,$1,,,7              | branch is only for a row of the type account
        iban,listed,$1-1,,1          | agent is only for a row of the type account
        member,1,$1,*                | a row for each system
        account,2,$1-1,GBDSC         | needs a member id
        account,2,$1-1,,1.2E+11      | a spreadsheet has rounded it
        account,2,$1-1,,990001.0     | a spreadsheet has made a number of it
        account,2,$1-1,,"990,001"    | a spreadsheet has made a number of it
        account,2,$1-1,,1,"12,00"    | a spreadsheet has made a number of it
        member,990001.00,$1          | a spreadsheet has made a number of it
        account,1,$1-2,,,,,BBAN      | what tells them apart
        """)
    void aQualifierThatWouldNotCountIsRefused(String row, String cause) throws IOException {
        list("account,1,$1-1\n" + row + "\n");
        String said =
                assertThrows(Invalid.class, () -> Directory.read(file, roster)).explanation();
        assertTrue(said.contains("row 3") && said.contains(cause), said);
    }

    /// Cut anywhere, the last row would be another customer's, or every branch's.
    @Test
    void aFileThatIsCutAmongItsQualifiersIsRefused() throws IOException {
        String header = "type,identifier,target,#name,agent,branch\nbic,TESTGB22,$1\naccount,1,$1-1,";
        String rest = "Ann,990001,12";
        for (int length = 0; length <= rest.length(); length++) {
            Files.writeString(file, filled(header) + rest.substring(0, length));
            String said = assertThrows(Invalid.class, () -> Directory.read(file, roster))
                    .explanation();
            assertTrue(said.contains("looks cut off"), said);
        }
    }

    private void assertBothSides(String currency, String agent, String account, String expected) {
        var router = new Router(Directory.read(file, roster), currency);
        Route to = route("", Shorthand.party("Dbtr", "member=$0", "id=$0-1") + Shorthand.party("Cdtr", agent, account));
        assertEquals(filled(expected), payee(router.route(to, 0)));

        Route from =
                route("", Shorthand.party("Dbtr", agent, account) + Shorthand.party("Cdtr", "member=$0", "id=$0-1"));
        AccountId payer = router.route(from, router.bankOf(from.payerAgent())).from();
        assertEquals(router.route(to, 0).to(), payer);
    }

    private String payee(Router.Routed routed) {
        if (routed.obstacle() != null) return routed.obstacle().label();
        AccountId to = Objects.requireNonNull(routed.to());
        return to.format(roster.bank(to.bank()).name());
    }

    private Route route(String header, String transaction) {
        byte[] xml = filled(Shorthand.message(header, transaction)).getBytes(UTF_8);
        return Shorthand.first(Pacs008.read(xml, null, 1)).route();
    }

    private void list(String rows) throws IOException {
        Files.writeString(file, HEADER + filled(rows));
    }

    private String filled(String text) {
        return text.replace("listed", IBAN)
                .replace("$0", roster.bank(0).name())
                .replace("$1", roster.bank(1).name());
    }
}
