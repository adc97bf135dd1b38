package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.machine.Dice;

/// One bank pays another by pacs.009, which returns each payment in parts that add up to more than it. The parts race
/// at any of its gateways. Some come before their payment, and some are not resent until the end.
final class ReturnTraffic {
    private static final int PAYER = 0;
    private static final int AMOUNT = 10;
    /// The first payment leaves enough that no lack of funds hides a return too many.
    private static final int FLOAT = 50;

    private static final int PARTS = 4;
    private static final int MOST_PAYMENTS = 12;
    private static final Duration ROUND = Duration.ofMillis(700);

    private final BankSystems systems;
    private final Dice dice;
    private final IntFunction<SimGateway> anyGateway;
    private final Map<Offer, String> unpaid = new LinkedHashMap<>();
    private final Set<Part> open = new LinkedHashSet<>();
    private final Set<Part> neglected = new LinkedHashSet<>();
    private final Map<UUID, Part> byId = new HashMap<>();
    private final Set<Part> arrived = new HashSet<>();
    private int made;
    private boolean isFunded;

    ReturnTraffic(BankSystems systems, Dice dice, IntFunction<SimGateway> anyGateway) {
        this.systems = systems;
        this.dice = dice;
        this.anyGateway = anyGateway;
    }

    void payNext() {
        if (made >= MOST_PAYMENTS || !dice.chance(0.2) || !areHonest()) return;
        made++;
        var offer = new Offer(PAYER, new UUID(dice.nextLong(), dice.nextLong()));
        unpaid.put(offer, systems.pacs009(offer, PAYEE, isFunded ? AMOUNT : FLOAT));
        pay(offer);
        if (dice.chance(0.3)) begin(new Part(PAYEE, offer, "early", 3));
    }

    /// A part that was paid is open until the payer's system has its message.
    void repeatWhatIsOpen(boolean isFinishing) {
        if (!areHonest()) return;
        if (isFinishing) neglected.clear();
        List.copyOf(unpaid.keySet()).forEach(this::pay);
        open.stream().filter(part -> !neglected.contains(part)).toList().forEach(this::send);
        SimGateway polled = anyGateway.apply(PAYER);
        systems.poll(polled, 0, Duration.ZERO, page -> {
            page.messages().forEach(this::take);
            systems.poll(
                    polled, page.ack(), Duration.ZERO, more -> more.messages().forEach(this::take));
        });
    }

    boolean hasEnded() {
        return (unpaid.isEmpty() && open.isEmpty()) || !areHonest();
    }

    int arrived() {
        return arrived.size();
    }

    private void pay(Offer offer) {
        systems.send(anyGateway.apply(PAYER), offer, requireNonNull(unpaid.get(offer)), ROUND, status -> {
            if (status.verdict().status().equals("PDNG") || unpaid.remove(offer) == null || !areHonest()) return;
            isFunded |= !status.verdict().isRejection();
            for (int i = 0; i < PARTS; i++) begin(new Part(PAYEE, offer, "part " + i, 3L + dice.nextInt(4)));
            systems.askStatus(anyGateway.apply(dice.chance(0.5) ? PAYER : PAYEE), offer, ROUND, _ -> {});
        });
    }

    private void begin(Part part) {
        open.add(part);
        if (dice.chance(0.3)) neglected.add(part);
        send(part);
    }

    private void send(Part part) {
        UUID id = systems.giveBack(
                anyGateway.apply(PAYEE), part, dice.chance(0.7) ? ROUND : dice.millis(1, 50), verdict -> {
                    if (verdict.isRejection() || (verdict.equals(Verdict.PAID) && arrived.contains(part)))
                        open.remove(part);
                });
        byId.put(id, part);
    }

    private void take(Delivery message) {
        if (!(message instanceof Delivery.Told told)) return;
        Part part = requireNonNull(byId.get(requireNonNull(told.credit()).id()));
        systems.restitution().heard(part, "ACSC", "");
        arrived.add(part);
    }

    private boolean areHonest() {
        return systems.isHonest(PAYER) && systems.isHonest(PAYEE);
    }
}
