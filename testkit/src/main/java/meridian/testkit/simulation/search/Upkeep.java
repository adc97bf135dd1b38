package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimAccount;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Traffic;
import org.jspecify.annotations.Nullable;

/// Operators who keep their machines in step with the roster. An act may take effect long after it was proposed, so
/// they look at the ledger and not at what they asked for, and go on to the end of the run.
final class Upkeep {
    private static final Duration ROUND = Duration.ofMillis(250);
    private static final int NEWCOMER_ACCOUNTS = 8;
    private static final double NEWCOMER_CALLS_PER_SECOND = 10;

    private final Stage stage;
    private final Consortium consortium;
    private final Traffic traffic;
    private @Nullable BankDescription newcomer;
    private boolean welcomed;
    private boolean reinstating;

    Upkeep(Stage stage, Traffic traffic) {
        this.stage = stage;
        this.consortium = stage.consortium;
        this.traffic = traffic;
        consortium.chain().onRosterChange(() -> consortium.after(Duration.ZERO, this::welcomeNewcomer));
        consortium.after(ROUND, this::makeRounds);
    }

    /// The one bank that applies to join in this run.
    BankDescription newcomer() {
        if (newcomer == null) newcomer = consortium.newBank();
        return newcomer;
    }

    /// Lifts every suspension from now on.
    void reinstateAll() {
        reinstating = true;
    }

    private void makeRounds() {
        consortium.banks().forEach(this::finishRotation);
        for (SimNode node : consortium.nodes()) {
            PublicKey inForce =
                    consortium.roster().requireNode(node.identityName()).identityKey();
            if (!node.isPaused() && !node.identitySigner().key().equals(inForce)) node.useIdentityKey(inForce);
        }
        for (var bank : consortium.roster().banks()) {
            if (reinstating && bank.suspended()) Governance.propose(stage, new Change.SuspendBank(bank.name(), false));
        }
        consortium.after(ROUND, this::makeRounds);
    }

    private void finishRotation(SimBank bank) {
        PublicKey newest = consortium.roster().bank(bank.index()).paymentKeys().getLast();
        List<SimGateway> outdated = bank.gateways().stream()
                .filter(gateway -> !gateway.paymentKey().equals(newest))
                .toList();
        outdated.forEach(gateway -> gateway.usePaymentKey(newest));
        if (outdated.isEmpty()) Governance.revokeOldKey(stage, bank.index());
    }

    private void welcomeNewcomer() {
        Roster roster = consortium.roster();
        if (welcomed
                || newcomer == null
                || roster.node(newcomer.nodes().getFirst().name()) == null) return;
        welcomed = true;
        SimBank bank = consortium.welcome(newcomer);
        SimNode standby = consortium.nodes().getLast();
        standby.configure(consortium.nodes().getFirst().settings());
        if (stage.dice.nextBoolean()) standby.loseOpeningBalances();
        standby.start();
        bank.gateway().start();
        for (int number = 0; number < NEWCOMER_ACCOUNTS; number++) {
            SimAccount account = bank.account(number);
            bank.submit(new Operation.AccountChange(Kind.OPEN, bank.newId(), account.id()));
            stage.later(() -> consortium.bank(0).account(0).pay(account, 1000));
        }
        traffic.start(List.of(bank), NEWCOMER_CALLS_PER_SECOND);
    }
}
