package meridian.testkit.load.drive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.Reasons;
import meridian.testkit.load.traffic.Traffic;
import org.jspecify.annotations.Nullable;

/// A bank's gateways, through their HTTP API. It stays with one until that fails, and then sends what is unanswered to
/// the next too. The first outcome counts.
///
/// A silent gateway may be frozen, or the ledger may be slow, and sending everything twice would then slow it further.
/// So one call scouts at the next gateway, and the rest follow only if that is served first.
final class HttpDoor implements Door {
    /// Twice the usual wait across sites.
    private static final long SILENCE_NANOS = 100_000_000;

    /// How many calls one wait is divided among. Then 64 connections last through a wait of twenty times the usual.
    private static final int CALLS_IN_A_WAIT = 16;

    private static final class Call {
        final long sentNanos = System.nanoTime();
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
    private final Await await;

    // Guarded by this.
    private final SequencedSet<Call> open = new LinkedHashSet<>();
    private int current;
    private long servedNanos;
    private boolean hasMoved;
    private @Nullable Call scout;

    HttpDoor(List<HttpGateway> gateways, Await await) {
        this.await = await;
        this.gateways = gateways;
    }

    @Override
    public boolean isFree() {
        return current().isFree();
    }

    /// Calls that left as early as they could would take every connection in the first part of a wait. All transfers
    /// that are due in the rest of it would then wait twice.
    @Override
    public synchronized boolean isGathering() {
        if (open.isEmpty()) return false;
        long now = System.nanoTime();
        return now - open.getLast().sentNanos < (now - open.getFirst().sentNanos) / CALLS_IN_A_WAIT;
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
    public void confirm(Traffic traffic, List<Integer> sequences, Consumer<List<Answer>> listener) {
        var transfers = sequences.stream().map(sequence -> new HttpGateway.Transfers(traffic, sequence, 1));
        HttpGateway asked = current();
        asked.pay(transfers.toList(), Await.COMMIT, answers -> {
            if (answers.stream().noneMatch(HttpDoor::showsService)) leave(asked);
            listener.accept(answers);
        });
    }

    private synchronized void leave(HttpGateway failed) {
        if (current().equals(failed)) moveTo((current + 1) % gateways.size());
    }

    @Override
    public CompletableFuture<Feed> feed(long fromHeight) {
        return current().feed(fromHeight);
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
            if (hasMoved) {
                hasMoved = false;
                position = current;
                moving = open.stream()
                        .filter(call -> !call.underWay.get(current))
                        .toList();
            } else if (scout == null && !open.isEmpty() && System.nanoTime() - servedNanos >= SILENCE_NANOS) {
                int next = (current + 1) % gateways.size();
                position = next;
                scout = open.stream()
                        .filter(call -> !call.underWay.get(next))
                        .findFirst()
                        .orElse(null);
                if (scout == null) return;
                moving = List.of(scout);
            } else {
                return;
            }
            for (Call call : moving) begin(call, position);
        }
        postTogether(position, moving);
    }

    private synchronized HttpGateway current() {
        return gateways.get(current);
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
            if (count + call.transfers.count() > HttpGateway.MAX_PER_REQUEST && count > 0) {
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
        gateways.get(position).pay(calls.stream().map(call -> call.transfers).toList(), await, answers -> {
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
            boolean isRefused = !answers.isEmpty()
                    && answers.stream().allMatch(a -> a.status().isTurnedAway());
            if (isRefused) call.unrefused--;
            if (position == current && isServed) {
                servedNanos = System.nanoTime();
                scout = null;
            } else if (call.equals(scout) && position != current) {
                if (isServed) moveTo(position);
                else restScout();
            } else if (position == current && gateways.size() > 1 && open.contains(call)) {
                moveTo((current + 1) % gateways.size());
            }
            boolean mayBeServedElsewhere = !call.underWay.isEmpty() || !call.tried.get(current);
            if (!open.contains(call) || (!isServed && mayBeServedElsewhere)) return;
            open.remove(call);
            if (call.unrefused > (isRefused ? 0 : 1))
                answers = answers.stream().map(Answer::besideOpenAttempt).toList();
        }
        for (Answer answer : answers)
            call.reply.add(answer.status(), answer.reason(), answer.height(), answer.index(), answer.basis());
        call.reply.close();
    }

    private void moveTo(int position) {
        current = position;
        hasMoved = true;
        restScout();
    }

    private void restScout() {
        scout = null;
        servedNanos = System.nanoTime();
    }

    /// The other gateway shares an overload, and may not share any other trouble.
    private static boolean showsService(Answer answer) {
        return !answer.status().isOpen() || answer.reason().equals(Reasons.OVERLOADED);
    }
}
