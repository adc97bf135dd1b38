package meridian.testkit.simulation.network;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ConsensusMessage.Heartbeat;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Machine;
import meridian.testkit.simulation.machine.Scheduler;
import meridian.testkit.simulation.machine.SimProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimNetworkTest {
    private final Scheduler scheduler = new Scheduler();
    private final Dice dice = new Dice(1);
    private final SimNetwork network = new SimNetwork(scheduler, dice);

    @Test
    void aLaneDeliversInTheOrderOfLeavingSoASyncHoldsUpOnlyItsOwnLoop() {
        Endpoint sender = endpoint("sender");
        Endpoint receiver = endpoint("receiver");
        var heard = new ArrayList<Long>();
        sender.listen((_, _) -> {});
        receiver.listen((_, message) -> heard.add(((Heartbeat) message).view()));
        runUntil(ofSeconds(1));

        sender.process.loop("journal").post(() -> {
            scheduler.block(ofMillis(100).toNanos());
            LongStream.rangeClosed(2, 6).forEach(view -> sender.send(receiver.identity, beat(view)));
        });
        sender.process.loop("ordering").after(ofMillis(10).toNanos(), () -> sender.send(receiver.identity, beat(1)));

        runUntil(ofMillis(1050));
        assertEquals(List.of(1L), heard);
        runUntil(ofSeconds(2));
        assertEquals(List.of(1L, 2L, 3L, 4L, 5L, 6L), heard);
    }

    @Test
    void aProcessHearsNothingBeforeWhatItPostedWhileItWasStarting() {
        Endpoint sender = endpoint("sender");
        Endpoint slow = endpoint("slow");
        var order = new ArrayList<String>();
        scheduler.after(ofMillis(100), () -> sender.listen((_, _) -> {}));
        sender.process.loop("ordering").every(ofMillis(100), () -> sender.send(slow.identity, beat(1)));

        scheduler.block(ofSeconds(2).toNanos());
        slow.process.loop("storage").post(() -> order.add("opened"));
        slow.listen((_, _) -> order.add("heard"));
        runUntil(ofSeconds(4));

        assertEquals(List.of("opened", "heard"), order.subList(0, 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"drop", "alter", "delay", "hold"})
    void aFaultThatNeverStruckFailsItsTestAndIsNamed(String kind) {
        Endpoint sender = endpoint("sender");
        Endpoint receiver = endpoint("receiver");
        sender.listen((_, _) -> {});
        receiver.listen((_, _) -> {});
        runUntil(ofSeconds(1));
        LongConsumer story = sent -> Fault.requireEachToStrike(() -> {
            Predicate<Envelope> first = envelope -> envelope.message().equals(beat(1));
            Interference fault = switch (kind) {
                case "drop" -> network.drop(first);
                case "alter" -> network.alter(each -> List.of(first.test(each) ? beat(9) : each.message()));
                case "delay" -> network.delay(first, ofSeconds(1));
                default -> network.hold(first);
            };
            sender.send(receiver.identity, beat(sent));
            fault.end();
            return fault;
        });

        story.accept(1);
        String failure = String.valueOf(
                assertThrows(AssertionError.class, () -> story.accept(2)).getMessage());
        assertTrue(failure.startsWith("a fault never struck: SimNetworkTest.java:"), failure);
    }

    private Endpoint endpoint(String name) {
        var process = new SimProcess(new Machine(name, 0, scheduler, dice.fork()), _ -> {});
        return network.endpoint(process, new Peer.Node(name));
    }

    private static Heartbeat beat(long view) {
        return new Heartbeat(1, view, false, 0, 0, 0, 0);
    }

    private void runUntil(Duration time) {
        while (scheduler.step(time.toNanos())) {}
    }
}
