package meridian.testkit.simulation.search;

import static meridian.testkit.simulation.OfferTraffic.PAYEE;

import java.util.List;
import java.util.Map;
import meridian.protocol.act.Change;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.operation.Outcome;
import meridian.protocol.roster.Quotas;
import meridian.testkit.invariant.OneCredit;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.OfferTraffic;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which up to four banks offer each payment to a fifth, through any faults. Half of the ledgers are founded
/// on version 5 of the rules, and the rest switch to it meanwhile.
final class RivalsRun {
    private static final List<Integer> PAYERS = List.of(0, 2, 3, 4);

    private final Dice dice;
    private final Consortium consortium;
    private final Stage stage;

    RivalsRun(long seed) {
        dice = new Dice(seed ^ 0x21BAL << 40).fork();
        consortium = Setups.draw(seed, dice, seed % 2 == 0 ? FifthRules.VERSION : FourthRules.VERSION, 3, false);
        stage = new Stage(consortium, dice, new Traffic(consortium, Traffic.Mix.EVERYTHING));
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        var credits = new OneCredit(consortium.chain(), this::isHonest);
        var offers = new OfferTraffic(consortium, dice.fork(), PAYERS);
        var _ = consortium.bank(0).addSpare();
        stage.repeat(() -> dice.millis(300, 2000), this::hideAPayer);
        stage.repeat(() -> dice.millis(300, 2000), this::holdUpAPayer);
        consortium.runFor(dice.millis(2000, 5000));
        stage.repeat(() -> dice.millis(500, 4000), this::govern);
        List<Fault> kinds = dice.some((int) dice.scale(1, 8), List.of(Fault.values()));
        stage.repeat(() -> dice.millis(100, 3000), () -> {
            Fault fault = dice.pick(kinds);
            consortium.note(fault.name());
            fault.strike(stage);
        });
        consortium.runFor(dice.millis(8000, 16_000));

        consortium.note("ends, and a bare quorum is healed");
        var recovery = new Recovery(stage);
        recovery.withBareQuorum();
        recovery.withEveryone();
        long paid = offers.finish();
        return new Counts(Map.of(
                Measure.OFFERS_PAID, paid,
                Measure.RIVALS_DECLINED, consortium.chain().count(Outcome.ALREADY_CREDITED),
                Measure.RIVALS_TOO_OLD, consortium.chain().count(Outcome.ACCEPTANCE_TOO_OLD),
                Measure.OLD_ACCEPTANCES_PAID_LATER, credits.paidAfterTheSwitch(),
                Measure.FINGERPRINT, consortium.network().fingerprint()));
    }

    private boolean isHonest(int bank) {
        return consortium.checker().isWithinFaultModel()
                && consortium.banks().stream().anyMatch(each -> each.index() == bank);
    }

    /// A gateway shows one offer of a payment at a time, so rivals race only at different ones.
    private void hideAPayer() {
        SimBank payee = consortium.banks().stream()
                .filter(bank -> bank.index() == PAYEE)
                .findFirst()
                .orElse(null);
        if (payee == null) return;
        List<SimGateway> gateways = List.copyOf(payee.gateways());
        int shift = dice.nextInt(gateways.size());
        stage.forAWhile(consortium
                .network()
                .drop(envelope -> envelope.message() instanceof PostMessage.Carry carry
                        && envelope.isTo(gateways.get((carry.bank() + shift) % gateways.size()))));
    }

    /// Its accepted transfers are then ordered late, perhaps after a rival's or after the switch.
    private void holdUpAPayer() {
        int payer = dice.pick(PAYERS);
        stage.forAWhile(consortium
                .network()
                .hold(envelope -> envelope.message() instanceof ClientMessage.Submit(var batch)
                        && batch.header().bank() == payer));
    }

    private void govern() {
        if (!consortium.chain().membership().hasFifthRules()) {
            long height = consortium.chain().height() + dice.scale(5, 40);
            Governance.propose(stage, new Change.SwitchRules(FifthRules.VERSION, height));
        } else if (dice.chance(0.3)) {
            int bank = dice.pick(PAYERS);
            Quotas present = consortium.roster().quotasOf(bank);
            var quotas = new Quotas(present.accounts(), present.holds(), present.bytesPerDay(), dice.scale(2, 30));
            Governance.propose(stage, new Change.SetQuotas(consortium.roster().nameOfBank(bank), quotas));
        }
    }
}
