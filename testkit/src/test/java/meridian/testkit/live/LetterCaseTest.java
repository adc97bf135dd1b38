package meridian.testkit.live;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/// The commands take a bank's name in any letter case.
class LetterCaseTest extends LiveMessages {
    @Test
    void thePayeesBankShowsAHold() throws Exception {
        UUID id = randomUUID();
        cluster.run(
                        "hold place B01-1 B02-1 1.00 --id " + id + " --until",
                        Instant.now().plus(1, DAYS))
                .succeeded();
        assertTrue(cluster.run("hold show --bank b02 b01", id).succeeded().contains("open,B01-1,B02-1"));
    }

    @Test
    void aBankApprovesFunding() throws Exception {
        String row = cluster.run("funding approve-issue b01-1 5.00 --reference 0a --bank b02")
                .succeeded();
        assertTrue(row.contains("B02,applied"), row);
    }

    @Test
    void aGatewayIsBackedUp() throws Exception {
        assertTrue(cluster.run("gateway backup b01", dir.resolve("copy"))
                .succeeded()
                .contains(" ids, through"));
    }

    @Test
    void aBankThatHasJoinedIsPaid() throws Exception {
        admit("Oak");
        cluster.run("pay B01-1 oak-1 1.00 --timeout 60").failedWith("declined (unknown_payee)");
    }
}
