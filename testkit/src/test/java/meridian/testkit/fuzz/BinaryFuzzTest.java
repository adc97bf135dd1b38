package meridian.testkit.fuzz;

import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Block;
import meridian.protocol.message.FollowMessage;
import meridian.protocol.message.Messages;
import meridian.protocol.operation.Operations;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Parameter;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.membership.MembershipState;
import meridian.replica.storage.StoredBlock;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// The byte formats. Whatever is accepted must encode to the same bytes again, or one value would have two hashes.
class BinaryFuzzTest {
    static Stream<String> kindsOfMessage() {
        return Samples.MESSAGES.keySet().stream();
    }

    @ParameterizedTest
    @MethodSource("kindsOfMessage")
    void messages(String kind) {
        var samples = Samples.MESSAGES.getOrDefault(kind, List.of()).stream()
                .map(Messages::encode)
                .toList();
        Fuzzer.binary(samples, MalformedException.class, BinaryFuzzTest::decodeMessage);
    }

    /// This reaches the kinds of message that the sample run never sent.
    @Test
    void everyTagWithEveryBody() {
        var samples = Samples.MESSAGES.values().stream()
                .map(kept -> Messages.encode(kept.getLast()))
                .toList();
        Fuzzer.run(samples, BinaryFuzzTest::withOtherTags, MalformedException.class, BinaryFuzzTest::decodeMessage);
    }

    @Test
    void packedOperations() {
        var samples = blocks().flatMap(block -> block.batches().stream())
                .filter(batch -> batch.count() > 0)
                .map(Batch::operations)
                .toList();
        Fuzzer.binary(
                samples,
                MalformedException.class,
                input -> assertArrayEquals(input, Operations.pack(0, Operations.unpack(0, input))));
    }

    /// A leader may put any bytes in a block, and every node must judge them without failing.
    @Test
    void acts() {
        var acts = new ArrayList<>(blocks().flatMap(block -> block.header().acts().stream())
                .map(Bytes::array)
                .toList());
        var founder = CONSORTIUM.genesis().founders().getFirst();
        Stream.of(
                        new Change.AdmitBank(founder),
                        new Change.AddNode(founder.name(), founder.nodes().getFirst()),
                        new Change.SuspendBank(founder.name(), true),
                        new Change.SetParameter(Parameter.SILENCE_MILLIS, 1000),
                        new Change.SwitchRules(2, 1000),
                        new Change.RegisterAgents(List.of(
                                new AgentEntry(AgentKey.bic("OAKKDEFF"), AgentEntry.EARLIEST, founder.name()),
                                new AgentEntry(AgentKey.member("GBDSC", "200000"), LocalDate.of(2030, 1, 1), null))),
                        new Change.RevokeKey(founder.name(), founder.paymentKey()),
                        new Change.MoveNode("core-2", founder.nodes().getFirst().address()))
                .forEach(change -> acts.add(governance(change)));
        MembershipState founding =
                MembershipState.of(CONSORTIUM.genesis(), CONSORTIUM.domain().scheme());
        Block last = CONSORTIUM.chain().blockAt(CONSORTIUM.chain().height());
        Fuzzer.binary(acts, MalformedException.class, input -> {
            var header = Block.of(
                            1,
                            1,
                            last.height(),
                            last.hash(),
                            last.header().timeMillis(),
                            List.of(),
                            List.of(new Bytes(input)))
                    .header();
            assertDoesNotThrow(() -> founding.apply(header));
            assertArrayEquals(input, Act.fromBytes(new Bytes(input)).toBytes().array());
        });
    }

    @Test
    void storedBlocks() {
        var samples = Samples.messages(FollowMessage.Blocks.class).stream()
                .flatMap(blocks -> blocks.records().stream())
                .map(Bytes::array)
                .toList();
        Fuzzer.binary(
                samples,
                MalformedException.class,
                input -> assertArrayEquals(input, StoredBlock.decode(input).encoded()));
    }

    @Test
    void manifests() {
        var samples = Samples.messages(FollowMessage.Manifest.class).stream()
                .map(sent -> sent.content().array())
                .toList();
        roundTrips(samples, in -> Manifest.read(in, CONSORTIUM.domain()));
    }

    /// A chunk is parsed while it is hashed, so before anything vouches for it.
    @Test
    void chunksOfAState() {
        var head = Samples.messages(FollowMessage.Manifest.class).getLast();
        Manifest manifest = Reader.decode(head.content().array(), in -> Manifest.read(in, CONSORTIUM.domain()));
        var chunks = Samples.messages(FollowMessage.Chunk.class).stream()
                .filter(chunk -> chunk.height() == head.height())
                .toList();
        assertFalse(chunks.isEmpty());
        for (var chunk : chunks) {
            byte[] good = chunk.content().array();
            Fuzzer.binary(List.of(good), MalformedException.class, input -> {
                MalformedException.require(new StateAssembler(manifest).accept(chunk.index(), input), "wrong chunk");
                assertArrayEquals(good, input);
            });
        }
    }

    @Test
    void membershipStates() {
        roundTrips(
                List.of(CONSORTIUM.chain().membership().encoded()),
                in -> MembershipState.read(in, CONSORTIUM.domain()));
    }

    @Test
    void openingBalances() {
        Fuzzer.binary(
                List.of(OpeningBalances.generated(3, 100, 50).toBytes()),
                MalformedException.class,
                input -> OpeningBalances.fromBytes(input).state());
    }

    private static byte[] withOtherTags(byte[] message, Dice dice) {
        byte[] bytes = message.clone();
        bytes[0] = (byte) dice.nextInt(7);
        bytes[1] = (byte) dice.nextInt(24);
        return bytes;
    }

    private static void decodeMessage(byte[] input) {
        var message = Messages.decode(ByteBuffer.wrap(input));
        assertArrayEquals(input, Messages.encode(message));
        assertDoesNotThrow(() ->
                message.statements().forEach(signed -> signed.isValid(CONSORTIUM.domain(), CONSORTIUM.committee())));
    }

    private static void roundTrips(List<byte[]> samples, Function<Reader, Writable> read) {
        Fuzzer.binary(
                samples,
                MalformedException.class,
                input -> assertArrayEquals(input, Reader.decode(input, read).encoded()));
    }

    private static byte[] governance(Change change) {
        var proposal =
                new Proposal(1, CONSORTIUM.chain().commitAt(CONSORTIUM.height()).timeMillis() + 1000, change);
        var signer = CONSORTIUM.domain().scheme().signer(CONSORTIUM.secretsOf(0).governanceSeed());
        return new Act.Governance(proposal, List.of(Approval.of(proposal, "B01", signer, CONSORTIUM.domain())))
                .toBytes()
                .array();
    }

    private static Stream<Block> blocks() {
        return LongStream.rangeClosed(1, CONSORTIUM.chain().height()).mapToObj(CONSORTIUM.chain()::blockAt);
    }
}
