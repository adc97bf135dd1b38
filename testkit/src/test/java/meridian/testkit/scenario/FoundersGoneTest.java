package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;

import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.roster.Bank;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Every node of the genesis has been retired, so an empty disk knows none of the nodes that hold the ledger.
class FoundersGoneTest {
    private final Consortium consortium =
            Simulation.withSeed(1).cores(4).banks(4).start();

    @ParameterizedTest(name = "it has a seat: {0}")
    @ValueSource(booleans = {true, false})
    void aWipedNodeCatchesUpFromNodesThatJoinedLater(boolean isSeated) {
        retireTheFounders();
        SimNode wiped = consortium.nodes().stream()
                .filter(node -> node.isUp() && consortium.members().contains(node) == isSeated)
                .findFirst()
                .orElseThrow();

        wiped.wipe();
        wiped.start();

        consortium.within(ofSeconds(5)).awaitCaughtUp(wiped);
    }

    @Test
    void aRestartedGatewayFindsTheCommitteeAndPays() {
        retireTheFounders();
        SimBank bank = consortium.bank(0);

        bank.gateway().restart();

        consortium.within(ofSeconds(5)).await("it writes", bank.gateway()::isServing);
        consortium.awaitCertificate(bank.account(0).pay(bank.account(1), 1));
    }

    private void retireTheFounders() {
        List<SimNode> founders = consortium.members();
        for (int i = 0; i < 5; i++) admitABankWithAStandby();
        for (SimNode founder : founders) {
            Bank owner = consortium
                    .roster()
                    .bank(consortium.roster().requireNode(founder.name()).bank());
            Plots.enact(consortium, founder, new Change.RestNode(founder.name(), true), List.of(owner));
            consortium.await("it is replaced", () -> !consortium.members().contains(founder));
            consortium.runFor(ofSeconds(1));
        }
        founders.forEach(SimNode::kill);
    }

    private void admitABankWithAStandby() {
        BankDescription bank = consortium.newBank();
        Plots.enact(
                consortium,
                consortium.leader(),
                new Change.AdmitBank(bank),
                consortium.roster().banks());
        var _ = consortium.welcome(bank);
        SimNode standby = consortium.nodes().getLast();
        standby.start();
        consortium.awaitCaughtUp(standby);
    }
}
