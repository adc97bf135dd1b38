package meridian.testkit.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import meridian.client.Basis;
import meridian.protocol.operation.AccountId;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.report.Period;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.RateSchedule;
import meridian.testkit.load.traffic.RateSchedule.Step;
import meridian.testkit.load.traffic.Shape;
import meridian.testkit.load.traffic.SyntheticTraffic;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.TransferFields;
import org.junit.jupiter.api.Test;

class LoadTest {
    private static final long SECOND = 1_000_000_000;
    private static final AccountDirectory ACCOUNTS = new AccountDirectory(
            IntStream.range(0, 3000)
                    .mapToLong(i -> AccountId.key(i / 1000, 7L * i))
                    .toArray(),
            3);

    @Test
    void bankSizesFallAsOneOverRank() {
        Traffic traffic = traffic(Shape.USUAL, 1, new Step(11_000, 1));
        assertEquals(List.of(6000, 3000, 2000), List.of(traffic.count(0), traffic.count(1), traffic.count(2)));
    }

    @Test
    void aDominantAndATinyBankSendWhatTheyAreGiven() {
        Traffic traffic = traffic(new Shape(0, 0, 0.9, 0, 0, 10), 1, new Step(1000, 1));
        assertEquals(List.of(900, 90, 10), List.of(traffic.count(0), traffic.count(1), traffic.count(2)));
    }

    @Test
    void accountsFollowZipfsLawAndIdsLeadBackToTheirTransfer() {
        Traffic traffic = traffic(Shape.USUAL, 1, new Step(400_000, 1));
        var debits = new HashMap<Long, Integer>();
        var transfer = new TransferFields();
        for (int i = 0; i < traffic.count(0); i++) {
            traffic.describe(0, i, transfer);
            debits.merge(transfer.from, 1, Integer::sum);
            assertTrue(ACCOUNTS.slotOf(transfer.from) >= 0 && ACCOUNTS.slotOf(transfer.to) >= 0);
            assertEquals(i, traffic.sequenceOf(0, transfer.idHigh, transfer.idLow));
        }
        List<Integer> ranked = debits.values().stream().sorted().toList().reversed();
        assertEquals(Math.pow(2, 0.99), (double) ranked.get(0) / ranked.get(1), 0.1);
        assertEquals(Math.pow(10, 0.99), (double) ranked.get(0) / ranked.get(9), 0.7);
    }

    @Test
    void nothingFallsDueInASilence() {
        Traffic traffic = traffic(Shape.USUAL, 4, new Step(0, 1), new Step(1000, 1));
        for (int i = 1; i < traffic.count(0); i++) {
            assertTrue(traffic.dueNanos(0, i) >= traffic.dueNanos(0, i - 1));
            assertEquals(1, traffic.dueNanos(0, i) / SECOND % 2);
        }
    }

    @Test
    void aStarvedSmallBankShowsInTheWorstBanksWaitAndAsUnfinished() {
        Traffic traffic = traffic(new Shape(0, 0, 0, 0, 0, 5), 1, new Step(1000, 1));
        List<Answers> answers = IntStream.range(0, 2)
                .boxed()
                .flatMap(bank -> IntStream.range(0, traffic.count(bank))
                        .mapToObj(i -> new Answers(
                                bank, i, 1, 0, 1, i, Basis.COMMIT, traffic.dueNanos(bank, i) + SECOND / 100)))
                .toList();
        var figures = new Figures(
                traffic,
                new Transcript(answers, List.of(), List.of(), 0, 0, 3 * SECOND),
                new Period(0, SECOND, SECOND));

        assertEquals(10, figures.all().percentileMs(99), 0.1);
        assertEquals(5, figures.all().unfinished());
        assertEquals(2, figures.worstBank());
        assertTrue(figures.banks().get(2).percentileMs(99) > 2000);
    }

    @Test
    void aBacklogLowersTheCertifiedRate() {
        Traffic traffic = traffic(Shape.USUAL, 1, new Step(1000, 1));
        List<Answers> late = IntStream.range(0, 3)
                .mapToObj(bank -> new Answers(bank, 0, traffic.count(bank), 0, 1, 0, Basis.COMMIT, 4 * SECOND))
                .toList();
        var figures = new Figures(
                traffic, new Transcript(late, List.of(), List.of(), 0, 0, 4 * SECOND), new Period(0, SECOND, SECOND));

        assertEquals(1000, figures.offeredPerSecond());
        assertEquals(250, figures.certifiedPerSecond());
    }

    private static Traffic traffic(Shape shape, double seconds, Step... pattern) {
        return new SyntheticTraffic(ACCOUNTS, RateSchedule.of(0, List.of(pattern), seconds), shape, 1, 2);
    }
}
