package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.letter.Note;
import meridian.gateway.store.Spool;
import meridian.protocol.wire.Reader;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A return's sender says which payment it is of, and may lie.
class ReturnedPaymentsTest {
    private static final int PAYEE = OfferTraffic.PAYEE;
    private static final Duration A_WHILE = Duration.ofSeconds(8);

    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).standbys(2).watchers(0).banks(6).start();
    private final BankSystems systems = new BankSystems(consortium, consortium.newDice());
    private final SimGateway payer = consortium.bank(0).gateway();

    private Offer paidTo(int bank) {
        var offer = new Offer(0, consortium.bank(0).newId());
        systems.resume(consortium.bank(bank).gateway());
        systems.send(payer, offer, systems.pacs009(offer, bank, 10), A_WHILE, _ -> {});
        consortium.await("the payment", () -> systems.agreement().isKnownToBePaid(offer));
        return offer;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theInboxNamesOnlyAPaymentThatWentToTheSender(boolean isHonest) {
        Offer real = paidTo(PAYEE);
        UUID named = isHonest ? real.id() : paidTo(2).id();
        SimGateway sender = consortium.bank(PAYEE).gateway();
        var _ = systems.giveBack(sender, new Part(PAYEE, real, "R", 4), A_WHILE, _ -> {});
        consortium.runFor(A_WHILE);
        sender.kill();
        payer.kill();
        restate(named);
        payer.start();
        consortium.runFor(A_WHILE);
        systems.resume(payer);
        consortium.runFor(A_WHILE);

        var originals = new ArrayList<Optional<UUID>>();
        systems.poll(
                payer,
                0,
                Duration.ZERO,
                page -> page.messages().forEach(message -> {
                    if (message instanceof Delivery.Told told) originals.add(Optional.ofNullable(told.original()));
                }));
        consortium.runFor(A_WHILE);

        assertEquals(List.of(Optional.of(named).filter(_ -> isHonest)), originals);
    }

    /// As if the letter had come so.
    private void restate(UUID original) {
        var spool = payer.spool();
        Spool.Item item = spool.items(Spool.Side.FROM).getFirst();
        var sent = (Note.Notice) Reader.decode(spool.read(item), Note.VARIANTS::read);
        Note.Paid paid = requireNonNull(sent.paid());
        var changed = new Note.Notice(new Note.Paid(paid.id(), paid.keyId(), paid.salt(), original), sent.xml());
        spool.remove(item);
        spool.put(
                new Spool.Item(item.side(), PAYEE, changed.ref(PAYEE), item.madeMs(), item.bytes()),
                Note.encode(changed));
    }
}
