package meridian.gateway.iso;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import meridian.client.UnavailableException;
import meridian.gateway.json.Invalid;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A directory that is large enough to get an index.
class DirectoryTest {
    private static final int ROWS = 20_000;
    private static final String IBAN = "DE89370400440532013000";

    private Roster roster;
    private String first;
    private String second;
    private Path file;
    private Path index;

    @BeforeEach
    void write(@TempDir Path dir) throws IOException {
        roster = Genesis.fromJson(Files.readAllBytes(Path.of("../docs/formats/vectors/genesis.json")))
                .roster();
        first = roster.bank(0).name();
        second = roster.bank(1).name();
        var rows = new StringBuilder(
                "type,identifier,target\nbic,TESTDEFF," + second + "\niban," + IBAN + "," + second + "-7\n");
        for (int i = 0; i < ROWS; i++) rows.append("account," + numbered(i) + "," + first + "-" + i + "\n");
        file = Files.writeString(dir.resolve(Directory.NAME), rows);
        index = dir.resolve("directory.csv.index3");
    }

    @Test
    void notesMayStandOnBothSidesOfTheColumns() throws IOException {
        Files.writeString(
                file,
                "#name,type,identifier,target,#city\nTestbank,bic,TESTDEFF,%s,Frankfurt\nOther,member,42,%<s\n"
                        .formatted(second));
        assertDoesNotThrow(() -> Directory.read(file, roster));
    }

    @ParameterizedTest
    @CsvSource({"directory.csv, 'bic,TESTDEFF'", "directory.csv, 'Member,42'", "directory-changes.csv, 'bic,TESTDEFF'"})
    void anAgentsRowAboveTheHeaderIsNoTitle(String name, String row) throws IOException {
        Files.writeString(file, "Members, BIC, IBAN\ntype,identifier,target\n");
        Directory.read(file, roster);
        Files.writeString(file.resolveSibling(name), row + "," + first + "\ntype,identifier,target\n");

        String refusal =
                assertThrows(Invalid.class, () -> Directory.read(file, roster)).explanation();
        assertTrue(refusal.contains("row 1: it looks like data"), refusal);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        BIC,IBAN,Directory             | true
        BIC;IBAN;Verzeichnis           | true
        BIC,Accounts,Members           | true
        BIC,Routing,Q1                 | true
        Member,BIC,IBAN                | true
        Member,Clearing,Directory      | true
        Member,Stand,7 January 2027    | true
        bic,test de ff,JoinedSince     | false
        member,OAK,JoinedSince         | false
        bic,TESTDEF,BANK               | false
        bic,BANK,TESTDEFF              | false
        member,IBAN,BANK               | false
        member,42,,BANK                | false
        """)
    void aTitleMayBeginWithATypeIfItIsNoRowOfAnyBank(String line, boolean isTitle) throws IOException {
        Files.writeString(file, line.replace("BANK", first) + "\ntype,identifier,target\nmember,7," + second + "\n");

        if (isTitle) {
            assertEquals(1, Directory.read(file, roster).agents().bankWith(new Agent.Member("", "7"), "EUR"));
        } else {
            var refusal = assertThrows(Invalid.class, () -> Directory.read(file, roster));
            assertTrue(refusal.explanation().contains("row 1: it looks like data"), refusal::explanation);
        }
    }

    /// A gateway starts from a roster that may lack the bank, so it cannot refuse such a row.
    @Test
    void aNameOrBicOfABankThatHasJoinedStandsForNoOtherBank() throws IOException {
        Files.writeString(file, "type,identifier,target\nmember,Oak,%1$s\nbic,OAKKDEFF,%1$s\n".formatted(first));
        var directory = DirectoryFile.open(file, index.resolveSibling("data"), roster);
        assertEquals(0, directory.under(roster).agents().bankWith(new Agent.Member("", "Oak"), "EUR"));
        int next = roster.banks().size();
        PublicKey key = PublicKey.fromHex("ab".repeat(32));
        Roster joined = roster.with(new Bank(next, "Oak", "OAKKDEFF", List.of(), List.of(), key, null, false, false));

        Directory known = directory.under(joined);

        assertEquals(-1, known.agents().bankWith(new Agent.Member("", "Oak"), "EUR"));
        assertEquals(-1, known.agents().bankWithBic("OAKKDEFFXXX"));
        assertEquals(next, known.agents().bankWith(new Agent.Member("", "bank:Oak"), "EUR"));
        assertThrows(Invalid.class, () -> directory.reload(joined));
    }

    @Test
    void changesTakeEffectWithoutTheMainFileBeingReadAgain() throws IOException {
        var directory = DirectoryFile.open(file, index.resolveSibling("data"), roster);
        assertEquals(ROWS + 2, directory.reload(roster).size());
        Object built = Files.getAttribute(index, "unix:ctime");
        Files.writeString(file.resolveSibling(Directory.CHANGES), """
                type,identifier,target,action
                iban,%1$s,%2$s-8,
                iban,%1$s,%2$s-9,set
                account,%3$s,%2$s-5,remove
                account,new,%2$s-6,
                bic,TESTDEFF,%2$s,remove
                """.formatted(IBAN, first, numbered(5)));
        assertEquals(1, directory.under(roster).agents().bankWithBic("TESTDEFFXXX"));

        Directory changed = directory.reload(roster);

        assertEquals(new AccountId(0, 9), changed.accountWithIban(IBAN));
        assertEquals(new AccountId(0, 6), changed.accountAt(0, "new"));
        assertEquals(-1, changed.agents().bankWithBic("TESTDEFFXXX"));
        for (int i = 0; i < ROWS; i++)
            assertEquals(i == 5 ? null : new AccountId(0, i), changed.accountAt(0, numbered(i)));
        assertNull(changed.accountAt(1, numbered(1)));
        assertEquals(
                4,
                DirectoryFile.open(file, index.resolveSibling("data"), roster)
                        .under(roster)
                        .changes());
        assertEquals(built, Files.getAttribute(index, "unix:ctime"));
    }

    @Test
    void anIndexIsNeverUsedForAFileThatHasChanged() throws IOException {
        assertEquals(new AccountId(1, 7), Directory.read(file, roster).accountWithIban(IBAN));
        FileTime written = Files.getLastModifiedTime(file);
        Files.writeString(file, Files.readString(file).replace(second + "-7", second + "-8"));
        Files.setLastModifiedTime(file, written);
        assertEquals(new AccountId(1, 8), Directory.read(file, roster).accountWithIban(IBAN));
    }

    @Test
    void damageToAnIndexInUseFailsItsSearchesAndTheNextReadingBuildsItAnew() throws IOException {
        Directory inUse = Directory.read(file, roster);
        try (var channel = FileChannel.open(index, WRITE)) {
            channel.write(ByteBuffer.allocate(4096), 8192);
            for (int at = 0; at < 4000; at += 56) channel.write(ByteBuffer.wrap(new byte[] {77}), at);
        }
        int failed = 0;
        for (int i = 0; i < ROWS; i++) {
            try {
                assertEquals(new AccountId(0, i), inUse.accountAt(0, numbered(i)));
            } catch (UnavailableException _) {
                failed++;
            }
        }
        assertNotEquals(0, failed);

        Directory rebuilt = Directory.read(file, roster);
        for (int i = 0; i < ROWS; i++) assertEquals(new AccountId(0, i), rebuilt.accountAt(0, numbered(i)));
        try (var channel = FileChannel.open(index, WRITE)) {
            channel.truncate(channel.size() - 1);
        }
        assertEquals(new AccountId(1, 7), Directory.read(file, roster).accountWithIban(IBAN));
    }

    @Test
    void anIndexThatIsEmptiedInUseFailsItsSearchesAndNotTheProcess() throws IOException {
        Directory inUse = Directory.read(file, roster);
        Files.write(index, new byte[0]);
        assertThrows(UnavailableException.class, () -> inUse.accountWithIban(IBAN));
        assertEquals(new AccountId(1, 7), Directory.read(file, roster).accountWithIban(IBAN));
    }

    @Test
    void aReloadOpensNoMoreFilesForAnIndexThatHasNotChanged() throws IOException {
        var directory = DirectoryFile.open(file, index.resolveSibling("data"), roster);
        var inUse = new ArrayList<>(List.of(directory.reload(roster)));
        long before = handlesOfTheIndex();
        for (int i = 0; i < 20; i++) inUse.add(directory.reload(roster));

        assertEquals(before, handlesOfTheIndex());
        for (Directory each : inUse) assertEquals(new AccountId(1, 7), each.accountWithIban(IBAN));
    }

    private long handlesOfTheIndex() throws IOException {
        long count = 0;
        try (var handles = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path handle : handles) {
                if (handle.toFile().getCanonicalFile().equals(index.toRealPath().toFile())) count++;
            }
        }
        return count;
    }

    /// A socket stands for another user's file, since tests may run as root, who can open that.
    @Test
    void anIndexThatCannotBeOpenedIsBuiltAnew() throws IOException {
        try (var socket = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            socket.bind(UnixDomainSocketAddress.of(index));
        }
        var directory = DirectoryFile.open(file, index.resolveSibling("data"), roster);
        assertEquals(new AccountId(1, 7), directory.whenRead(roster).accountWithIban(IBAN));
    }

    @Test
    void anInterruptedThreadLeavesTheIndexOpen() {
        Directory inUse = Directory.read(file, roster);
        Thread.currentThread().interrupt();
        try {
            assertEquals(new AccountId(1, 7), inUse.accountWithIban(IBAN));
        } finally {
            var _ = Thread.interrupted();
        }
        assertEquals(new AccountId(1, 7), inUse.accountWithIban(IBAN));
    }

    @Test
    void aReloadInTheMiddleOfAReplacementKeepsTheTable() throws IOException {
        var directory = DirectoryFile.open(file, index.resolveSibling("data"), roster);
        directory.reload(roster);
        Files.delete(file);
        assertThrows(Invalid.class, () -> directory.reload(roster));
        assertEquals(new AccountId(1, 7), directory.under(roster).accountWithIban(IBAN));
    }

    @Test
    void aRemovalInAColumnThatIsNotReadIsNeverTakenForASetting() throws IOException {
        Files.writeString(file, "type,identifier,target,op\niban," + IBAN + "," + second + "-7,Remove\n");
        assertThrows(Invalid.class, () -> DirectoryFile.open(file, index.resolveSibling("data"), roster));
    }

    @Test
    void aChangeCanMendARowThatContradictsTheRoster() throws IOException {
        String row = "member," + first + "," + second;
        Files.writeString(file, "type,identifier,target\n" + row + "\n");
        assertThrows(Invalid.class, () -> Directory.read(file, roster));
        Files.writeString(
                file.resolveSibling(Directory.CHANGES), "type,identifier,target,action\n" + row + ",remove\n");
        assertEquals(0, Directory.read(file, roster).agents().bankWith(new Agent.Member("", first), "EUR"));
    }

    @Test
    void aMistakeIsNamedAndNoTableIsUsedInItsPlace() throws IOException {
        Files.writeString(file, Files.readString(file) + "iban," + IBAN + "," + second + "-8\n");
        var directory = DirectoryFile.open(file, index.resolveSibling("data"), roster);
        String said =
                assertThrows(Invalid.class, () -> directory.reload(roster)).explanation();
        assertTrue(said.contains("row " + (ROWS + 4) + ": the identifier already"), said);
        assertThrows(UnavailableException.class, () -> directory.under(roster));
    }

    private static String numbered(int i) {
        return "0".repeat(40) + i;
    }
}
