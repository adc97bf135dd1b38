package meridian.client.core;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import meridian.protocol.operation.OperationCursor;
import org.jspecify.annotations.Nullable;

/// The outcomes that a spare has passed on from its writer and that its index may still lack, so that it can give them
/// again if it is cut off. They are kept as they came, and looked at only then.
final class Forwarded {
    /// The newest are kept.
    private static final int MAX_OPERATIONS = 200_000;

    private record Entry(Submission answered, long height) {}

    private record Told(Submission answered, int position, int start, int end) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private int operations;
    private @Nullable Map<UUID, Told> byId;

    /// @param height the highest of its outcomes
    void add(Submission answered, long height) {
        entries.add(new Entry(answered, height));
        operations += answered.size();
        while (operations > MAX_OPERATIONS)
            operations -= entries.remove().answered.size();
        byId = null;
    }

    void forgetBelow(long height) {
        while (!entries.isEmpty() && entries.element().height < height) {
            operations -= entries.remove().answered.size();
            byId = null;
        }
    }

    /// Gives their outcomes to those of its operations that were forwarded with the same fields.
    void recall(Submission submission) {
        Map<UUID, Told> all = byId();
        var cursor = new OperationCursor(0, submission.operations());
        for (int position = 0; cursor.next(); position++) {
            Told told = all.get(cursor.id());
            if (told == null) continue;
            var answer = told.answered.get(told.position);
            boolean isSame = Arrays.equals(
                    told.answered.operations(),
                    told.start,
                    told.end,
                    submission.operations(),
                    cursor.start(),
                    cursor.end());
            if (isSame && submission.takes(answer.basis()))
                submission.certify(
                        position,
                        answer.status(),
                        answer.reason(),
                        answer.height(),
                        answer.index(),
                        true,
                        answer.basis());
        }
    }

    private Map<UUID, Told> byId() {
        if (byId != null) return byId;
        var all = new HashMap<UUID, Told>();
        for (Entry entry : entries) {
            var cursor = new OperationCursor(0, entry.answered.operations());
            for (int position = 0; cursor.next(); position++) {
                if (entry.answered.status(position).isCertified())
                    all.put(cursor.id(), new Told(entry.answered, position, cursor.start(), cursor.end()));
            }
        }
        byId = all;
        return all;
    }
}
