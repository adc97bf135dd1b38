package meridian.gateway.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Kind;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Two gateways' records of one bank, whose facts and feed come in any order.
class PaymentRecordTest {
    private final RecordSite.World world = new RecordSite.World();
    private RecordSite one;
    private RecordSite other;
    private @Nullable String cursor;

    /// What a receiver has been told last of each payment.
    private final Map<UUID, RecordedPayment> told = new HashMap<>();

    @BeforeEach
    void open(@TempDir Path folder) {
        one = new RecordSite(world, folder.resolve("one"), 1);
        other = new RecordSite(world, folder.resolve("other"), 2);
    }

    @AfterEach
    void close() {
        one.close();
        other.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aReaderThatChangesGatewaysMissesNoOutcomeAndBothGatewaysAgree(long seed) throws IOException {
        var dice = new SplittableRandom(seed);
        var open = new ArrayList<SampleOffer>();
        var ends = new HashMap<UUID, NextStep>();
        for (int step = 0, made = 0; step < 3000; step++) {
            RecordSite site = dice.nextBoolean() ? one : other;
            world.nowMs += dice.nextInt(400);
            int what = dice.nextInt(300);
            if (what < 80) {
                open.add(SampleOffer.numbered(made++));
                open.getLast().handOut(site.log);
                if (what < 10) open.getLast().handOut((site.equals(one) ? other : one).log);
            } else if (what < 150 && !open.isEmpty()) {
                SampleOffer ended = open.remove(dice.nextInt(open.size()));
                ends.put(ended.ticket().id(), what < 130 ? NextStep.CREDIT : NextStep.FORGET);
                if (what < 130) pay(ended);
                else ended.reject(site.log, world.height, 0);
                if (what > 145) ended.reject(other.log, world.height, 0);
            } else if (what < 190) {
                for (int i = 0; i < 10 && !world.facts.isEmpty(); i++)
                    site.learn(Math.max(0, world.facts.size() - 1 - dice.nextInt(20)));
            } else if (what < 225) site.takeFacts();
            else if (what < 260) site.takeFeed();
            else if (what < 297) read(site, 1 + dice.nextInt(8));
            else if (what < 299) site.restart();
            else site.loseViews();
        }
        agree();
        readAll(one);

        assertEquals(ends, steps());
        List<RecordedPayment> all = all(one, other, _ -> {});
        assertEquals(ends.size() + open.size(), all.size());
        assertEquals(describe(all), describe(all(other, one, _ -> {})));
        assertFinds(all, query -> query.status(RowStatus.PENDING), row -> row.status() == RowStatus.PENDING);
        assertFinds(all, query -> query.code("AC04"), row -> row.status() == RowStatus.REJECTED);
        assertFinds(
                all,
                query -> query.counterparty(3).status(RowStatus.PAID),
                row -> row.subject().counterparty() == 3 && row.status() == RowStatus.PAID);
        long middleMs = all.get(all.size() / 2).timeMs();
        assertFinds(
                all,
                query -> query.from(middleMs - 60_000).until(middleMs),
                row -> row.timeMs() >= middleMs - 60_000 && row.timeMs() < middleMs);
    }

    @Test
    void everyFieldFindsItsRowAmongFullSegments() {
        for (int number = 0; number < 70_000; number++) {
            SampleOffer offer = SampleOffer.numbered(number);
            offer.handOut(one.log);
            pay(offer);
            if (number % 1000 < 999) continue;
            one.catchUp();
            world.feed.clear();
            world.nowMs += 100;
        }
        one.restart();
        SampleOffer sought = SampleOffer.numbered(40_000);
        UUID id = sought.ticket().id();

        for (String name : List.of(
                "INVOICE-40000",
                "I-40000",
                "T-40000",
                id.toString().toUpperCase(Locale.ROOT),
                id.toString().replace("-", ""),
                sought.ticket().ref().toString(),
                "41/0")) assertEquals(List.of(id), ids(all(one, one, query -> query.identifier(name))), name);
        assertEquals(3, all(one, one, query -> query.identifier("M-13333")).size());
        assertEquals(
                List.of(id),
                ids(all(
                        one,
                        one,
                        query -> query.customer("de02 1203 00" + 100_000_040_000L)
                                .amount(sought.amount())
                                .type(Kind.PAYMENT)
                                .direction(false)
                                .account(new AccountId(0, 1)))));
        assertEquals(
                List.of(),
                all(one, one, query -> query.identifier("INVOICE-40000").direction(true)));
        int sealed = one.writer.snapshot().segments().stream()
                .mapToInt(IndexSegment::rows)
                .sum();
        assertEquals(
                IntStream.range(0, sealed)
                        .filter(number -> SampleOffer.numbered(number).ticket().payer() == 5)
                        .count(),
                all(one, one, query -> query.counterparty(5)).size());
    }

    @Test
    void aCreditWhoseTextIsLateIsMarkedAndThenToldAgainWithIt() {
        SampleOffer offer = SampleOffer.numbered(1);
        offer.handOut(one.log);
        pay(offer);
        other.catchUp();
        assertEquals(0, read(other, 10), "it waits a moment for the text");

        world.nowMs += 2_000;
        readAll(other);
        assertEquals(Map.of(offer.ticket().id(), NextStep.AWAIT_MESSAGE), steps());
        assertNull(requireNonNull(told.get(offer.ticket().id())).text());

        agree();
        readAll(one);
        RecordedPayment again = requireNonNull(told.get(offer.ticket().id()));
        assertEquals(NextStep.CREDIT, again.next());
        assertEquals("<offer 1/>", new String(requireNonNull(again.text()).xml().array(), UTF_8));
    }

    @Test
    void aDebitThatWasToldWithoutItsTextIsToldAgainOnceAResendHasBroughtThat() {
        SampleOffer offer = SampleOffer.numbered(1);
        FeedEntry debit = offer.debit(world.height, world.nowMs);
        world.feed.add(debit);
        agree();
        readAll(one);
        assertNull(requireNonNull(told.get(debit.id())).text());

        other.put(0, offer.textOf(debit, world.nowMs).encoded());
        agree();
        readAll(one);

        RecordedPayment again = requireNonNull(told.get(debit.id()));
        assertEquals(NextStep.DEBIT, again.next());
        assertEquals(List.of("M-0"), again.messageIds());
    }

    @Test
    void aGatewayThatIsBehindTheCursorDoesNotPassOverALateText() throws IOException {
        SampleOffer offer = SampleOffer.numbered(1);
        offer.handOut(one.log);
        pay(offer);
        other.catchUp();
        world.nowMs += 2_000;
        readAll(other);
        agree();

        one.loseViews();
        one.takeFacts();
        readAll(one);
        agree();
        readAll(one);

        assertEquals(Map.of(offer.ticket().id(), NextStep.CREDIT), steps());
    }

    @Test
    void aGatewayThatIsStillFetchingClosesNoGapOfACursor() {
        for (int run = 0; run < 40; run++) {
            one.restart();
            SampleOffer.numbered(run).reject(one.log, 1, 0);
        }
        for (int fact = 0; fact < 40; fact++) {
            if (fact != 1) other.learn(fact);
        }
        other.hasAllFacts = false;
        other.catchUp();
        readAll(other);

        other.hasAllFacts = true;
        agree();
        readAll(other);

        assertEquals(40, told.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRejectionThatStayedOnOneDiskThroughManyRunsIsStillTold(boolean isLastOfItsRun) {
        for (int run = 0; run < 200; run++) {
            if (run != 2 || !isLastOfItsRun) one.restart();
            SampleOffer.numbered(run).reject(one.log, 1, 0);
            if (run != 2) other.learn(run);
        }
        other.catchUp();
        readAll(other);
        assertEquals(199, told.size());

        agree();
        readAll(other);

        assertEquals(200, told.size());
        assertEquals(0, read(one, 10));
    }

    @Test
    void gatewaysThatGetANewPlaceAtEachStartLeaveACursorShortAndNothingIsToldTwice() {
        int outcomes = 0;
        for (int run = 0; run < 200; run++) {
            world.nowMs++;
            var log = new PaymentLog(one, new SplittableRandom(run).nextLong(), 3, () -> world.nowMs);
            SampleOffer.numbered(run).reject(log, 1, 0);
            one.catchUp();
            outcomes += read(one, 10);
        }

        assertEquals(List.of(200, 200), List.of(told.size(), outcomes));
        assertTrue(requireNonNull(cursor).length() < 3000);
    }

    @Test
    void rejectionsThatComeOutOfOrderAreNotTakenForManyProcesses() {
        for (int number = 0; number < 80; number++) {
            SampleOffer.numbered(number).reject(one.log, 1, 0);
            if (number % 2 == 0) other.learn(number);
        }
        other.catchUp();
        readAll(other);
        agree();
        readAll(other);

        assertEquals(80, told.size());
    }

    @Test
    void anOfferIsNotHandedOutWhileItsTextCannotBeStored() {
        one.isFull = true;

        assertThrows(CompletionException.class, one.log.onlyIfSaved("page", true)::join);
        assertEquals("answer", one.log.onceSaved("answer", true).join());
    }

    @Test
    void aCeremonyRewindsTheStatusesAndTheCursorGoesOnFromWhatItReplaced() {
        List<SampleOffer> offers =
                IntStream.range(0, 4).mapToObj(SampleOffer::numbered).toList();
        offers.forEach(offer -> offer.handOut(one.log));
        pay(offers.get(0));
        offers.get(1).reject(one.log, world.height, 0);
        one.catchUp();
        long replaced = world.height;
        world.nowMs += 100;
        pay(offers.get(2));
        offers.get(3).reject(one.log, replaced, 0);
        agree();
        readAll(one);
        assertEquals(4, told.size());

        world.feed.removeLast();
        world.height = replaced;
        world.rewinds = new Rewinds(List.of(replaced));
        // The new branch has an earlier time at that height.
        world.nowMs -= 50;
        pay(offers.get(3));
        other.restart();
        other.catchUp();
        OutcomePage notice = other.outcomes(cursor, 10);
        cursor = notice.cursor();
        told.clear();
        readAll(other);

        assertEquals(replaced, notice.voidFromHeight());
        assertEquals(Map.of(offers.get(3).ticket().id(), NextStep.CREDIT), steps());
        assertEquals(
                List.of(RowStatus.PAID, RowStatus.REJECTED, RowStatus.PENDING, RowStatus.PAID),
                offers.stream()
                        .map(offer -> all(other, other, query -> query.identifier("T-" + offer.number()))
                                .getFirst()
                                .status())
                        .toList());
    }

    @Test
    void aGatewayThatHasMissedACeremonyTellsNoRejectionFromAfterIt() {
        SampleOffer.numbered(1).reject(other.log, 5, 1);
        agree();

        assertThrows(UnavailableException.class, () -> one.outcomes(null, 10));
    }

    @Test
    void rowsGoWithTheirTablesAndACursorThatWouldMissThemIsRefused() {
        String idle = one.outcomes(null, 10).cursor();
        for (int day = 0; day < 12; day++) {
            SampleOffer paid = SampleOffer.numbered(2 * day);
            paid.handOut(one.log);
            pay(paid);
            SampleOffer.numbered(2 * day + 1).reject(one.log, world.height, 0);
            one.catchUp();
            readAll(one);
            world.nowMs += RowKey.DAY_MS;
        }

        assertEquals(24, told.size());
        assertEquals(8, all(one, one, _ -> {}).size());
        assertEquals(
                4,
                one.tables().stream()
                        .filter(table -> table.paymentsDay().isPresent())
                        .count());
        assertTrue(one.tables().stream()
                        .filter(table -> table.paymentNamesDay().isPresent())
                        .count()
                <= 2);
        assertEquals(8, one.outcomes(null, 100).outcomes().size());
        assertEquals(
                "cursor_expired",
                assertThrows(Invalid.class, () -> one.outcomes(idle, 10)).reason());
    }

    @Test
    void aCursorStaysShortThroughManyRestartsAndATwinsOldRunStaysOpen() {
        SampleOffer.numbered(1000).reject(other.log, 1, 0);
        for (int run = 0; run < 100; run++) {
            one.restart();
            SampleOffer.numbered(run).reject(one.log, 1, 0);
        }
        agree();
        readAll(one);
        SampleOffer.numbered(1001).reject(other.log, 1, 0);
        agree();

        assertEquals(1, read(one, 10));
        assertEquals(102, told.size());
        assertTrue(requireNonNull(cursor).length() < 1600);
    }

    @Test
    void nowLeavesOutWhatHasEndedAndASpoiltCursorIsRefused() {
        pay(SampleOffer.numbered(1));
        SampleOffer.numbered(2).reject(one.log, 1, 0);
        agree();
        String now = one.outcomes("now", 10).cursor();
        cursor = now;
        SampleOffer.numbered(3).reject(other.log, 1, 0);
        agree();
        readAll(other);

        assertEquals(Set.of(SampleOffer.numbered(3).ticket().id()), told.keySet());
        for (String spoilt : List.of("", "x", now.substring(1), now.substring(0, 20) + "_-" + now.substring(22)))
            assertEquals(
                    "invalid_cursor",
                    assertThrows(Invalid.class, () -> one.outcomes(spoilt, 10)).reason());
    }

    @Test
    void aVerdictThatComesLateHasItsCreditToldAgain() {
        SampleOffer cheated = SampleOffer.numbered(1);
        SampleOffer rejected = SampleOffer.numbered(2);
        SampleOffer named = SampleOffer.numbered(3);
        List<SampleOffer> all = List.of(cheated, rejected, named);
        cheated.handOut(other.log);
        rejected.handOut(other.log);
        other.log.handedOut(named.ticket(), named.amount(), null, "", named.fields(), new Bytes(new byte[0]));
        one.log.judged(cheated.ticket(), cheated.amount(), new AccountId(0, 2));
        one.log.judged(rejected.ticket(), rejected.amount(), null);
        one.log.judged(named.ticket(), named.amount(), new AccountId(0, 1));
        one.catchUp();
        all.forEach(this::pay);
        other.catchUp();
        assertEquals(2, read(other, 10), "it waits a moment for the verdict");
        world.nowMs += 2_000;
        readAll(other);
        assertEquals(NextStep.INVESTIGATE, steps().get(named.ticket().id()));

        agree();
        readAll(other);

        assertEquals(
                List.of("investigate paid_to_another_account", "investigate paid_though_rejected", "credit "),
                all.stream()
                        .map(offer -> requireNonNull(told.get(offer.ticket().id())))
                        .map(row -> row.next().label() + " " + row.reason())
                        .toList());
        assertEquals(describe(all(one, one, _ -> {})), describe(all(other, other, _ -> {})));
    }

    @Test
    void whatNoGatewayWouldSignIsLeftToAPerson() {
        SampleOffer twice = SampleOffer.numbered(1);
        SampleOffer rejected = SampleOffer.numbered(2);
        twice.handOut(one.log);
        rejected.handOut(one.log);
        rejected.reject(one.log, 1, 0);
        List.of(twice, twice, rejected).forEach(this::pay);
        one.catchUp();

        assertEquals(
                List.of("credit ", "investigate paid_again", "investigate paid_though_rejected"),
                one.outcomes(null, 10).outcomes().stream()
                        .map(row -> row.next().label() + " " + row.reason())
                        .toList());
    }

    private void pay(SampleOffer offer) {
        FeedEntry last = world.feed.isEmpty() ? null : world.feed.getLast();
        world.feed.add(
                last != null && last.height() == world.height
                        ? offer.credit(world.height, last.index() + 1, last.timeMs())
                        : offer.credit(world.height, 0, world.nowMs));
    }

    private void agree() {
        world.nowMs += 5_000;
        for (int known = -1; known < world.facts.size(); ) {
            known = world.facts.size();
            for (RecordSite site : List.of(one, other)) {
                for (int fact = 0; fact < world.facts.size(); fact++) site.learn(fact);
                site.catchUp();
            }
        }
    }

    private int read(RecordSite site, int limit) {
        OutcomePage page = site.outcomes(cursor, limit);
        cursor = page.cursor();
        page.outcomes().forEach(row -> told.put(row.subject().id(), row));
        return page.outcomes().size();
    }

    private void readAll(RecordSite site) {
        while (read(site, 7) > 0) site.takeFacts();
    }

    private Map<UUID, NextStep> steps() {
        return told.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().next()));
    }

    /// Asks two gateways in turn for the pages.
    private static List<RecordedPayment> all(RecordSite first, RecordSite second, Consumer<PaymentQuery> filter) {
        var rows = new ArrayList<RecordedPayment>();
        String page = null;
        for (int number = 0; number == 0 || page != null; number++) {
            var query = new PaymentQuery(37, true);
            filter.accept(query);
            RecordSearch.Found found =
                    (number % 2 == 0 ? first : second).search(page == null ? query : query.after(page));
            rows.addAll(found.payments());
            page = found.next();
        }
        return rows;
    }

    private void assertFinds(
            List<RecordedPayment> all, Consumer<PaymentQuery> filter, Predicate<RecordedPayment> fits) {
        List<UUID> expected = ids(all.stream().filter(fits).toList());
        assertFalse(expected.isEmpty());
        assertEquals(expected, ids(all(one, other, filter)));
    }

    private static List<UUID> ids(List<RecordedPayment> rows) {
        return rows.stream().map(row -> row.subject().id()).toList();
    }

    private static List<String> describe(List<RecordedPayment> rows) {
        return rows.stream()
                .map(row -> row.subject().id() + " " + row.next() + row.timeMs() + row.messageIds())
                .toList();
    }
}
