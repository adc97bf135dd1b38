package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.protocol.genesis.Genesis;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;

/// A small ledger on which two banks' systems exchange messages, one call at a time.
final class Correspondents {
    static final Duration LONG = ofSeconds(25);

    final Consortium consortium;
    final BankSystems systems;
    final SimGateway payer;
    final SimGateway payee;

    Correspondents() {
        this(Genesis.LATEST_RULES);
    }

    Correspondents(int rules) {
        consortium = Simulation.withSeed(1)
                .rules(rules)
                .cores(4)
                .standbys(2)
                .watchers(0)
                .banks(7)
                .start();
        systems = new BankSystems(consortium, consortium.newDice());
        payer = consortium.bank(0).gateway();
        payee = consortium.bank(PAYEE).gateway();
    }

    <T> T await(Consumer<Consumer<T>> call) {
        var results = new ArrayList<T>();
        call.accept(results::add);
        consortium.await("an answer", () -> !results.isEmpty());
        return results.getFirst();
    }

    /// The payer's offer of this amount, which is the same in every run.
    static Offer offerOf(long amount) {
        return new Offer(0, new UUID(0x4000, Long.MIN_VALUE + amount));
    }

    Verdict send(SimGateway at, Offer offer, String xml) {
        return this.<Pacs002.Entry>await(then -> systems.send(at, offer, xml, LONG, then))
                .verdict();
    }

    /// By pacs.009.
    Offer paid(long amount) {
        Offer offer = offerOf(amount);
        systems.standBy(payee);
        assertEquals(Verdict.PAID, send(payer, offer, systems.pacs009(offer, PAYEE, amount)));
        return offer;
    }

    /// A pacs.008, once the payee's system has it.
    Ticket offered(long amount) {
        return offered(amount, systems.pacs008(offerOf(amount), PAYEE, amount));
    }

    Ticket offered(long amount, String xml) {
        Offer offer = offerOf(amount);
        systems.send(payer, offer, xml, ofMillis(1), _ -> {});
        while (true) {
            Tray.Page page = await(then -> systems.poll(payee, 0, ofSeconds(5), then));
            assertFalse(page.messages().isEmpty(), "the offer did not come");
            for (Delivery each : page.messages()) {
                if (each instanceof Delivery.Offered shown
                        && shown.ticket().id().equals(offer.id())) return shown.ticket();
            }
        }
    }

    /// A pacs.008 that is stamped ahead, and so stays open for 66 s.
    String lastingOffer(long amount) {
        long nowMs = consortium.chain().commitAt(consortium.height()).timeMillis();
        return systems.pacs008(offerOf(amount), PAYEE, amount)
                .replaceFirst("<CreDtTm>[^<]*", "<CreDtTm>" + Instant.ofEpochMilli(nowMs + 59_000));
    }

    Verdict giveBack(Offer original, long amount) {
        return await(then -> {
            var _ = systems.giveBack(payee, new Part(PAYEE, original, "R", amount), LONG, then);
        });
    }

    /// Always the same one, from the payer.
    Reach recall(int bank) {
        return await(then -> systems.recall(payer, bank, then));
    }

    /// Acknowledges nothing.
    Tray.Page peek(SimGateway at) {
        return await(then -> systems.poll(at, 0, Duration.ZERO, then));
    }

    /// Acknowledges all that comes until there is silence, and gives each one's type and amount in alphabetical order.
    List<String> take(SimGateway at) {
        var taken = new ArrayList<Delivery>();
        for (long next = 0; ; ) {
            long ack = next;
            Tray.Page page = await(then -> systems.poll(at, ack, ofSeconds(2), then));
            if (!taken.addAll(page.messages()))
                return taken.stream().map(Correspondents::describe).sorted().toList();
            next = page.ack();
        }
    }

    /// Its bank has used messages, so it takes them up at once.
    void restart(SimGateway gateway) {
        gateway.kill();
        gateway.start();
        systems.resume(gateway);
        consortium.runFor(ofSeconds(5));
    }

    private static String describe(Delivery message) {
        return switch (message) {
            case Delivery.Offered offer -> "pacs.008 " + offer.amount();
            case Delivery.Told told ->
                told.kind().type()
                        + (told.credit() != null ? " " + told.credit().amount() : "");
            case Delivery.Ended over ->
                over.fate().verdict().status() + " " + over.fate().amount();
        };
    }
}
