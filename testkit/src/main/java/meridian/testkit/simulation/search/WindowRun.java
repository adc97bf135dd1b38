package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import meridian.protocol.act.Change;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.roster.Quotas;
import meridian.testkit.ledger.RandomCredits;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.Traffic;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.search.Counts.Measure;

/// A plot in which banks pay copies of each other's payments under version 5 of the rules, through any faults, and for
/// longer than the window lasts.
final class WindowRun {
    private static final int ACCOUNTS = 8;

    private record Use(int bank, UUID id) {}

    private final Dice dice;
    private final Consortium consortium;
    private final Traffic traffic;
    private final Stage stage;
    private final RandomCredits credits;
    private final Set<Use> used = new HashSet<>();

    WindowRun(long seed) {
        dice = new Dice(seed ^ 0x5F05L << 40).fork();
        consortium = Setups.draw(seed, dice, FifthRules.VERSION, 1, false);
        traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING);
        stage = new Stage(consortium, dice, traffic);
        credits = new RandomCredits(dice.fork(), consortium.banks().size(), ACCOUNTS);
    }

    Consortium consortium() {
        return consortium;
    }

    Counts play() {
        consortium.startAll();
        traffic.start(consortium.banks(), 2);
        stage.repeat(() -> dice.millis(5, 100), this::payACopy);
        stage.repeat(() -> dice.millis(2000, 8000), this::changeAQuota);
        consortium.runFor(dice.millis(6000, 10_000));
        List<Fault> kinds = dice.some((int) dice.scale(2, 12), List.of(Fault.values()));
        stage.repeat(() -> dice.millis(50, 1500), () -> {
            Fault fault = dice.pick(kinds);
            consortium.note(fault.name());
            fault.strike(stage);
        });
        consortium.runFor(dice.millis(4000, 7000));

        consortium.note("ends, and a bare quorum is healed");
        var recovery = new Recovery(stage);
        recovery.withBareQuorum();
        recovery.withEveryone();
        traffic.stop();
        consortium.within(Duration.ofSeconds(30)).awaitAnswers(traffic.pending());
        if (dice.chance(0.2)) WorstDay.strike(stage, dice);
        return new Counts(Map.of(
                Measure.COPIES_DECLINED,
                consortium.chain().count(Outcome.ALREADY_CREDITED),
                Measure.ACCEPTANCES_TOO_OLD,
                consortium.chain().count(Outcome.ACCEPTANCE_TOO_OLD),
                Measure.FINGERPRINT,
                consortium.network().fingerprint()));
    }

    /// Always on the ledger's branch, since a gateway would leave any other pending.
    private void payACopy() {
        SimBank bank = dice.pick(consortium.banks());
        long branch = consortium.chain().membership().branch();
        List<Operation.Transfer> next = credits.next(bank.index(), consortium.height(), branch);
        boolean isSignable = next.stream()
                .allMatch(each -> used.add(new Use(bank.index(), each.id()))
                        && (each.check() == null || each.check().branch() == branch));
        if (isSignable) bank.submit(next);
    }

    private void changeAQuota() {
        int bank = dice.pick(consortium.banks()).index();
        Quotas present = consortium.roster().quotasOf(bank);
        var quotas = new Quotas(present.accounts(), present.holds(), present.bytesPerDay(), dice.scale(1, 60));
        Governance.propose(stage, new Change.SetQuotas(consortium.roster().nameOfBank(bank), quotas));
    }
}
