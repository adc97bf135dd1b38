package meridian.testkit.load.check;

import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import meridian.testkit.load.traffic.AnswerLog;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.TransferFields;

/// A cursor over a run's certified transfers, in the order of the ledger. Working a transfer out again costs more than
/// to replay it, so other threads do that a few pages ahead.
final class CertifiedOrder {
    private static final int PAGES_AHEAD = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

    private static final class Described {
        final Answers[] runs;
        final int[] indexes;
        final TransferFields[] transfers;
        final long rejected;

        Described(List<Answers> answers, Traffic traffic) {
            List<Answers> certified =
                    answers.stream().filter(Answers::isCertified).toList();
            runs = new Answers[certified.stream().mapToInt(Answers::count).sum()];
            indexes = new int[runs.length];
            transfers = new TransferFields[runs.length];
            int at = 0;
            for (Answers run : certified) {
                for (int i = 0; i < run.count(); i++, at++) {
                    runs[at] = run;
                    indexes[at] = run.firstIndex() + i;
                    transfers[at] = new TransferFields();
                    traffic.describe(run.bank(), run.firstSequence() + i, transfers[at]);
                }
            }
            rejected = answers.stream()
                    .filter(run -> run.code() == Answers.REJECTED)
                    .mapToLong(Answers::count)
                    .sum();
        }
    }

    private final Iterator<Described> pages;
    private Described page;
    private int at;
    private long rejected;

    CertifiedOrder(AnswerLog answers, Traffic traffic) {
        page = new Described(List.of(), traffic);
        pages = answers.pages().stream()
                .gather(Gatherers.mapConcurrent(PAGES_AHEAD, each -> new Described(each.inLedgerOrder(), traffic)))
                .iterator();
    }

    /// Must have said yes before the cursor is read.
    boolean hasMore() {
        while (at == page.runs.length && pages.hasNext()) {
            page = pages.next();
            at = 0;
            rejected += page.rejected;
        }
        return at < page.runs.length;
    }

    long height() {
        return page.runs[at].height();
    }

    int index() {
        return page.indexes[at];
    }

    int code() {
        return page.runs[at].code();
    }

    TransferFields transfer() {
        return page.transfers[at];
    }

    void advance() {
        at++;
    }

    /// How many transfers that were called invalid or in conflict it has passed over.
    long rejected() {
        return rejected;
    }
}
