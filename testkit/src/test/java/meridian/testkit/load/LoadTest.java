package meridian.testkit.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cli.layout.BankShares;
import meridian.client.Basis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.wire.Reader;
import meridian.testkit.load.report.Figures;
import meridian.testkit.load.report.Period;
import meridian.testkit.load.report.Report;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.AnswerLog;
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
        Traffic traffic = traffic(new Shape(BankShares.RANK, 0, 0, 0.9, 0, 0, 10), 1, new Step(1000, 1));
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
        Traffic traffic = traffic(new Shape(BankShares.RANK, 0, 0, 0, 0, 0, 5), 1, new Step(1000, 1));
        List<Answers> answers = IntStream.range(0, 2)
                .boxed()
                .flatMap(bank -> IntStream.range(0, traffic.count(bank))
                        .mapToObj(i -> new Answers(
                                bank, i, 1, 0, 1, i, Basis.COMMIT, traffic.dueNanos(bank, i) + SECOND / 100)))
                .toList();
        Figures figures = figures(traffic, answers, 3 * SECOND, 0, 1, 2);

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
        Figures figures = figures(traffic, late, 4 * SECOND, 0, 1, 2);

        assertEquals(1000, figures.offeredPerSecond());
        assertEquals(250, figures.certifiedPerSecond());
    }

    @Test
    void smallBanksAreJudgedTogetherButEachShowsInTheTimeline() {
        Traffic traffic = traffic(Shape.USUAL, 1, new Step(2200, 1));
        var answers = new ArrayList<Answers>();
        for (int bank = 0; bank < 3; bank++) answers.addAll(answersOf(traffic, bank, bank == 2 ? 6 : 0));
        Figures figures = figures(traffic, answers, 3 * SECOND, 0, 1, 2);
        assertEquals(1000, figures.banks().get(2).percentileMs(99), 1);
        assertEquals(10, figures.waitsOf(figures.worstBank()).percentileMs(99), 0.1);
        assertEquals(1000, figures.worstBankP99MsIn(0));

        answers.removeIf(each -> each.bank() == 1);
        answers.addAll(answersOf(traffic, 1, 6));
        assertEquals(
                Figures.SMALL_BANKS,
                figures(traffic, answers, 3 * SECOND, 0, 1, 2).worstBank());
        assertEquals(
                1000,
                figures(traffic, answers, 3 * SECOND, 0, 1, 2)
                        .waitsOf(Figures.SMALL_BANKS)
                        .percentileMs(99),
                1);
    }

    @Test
    void theFiguresOfTwoHostsAddUpToThoseOfOne() {
        Traffic traffic = traffic(Shape.USUAL, 1, new Step(5000, 1));
        List<Answers> here = answersOf(traffic, 0, 3);
        List<Answers> there = answersOf(traffic, 1, 50);
        Figures merged = figures(traffic, here, 3 * SECOND, 0);
        merged.addAll(new Reader(figures(traffic, there, 3 * SECOND, 1, 2).encoded()));
        Figures whole =
                figures(traffic, Stream.concat(here.stream(), there.stream()).toList(), 3 * SECOND, 0, 1, 2);

        List<String> names = List.of("B01", "B02", "B03");
        Transcript none = Transcript.merge(List.of());
        assertEquals(Report.of(whole, none, names), Report.of(merged, none, names));
        assertEquals(traffic.count(2), merged.all().unfinished());
    }

    @Test
    void aLullComesBetweenTheWarmUpAndTheLoad() {
        var schedule = RateSchedule.of(2, List.of(new Step(0, 5)), List.of(new Step(1000, 1)), 1);
        assertTrue(schedule.nanosAt(schedule.total() - 1001) < 2 * SECOND);
        assertTrue(schedule.nanosAt(schedule.total() - 999) > 7 * SECOND);
    }

    @Test
    void theLogJoinsOnlyAnswersThatContinueEachOther() {
        var log = new AnswerLog(true);
        var apart = List.of(
                new Answers(7, 5, 1, 0, 40, 16, Basis.VOTED, 0),
                new Answers(7, 7, 1, 0, 40, 17, Basis.VOTED, 0),
                new Answers(7, 8, 1, 1, 40, 18, Basis.VOTED, 0),
                new Answers(7, 9, 1, 1, 40, 19, Basis.COMMIT, 0),
                new Answers(7, 10, 1, 1, 1L << 40, 20, Basis.COMMIT, 0));
        log.add(new Answers(7, 0, 2, 0, 40, 10, Basis.VOTED, 1));
        log.add(new Answers(7, 2, 3, 0, 40, 12, Basis.VOTED, 2));
        apart.forEach(log::add);

        var read = new ArrayList<Answers>();
        log.forEach(read::add);
        assertEquals(new Answers(7, 0, 5, 0, 40, 10, Basis.VOTED, 0), read.removeFirst());
        assertEquals(apart, read);
    }

    @Test
    void theDirectoryFindsExactlyItsAccounts() {
        long[] keys = {0, 1, 5, AccountId.MAX_NUMBER, AccountId.key(1, 0), AccountId.key(3, 7), AccountId.key(3, 8)};
        var accounts = Reader.decode(new AccountDirectory(keys, 4).encoded(), AccountDirectory::read);
        for (int slot = 0; slot < keys.length; slot++) {
            assertEquals(slot, accounts.slotOf(keys[slot]));
            assertEquals(keys[slot], accounts.keyAt(slot));
        }
        for (long absent : new long[] {2, 6, AccountId.key(2, 0), AccountId.key(3, 6), AccountId.key(4, 1)})
            assertTrue(accounts.slotOf(absent) < 0);
        assertEquals(
                List.of(4, 1, 0, 2),
                IntStream.range(0, 4).mapToObj(accounts::countOf).toList());
        assertEquals(AccountId.key(3, 8), accounts.without(0).keyOf(3, 1));
    }

    /// The first `slow` wait a second, and the rest 10 ms.
    private static List<Answers> answersOf(Traffic traffic, int bank, int slow) {
        return IntStream.range(0, traffic.count(bank))
                .mapToObj(i -> new Answers(
                        bank,
                        i,
                        1,
                        0,
                        1,
                        i,
                        Basis.COMMIT,
                        traffic.dueNanos(bank, i) + (i < slow ? SECOND : SECOND / 100)))
                .toList();
    }

    private static Figures figures(Traffic traffic, List<Answers> answers, long endNanos, Integer... banks) {
        var figures = new Figures(traffic, new Period(0, SECOND, SECOND));
        answers.forEach(figures::add);
        figures.giveUp(List.of(banks), endNanos);
        return figures;
    }

    private static Traffic traffic(Shape shape, double seconds, Step... pattern) {
        return new SyntheticTraffic(ACCOUNTS, RateSchedule.of(0, List.of(pattern), seconds), shape, 1, 2);
    }
}
