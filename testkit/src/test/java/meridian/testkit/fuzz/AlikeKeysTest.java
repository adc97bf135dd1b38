package meridian.testkit.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.gateway.iso.Pacs008;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Keys that a peer has chosen to have one `hashCode` cost little more than others. No random change finds those.
class AlikeKeysTest {
    /// A table that took quadratic time would be hundreds of times as slow.
    private static final int TIMES_AS_SLOW = 50;

    @Test
    void aRosterWithAlikeKeysIsNoHarderToRead() {
        assertEquals(alikeKey(1).hashCode(), alikeKey(20_000).hashCode());
        IntFunction<PublicKey> unlike = n -> PublicKey.of(
                ByteBuffer.allocate(PublicKey.BYTES).putInt(n * 40_503).array());
        assertNoHarder(roster(AlikeKeysTest::alikeKey), roster(unlike), Roster::read);
    }

    @Test
    void aRegisterWithAlikeAgentsIsNoHarderToBuild() {
        assertEquals(spelt(1, "Aa", "BB").hashCode(), spelt(20_000, "Aa", "BB").hashCode());
        assertNoHarder(
                agents(n -> spelt(n, "Aa", "BB")),
                agents(n -> spelt(n, "Aa", "Ab")),
                in -> AgentRegister.EMPTY.with(in.list(AgentRegister.MAX_ENTRIES, AgentEntry::read)));
    }

    @Test
    void aMessageWithAlikeNamesIsNoHarderToRead() {
        assertNoHarder(message("BB"), message("Ab"), in -> Pacs008.read(in.raw(in.remaining()), null, 1));
    }

    private static byte[] message(String one) {
        String names = IntStream.range(0, 60_000)
                .mapToObj(n -> "<" + spelt(n, "Aa", one) + "/>")
                .collect(Collectors.joining());
        return """
                <Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>1</MsgId><CreDtTm>2027-01-05T10:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
                <CdtTrfTxInf><PmtId><EndToEndId>1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt>
                <SplmtryData><Envlp>%s</Envlp></SplmtryData></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>
                """.formatted(names).getBytes(UTF_8);
    }

    /// `HashMap` orders a crowded bin only by a class that is itself declared comparable to itself.
    @ParameterizedTest
    @ValueSource(
            strings = {
                "protocol.crypto.Hash",
                "protocol.crypto.PublicKey",
                "protocol.wire.Bytes",
                "protocol.agent.AgentKey",
                "protocol.operation.AccountId",
                "protocol.witness.Place",
                "replica.pool.BankQueue$Position",
                "replica.follower.SearchQueue$Asked",
                "gateway.letter.Ticket$Ref",
                "gateway.iso.Agent"
            })
    void whatPeersChooseAsKeysHasAnOrder(String name) throws ClassNotFoundException {
        assertTrue(Stream.of(Class.forName("meridian." + name).getGenericInterfaces())
                .map(Type::getTypeName)
                .anyMatch(("java.lang.Comparable<meridian." + name + ">")::equals));
    }

    private static void assertNoHarder(byte[] alike, byte[] unlike, Function<Reader, ?> read) {
        long usual = leastCpuNanos(unlike, read);
        long hostile = leastCpuNanos(alike, read);
        assertTrue(hostile < TIMES_AS_SLOW * usual, hostile + " ns against " + usual);
    }

    private static long leastCpuNanos(byte[] input, Function<Reader, ?> read) {
        var threads = ManagementFactory.getThreadMXBean();
        long least = Long.MAX_VALUE;
        for (int i = 0; i < 5; i++) {
            long start = threads.getCurrentThreadCpuTime();
            var _ = Reader.decode(input, read);
            least = Math.min(least, threads.getCurrentThreadCpuTime() - start);
        }
        return least;
    }

    private static byte[] roster(IntFunction<PublicKey> key) {
        Roster real = CONSORTIUM.genesis().roster();
        var banks = new ArrayList<>(real.banks());
        for (int i = banks.size(); i < Roster.MAX_BANKS; i++) {
            List<PublicKey> keys =
                    IntStream.range(6 * i, 6 * i + 6).mapToObj(key).toList();
            banks.add(new Bank(
                    i, "X" + i, null, keys.subList(0, 2), keys.subList(2, 4), keys.get(4), keys.get(5), false, false));
        }
        return new Writer()
                .list(banks)
                .list(real.nodes())
                .put(real.committee())
                .put(real.parameters())
                .toBytes();
    }

    private static PublicKey alikeKey(int number) {
        var bytes = ByteBuffer.allocate(PublicKey.BYTES);
        spelt(number, "Aa", "BB").chars().forEach(letter -> bytes.put((byte) letter));
        return PublicKey.of(bytes.array());
    }

    private static byte[] agents(IntFunction<String> id) {
        return new Writer()
                .list(IntStream.range(0, 25_000)
                        .mapToObj(n -> new AgentEntry(AgentKey.member(id.apply(n)), AgentEntry.EARLIEST, "B01"))
                        .toList())
                .toBytes();
    }

    private static String spelt(int number, String zero, String one) {
        var text = new StringBuilder();
        for (int bit = 0; bit < Short.SIZE; bit++) text.append((number >> bit & 1) == 0 ? zero : one);
        return text.toString();
    }
}
