package meridian.client.core.failover;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.Answer;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.trust.EarlyCertificates;
import meridian.client.core.trust.Floor;
import meridian.client.core.write.Callers;
import meridian.client.core.write.Submission;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The calls that a spare has handed to its bank's writer, or is about to. A submission goes once on each [Line], so a
/// refusal that comes back speaks for every copy: those on earlier lines are known to the writer, or void.
final class Forwards {
    private static final int MAX_LOOKUPS = 65_536;

    /// A writer takes a shorter list within any spare's patience.
    private static final int LONG_LIST = 5_000;

    private record Wanted(long deadlineNanos, CompletableFuture<@Nullable Errand> future) {}

    /// @param isRepeat an earlier life or writer has had it, which this writer may know nothing of
    private record Sent(Submission submission, boolean isRepeat) {}

    private final Loop loop;
    private final Floor floor;
    private final Callers callers;
    private final EarlyCertificates early;
    private final Runnable askedToTakeOver;
    private final SequencedSet<Submission> unsent = new LinkedHashSet<>();
    private final Map<Long, Sent> sent = new HashMap<>();
    private final Set<Submission> onTheLine = new HashSet<>();
    private final Map<Long, Wanted> lookups = new LinkedHashMap<>();
    private final Forwarded forwarded = new Forwarded();
    private @Nullable Line line;
    private long nextNumber;
    private int operationsInLongLists;

    Forwards(Loop loop, Floor floor, Callers callers, EarlyCertificates early, Runnable askedToTakeOver) {
        this.askedToTakeOver = askedToTakeOver;
        this.early = early;
        this.loop = loop;
        this.floor = floor;
        this.callers = callers;
    }

    /// Forgets the calls on the last line. Their callers still wait, and must be given to [#submit] again.
    void use(@Nullable Line next) {
        line = next;
        unsent.clear();
        sent.clear();
        onTheLine.clear();
        operationsInLongLists = 0;
        var dropped = List.copyOf(lookups.values());
        lookups.clear();
        dropped.forEach(wanted -> wanted.future.complete(null));
    }

    boolean hasLookups() {
        return !lookups.isEmpty();
    }

    /// Of the calls that the writer has yet to answer.
    int operationsInLongLists() {
        return operationsInLongLists;
    }

    void submit(Submission submission) {
        if (submission.hasOpenAnswer()) callers.leavePending(submission, Reasons.NOT_THE_WRITER);
        if (line == null || onTheLine.contains(submission)) return;
        unsent.add(submission);
        sendMore();
    }

    /// Completes with null if it must be tried again.
    CompletableFuture<@Nullable Lookup> lookUp(UUID id, long minHeight, long deadlineNanos) {
        return ask(deadlineNanos, number -> new Errand.Find(number, leftUntil(deadlineNanos), id, minHeight))
                .thenApply(reply -> reply instanceof Errand.Found found ? remembered(id, found.lookup()) : null);
    }

    /// Likewise.
    CompletableFuture<@Nullable BitSet> usedAmong(List<UUID> ids, long minHeight, long deadlineNanos) {
        return ask(deadlineNanos, number -> new Errand.FindUsed(number, leftUntil(deadlineNanos), ids, minHeight))
                .thenApply(reply -> reply instanceof Errand.Used used ? used.positions() : null);
    }

    private CompletableFuture<@Nullable Errand> ask(long deadlineNanos, LongFunction<Errand> question) {
        var wanted = new Wanted(deadlineNanos, new CompletableFuture<>());
        if (lookups.size() >= MAX_LOOKUPS || (line != null && !line.hasRoom())) {
            wanted.future.complete(null);
            return wanted.future;
        }
        long number = nextNumber++;
        lookups.put(number, wanted);
        if (line != null) line.send(Errand.encode(question.apply(number)));
        return wanted.future;
    }

    void receive(Line.Frame frame) {
        Line current = line;
        if (current == null) return;
        for (byte[] message : current.receive(frame)) {
            switch (Errand.decodeIfSound(message)) {
                case null -> {}
                case Errand.Submitted submitted -> answer(submitted);
                case Errand.Found found -> {
                    if (found.lookup() != null) floor.returned(found.lookup().asOf());
                    replied(found);
                }
                case Errand.Used used -> replied(used);
                case Errand.AskShown question when question.equals(Errand.TAKE_OVER) -> askedToTakeOver.run();
                case Errand.AskShown question -> current.send(Errand.encode(question.answer()));
                case Errand.Late late -> early.adopt(late.certificate());
                case Errand.Submit _, Errand.SubmitUnless _, Errand.Find _, Errand.FindUsed _, Errand.WereShown _ -> {}
            }
        }
        sendMore();
    }

    /// See [Forwarded#recall].
    void recall(Submission submission) {
        forwarded.recall(submission);
    }

    /// See [Forwarded#find].
    @Nullable
    Lookup recall(UUID id) {
        Lookup told = forwarded.find(id, floor.certifiedHeight());
        if (told != null) floor.give(told.asOf());
        return told;
    }

    void forgetOutcomes() {
        forwarded.forgetBelow(Long.MAX_VALUE);
    }

    void tick(long indexedHeight) {
        sendMore();
        forwarded.forgetBelow(indexedHeight);
        unsent.removeIf(Submission::isAnswered);
        long now = loop.nanoTime();
        var late = lookups.values().stream()
                .filter(wanted -> wanted.deadlineNanos - now <= 0)
                .toList();
        if (late.isEmpty()) return;
        lookups.values().removeIf(wanted -> wanted.deadlineNanos - now <= 0);
        late.forEach(wanted -> wanted.future.complete(null));
    }

    private void sendMore() {
        while (line != null && line.hasRoom() && !unsent.isEmpty()) {
            Submission next = unsent.removeFirst();
            if (next.isAnswered()) continue;
            long number = nextNumber++;
            sent.put(number, new Sent(next, next.mayBeSigned()));
            onTheLine.add(next);
            if (next.size() > LONG_LIST) operationsInLongLists += next.size();
            next.forwarded();
            var operations = new Bytes(next.operations());
            long leftNanos = leftUntil(next.deadlineNanos());
            var turn = callers.finished().turnOf(next);
            var submit = new Errand.Submit(number, leftNanos, turn, next.await(), next.answered(), operations);
            line.send(Errand.encode(next.rivals().isEmpty() ? submit : new Errand.SubmitUnless(submit, next.rivals())));
        }
    }

    private void replied(Errand reply) {
        Wanted wanted = lookups.remove(reply.number());
        if (wanted != null) wanted.future.complete(reply);
    }

    private @Nullable Lookup remembered(UUID id, @Nullable Lookup lookup) {
        if (lookup == null) return null;
        Answer answer = lookup.answer();
        if (answer != null && answer.status().isCertified()) forwarded.add(id, answer, lookup.kind());
        return lookup;
    }

    private void answer(Errand.Submitted submitted) {
        Sent call = sent.remove(submitted.number());
        if (call == null) return;
        Submission submission = call.submission;
        onTheLine.remove(submission);
        if (submission.size() > LONG_LIST) operationsInLongLists -= submission.size();
        if (submitted.runs().stream().mapToLong(Errand.Run::length).sum() != submission.size()) return;
        submission.lookedAt();
        int position = 0;
        long highest = 0;
        for (Errand.Run run : submitted.runs()) {
            Answer first = run.first();
            if (call.isRepeat && first.status() == Status.UNKNOWN) first = first.besideOpenAttempt();
            highest = Math.max(highest, first.height());
            floor.returned(first.height());
            for (int i = 0; i < run.length(); i++) tell(submission, position++, first, i);
        }
        if (highest > 0) forwarded.add(submission, highest);
        callers.update(submission);
    }

    private static void tell(Submission submission, int position, Answer first, int offset) {
        if (first.status().isCertified()) {
            int index = first.index() + offset;
            submission.certify(
                    position, first.status(), first.reason(), first.height(), index, first.replayed(), first.basis());
        } else {
            submission.answer(position, first);
        }
    }

    private long leftUntil(long deadlineNanos) {
        return Math.max(0, deadlineNanos - loop.nanoTime());
    }
}
