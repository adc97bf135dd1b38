package meridian.testkit.load.drive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.testkit.load.traffic.Traffic;

/// A bank's gateways, through their HTTP API. It stays with one, and turns to the next when that one fails or has
/// served nothing for a moment. What is unanswered is then sent there too, and the first outcome counts.
final class HttpDoor implements Door {
    /// Twice the usual wait across sites.
    private static final long SILENCE_NANOS = 100_000_000;

    private static final int MAX_PER_REQUEST = 10_000;

    private static final class Call {
        final HttpGateway.Transfers transfers;
        final Reply reply;
        final BitSet tried = new BitSet();
        final BitSet underWay = new BitSet();
        int unrefused;

        Call(HttpGateway.Transfers transfers, Reply reply) {
            this.transfers = transfers;
            this.reply = reply;
        }
    }

    private final List<HttpGateway> gateways;

    // Guarded by this.
    private final Set<Call> open = new LinkedHashSet<>();
    private int current;
    private long servedNanos;
    private boolean hasMoved;

    HttpDoor(List<HttpGateway> gateways) {
        this.gateways = gateways;
    }

    @Override
    public boolean isFree() {
        return current().isFree();
    }

    @Override
    public void send(Traffic traffic, int firstSequence, int count, Reply reply) {
        var call = new Call(new HttpGateway.Transfers(traffic, firstSequence, count), reply);
        int position;
        synchronized (this) {
            if (open.isEmpty()) servedNanos = System.nanoTime();
            open.add(call);
            position = current;
            begin(call, position);
        }
        post(position, List.of(call));
    }

    @Override
    public void read(long account, long minHeight, BalanceListener listener) {
        current().read(account, minHeight, listener);
    }

    @Override
    public void tend() {
        if (gateways.size() == 1) return;
        gateways.forEach(HttpGateway::keepWarm);
        List<Call> moving;
        int position;
        synchronized (this) {
            long now = System.nanoTime();
            int next = (current + 1) % gateways.size();
            // The gateway that takes over is silent until its opening is certified, and is not left for one that was.
            boolean isSilent = now - servedNanos >= SILENCE_NANOS && !open.isEmpty() && !awaitsAnswerFrom(next);
            if (isSilent) current = next;
            else if (!hasMoved) return;
            hasMoved = false;
            servedNanos = now;
            position = current;
            moving = untriedAt(position);
        }
        postTogether(position, moving);
    }

    private synchronized HttpGateway current() {
        return gateways.get(current);
    }

    private boolean awaitsAnswerFrom(int position) {
        return open.stream().anyMatch(call -> call.underWay.get(position));
    }

    private List<Call> untriedAt(int position) {
        var calls = open.stream().filter(call -> !call.tried.get(position)).toList();
        calls.forEach(call -> begin(call, position));
        return calls;
    }

    private static void begin(Call call, int position) {
        call.tried.set(position);
        call.underWay.set(position);
        call.unrefused++;
    }

    /// Each request may need a new connection, so few are made.
    private void postTogether(int position, List<Call> calls) {
        var request = new ArrayList<Call>();
        int count = 0;
        for (Call call : calls) {
            if (count + call.transfers.count() > MAX_PER_REQUEST && count > 0) {
                post(position, List.copyOf(request));
                request.clear();
                count = 0;
            }
            request.add(call);
            count += call.transfers.count();
        }
        if (count > 0) post(position, request);
    }

    private void post(int position, List<Call> calls) {
        gateways.get(position).pay(calls.stream().map(call -> call.transfers).toList(), answers -> {
            int start = 0;
            for (Call call : calls) {
                int end = start + call.transfers.count();
                answered(position, call, end <= answers.size() ? answers.subList(start, end) : List.of());
                start = end;
            }
        });
    }

    private void answered(int position, Call call, List<Answer> answers) {
        boolean isServed = answers.stream().anyMatch(HttpDoor::showsService);
        synchronized (this) {
            call.underWay.clear(position);
            boolean isRefused = !answers.isEmpty() && answers.stream().allMatch(a -> a.status() == Status.REFUSED);
            if (isRefused) call.unrefused--;
            if (!open.contains(call)) return;
            if (isServed) {
                hasMoved |= position != current;
                current = position;
                servedNanos = System.nanoTime();
            } else if (gateways.size() > 1) {
                if (position == current) current = (current + 1) % gateways.size();
                hasMoved |= !call.tried.get(current);
                if (!call.underWay.isEmpty() || !call.tried.get(current)) return;
            }
            open.remove(call);
            if (call.unrefused > (isRefused ? 0 : 1))
                answers = answers.stream().map(Answer::besideOpenAttempt).toList();
        }
        for (Answer answer : answers) call.reply.add(answer.status(), answer.reason(), answer.height(), answer.index());
        call.reply.close();
    }

    /// The other gateway shares an overload, and may not share any other trouble.
    private static boolean showsService(Answer answer) {
        return !answer.status().isOpen() || answer.reason().equals(Reasons.OVERLOADED);
    }
}
