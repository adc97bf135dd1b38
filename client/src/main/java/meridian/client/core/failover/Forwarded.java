package meridian.client.core.failover;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.write.Admission;
import meridian.client.core.write.Submission;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Operations;
import org.jspecify.annotations.Nullable;

/// The outcomes that a spare has passed on from its writer and that its index may still lack, so that it can use them
/// if it is cut off. They are kept as they came, and looked at only then.
final class Forwarded {
    /// The newest are kept.
    private static final int MAX_OPERATIONS = 200_000;

    private record Entry(Submission answered, long height) {}

    private record Found(Answer answer, @Nullable Kind kind) {}

    private record Told(Submission answered, int position, Kind kind, int start, int end) {
        boolean isOf(byte[] packed, OperationCursor cursor) {
            return Operations.areSame(answered.operations(), start, end, packed, cursor.start(), cursor.end());
        }
    }

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private final SequencedMap<UUID, Found> lookedUp = new LinkedHashMap<>();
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

    void add(UUID id, Answer answer, @Nullable Kind kind) {
        lookedUp.put(id, new Found(answer, kind));
        if (lookedUp.size() > MAX_OPERATIONS) lookedUp.pollFirstEntry();
    }

    void forgetBelow(long height) {
        while (!lookedUp.isEmpty() && lookedUp.firstEntry().getValue().answer.height() < height)
            lookedUp.pollFirstEntry();
        while (!entries.isEmpty() && entries.element().height < height) {
            operations -= entries.remove().answered.size();
            byId = null;
        }
    }

    /// Answers those of its operations whose ids are known here, by the rules of [Admission]. One is `pending` if the
    /// fields of its id are not known, or the certificate is not of the kind that its caller waits for.
    void recall(Submission submission) {
        Map<UUID, Told> all = byId();
        var cursor = new OperationCursor(0, submission.operations());
        for (int position = 0; cursor.next(); position++) {
            Told told = all.get(cursor.id());
            Found found = lookedUp.get(cursor.id());
            Answer answer = told != null ? told.answered.get(told.position) : found != null ? found.answer : null;
            if (answer == null) continue;
            boolean agrees = (told != null && told.isOf(submission.operations(), cursor))
                    || Admission.agreesWithAnother(cursor, answer.status() == Status.CANCELLED);
            if (agrees && submission.takes(answer.basis())) {
                submission.certify(
                        position,
                        answer.status(),
                        answer.reason(),
                        answer.height(),
                        answer.index(),
                        true,
                        answer.basis());
            } else {
                submission.answer(position, Status.PENDING, Reasons.NOT_THE_WRITER);
            }
        }
    }

    /// The outcome that a lookup or a write was given here, or null.
    @Nullable
    Lookup find(UUID id, long asOf) {
        Found found = lookedUp.get(id);
        if (found != null) return new Lookup(found.answer, found.kind, asOf);
        Told told = byId().get(id);
        if (told == null) return null;
        Answer first = told.answered.get(told.position);
        boolean isCancelled = first.status() == Status.CANCELLED;
        // A cancel that came too late was not told the kind of what holds the id.
        if (told.kind == Kind.CANCEL && !isCancelled) return null;
        var replay = new Answer(first.status(), first.reason(), first.height(), first.index(), true, first.basis());
        return new Lookup(replay, isCancelled ? Kind.CANCEL : told.kind, asOf);
    }

    private Map<UUID, Told> byId() {
        if (byId != null) return byId;
        var all = new HashMap<UUID, Told>();
        for (Entry entry : entries) {
            var cursor = new OperationCursor(0, entry.answered.operations());
            for (int position = 0; cursor.next(); position++) {
                Status status = entry.answered.status(position);
                if (!status.isCertified()) continue;
                var told = new Told(entry.answered, position, cursor.kind(), cursor.start(), cursor.end());
                // What may have been given another's outcome does not show the fields that hold the id.
                if (Admission.agreesWithAnother(cursor, status == Status.CANCELLED)) all.putIfAbsent(cursor.id(), told);
                else all.put(cursor.id(), told);
            }
        }
        byId = all;
        return all;
    }
}
