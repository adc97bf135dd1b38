package meridian.testkit.scenario;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.MessageTraffic;
import meridian.testkit.simulation.MessageTraffic.Change;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// ISO 20022 statuses, for a careless sender whose two gateways crash, lose their disks and depose each other.
class MessagesTest {
    private static final int FAULTS = 20;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("message.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aStatusDescribesTheTransactionThatWasSentAndIsFinal(long seed) {
        Consortium consortium = Simulation.withSeed(seed).standbys(1).start();
        SimBank bank = consortium.bank(0);
        bank.addSpare();
        Dice dice = consortium.newDice();
        var traffic = new MessageTraffic(bank, dice.fork(), List.of(Change.values()));
        for (int i = 0; i < FAULTS; i++) {
            consortium.runFor(dice.millis(50, 800));
            strike(consortium, bank, dice);
        }
        bank.switchTo(bank.gateway());
        assertTrue(traffic.finish() > FAULTS);
    }

    private static void strike(Consortium consortium, SimBank bank, Dice dice) {
        SimGateway gateway = dice.pick(bank.gateways());
        switch (dice.nextInt(5)) {
            case 0 -> gateway.restart();
            case 1 -> {
                gateway.wipe();
                gateway.start();
            }
            case 2 -> bank.switchTo(gateway);
            case 3 -> {
                gateway.pause();
                bank.switchTo(dice.pick(bank.gateways()));
                consortium.runFor(dice.millis(10, 500));
                gateway.resume();
            }
            default -> {
                // With no quorum, what the writer accepts stays open, and the takeover may void it.
                var paused = dice.some(2, consortium.members());
                paused.forEach(Host::pause);
                consortium.runFor(dice.millis(100, 1500));
                bank.switchTo(gateway);
                paused.forEach(Host::resume);
            }
        }
    }
}
