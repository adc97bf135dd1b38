package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import meridian.protocol.roster.Bank;
import meridian.replica.restart.KnownBanks;
import meridian.replica.restart.Plan;
import meridian.testkit.simulation.Host;
import org.junit.jupiter.api.Test;

/// A node's note of the banks is held against a plan by its place in the ledger.
class KnownBanksTest extends SevenBanks {
    /// A state transfer takes a node from the first key to the third, and the plan names the second.
    @Test
    void aKeyThatCameAndWentUnseenIsKnownToBeReplaced() {
        consortium.runFor(ofSeconds(1));
        KnownBanks first = now();
        replaceGovernanceKey(bankOf(liar));
        Plan plan = plan(liar, reportsOfCopies().stream().map(this::signed).toList());
        present.forEach(Host::start);
        consortium.runFor(ofSeconds(3));
        consortium.awaitService();
        replaceGovernanceKey(bankOf(liar));

        Bank bank = bankOf(liar);
        assertEquals(Map.of(bank.name(), bank.governanceKey()), now().since(KnownBanks.of(plan, founding)));
        assertEquals(Map.of(), first.since(KnownBanks.of(plan, founding)));
    }

    private KnownBanks now() {
        return KnownBanks.of(consortium.roster(), consortium.height(), founding);
    }
}
