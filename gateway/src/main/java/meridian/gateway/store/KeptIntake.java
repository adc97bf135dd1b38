package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import meridian.client.store.GatewayName.Maker;
import meridian.client.store.SealedBackups;
import meridian.client.store.SealedBackups.Gap;
import meridian.client.store.SealedBackups.Stored;
import meridian.gateway.store.KeptRows.NumberedMark;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.port.ObjectStoreException;

/// What one opening of a store takes from the backups of messages, and which of those it has made needless.
///
/// It takes all messages of a backup that may be its own. It takes a twin's outgoing messages while its own store is
/// new, since it may be standing in for that twin, and all of them once the twin has been silent for an hour. It takes
/// a mark only if it has none, and only from a backup in its own name. Each store has a random *line*, which is the
/// origin of its backups. So two gateways that were given one name leave each other's backups alone, and the lower
/// mark holds.
final class KeptIntake implements SealedBackups.Taker {
    private static final String NO_LONGER_NEW = "settled";

    /// A twin may replace its backup while that is being fetched.
    private static final int MOST_ROUNDS = 3;

    private record Line(Maker maker, long origin) {}

    private final KeptRows rows;
    private final BiPredicate<Item, byte[]> isSound;
    private final long line;
    private final Map<Line, NumberedMark> marks = new HashMap<>();
    private final Set<String> foundWhileNew = new HashSet<>();

    /// Those of which this opening has all.
    private final Set<String> taken = new HashSet<>();

    /// Those of them that this store, or the one that it replaces, has made.
    private final Set<String> own = new HashSet<>();

    private boolean isNew;
    private boolean takesFromTwins;
    private boolean wantsATwins;
    private boolean hasLetters;
    private Duration oldest = Duration.ZERO;

    KeptIntake(KeptRows rows, BiPredicate<Item, byte[]> isSound) {
        this.rows = rows;
        this.isSound = isSound;
        line = rows.line();
        isNew = !rows.has(NO_LONGER_NEW);
    }

    /// Takes what it lacks, and returns what it could not read. The caller syncs the store.
    List<Gap> from(SealedBackups backups, Path folder, Duration patience) throws IOException, ObjectStoreException {
        oldest = Duration.ZERO;
        wantsATwins = false;
        // An inbox waits only a moment for its mark.
        takesFromTwins = false;
        List<Gap> gaps = backups.fetchEach(folder, this, patience);
        takeMark();
        takesFromTwins = true;
        boolean isOpen = wantsATwins || gaps.stream().anyMatch(Gap::mayBeUnfinished);
        for (int round = 1; isOpen && round < MOST_ROUNDS; round++) {
            gaps = backups.fetchEach(folder, this, patience);
            takeMark();
            isOpen = gaps.stream().anyMatch(Gap::mayBeUnfinished);
        }
        if (isNew) rows.note(NO_LONGER_NEW, Long.MAX_VALUE);
        isNew = false;
        return gaps;
    }

    long line() {
        return line;
    }

    /// Whether any message has come back since the last call.
    boolean foundLetters() {
        boolean found = hasLetters;
        hasLetters = false;
        return found;
    }

    /// The age of the oldest backup from which the next opening would take messages again.
    Duration oldest() {
        return oldest;
    }

    boolean hasOwnBackups() {
        return !own.isEmpty();
    }

    void made(String name) {
        taken.add(name);
        own.add(name);
    }

    /// A sweep has removed all its own but this one.
    void leftOnly(String name) {
        own.remove(name);
        taken.removeAll(own);
        own.clear();
        own.add(name);
    }

    /// See [SealedBackups.Succession].
    boolean ends(Stored other, Duration watched) {
        if (own.contains(other.name())) return true;
        Duration kept = other.maker().isSelf() ? SealedBackups.UNUSED_AFTER : KeptBackups.ORPHANS_KEPT;
        return watched.compareTo(SealedBackups.UNUSED_AFTER) > 0
                && other.unused().compareTo(kept) > 0
                && (taken.contains(keyOf(other)) || (other.maker() == Maker.TWIN && rows.has(other.name())));
    }

    @Override
    public boolean wants(Stored backup) {
        if (isNew) foundWhileNew.add(backup.name());
        if (backup.maker() != Maker.TWIN) {
            if (backup.unused().compareTo(oldest) > 0) oldest = backup.unused();
            return !taken.contains(keyOf(backup));
        }
        boolean isWanted = isOrphan(backup) ? !rows.has(backup.name()) : foundWhileNew.contains(backup.name());
        wantsATwins |= isWanted;
        return isWanted && takesFromTwins;
    }

    @Override
    public List<String> take(Stored backup, Path folder) throws IOException {
        boolean takesAll = takesAllOf(backup);
        // A sender repeats its message until it is taken, so a twin's may have been by now.
        KeptCopy.Contents contents = new KeptCopy(folder).read((item, letter) -> {
            if ((takesAll || item.side() != Side.FROM) && isSound.test(item, letter))
                hasLetters |= rows.putBack(item, letter);
        });
        NumberedMark mark = contents.mark();
        if (mark != null && backup.maker() != Maker.TWIN)
            marks.merge(new Line(backup.maker(), backup.origin()), mark, (a, b) -> a.number() > b.number() ? a : b);
        return contents.unusable();
    }

    @Override
    public void hasAllOf(Stored backup, List<String> earlier) {
        boolean isInherited = foundWhileNew.remove(backup.name());
        if (!takesAllOf(backup)) return;
        var names = new ArrayList<>(earlier);
        names.add(keyOf(backup));
        if (backup.maker() == Maker.TWIN) names.forEach(name -> rows.note(name, System.currentTimeMillis()));
        else taken.addAll(names);
        if (backup.maker() == Maker.SELF && (isInherited || backup.origin() == line)) own.addAll(names);
    }

    /// Once an inbox runs, its own mark is the one that holds. The preview of 6.0.0 named a gateway by its role,
    /// which may have changed, so its mark counts only beside any that may be this gateway's as well.
    private void takeMark() {
        if (rows.mark() != null) return;
        List<NumberedMark> named = marksOf(Maker.SELF);
        List<NumberedMark> former = marksOf(Maker.FORMER_SELF);
        if (named.isEmpty() && former.isEmpty()) return;
        (named.isEmpty() ? Stream.of(former, marksOf(Maker.UNKNOWN)).flatMap(Collection::stream) : named.stream())
                .min(Comparator.comparing(NumberedMark::mark, Mark.ORDER))
                .ifPresent(rows::putBack);
    }

    private List<NumberedMark> marksOf(Maker maker) {
        return marks.entrySet().stream()
                .filter(each -> each.getKey().maker() == maker)
                .map(Map.Entry::getValue)
                .toList();
    }

    /// A list that is not authentic may have been misread, so its name alone does not say what was taken.
    private static String keyOf(Stored backup) {
        return backup.maker() == Maker.UNKNOWN ? backup.name() + " " + backup.origin() : backup.name();
    }

    private static boolean takesAllOf(Stored backup) {
        return backup.maker() != Maker.TWIN || isOrphan(backup);
    }

    private static boolean isOrphan(Stored backup) {
        return backup.unused().compareTo(SealedBackups.UNUSED_AFTER) > 0;
    }
}
