package meridian.client.core.failover;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Status;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.Operation;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// A process serves several banks, so nothing that is signed with the key of one may stop it.
class MalformedErrandsTest {
    private final Consortium consortium = Simulation.withSeed(106).standbys(1).start();
    private final SimBank bank = consortium.accountHolding(0).bank();
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();

    static Stream<Arguments> errands() {
        var tooMany = new Errand.Run(Answer.uncertified(Status.PENDING, ""), 5);
        return Stream.of(
                Arguments.of(true, new byte[] {-1}),
                Arguments.of(true, submit(new BitSet(), new byte[] {-1})),
                Arguments.of(true, submit(BitSet.valueOf(new long[] {8}), new byte[0])),
                // A spare of 5.0.0 asks for a lease.
                Arguments.of(true, HexFormat.of().parseHex("0b0000000000000001000000000000000000000076")),
                Arguments.of(false, new byte[] {-1}),
                Arguments.of(false, Errand.encode(new Errand.Submitted(0, List.of(tooMany)))));
    }

    private static byte[] submit(BitSet answered, byte[] operations) {
        return Errand.encode(new Errand.Submit(0, 1000, null, Await.COMMIT, answered, new Bytes(operations)));
    }

    @ParameterizedTest
    @MethodSource("errands")
    void aMalformedErrandStopsNeitherGateway(boolean toWriter, byte[] errand) {
        var forged = new AtomicInteger();
        var forging = consortium.network().alter(envelope -> {
            if (!envelope.isTo(toWriter ? writer : spare) || !(envelope.message() instanceof ClientMessage.Relay relay))
                return List.of(envelope.message());
            Letter real = requireNonNull(Letter.open(
                    relay, consortium.domain(), writer.core().roster().bank(bank.index())));
            var pieces = real.frame().pieces().stream()
                    .map(piece -> new Line.Piece(piece.number(), true, new Bytes(errand)))
                    .toList();
            forged.addAndGet(pieces.size());
            var frame = new Line.Frame(real.frame().sent(), real.frame().received(), pieces);
            var letter = new Letter(
                    real.kind(), real.opening(), real.spare(), real.line(), real.serial(), frame, real.restartHeight());
            return List.of(
                    letter.signed(consortium.domain(), consortium.keyring().signerOf(writer.paymentKey())));
        });
        var lost = spare.submit(new Operation.Cancel(bank.newId()), null, ofSeconds(1));
        consortium.await("an answer", lost::isDone);
        forging.end();
        assertTrue(forged.get() > 0);

        var next = spare.submit(new Operation.Cancel(bank.newId()), null, ofSeconds(10));
        consortium.await("an answer", next::isDone);
        assertEquals(Status.CANCELLED, next.join().status());
    }
}
