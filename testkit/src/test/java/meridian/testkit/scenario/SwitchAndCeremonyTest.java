package meridian.testkit.scenario;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.client.core.Gateway;
import meridian.protocol.act.Change;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Switch;
import meridian.testkit.simulation.search.Ceremony;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A restart ceremony around the switch to version 3 of the rules.
class SwitchAndCeremonyTest {
    private static final long SWITCH = 30;

    private final Consortium consortium = start();

    /// The last case leaves the switch's block final and uncertified, with void blocks above it.
    @ParameterizedTest
    @CsvSource({"-5, false", "-2, false", "-1, false", "0, false", "1, false", "-1, true"})
    void theSwitchHappensOnceBelowInOrAboveTheCeremonysBlock(int lastCertified, boolean ordersOn) {
        Plots.enact(
                consortium,
                consortium.node("core-1"),
                new Change.SwitchRules(3, SWITCH),
                consortium.roster().banks());
        if (ordersOn)
            consortium
                    .network()
                    .drop(sent -> sent.message().statements().stream()
                            .anyMatch(signed ->
                                    signed.statement() instanceof Commit commit && commit.height() >= SWITCH));
        consortium.await("the last block", () -> consortium.height() >= SWITCH + lastCertified);
        if (!ordersOn) consortium.network().drop(sent -> sent.message() instanceof ConsensusMessage.Proposal);
        consortium.runFor(ofSeconds(1));
        consortium.hosts().forEach(Host::kill);
        consortium.network().heal();

        assertTrue(new Ceremony(consortium, consortium.newDice()).hold());

        Gateway gateway = consortium.bank(0).gateway().core();
        consortium.await("the cut-over", () -> gateway.agents().cutOver() != null);
        assertEquals(SWITCH, requireNonNull(gateway.agents().cutOver()).height());
        Plots.assertServes(consortium);
        assertTrue(consortium.members().stream().allMatch(node -> node.hasMarkOf(Switch.THIRD)));
    }

    /// The checker cannot take a block back, so the restart is that of a second run from the same genesis.
    @Test
    void aGatewayForgetsASwitchThatACeremonyHasVoided() {
        Consortium kept = start();
        kept.runFor(ofSeconds(1));
        kept.hosts().forEach(Host::kill);
        assertTrue(new Ceremony(kept, kept.newDice()).hold());
        Plots.assertServes(kept);
        EpochChain restarted = kept.members().getFirst().replica().follower().epochs();
        Plots.enact(
                consortium,
                consortium.node("core-1"),
                new Change.SwitchRules(3, SWITCH),
                consortium.roster().banks());
        Gateway gateway = consortium.bank(0).gateway().core();
        consortium.await("the cut-over", () -> gateway.agents().cutOver() != null);

        var news = new ClientMessage.Epochs(restarted.pageFrom(1));
        consortium.network().alter(sent -> List.of(sent.isTo(consortium.bank(0).gateway()) ? news : sent.message()));
        consortium.runFor(ofSeconds(1));

        assertFalse(gateway.hasNewForms());
        assertNull(gateway.agents().cutOver());
        assertEquals(0, gateway.agents().timeMillis());
    }

    private static Consortium start() {
        return Simulation.withSeed(1).rules(2).start();
    }
}
