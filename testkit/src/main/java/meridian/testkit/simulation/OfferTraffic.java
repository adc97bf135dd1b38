package meridian.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.message.PostMessage.Carry;
import meridian.protocol.wire.Bytes;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Interference;
import org.jspecify.annotations.Nullable;

/// Some banks offer payments to another, often the same one at the same moment. Every system calls any of its bank's
/// gateways, and the payee's answers each copy of an offer afresh, late or never. An [Agreement] checks all that they
/// hear.
public final class OfferTraffic {
    public static final int PAYEE = 1;

    private static final Duration ROUND = Duration.ofMillis(700);
    private static final int MOST_OFFERS = 150;

    private final Consortium consortium;
    private final Dice dice;

    /// By index, as they were at the start.
    private final List<SimBank> banks;

    private final List<Integer> payers;

    private final BankSystems systems;
    private final ReturnTraffic returns;
    private final Map<Offer, String> openAtPayer = new LinkedHashMap<>();
    private final Map<Ticket.Ref, Ticket> openAtPayee = new LinkedHashMap<>();
    private final Map<String, Long> polls = new HashMap<>();
    private @Nullable Meddling meddling;
    private boolean isFinishing;
    private boolean isFinished;
    private int made;
    private int paid;

    /// Gives the payee a spare, and begins at once.
    public OfferTraffic(Consortium consortium, Dice dice) {
        this(consortium, dice, List.of(0, Math.min(2, consortium.banks().size() - 1)));
    }

    /// The same from these banks, in ascending order.
    public OfferTraffic(Consortium consortium, Dice dice, List<Integer> payers) {
        this.payers = payers;
        this.consortium = consortium;
        this.dice = dice;
        banks = List.copyOf(consortium.banks());
        systems = new BankSystems(consortium, dice.fork());
        returns = new ReturnTraffic(systems, dice.fork(), this::anyGateway);
        var _ = banks.get(PAYEE).addSpare();
        offerNext();
        repeatWhatIsOpen();
    }

    /// Adds [Meddling], with draws of its own.
    public void meddle(Dice own) {
        meddling = new Meddling(consortium, systems, own, this::anyGateway);
    }

    /// Has a node lose, change and repeat what it relays.
    public Interference makeLie(SimNode relay) {
        var carried = new HashMap<String, List<Carry>>();
        return consortium.network().alter(envelope -> {
            if (!envelope.isFrom(relay) || !(envelope.message() instanceof Carry real))
                return List.of(envelope.message());
            List<Carry> earlier = carried.computeIfAbsent(envelope.to(), _ -> new ArrayList<>());
            earlier.add(real);
            return switch (dice.nextInt(5)) {
                case 0 -> List.of();
                case 1 -> List.of(dice.pick(earlier));
                case 2 -> List.of(new Carry(dice.nextInt(3), real.fromBox(), real.toBox(), real.parcel()));
                case 3 -> List.of(new Carry(real.bank(), real.fromBox(), real.toBox(), changed(real.parcel())));
                default -> List.of(real, dice.pick(earlier));
            };
        });
    }

    /// Runs until both sides have an outcome for all that they know of, and returns how many offers were paid.
    public int finish() {
        isFinishing = true;
        consortium.await(
                "an outcome of every offer",
                () -> (returns.hasEnded()
                                && openAtPayer.isEmpty()
                                && openAtPayee.values().stream().noneMatch(this::isOwed))
                        || !consortium.checker().isWithinFaultModel());
        isFinished = true;
        systems.agreement().requireLedgerExplained();
        if (meddling != null) meddling.requireOnlyThePayeePaid();
        systems.restitution().requireLedgerExplained();
        return paid;
    }

    /// How many returns have been paid, and have reached the other bank's system.
    public int returned() {
        return returns.arrived();
    }

    /// A rogue may leave an id unused and pay it at any later time, so no final status of that offer would be true.
    private boolean isOwed(Ticket ticket) {
        return systems.isHonest(ticket.payer()) || systems.agreement().isPaid(new Offer(ticket.payer(), ticket.id()));
    }

    private Bytes changed(Bytes parcel) {
        byte[] bytes = parcel.array().clone();
        if (bytes.length > 0) bytes[dice.nextInt(bytes.length)] ^= 1;
        return new Bytes(bytes);
    }

    private void offerNext() {
        if (isFinishing || made >= MOST_OFFERS) return;
        consortium.after(dice.millis(20, 600), this::offerNext);
        if (consortium.chain().height() == 0
                || banks.get(PAYEE).gateway().core().agents().fourth() == null) return;
        returns.payNext();
        var id = new UUID(dice.nextLong(), dice.nextLong());
        long amount = dice.chance(0.1) ? Long.MAX_VALUE : 1;
        for (int payer : dice.some(dice.chance(0.4) ? payers.size() : 1, payers)) {
            var offer = new Offer(payer, id);
            made++;
            openAtPayer.put(offer, systems.pacs008(offer, PAYEE, amount));
            if (dice.chance(0.8)) send(offer);
        }
    }

    private void send(Offer offer) {
        systems.send(
                anyGateway(offer.payer()),
                offer,
                requireNonNull(openAtPayer.get(offer)),
                dice.chance(0.7) ? ROUND : dice.millis(1, 50),
                status -> {
                    boolean isNews = !status.verdict().status().equals("PDNG") && openAtPayer.remove(offer) != null;
                    if (isNews && !status.verdict().isRejection()) paid++;
                });
    }

    private void repeatWhatIsOpen() {
        if (isFinished) return;
        consortium.after(ROUND, this::repeatWhatIsOpen);
        openAtPayer.keySet().removeIf(offer -> !systems.isHonest(offer.payer()));
        if (!systems.isHonest(PAYEE)) openAtPayee.clear();
        banks.stream().limit(payers.getLast() + 1L).map(SimBank::gateway).forEach(systems::resume);
        returns.repeatWhatIsOpen(isFinishing);
        List.copyOf(openAtPayer.keySet()).forEach(this::send);
        for (Ticket ticket : List.copyOf(openAtPayee.values())) systems.ask(anyGateway(PAYEE), ticket, this::ended);
        for (SimGateway gateway : banks.get(PAYEE).gateways())
            poll(gateway, polls.merge(gateway.name(), 1L, Long::sum), 0);
    }

    private void poll(SimGateway gateway, long round, long ack) {
        systems.poll(gateway, ack, ROUND, page -> {
            boolean isLost = dice.chance(0.1);
            if (!isLost) page.messages().forEach(message -> take(gateway, message));
            if (!isFinished && polls.getOrDefault(gateway.name(), 0L) == round)
                poll(gateway, round, isLost ? 0 : page.ack());
        });
    }

    private void take(SimGateway from, Delivery message) {
        switch (message) {
            case Delivery.Told _ -> {}
            case Delivery.Ended over -> ended(over.fate());
            case Delivery.Offered offer -> {
                Ticket ticket = offer.ticket();
                openAtPayee.put(ticket.ref(), ticket);
                if (meddling != null && !isFinishing)
                    meddling.with(
                            new Offer(ticket.payer(), ticket.id()),
                            new String(offer.xml().array(), UTF_8));
                boolean isIgnored = ticket.id().getLeastSignificantBits() % 8 == 0;
                if (isIgnored) return;
                String code = dice.chance(0.75) ? "" : "AC04";
                consortium.after(
                        dice.millis(1, dice.chance(0.8) ? 20 : 8000),
                        () -> systems.judge(dice.chance(0.8) ? from : anyGateway(PAYEE), ticket, code));
            }
        }
    }

    private void ended(Fate fate) {
        openAtPayee.remove(fate.ref());
    }

    private SimGateway anyGateway(int bank) {
        SimBank of = banks.get(bank);
        return isFinishing || dice.chance(0.6) ? of.gateway() : dice.pick(of.gateways());
    }
}
