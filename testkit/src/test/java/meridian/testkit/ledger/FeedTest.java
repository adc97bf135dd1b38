package meridian.testkit.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.BlockFeeds;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.FeedResults;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.proof.PackedEntries;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.ExecutedBlock;
import org.junit.jupiter.api.Test;

class FeedTest {
    private static final BusyLedger BUSY = new BusyLedger(11).run(150);
    private static final Commit LAST = BUSY.ledger().commit();

    @Test
    void aBanksFeedHoldsEveryDebitAndCreditInOrder() {
        for (int bank : IntStream.range(0, BusyLedger.BANKS).toArray()) {
            FeedPage page = page(bank, 1, LAST.height(), true);
            assertTrue(page.isCompleteFrom(1, LAST));
            assertEquals(
                    BUSY.model.postings().stream()
                            .filter(posting -> posting.account().bank() == bank)
                            .toList(),
                    entries(page).stream()
                            .filter(entry -> entry.event().movesMoney())
                            .map(entry -> new ReferenceLedger.Posting(entry.account(), entry.change(), entry.balance()))
                            .toList());
        }
    }

    @Test
    void everyEntryHasItsBlocksTime() {
        List<FeedEntry> entries = entries(page(1, 1, LAST.height(), true));
        assertTrue(entries.stream().map(FeedEntry::timeMs).distinct().count() > 1);
        for (FeedEntry entry : entries)
            assertEquals(BUSY.at(entry.height()).commit().timeMillis(), entry.timeMs());
    }

    @Test
    void openingPlusEntriesIsClosingAndEveryBankEndsEachDayAtOneHeight() {
        var ends = new ArrayList<List<Long>>();
        for (int bank = 0; bank < BusyLedger.BANKS; bank++) {
            var balances = new HashMap<AccountId, Long>();
            var closes = new ArrayList<Long>();
            for (FeedEntry entry : entries(page(bank, 1, LAST.height(), true))) {
                if (entry.event() == FeedEntry.Event.DAY_CLOSED) {
                    closes.add(entry.height());
                    assertEquals(closes.size(), entry.amount());
                    continue;
                }
                long number = entry.account().number();
                long opening = number >= 1 && number <= BusyLedger.ACCOUNTS_PER_BANK ? 1000 : 0;
                assertEquals(balances.getOrDefault(entry.account(), opening) + entry.change(), entry.balance());
                balances.put(entry.account(), entry.balance());
            }
            ends.add(closes);
        }
        assertTrue(ends.getFirst().size() > 1);
        assertEquals(1, ends.stream().distinct().count());
    }

    @Test
    void packedEntriesBeginAtAnyPosition() {
        FeedPage page = page(2, 40, 60, false);
        List<FeedEntry> all = entries(page);
        for (int i = 0; i < all.size(); i++) {
            FeedEntry from = all.get(i);
            if (i > 0
                    && all.get(i - 1).height() == from.height()
                    && all.get(i - 1).index() == from.index()) continue;
            assertEquals(all.subList(i, all.size()), new PackedEntries(page.sections(), from.height(), from.index()));
        }
        assertEquals(List.of(), new PackedEntries(page.sections(), all.getLast().height(), Integer.MAX_VALUE));
    }

    @Test
    void aSectionKnowsTheHighestBankThatItNames() {
        for (FeedSection section : page(1, 1, LAST.height(), true).sections()) {
            int highest = section.entries().stream()
                    .mapToInt(entry -> Math.max(
                            entry.account().bank(), entry.counterparty().bank()))
                    .max()
                    .orElseThrow();
            assertEquals(highest, section.highestBank());
        }
    }

    @Test
    void aNodeCannotLeaveASectionOut() {
        FeedPage page = page(2, 40, 60, false);
        Commit end = BUSY.at(page.sections().getLast().height()).commit();
        assertTrue(page.isCompleteFrom(40, end));

        for (int omitted = 0; omitted < page.sections().size(); omitted++) {
            var sections = new ArrayList<>(page.sections());
            sections.remove(omitted);
            assertFalse(new FeedPage(2, page.start(), sections, page.end()).isCompleteFrom(40, end));
        }
        long first = page.sections().getFirst().height();
        assertFalse(page(2, first + 1, 60, false).isCompleteFrom(first, end));
        assertFalse(page(2, 40, 60, true).isCompleteFrom(40, LAST));
    }

    @Test
    void onlyTheStateCanShowThatNothingIsNew() {
        var proof = BUSY.ledger().proveBank(2);
        var quiet = new FeedPage(2, proof.state().feed(), List.of(), new FeedPage.InState(proof));

        assertTrue(quiet.isCompleteFrom(proof.state().feed().height() + 1, LAST));
        assertFalse(quiet.isCompleteFrom(proof.state().feed().height(), LAST));
        assertFalse(new FeedPage(3, quiet.start(), List.of(), quiet.end()).isCompleteFrom(LAST.height() + 1, LAST));
    }

    @Test
    void noByteOfAPageCanBeChanged() {
        FeedPage page = page(4, 20, 25, false);
        Commit end = BUSY.at(page.sections().getLast().height()).commit();

        Tampering.assertEveryByteCounts(page, FeedPage::read, read -> read.isCompleteFrom(20, end));
    }

    private static FeedPage page(int bank, long from, long to, boolean endInState) {
        List<ExecutedBlock> blocks = LongStream.rangeClosed(from, to)
                .mapToObj(BUSY::at)
                .filter(block -> block.results().feeds().positionOf(bank) >= 0)
                .toList();
        FeedResults first = blocks.getFirst().results().feeds();
        return new FeedPage(
                bank,
                first.extended().get(first.positionOf(bank)).before(),
                blocks.stream()
                        .map(block -> BlockFeeds.section(block.block().batches(), block.results(), bank))
                        .toList(),
                endInState
                        ? new FeedPage.InState(BUSY.ledger().proveBank(bank))
                        : BlockFeeds.of(
                                        blocks.getLast().block(),
                                        blocks.getLast().results())
                                .endFor(bank));
    }

    private static List<FeedEntry> entries(FeedPage page) {
        return page.sections().stream()
                .map(FeedSection::entries)
                .flatMap(List::stream)
                .toList();
    }
}
