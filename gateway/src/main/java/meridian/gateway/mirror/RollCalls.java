package meridian.gateway.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import meridian.gateway.mirror.TwinWord.Head;
import meridian.gateway.mirror.TwinWord.Heads;
import meridian.gateway.mirror.TwinWord.Present;
import meridian.gateway.mirror.TwinWord.RollCall;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// Finds out during one life of a [Mirror] whether it has all that the bank's other gateways have.
///
/// Gateways have no names, and come back on other hosts and disks. So they are counted: a bank has as many twins as
/// have answered one roll call, until the row on [Shelf#TWINS] that says so runs out. Any gateway fills the place of
/// one that has gone.
final class RollCalls {
    /// @param answers by the twin's life, its first to this call or a later one
    private record Wait(long number, Map<Long, Heads> answers, CompletableFuture<Boolean> done) {}

    private final StoredLogs logs;
    private final Twins twins;
    private final List<Wait> waits = new ArrayList<>();

    /// The greatest row of each log, as it was when it was read.
    private final Map<Head, Integer> noted = new HashMap<>();

    /// The lives that have answered the last call, and so are not two of one gateway.
    private final Set<Long> present = new HashSet<>();

    private long number;

    RollCalls(StoredLogs logs, Twins twins) {
        this.logs = logs;
        this.twins = twins;
    }

    /// Completes it with whether every twin has given all that it has now.
    void await(CompletableFuture<Boolean> done) {
        call();
        waits.add(new Wait(number, new HashMap<>(), done));
    }

    void heard(Present answer) {
        long life = answer.heads().life();
        if (answer.number() == number) present.add(life);
        for (Wait wait : waits) {
            if (answer.number() >= wait.number) wait.answers.putIfAbsent(life, answer.heads());
        }
    }

    /// Calls again for what was lost, or to count twins that are new.
    void tick() {
        if (!waits.isEmpty() || twins.count() > Math.max(1, present.size())) call();
    }

    /// The row that has to be added so that the present twins are remembered through this day, if any.
    List<byte[]> rowsThrough(int lastDay) {
        int count = Math.min(twins.count(), Math.max(1, present.size()));
        return count > 0 && count > notedThrough(lastDay)
                ? List.of(new Writer(4).u32(count).finish())
                : List.of();
    }

    /// @param mayMeetATwin false once it has long called in vain
    void review(boolean mayMeetATwin) {
        if (waits.isEmpty()) return;
        int expected = Math.max(notedThrough(0), Math.min(1, twins.count()));
        for (Wait wait : List.copyOf(waits)) {
            if (wait.answers.values().stream().filter(twins::hasGiven).count() >= expected) wait.done.complete(true);
            else if (twins.count() < expected && !mayMeetATwin) wait.done.complete(false);
        }
        waits.removeIf(wait -> wait.done.isDone());
    }

    private void call() {
        present.clear();
        twins.call(new RollCall(++number));
    }

    private int notedThrough(int day) {
        List<Head> heads = logs.heads().stream()
                .filter(head -> head.log().shelf() == Shelf.TWINS)
                .toList();
        noted.keySet().retainAll(heads);
        return heads.stream()
                .filter(head -> head.log().lastDay() >= day)
                .mapToInt(head -> noted.computeIfAbsent(head, this::greatestIn))
                .max()
                .orElse(0);
    }

    private int greatestIn(Head head) {
        return logs.read(head.log(), 1, Mirror.MAX_ROW_BYTES).stream()
                .flatMap(chunk -> chunk.rows().stream())
                .mapToInt(row -> new Reader(row).u32())
                .max()
                .orElse(0);
    }
}
