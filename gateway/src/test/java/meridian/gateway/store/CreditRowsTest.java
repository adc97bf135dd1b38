package meridian.gateway.store;

import static meridian.gateway.store.Samples.credit;
import static meridian.gateway.store.Samples.unpaid;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.Verdict;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CreditRowsTest {
    private static final Verdict DECLINED = Verdict.rejected("AM04", "insufficient_funds");

    private final TableFolder store;
    private final CreditRows rows;

    CreditRowsTest(@TempDir Path dir) {
        store = new TableFolder(dir);
        rows = new CreditRows(store.open());
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void onlyEachPayersFirstCreditUnderAnIdCounts() {
        assertArrayEquals(new boolean[] {true, false, true}, add(credit(1, 7, 3), credit(1, 7, 4), credit(2, 7, 4)));
        assertArrayEquals(new boolean[] {false}, add(credit(2, 7, 5)));

        assertEquals(List.of(credit(1, 7, 3), credit(2, 7, 4)), fatesOf(7));
    }

    @Test
    void theRejectionOfAnOfferNeverHidesTheCreditThatEndedIt() {
        rows.remember(List.of(unpaid(1, 7, 3, Fates.ID_REUSED)));

        assertArrayEquals(new boolean[] {true}, add(credit(1, 7, 3)));
        assertEquals(List.of(credit(1, 7, 3)), fatesOf(7));
    }

    @Test
    void aPayerThatUsesARejectedIdAgainChangesNothingThatWasTold() {
        Fate rejection = unpaid(1, 7, 3, DECLINED);
        rows.remember(List.of(rejection));

        assertArrayEquals(new boolean[] {false, true}, add(credit(1, 7, 4), credit(2, 7, 4)));
        assertEquals(List.of(rejection, credit(2, 7, 4)), fatesOf(7));
    }

    @Test
    void aRewindDropsWhatIsOfItsHeightOrAboveAndNothingElse() {
        Fate kept = credit(0, 1, 9);
        Fate voided = credit(0, 2, 11);
        var _ = add(kept, credit(1, 1, 10), voided);
        rows.remember(List.of(unpaid(0, 3, 9, DECLINED), unpaid(0, 4, 10, DECLINED)));
        name(7, kept);
        name(7, voided);
        rows.keepGists(Map.of(GistKey.of(voided), Samples.GIST));

        rows.rewind(10);

        assertEquals(
                List.of(List.of(kept), List.of(), List.of(unpaid(0, 3, 9, DECLINED)), List.of()),
                List.of(fatesOf(1), fatesOf(2), fatesOf(3), fatesOf(4)));
        assertEquals(
                List.of(kept.id()), rows.fatesNamed(7).stream().map(Fate::id).toList());
        assertEquals(Samples.GIST, rows.gistOf(GistKey.of(voided)));
    }

    @Test
    void noPayerHidesAnothersPaymentOfAName() {
        int many = CreditIndex.MOST_OF_A_NAME + 5;
        for (int i = 1; i <= many; i++) name(7, credit(1, i, i));
        name(7, credit(3, 1000, 2));
        name(8, credit(0, 2000, 2));

        List<Fate> found = rows.fatesNamed(7);
        assertEquals(CreditIndex.MOST_OF_A_NAME + 1, found.size());
        Fate last = found.getLast();
        Fate sent = credit(3, 1000, 2);
        assertEquals(
                List.of(sent.payer(), sent.id(), sent.amount(), sent.debited(), sent.place()),
                List.of(last.payer(), last.id(), last.amount(), last.debited(), last.place()));
        assertEquals(sent.account(), last.account());
        assertEquals(new UUID(0, many), rows.lastNamed(7, 1));
        assertNull(rows.lastNamed(7, 2));
        assertNull(rows.lastNamed(9, 0));
    }

    @Test
    void aLookUpThatMissedHidesNothingThatCameAfterIt() {
        assertEquals(List.of(List.of(), List.of()), List.of(fatesOf(7), fatesOf(8)));
        rows.remember(List.of(unpaid(1, 7, 3, DECLINED)));

        assertArrayEquals(new boolean[] {false, true}, add(credit(1, 7, 4), credit(1, 8, 4)));
        assertArrayEquals(new boolean[] {false, true}, add(credit(1, 8, 5), credit(2, 8, 5)));
        assertEquals(List.of(credit(1, 8, 4), credit(2, 8, 5)), fatesOf(8));
    }

    @Test
    void aSecondCeremonyVoidsWhatCameAfterTheFirstAndRevivesNothing() {
        var _ = add(credit(0, 1, 9), credit(0, 2, 12));
        rows.rewind(10);
        var _ = add(credit(1, 2, 10), credit(0, 3, 15));
        rows.remember(List.of(unpaid(0, 4, 11, DECLINED)));
        rows.rewind(14);

        assertEquals(
                List.of(
                        List.of(credit(0, 1, 9)),
                        List.of(credit(1, 2, 10)),
                        List.of(),
                        List.of(unpaid(0, 4, 11, DECLINED))),
                List.of(fatesOf(1), fatesOf(2), fatesOf(3), fatesOf(4)));
        assertEquals(CreditFloor.NONE, rows.floor());
    }

    @Test
    void aTrimDropsAnIdsCreditsTogetherAndKeepsTheNamesOfEarlierReleases() {
        Fate old = credit(0, 1, 5);
        var _ = add(old, credit(0, 2, 5));
        name(7, old);
        rows.remember(List.of(unpaid(0, 3, 5, DECLINED), unpaid(0, 4, 10, DECLINED)));
        rows.keepGists(Map.of(GistKey.of(old), Samples.GIST, GistKey.of(credit(1, 2, 10)), Samples.GIST));
        rows.divide(rows.volumes().followedBy(new Volumes.Volume(10, 1000)));
        var _ = add(credit(1, 2, 10));
        name(8, credit(1, 2, 10));
        rows.divide(rows.volumes().followedBy(new Volumes.Volume(20, 2000)));

        trimTo(1999);

        assertEquals(new CreditFloor(10, 1000), new CreditRows(store.open()).floor());
        assertEquals(
                List.of(
                        List.of(),
                        List.of(credit(0, 2, 5), credit(1, 2, 10)),
                        List.of(),
                        List.of(unpaid(0, 4, 10, DECLINED))),
                List.of(fatesOf(1), fatesOf(2), fatesOf(3), fatesOf(4)));
        assertNull(rows.gistOf(GistKey.of(old)));
        assertEquals(Samples.GIST, rows.gistOf(GistKey.of(credit(1, 2, 10))));
        assertEquals(List.of(), rows.fatesNamed(7));

        trimTo(2000);

        assertEquals(List.of(), fatesOf(2));
        assertNull(rows.lastNamed(8, 1));
        assertEquals(old.id(), rows.lastNamed(7, 0));
    }

    private void trimTo(long timeMs) {
        rows.divide(rows.volumes().trimmedTo(timeMs, true));
        rows.reclaim();
        assertNull(rows.sweepUnpaid(new byte[0]));
    }

    private boolean[] add(Fate... credits) {
        var changes = new TableChanges();
        boolean[] isFirst = rows.add(List.of(credits), changes);
        rows.tables().write(changes);
        return isFirst;
    }

    private void name(long name, Fate paid) {
        var changes = new TableChanges();
        rows.addName(name, paid, changes);
        rows.tables().write(changes);
    }

    private List<Fate> fatesOf(long number) {
        return rows.fatesOf(List.of(new UUID(0, number))).getFirst();
    }
}
