package meridian.gateway.store;

import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import meridian.client.ProvenPage;
import meridian.protocol.proof.FeedEntry;
import org.jspecify.annotations.Nullable;

/// Finds the credits that release 5.0.0 may have left out of a [FateStore]. In the place of each there is the rejection
/// of an offer that it ended, so only the heights of such rejections are read from the feed again.
final class CreditRepair {
    private static final System.Logger LOG = System.getLogger(CreditRepair.class.getName());

    /// So many rows hold the loop for some milliseconds.
    private static final int ROWS_AT_ONCE = 10_000;

    private final FateStore store;
    private final NavigableMap<Long, Set<UUID>> doubted = new TreeMap<>();
    private @Nullable UUID lastScanned;
    private boolean isScanned;

    CreditRepair(FateStore store) {
        this.store = store;
    }

    /// Looks through a part of the store, and says whether any is left.
    boolean scansOn(long unreadHeight) {
        if (isScanned) return false;
        lastScanned = store.scan(lastScanned, ROWS_AT_ONCE, known -> {
            for (Fate fate : known) {
                if (fate.height() < unreadHeight && mayHideCredit(fate, known))
                    doubted.computeIfAbsent(fate.height(), _ -> new HashSet<>()).add(fate.id());
            }
        });
        isScanned = lastScanned == null;
        return !isScanned;
    }

    private static boolean mayHideCredit(Fate fate, List<Fate> known) {
        return fate.verdict().code().equals(Credits.ID_REUSED.code())
                && known.stream().noneMatch(other -> other.isCredit() && other.payer() == fate.payer());
    }

    boolean isDone() {
        return doubted.isEmpty();
    }

    long nextHeight() {
        return doubted.firstKey();
    }

    /// The entries in doubt, of the page that begins at [#nextHeight].
    List<FeedEntry> doubtedIn(ProvenPage page) {
        Map<Long, Set<UUID>> covered = doubted.headMap(page.throughHeight(), true);
        List<FeedEntry> found = page.entries(0).stream()
                .filter(entry -> covered.getOrDefault(entry.height(), Set.of()).contains(entry.id()))
                .toList();
        covered.clear();
        return found;
    }

    static void report(String bank, Fate credit) {
        LOG.log(
                Level.WARNING,
                "the index of credits of %s had forgotten the credit %s at height %d, and has it again"
                        .formatted(bank, credit.id(), credit.height()));
    }
}
