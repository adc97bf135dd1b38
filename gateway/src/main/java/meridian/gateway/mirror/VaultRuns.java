package meridian.gateway.mirror;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Puts chunks in a [ChunkVault] when no twin takes them, and takes in what it or a twin has put there.
final class VaultRuns {
    static final int MOST_BYTES = 2 << 20;

    /// A smaller run is stored again with the next chunks, so that single rows do not each leave an object.
    private static final int SMALL_BYTES = 128 << 10;

    private final ChunkVault vault;
    private final Executor loop;
    private final Runnable onChange;
    /// The chunks that this process has put there.
    private final Map<LogName, BitSet> stored = new HashMap<>();

    private final Map<LogName, VaultRun> small = new HashMap<>();
    private final Set<VaultRun> fetched = new HashSet<>();
    private boolean isStoring;
    private boolean isLooking;
    private boolean hasLooked;
    private boolean isOfUse = true;

    /// @param loop runs each answer of the vault, and then `onChange`
    VaultRuns(ChunkVault vault, Executor loop, Runnable onChange) {
        this.vault = vault;
        this.loop = loop;
        this.onChange = onChange;
    }

    /// Those of these chunks that it lacks.
    BitSet lacking(LogName log, BitSet chunks) {
        var left = (BitSet) chunks.clone();
        left.andNot(stored.getOrDefault(log, new BitSet()));
        return left;
    }

    /// False if the last try has failed, or has found that it is no second disk.
    boolean isOfUse() {
        return isOfUse;
    }

    boolean isStoring() {
        return isStoring;
    }

    boolean hasLooked() {
        return hasLooked;
    }

    /// Stores a chunk and those that follow it, unless another run is on its way.
    void store(StoredLogs logs, LogName log, int wanted) {
        if (isStoring) return;
        VaultRun before = small.get(log);
        VaultRun replaced = before != null && before.last() + 1 == wanted ? before : null;
        int first = replaced == null ? wanted : replaced.first();
        var chunks = new ArrayList<Chunk>();
        for (Chunk chunk : logs.read(log, first, MOST_BYTES)) {
            if (chunk.number() == first + chunks.size()) chunks.add(chunk);
        }
        small.remove(log);
        var run = new VaultRun(log, first, first + chunks.size() - 1);
        if (run.last() < wanted) {
            isOfUse = false;
            return;
        }
        byte[] content = new Writer().list(chunks).toBytes();
        isStoring = true;
        var _ = vault.put(run.name(), content)
                .whenCompleteAsync((isStored, _) -> ended(run, replaced, content.length, isStored), loop);
    }

    private void ended(VaultRun run, @Nullable VaultRun replaced, int bytes, @Nullable Boolean isStored) {
        isStoring = false;
        isOfUse = Boolean.TRUE.equals(isStored);
        if (isOfUse) {
            stored.computeIfAbsent(run.log(), _ -> new BitSet()).set(run.first(), run.last() + 1);
            if (bytes < SMALL_BYTES) small.put(run.log(), run);
            if (replaced != null) vault.delete(replaced.name());
        }
        onChange.run();
    }

    /// The store has been opened anew, and may lack what it has been given.
    void forgetFetched() {
        fetched.clear();
    }

    /// Gives `taker` each run that reaches beyond what the store holds, and deletes those that have run out.
    void look(ToIntFunction<LogName> held, IntSupplier today, BiConsumer<LogName, List<Chunk>> taker) {
        if (isLooking) return;
        isLooking = true;
        var _ = vault.list()
                .whenCompleteAsync(
                        (names, _) -> {
                            isLooking = false;
                            if (names != null) takeNext(runsAmong(names, today.getAsInt()), held, taker);
                        },
                        loop);
    }

    private Queue<VaultRun> runsAmong(List<String> names, int today) {
        List<VaultRun> runs = names.stream()
                .map(VaultRun::named)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(VaultRun::log).thenComparingInt(VaultRun::first))
                .toList();
        fetched.retainAll(Set.copyOf(runs));
        stored.keySet().removeIf(log -> log.lastDay() < today);
        small.keySet().retainAll(stored.keySet());
        var kept = new ArrayDeque<VaultRun>();
        for (VaultRun run : runs) {
            if (run.log().lastDay() < today) vault.delete(run.name());
            else kept.add(run);
        }
        return kept;
    }

    private void takeNext(Queue<VaultRun> runs, ToIntFunction<LogName> held, BiConsumer<LogName, List<Chunk>> taker) {
        while (!runs.isEmpty()) {
            VaultRun run = runs.remove();
            if (fetched.contains(run) || run.last() <= held.applyAsInt(run.log())) continue;
            isLooking = true;
            var _ = vault.get(run.name())
                    .whenCompleteAsync(
                            (content, _) -> {
                                isLooking = false;
                                if (content == null) return;
                                if (content.length > 0) {
                                    taker.accept(run.log(), chunksIn(content));
                                    fetched.add(run);
                                }
                                takeNext(runs, held, taker);
                            },
                            loop);
            return;
        }
        hasLooked = true;
        onChange.run();
    }

    private static List<Chunk> chunksIn(byte[] content) {
        return Reader.decode(content, in -> in.list(TwinWord.MOST_IN_ONE, Chunk::read));
    }
}
