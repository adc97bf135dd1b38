package meridian.testkit.simulation;

import static meridian.testkit.invariant.Promise.BANKS_AGREE;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.gateway.iso.Payment;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.Placement;
import meridian.testkit.simulation.machine.Dice;

/// What else may happen under the UETR of an open offer. Its payer resends it by a directory that gives another bank.
/// Its payee passes it on, asks for its status, and accepts it late by the standard's identifiers. A third bank pays a
/// cent.
final class Meddling {
    private static final int ELSEWHERE = 2;
    private static final int THIRD = 3;
    private static final Duration CALL = Duration.ofSeconds(2);

    private final Consortium consortium;
    private final List<SimBank> banks;
    private final BankSystems systems;
    private final Dice dice;
    private final IntFunction<SimGateway> anyGateway;
    private final Set<Offer> seen = new LinkedHashSet<>();

    Meddling(Consortium consortium, BankSystems systems, Dice dice, IntFunction<SimGateway> anyGateway) {
        this.consortium = consortium;
        banks = List.copyOf(consortium.banks());
        this.systems = systems;
        this.dice = dice;
        this.anyGateway = anyGateway;
    }

    /// The payee's system has just been handed it.
    void with(Offer offer, String pacs008) {
        if (offer.payer() != 0 || !seen.add(offer) || !areHonest()) return;
        maybe(0.4, 10, () -> systems.send(anyGateway.apply(0), offer, pacs008, Meddling::moved, CALL, _ -> {}));
        maybe(0.5, 10, () -> payACent(PAYEE, ELSEWHERE, offer.id()));
        maybe(0.5, 500, () -> payACent(THIRD, PAYEE, offer.id()));
        for (int withinMs : List.of(300, 3000, 9000))
            maybe(0.5, withinMs, () -> systems.askStatus(anyGateway.apply(PAYEE), offer, CALL, _ -> {}));
        maybe(0.5, 12_000, () -> acceptByItsIdentifiers(offer));
    }

    void requireOnlyThePayeePaid() {
        if (!consortium.checker().isWithinFaultModel() || !areHonest()) return;
        for (Offer offer : seen) {
            Placement placement = consortium.checker().banks().placementOf(offer.payer(), offer.id());
            BANKS_AGREE.require(
                    placement == null
                            || !(placement.operation() instanceof Operation.Transfer paid)
                            || paid.to().bank() == PAYEE,
                    () -> offer + " went to a bank that did not accept it: " + placement);
        }
    }

    private void maybe(double chance, int withinMs, Runnable act) {
        if (!dice.chance(chance)) return;
        consortium.after(dice.millis(1, withinMs), () -> {
            if (areHonest()) act.run();
        });
    }

    private boolean areHonest() {
        return IntStream.of(0, PAYEE, ELSEWHERE).allMatch(bank -> bank < banks.size() && systems.isHonest(bank));
    }

    private static Payment moved(Payment read) {
        return new Payment(
                read.message(),
                read.transaction(),
                read.payerBank(),
                read.listedBank(),
                read.formerBank(),
                ELSEWHERE,
                read.instruction(),
                read.leeway());
    }

    private void payACent(int from, int to, UUID id) {
        if (from >= banks.size() || !systems.isHonest(from)) return;
        var _ = banks.get(from).submit(new Operation.Transfer(id, new AccountId(from, 0), new AccountId(to, 0), 1));
    }

    private void acceptByItsIdentifiers(Offer offer) {
        systems.agreement().accepted(offer);
        String pacs002 = """
                <FIToFIPmtStsRpt><TxInfAndSts><OrgnlUETR>%s</OrgnlUETR><TxSts>ACCP</TxSts>
                <InstdAgt>%s</InstdAgt></TxInfAndSts></FIToFIPmtStsRpt>
                """.formatted(offer.id(), systems.agent(offer.payer()));
        systems.judge(anyGateway.apply(PAYEE), pacs002, _ -> {});
    }
}
