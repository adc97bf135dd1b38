package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.ConsensusMessage.RelayedBatch;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A gateway of the preview of 6.0.0 names the right branch, but pays without the window. It must not open its bank's
/// chain under version 5 of the rules. Each case also runs with this release's opening, which must apply.
class PreviewGatewayTest {
    private static final int BANK = 2;

    private final Consortium consortium =
            Simulation.withSeed(1).rules(5).standbys(1).banks(3).start();
    private final RogueGateway gateway = consortium.turnRogue(consortium.bank(BANK));

    @BeforeEach
    void settle() {
        consortium.runFor(ofMillis(200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void membersOrderOnlyTheOpeningOfThisRelease(boolean isOfThisRelease) {
        Batch opening = opening(isOfThisRelease);

        gateway.submit(opening, consortium.members());

        assertEquals(isOfThisRelease, applies(opening));
        assertEquals(1, consortium.view());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderOfThePreviewCannotLetItsGatewayIn(boolean isOfThisRelease) {
        Batch opening = opening(isOfThisRelease);

        consortium.leader().corrupt(new HandLeader(ofMillis(20)) {
            private List<Hash> unproposed = List.of(opening.hash());

            @Override
            Proposal step(Proposal before, Hands hands) {
                Proposal next = proposeAfter(before, unproposed, List.of(), hands);
                unproposed = List.of();
                hands.after(ofMillis(1), () -> Plots.tellMembers(new RelayedBatch(opening), hands));
                return next;
            }
        });

        assertEquals(isOfThisRelease, applies(opening));
        consortium
                .within(ofSeconds(5))
                .awaitCertificate(
                        consortium.bank(0).account(0).pay(consortium.bank(0).account(1), 1));
    }

    private Batch opening(boolean isOfThisRelease) {
        long branch = consortium.chain().membership().branch();
        Batch own = Batch.opening(consortium.domain(), gateway.key(), BANK, head().opening(), Hash.ZERO, branch);
        if (isOfThisRelease) return own;
        Hash marked = own.header().operationsRoot();
        var nonce = new Hash(0x0123456789abcdefL, marked.b(), marked.c(), marked.d());
        var header = BatchHeader.opening(BANK, gateway.key().key(), head().opening(), nonce);
        var signature = consortium.domain().sign(gateway.key(), header);
        return new Batch.Fields(BANK, header.key(), 0, header.predecessor(), 0, nonce.encoded(), signature).hashed();
    }

    private boolean applies(Batch batch) {
        return consortium.runUntil(ofSeconds(3), () -> head().batch().equals(batch.hash()));
    }

    private ChainHead head() {
        return consortium.chain().headOf(BANK);
    }
}
