package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

class ManyGatewaysTest {
    @Test
    void eightGatewaysOfOneBankDoNotFight() {
        Consortium consortium = Simulation.withSeed(104).start();
        SimBank bank = consortium.bank(0);
        for (int i = 0; i < 7; i++) bank.addSpare();
        for (int round = 0; round < 8; round++) {
            consortium.runFor(ofMillis(300));
            for (SimGateway gateway : bank.gateways())
                consortium.awaitCertificate(bank.submitAt(gateway, List.of(new Operation.Cancel(bank.newId())))
                        .getFirst());
        }

        assertEquals(1, bank.gateways().stream().mapToInt(SimGateway::takeovers).sum());
    }
}
