package meridian.testkit.load.check;

import java.nio.LongBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import meridian.testkit.load.traffic.AccountDirectory;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;

/// A cursor over a run's certified transfers, in the order of the ledger. Working a transfer out again costs more than
/// to replay it, so other threads do that a few pages ahead.
final class CertifiedOrder {
    private static final int PAGES_AHEAD = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

    /// What the replay needs of each transfer lies side by side, so that reading it misses no cache.
    private record Described(LongBuffer transfers, long rejected) {}

    private static final int NUMBERS_EACH = 9;

    // The transfer at the cursor.
    final TransferFields transfer = new TransferFields();
    long height;
    int index;
    int code;
    int payerSlot;
    int payeeSlot;

    private final Iterator<Described> pages;
    private LongBuffer page = LongBuffer.allocate(0);
    private boolean isLoaded;
    private long rejected;

    CertifiedOrder(AnswerLog answers, Traffic traffic, AccountDirectory accounts) {
        pages = answers.pages().stream()
                .gather(Gatherers.mapConcurrent(PAGES_AHEAD, each -> describe(each.inLedgerOrder(), traffic, accounts)))
                .iterator();
    }

    private static Described describe(List<Answers> answers, Traffic traffic, AccountDirectory accounts) {
        List<Answers> certified = answers.stream().filter(Answers::isCertified).toList();
        var out = LongBuffer.allocate(
                NUMBERS_EACH * certified.stream().mapToInt(Answers::count).sum());
        var each = new TransferFields();
        for (Answers run : certified) {
            for (int i = 0; i < run.count(); i++) {
                traffic.describe(run.bank(), run.firstSequence() + i, each);
                out.put(run.height()).put((long) (run.firstIndex() + i) << Byte.SIZE | run.code());
                out.put(each.idHigh).put(each.idLow).put(each.from).put(each.to).put(each.amount);
                out.put(accounts.slotOf(each.from)).put(accounts.slotOf(each.to));
            }
        }
        long rejected = answers.stream()
                .filter(run -> run.code() == Answers.REJECTED)
                .mapToLong(Answers::count)
                .sum();
        return new Described(out.flip(), rejected);
    }

    /// Must have said yes before the cursor is read.
    boolean hasMore() {
        if (isLoaded) return true;
        while (!page.hasRemaining()) {
            if (!pages.hasNext()) return false;
            Described next = pages.next();
            page = next.transfers;
            rejected += next.rejected;
        }
        load();
        return true;
    }

    private void load() {
        height = page.get();
        long indexAndCode = page.get();
        index = (int) (indexAndCode >> Byte.SIZE);
        code = (byte) indexAndCode;
        transfer.idHigh = page.get();
        transfer.idLow = page.get();
        transfer.from = page.get();
        transfer.to = page.get();
        transfer.amount = page.get();
        payerSlot = (int) page.get();
        payeeSlot = (int) page.get();
        isLoaded = true;
    }

    void advance() {
        isLoaded = false;
    }

    /// How many transfers that were called invalid or in conflict it has passed over.
    long rejected() {
        return rejected;
    }
}
