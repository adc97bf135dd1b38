package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import meridian.client.ClientSettings;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Costs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The end of a queue of linked groups is turned away, with a spare beside the writer. The invariants hold each
/// refusal against the ledger.
class SheddingTest {
    private static final int GROUP = 7;
    private static final int COUNT = 140 * GROUP;

    /// A simulated task keeps the share of the cores that it began with. On one core, a second's execution can so take
    /// three, and a ledger that certifies nothing for a whole call is in an outage, which sheds nothing.
    private static final int A_CORE_FOR_EACH_THREAD = 16;

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .banks(2)
            .tuned(tuning -> tuning.with(
                    ClientSettings.DEFAULT.withMaxBatchOperations(40).withMaxQueuedOperations(1000)))
            .start();
    private final SimBank bank = consortium.bank(0);
    private final SimGateway writer = bank.gateway();
    private final SimGateway spare = bank.addSpare();
    private final long before = bank.account(1).certifiedBalance();
    private final List<Operation.Transfer> transfers = IntStream.rangeClosed(1, COUNT)
            .mapToObj(number -> transfer(number % GROUP != 0))
            .toList();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArrayLosesWholeGroupsAtItsEnd(boolean atTheSpare) {
        assertTrue(keptOfAnOverload(atTheSpare, A_CORE_FOR_EACH_THREAD) < COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onOneCoreItLosesWholeGroupsOrNothingAndTheRestIsPaid(boolean atTheSpare) {
        var _ = keptOfAnOverload(atTheSpare, 1);
    }

    /// Requires that only whole groups at the end are turned away, that exactly the others pay, and a resend the rest.
    private int keptOfAnOverload(boolean atTheSpare, int cores) {
        List<Payment> first = overload(atTheSpare, cores);
        consortium.within(ofSeconds(6)).await("every answer", first.getLast()::isAnswered);
        int kept = (int)
                first.stream().takeWhile(each -> !each.status().isTurnedAway()).count();
        assertEquals(0, kept % GROUP, kept + " were kept");
        assertTrue(first.stream().skip(kept).allMatch(each -> each.status().isTurnedAway()));

        limitMembers(1, Costs.REAL);
        consortium.runFor(ofSeconds(5));
        assertEquals(before + kept, bank.account(1).certifiedBalance());
        requireAResendToPayTheRest();
        return kept;
    }

    @ParameterizedTest
    @CsvSource({"false, 500", "false, 2000", "false, 3000", "true, 500", "true, 2000", "true, 3000"})
    void aHandOverAroundThatMomentPaysNothingThatWasTurnedAwayAndNothingTwice(boolean atTheSpare, int afterMillis) {
        var _ = overload(atTheSpare, 1);
        consortium.runFor(ofMillis(afterMillis));
        writer.handOver();
        consortium.runFor(ofSeconds(10));
        assertEquals(1, spare.takeovers());

        limitMembers(1, Costs.REAL);
        consortium.runFor(ofSeconds(5));
        requireAResendToPayTheRest();
    }

    private List<Payment> overload(boolean atTheSpare, int cores) {
        consortium.runFor(ofSeconds(2));
        limitMembers(cores, Costs.REAL.scaled(16_000, 1));
        return bank.submitAt(atTheSpare ? spare : writer, transfers);
    }

    private void requireAResendToPayTheRest() {
        consortium.within(ofSeconds(5)).awaitAnswers(bank.submitAt(spare, transfers));
        assertEquals(before + COUNT, bank.account(1).certifiedBalance());
    }

    private void limitMembers(int cores, Costs costs) {
        consortium.members().forEach(member -> member.limitCores(cores, costs));
    }

    private Operation.Transfer transfer(boolean isLinked) {
        return new Operation.Transfer(
                bank.newId(),
                bank.account(0).id(),
                bank.account(1).id(),
                1,
                Operation.NO_DEADLINE,
                Reference.NONE,
                isLinked);
    }
}
