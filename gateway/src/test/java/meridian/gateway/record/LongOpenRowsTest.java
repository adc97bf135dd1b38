package meridian.gateway.record;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Rows that stay open while days are trimmed, or end while a search is paged.
class LongOpenRowsTest {
    private static final int DAYS_OPEN = 20;

    private final RecordSite.World world = new RecordSite.World();
    private final RecordSite site;

    LongOpenRowsTest(@TempDir Path folder) {
        site = new RecordSite(world, folder.resolve("site"), 1);
    }

    @AfterEach
    void close() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOfferThatIsPaidAfterTheLifeOfARowHasItsText(boolean restarts) {
        SampleOffer offer = handOutForLong();
        for (int day = 1; day < DAYS_OPEN; day++) {
            passADay();
            if (restarts) site.restart();
            assertEquals(1, rowsOf(offer), "on day " + day);
        }

        world.feed.add(offer.credit(world.height, 0, world.nowMs));
        site.catchUp();

        assertEquals(
                List.of(NextStep.CREDIT),
                site.outcomes(null, 10).outcomes().stream()
                        .map(RecordedPayment::next)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOfferThatWasPaidLongAgoIsNotTakenForOpen(boolean losesViews) throws IOException {
        SampleOffer offer = handOutForLong();
        passADay();
        world.feed.add(offer.credit(world.height++, 0, world.nowMs));
        world.nowMs += 10 * RowKey.DAY_MS;

        if (losesViews) site.loseViews();
        else site.restart();
        site.catchUp();

        assertEquals(0, rowsOf(offer));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTextThatIsNotedAgainGivesARowBesideItsOldCopy(boolean oldComesLast) throws IOException {
        SampleOffer offer = handOutForLong();
        world.nowMs += 10 * RowKey.DAY_MS;
        offer.handOut(site.log);
        site.catchUp();

        site.loseViews();
        if (oldComesLast) Collections.reverse(site.untaken);
        site.catchUp();

        assertEquals(1, rowsOf(offer));
    }

    @Test
    void aRowThatNeverEndsGoesOnceItsDeadlineIsOld() {
        SampleOffer offer = handOutForLong();
        for (int day = 0; day <= DAYS_OPEN + 2 * (RecordSite.LIFE_DAYS + 1); day++) passADay();

        assertEquals(0, rowsOf(offer));
    }

    @Test
    void aPagedSearchHasEveryRowOnceThoughTheyEndBetweenItsPages() {
        List<SampleOffer> payroll =
                IntStream.range(0, 120).mapToObj(SampleOffer::numbered).toList();
        for (SampleOffer each : payroll) {
            world.nowMs++;
            each.handOut(site.log);
        }
        site.catchUp();

        var found = new ArrayList<UUID>();
        var query = new PaymentQuery(25, false);
        for (int page = 0; ; page++) {
            RecordSearch.Found rows = site.search(query);
            assertTrue(rows.isWhole());
            rows.payments().forEach(row -> found.add(row.subject().id()));
            if (rows.next() == null) break;
            query = new PaymentQuery(25, false).after(rows.next());
            world.nowMs += 1000;
            for (int at = page; at < payroll.size(); at += 4) {
                if (at % 3 == 0) payroll.get(at).reject(site.log, world.height, 0);
                else world.feed.add(payroll.get(at).credit(world.height, at, world.nowMs));
            }
            site.catchUp();
        }

        assertEquals(payroll.reversed().stream().map(each -> each.ticket().id()).toList(), found);
    }

    private SampleOffer handOutForLong() {
        SampleOffer offer = SampleOffer.numbered(1).until(world.nowMs + DAYS_OPEN * RowKey.DAY_MS);
        offer.handOut(site.log);
        site.catchUp();
        return offer;
    }

    private void passADay() {
        world.nowMs += RowKey.DAY_MS;
        site.catchUp();
    }

    private int rowsOf(SampleOffer offer) {
        return site.search(new PaymentQuery(10, false)
                        .identifier(offer.ticket().id().toString()))
                .payments()
                .size();
    }
}
