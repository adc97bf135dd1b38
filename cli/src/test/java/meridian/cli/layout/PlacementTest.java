package meridian.cli.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ProcessKind;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final Map<String, String> SITES = Map.of("e1", "east", "e2", "east", "w1", "west", "w2", "west");
    private static final List<String> HOSTS = List.of("e1", "e2", "w1", "w2");

    @Test
    void aBanksTwoGatewaysAreInDifferentSites() {
        for (var hosts : List.of(HOSTS, List.of("e1", "e2", "w1"), List.of("e1", "w1", "w2", "e2"))) {
            for (int gateways = 1; gateways <= 6; gateways++) {
                Placement placement = place(gateways, hosts, SITES);
                for (int i = 0; i < gateways; i++) {
                    assertEquals(
                            placement.gateways().get(i).banks(),
                            placement.spares().get(i).banks());
                    assertNotEquals(
                            SITES.get(placement.gateways().get(i).peers().host()),
                            SITES.get(placement.spares().get(i).peers().host()));
                }
            }
        }
    }

    @Test
    void theSparesAreSpreadEvenly() {
        assertEquals(List.of("w1", "w2", "e1", "e2"), spareHostsOf(place(4, HOSTS, SITES)));
        assertEquals(List.of("e2", "w1", "w2", "e1"), spareHostsOf(place(4, HOSTS, Map.of())));
    }

    @Test
    void gatewayHostsThatAreAllInOneOfSeveralSitesAreRefused() {
        assertThrows(CommandFailure.class, () -> place(2, List.of("e1", "e2"), SITES));
    }

    private static List<String> spareHostsOf(Placement placement) {
        return placement.spares().stream().map(spot -> spot.peers().host()).toList();
    }

    private static Placement place(int gateways, List<String> hosts, Map<String, String> sites) {
        return Placement.of(
                new Size(30, 30, 4, 0, 0, gateways, true, BankShares.RANK),
                9100,
                kind -> kind == ProcessKind.GATEWAY ? hosts : HOSTS,
                sites);
    }
}
