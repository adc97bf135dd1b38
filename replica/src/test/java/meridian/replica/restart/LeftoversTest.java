package meridian.replica.restart;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import meridian.protocol.chain.Block;
import org.junit.jupiter.api.Test;

/// What a bank's folder may still hold when a ceremony begins.
class LeftoversTest extends FourBanks {
    @Test
    void anOfferOfARemovedNodeCostsTheBankOnlyThatOffer() {
        var signed = List.of(
                report(0, NOW, "standby-gone", List.of(), Backing.NONE),
                report(1, NOW, "core-1", List.of(), Backing.NONE),
                report(2, NOW, "core-2", List.of(), Backing.NONE));
        assertEquals(List.of("core-1", "core-2"), reports(signed).defaultMembers(genesis.roster(), Set.of()));
    }

    @Test
    void whatAnEarlierAttemptSalvagedIsKept() {
        Block block = Block.of(1, 1, 11, base.block(), NOW, List.of(), List.of());
        var earlier = new Report("B0", 0, signedBy(3, base), List.of(block), Backing.NONE, List.of());
        var salvage = new Salvage();
        salvage.include(earlier);
        assertEquals(earlier, salvage.report("B0", 0, List.of()));
    }
}
