package meridian.testkit.load.drive;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import meridian.cli.Progress;
import meridian.client.Answer;
import meridian.testkit.load.traffic.Answers;
import meridian.testkit.load.traffic.Traffic;
import meridian.testkit.load.traffic.Transcript;
import meridian.testkit.load.traffic.Transcript.Revision;

/// After a run, sends the first and the last transfer of each stretch of early answers again, and waits for their
/// COMMIT certificates. That pins every stretch to its final place, and the checker's replay covers the outcomes within
/// it. Many banks are asked at once.
public final class Confirmation {
    private static final int PER_REQUEST = 1000;

    /// Within what one gateway queues, even if all are its own.
    private static final int REQUESTS_AT_ONCE = 32;

    /// For gateways that still work off an overload.
    private static final Duration PAUSE = Duration.ofMillis(500);

    private record Request(int bank, List<Answers> early, CompletableFuture<List<Answer>> coming) {}

    private final Traffic traffic;
    private final Map<Integer, Door> doors;
    private final Map<Integer, List<Answers>> gathering = new TreeMap<>();
    private final Queue<Request> underWay = new ArrayDeque<>();
    private final BitSet endsWithALast = new BitSet();
    private final BitSet givenUp = new BitSet();
    private final List<Revision> revisions = new ArrayList<>();
    private final Progress progress = new Progress();
    private final Duration patience;
    private long unconfirmed;

    private Confirmation(Traffic traffic, Map<Integer, Door> doors, Duration patience) {
        this.patience = patience;
        this.traffic = traffic;
        this.doors = doors;
    }

    /// The transcript with what the final answers changed. A bank is given up once it has given none for so long.
    public static Transcript of(Transcript run, Traffic traffic, Map<Integer, Door> doors, Duration patience) {
        var all = new Confirmation(traffic, doors, patience);
        run.answers().forEach(all::gather);
        all.gathering.forEach(all::ask);
        while (!all.underWay.isEmpty()) all.takeOldest();
        return new Transcript(
                run.answers(),
                all.revisions,
                all.unconfirmed,
                run.readings(),
                run.feeds(),
                run.retried(),
                run.failedReads());
    }

    private void gather(Answers stretch) {
        if (!stretch.basis().isEarly()) return;
        List<Answers> ends = gathering.computeIfAbsent(stretch.bank(), _ -> new ArrayList<>());
        // Where two stretches meet, one end is enough.
        if (!ends.isEmpty() && endsWithALast.get(stretch.bank()) && stretch.continues(ends.getLast()))
            ends.removeLast();
        endsWithALast.set(stretch.bank(), stretch.count() > 1);
        ends.add(stretch.at(0));
        if (stretch.count() > 1) ends.add(stretch.at(stretch.count() - 1));
        if (ends.size() < PER_REQUEST) return;
        gathering.remove(stretch.bank());
        ask(stretch.bank(), ends);
        progress.report(() -> "confirming the early answers at height " + stretch.height());
    }

    private void ask(int bank, List<Answers> early) {
        if (underWay.size() == REQUESTS_AT_ONCE) takeOldest();
        underWay.add(send(bank, early));
    }

    private Request send(int bank, List<Answers> early) {
        var request = new Request(bank, early, new CompletableFuture<>());
        List<Integer> sequences = early.stream().map(Answers::firstSequence).toList();
        if (givenUp.get(bank)) request.coming.complete(List.of());
        else requireNonNull(doors.get(bank)).confirm(traffic, sequences, request.coming::complete);
        return request;
    }

    private void takeOldest() {
        Request request = underWay.remove();
        List<Answers> open = openIn(request);
        long answeredNanos = System.nanoTime();
        while (!open.isEmpty()
                && !givenUp.get(request.bank)
                && System.nanoTime() - answeredNanos < patience.toNanos()) {
            LockSupport.parkNanos(PAUSE.toNanos());
            List<Answers> left = openIn(send(request.bank, open));
            if (left.size() < open.size()) answeredNanos = System.nanoTime();
            open = left;
        }
        if (!open.isEmpty()) givenUp.set(request.bank);
        unconfirmed += open.size();
    }

    /// Compares those that have their final answers, and gives the others.
    private List<Answers> openIn(Request request) {
        List<Answer> got = request.coming.join();
        var open = new ArrayList<Answers>();
        for (int i = 0; i < request.early.size(); i++) {
            if (i < got.size() && !got.get(i).status().isOpen()) compare(request.early.get(i), got.get(i));
            else open.add(request.early.get(i));
        }
        return open;
    }

    private void compare(Answers early, Answer answer) {
        int code = Reply.codeOf(answer.status(), answer.reason());
        var later = new Answers(
                early.bank(), early.firstSequence(), 1, code, answer.height(), answer.index(), answer.basis(), 0);
        var revision = new Revision(early, later);
        if (!revision.changesNothing()) revisions.add(revision);
    }
}
