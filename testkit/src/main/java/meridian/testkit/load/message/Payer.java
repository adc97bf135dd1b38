package meridian.testkit.load.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import meridian.testkit.load.message.Script.Range;
import meridian.testkit.load.message.Trace.Fact;
import org.jspecify.annotations.Nullable;

/// Sends one bank's single payments, or its files, each when it is due and however the earlier ones have fared. It
/// sends
/// the same bytes again until every status is final, within a [ResendBudget] and with pauses that double.
final class Payer implements BankSystem {
    static final int MOST_SENDS = 10;

    private static final long SECOND = 1_000_000_000;
    private static final long FIRST_PAUSE_NANOS = SECOND / 10;
    private static final long LONGEST_PAUSE_NANOS = 4 * SECOND;
    private static final int BYTES_PER_PAYMENT = 3072;

    /// The bank's other gateway would say the same.
    private static final Set<String> BUSY = Set.of("overloaded", "too_many_offers");

    private static final Set<String> UNDER_WAY = Set.of("timeout", "under_way");

    private static final class Call {
        final Range message;
        int sends;
        long againNanos;

        /// Where it is or was last sent, or must go next. Null leaves that to the route.
        @Nullable
        Link link;

        Call(Range message) {
            this.message = message;
        }
    }

    private final Scene scene;
    private final Trace trace;
    private final Range payments;
    private final Pacs008Writer writer;
    private final Route route;
    private final ResendBudget budget;
    private final Set<Call> open = new HashSet<>();
    private final Queue<Call> again = new PriorityQueue<>(Comparator.comparingLong(call -> call.againNanos));

    /// Past their limit, so they can only be rejected. They must not hold up those that can still be paid.
    private final Queue<Call> stale = new ArrayDeque<>();

    // Where the payments end that have been seen to be due, and those that have been sent.
    private int due;
    private int sent;

    private boolean isStopped;
    private volatile boolean isDone;

    Payer(Scene scene, int bank, Range payments, Route route, ResendBudget budget) {
        this.scene = scene;
        this.payments = payments;
        this.route = route;
        this.budget = budget;
        trace = scene.trace();
        writer = new Pacs008Writer(scene.script(), scene.spellings(), bank, scene.start());
        due = payments.first();
        sent = payments.first();
    }

    @Override
    public void tick() {
        if (isStopped) return;
        route.tend();
        long now = scene.nowNanos();
        int dueBefore = due;
        for (long at; due < payments.end() && (at = scene.script().dueNanos(due)) <= now; due++)
            trace.set(due, Fact.PAYER_LATE, now - at);
        resend(now);
        while (sent < due) {
            Link link = route.choose(now);
            if (!link.isFree()) break;
            Range message = scene.script().messageOf(sent);
            send(new Call(message), link);
            long waited = scene.nowNanos() - scene.script().dueNanos(sent);
            for (; sent < message.end(); sent++) {
                if (sent >= dueBefore) trace.set(sent, Fact.PAYER_LATE, waited);
                else trace.set(sent, Fact.HELD, waited - trace.get(sent, Fact.PAYER_LATE));
            }
        }
        isDone = sent == payments.end() && open.isEmpty() && again.isEmpty() && stale.isEmpty();
    }

    private void resend(long now) {
        budget.fill(now, sent == payments.end());
        while (!again.isEmpty() && again.element().againNanos <= now) {
            long ageNanos =
                    now - scene.script().dueNanos(again.element().message.first());
            if (ageNanos > Script.LIMIT_NANOS) stale.add(again.remove());
            else if (!resendFirstOf(again)) return;
        }
        while (!stale.isEmpty()) {
            if (!resendFirstOf(stale)) return;
        }
    }

    /// Says whether there was room for it.
    private boolean resendFirstOf(Queue<Call> calls) {
        Call call = calls.element();
        Link link = call.link != null && call.link.isFree() ? call.link : route.current();
        if (!budget.hasRoom() || !link.isFree()) return false;
        calls.remove();
        if (hasEnded(call)) return true;
        budget.spend(call.message.count());
        send(call, link);
        return true;
    }

    private void send(Call call, Link link) {
        Range message = call.message;
        int attempt = ++call.sends;
        call.link = link;
        open.add(call);
        for (int payment = message.first(); payment < message.end(); payment++) trace.set(payment, Fact.SENDS, attempt);
        ByteBuf xml = ByteBufAllocator.DEFAULT.directBuffer(BYTES_PER_PAYMENT * message.count());
        writer.write(message, xml);
        route.sent(link, scene.nowNanos());
        link.post(xml, response -> {
            if (!isStopped) answered(call, attempt, link, response);
        });
    }

    private void answered(Call call, int attempt, Link link, @Nullable FullHttpResponse response) {
        long now = scene.nowNanos();
        boolean isLatest = attempt == call.sends && open.remove(call);
        int code = response == null ? 0 : response.status().code();
        if (code != 200) scene.troubles().add(code == 0 ? "no_answer" : "http_" + code, call.message.count());
        if (response == null || code >= 500 || code == 401 || code == 403) {
            route.failed(link);
            boolean hasOther = !route.current().equals(link);
            if (isLatest && hasOther && attempt == 1) queue(call, null, now);
            else if (isLatest) retry(call, null, hasOther ? 0 : Link.retryAfterNanos(response));
            return;
        }
        if (route.served(link, now)) leaveSilentGateway(now);
        if (code == 429) {
            if (isLatest) retry(call, null, Link.retryAfterNanos(response));
            return;
        }
        String body = response.content().toString(ISO_8859_1);
        List<Status> statuses = Status.allIn(body);
        if (statuses.size() != call.message.count()) {
            scene.wrong(call.message.first(), () -> "got " + code + " with " + statuses.size() + " statuses: " + body);
            return;
        }
        String pending = null;
        for (int i = 0; i < statuses.size(); i++) {
            Status status = statuses.get(i);
            if (status.word().equals("PDNG")) {
                pending = status.reason();
                scene.troubles().add(pending, 1);
            } else {
                note(call.message.first() + i, status, now);
            }
        }
        if (hasEnded(call)) open.remove(call);
        else if (isLatest && pending != null) retryPending(call, link, pending);
    }

    private void retryPending(Call call, Link link, String reason) {
        if (BUSY.contains(reason)) retry(call, null, SECOND);
        else retry(call, UNDER_WAY.contains(reason) ? null : route.after(link), 0);
    }

    private void leaveSilentGateway(long now) {
        for (Call call : List.copyOf(open)) {
            if (route.current().equals(call.link)) continue;
            open.remove(call);
            queue(call, null, now);
        }
    }

    private void retry(Call call, @Nullable Link at, long leastPauseNanos) {
        long pause = Math.min(FIRST_PAUSE_NANOS << (call.sends - 1), LONGEST_PAUSE_NANOS);
        queue(call, at, scene.nowNanos() + Math.max(pause, leastPauseNanos));
    }

    /// One that is given up has no status, and so counts as unfinished.
    private void queue(Call call, @Nullable Link at, long whenNanos) {
        if (call.sends == MOST_SENDS) return;
        call.link = at;
        call.againNanos = whenNanos;
        again.add(call);
    }

    private boolean hasEnded(Call call) {
        for (int payment = call.message.first(); payment < call.message.end(); payment++) {
            if (!trace.has(payment, Fact.STATUS)) return false;
        }
        return true;
    }

    private void note(int payment, Status status, long now) {
        if (scene.script().paymentIn(status.xml()) != payment) {
            scene.wrong(payment, () -> "got the status of another: " + status.xml());
            return;
        }
        Ending ending = Ending.of(
                status.word(), status.code(), status.reason(), scene.script().rejectionOf(payment));
        long place = status.place();
        if (trace.has(payment, Fact.STATUS)) {
            // A gateway that did not hear the verdict may give another reason for the same cancel.
            boolean isSame = Ending.numbered(trace.get(payment, Fact.STATUS)).outcome() == ending.outcome()
                    && trace.get(payment, Fact.STATUS_PLACE) == place;
            if (!isSame) scene.wrong(payment, () -> "got a second final status that differs: " + status.xml());
            return;
        }
        if (ending.equals(Ending.UNEXPLAINED) || place == 0)
            scene.wrong(payment, () -> "got a status that nothing explains: " + status.xml());
        if (ending.kind() == Ending.Kind.TIMED_OUT) scene.troubles().add(status.reason(), 1);
        UUID id = status.id();
        trace.set(payment, Fact.STATUS_AT, now);
        trace.set(payment, Fact.STATUS, ending.number());
        trace.set(payment, Fact.STATUS_PLACE, place);
        trace.set(payment, Fact.STATUS_ID_HIGH, id.getMostSignificantBits());
        trace.set(payment, Fact.STATUS_ID_LOW, id.getLeastSignificantBits());
    }

    @Override
    public boolean isDone() {
        return isDone;
    }

    @Override
    public void stop() {
        isStopped = true;
        long now = scene.nowNanos();
        for (int payment = sent; payment < due; payment++) {
            long seenNanos = scene.script().dueNanos(payment) + trace.get(payment, Fact.PAYER_LATE);
            trace.set(payment, Fact.HELD, now - seenNanos);
        }
    }
}
