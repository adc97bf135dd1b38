package meridian.testkit.load.traffic;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import meridian.client.Basis;
import meridian.protocol.operation.Outcome;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A run's answers without their times. Those that continue each other are joined, unless each must still be confirmed.
/// A stretch takes about ten bytes. They are filed by height, so that a reader unpacks only a few blocks at a time.
public final class AnswerLog implements Writable {
    private static final int HEIGHTS_PER_PAGE = 16;
    private static final Basis[] BASES = Basis.values();

    private final NavigableMap<Long, PackedNumbers> pages = new TreeMap<>();
    private final Map<Integer, Answers> growing = new HashMap<>();
    private final boolean areFeedsChecked;
    private long highestHeight;

    public AnswerLog() {
        this(false);
    }

    /// @param areFeedsChecked they show where every applied transfer ended up
    public AnswerLog(boolean areFeedsChecked) {
        this.areFeedsChecked = areFeedsChecked;
    }

    /// The answers of a few heights.
    public record Page(long firstHeight, PackedNumbers packed) {
        public List<Answers> inLedgerOrder() {
            var found = new ArrayList<Answers>();
            for (var in = packed.cursor(); in.hasNext(); ) {
                found.add(new Answers(
                        in.nextInt(),
                        in.nextInt(),
                        in.nextInt(),
                        in.nextInt(),
                        firstHeight + in.next(),
                        in.nextInt(),
                        BASES[in.nextInt()],
                        0));
            }
            found.sort(Answers.LEDGER_ORDER);
            return found;
        }
    }

    public void add(Answers next) {
        highestHeight = Math.max(highestHeight, next.height());
        boolean mayJoin = !next.basis().isEarly() || (areFeedsChecked && next.code() == Outcome.APPLIED.code());
        growing.merge(next.bank(), next, (last, _) -> {
            if (mayJoin && next.continues(last)) return last.extendedBy(next.count());
            file(last);
            return next;
        });
    }

    void addAll(AnswerLog other) {
        highestHeight = Math.max(highestHeight, other.highestHeight);
        for (Page page : other.pages()) pageFrom(page.firstHeight).addAll(page.packed);
    }

    private void file(Answers run) {
        long withinPage = run.height() % HEIGHTS_PER_PAGE;
        PackedNumbers out = pageFrom(run.height() - withinPage);
        out.add(run.bank());
        out.add(run.firstSequence());
        out.add(run.count());
        out.add(run.code());
        out.add(withinPage);
        out.add(run.firstIndex());
        out.add(run.basis().ordinal());
    }

    private PackedNumbers pageFrom(long firstHeight) {
        return pages.computeIfAbsent(firstHeight, _ -> new PackedNumbers());
    }

    /// In the order of their heights. Answers without a certificate have height 0.
    public List<Page> pages() {
        growing.values().forEach(this::file);
        growing.clear();
        return pages.entrySet().stream()
                .map(page -> new Page(page.getKey(), page.getValue()))
                .toList();
    }

    public void forEach(Consumer<Answers> action) {
        pages().forEach(page -> page.inLedgerOrder().forEach(action));
    }

    /// For each bank, the sequence numbers that have an answer.
    public BitSet[] answered(int banks) {
        var answered = new BitSet[banks];
        for (int bank = 0; bank < banks; bank++) answered[bank] = new BitSet();
        forEach(run -> answered[run.bank()].set(run.firstSequence(), run.firstSequence() + run.count()));
        return answered;
    }

    long highestHeight() {
        return highestHeight;
    }

    static AnswerLog read(Reader in) {
        var log = new AnswerLog();
        log.highestHeight = in.u64();
        for (int left = in.u32(); left > 0; left--) log.pages.put(in.u64(), PackedNumbers.read(in));
        return log;
    }

    @Override
    public void write(Writer out) {
        out.u64(highestHeight)
                .list(pages(), (each, page) -> each.u64(page.firstHeight).put(page.packed));
    }
}
