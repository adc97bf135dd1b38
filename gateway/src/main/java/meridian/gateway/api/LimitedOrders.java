package meridian.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.limit.Debit;
import meridian.gateway.limit.Spender;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.OperationsBuilder;
import meridian.server.http.Audit;
import org.jspecify.annotations.Nullable;

/// Submits those of a limited token's operations that keep within its limits, and refuses the others.
final class LimitedOrders {
    private final Call call;
    private final Spender spender;
    private final Gateway gateway;
    private final List<Operation> operations;

    LimitedOrders(Call call, Spender spender, OperationsBuilder valid) {
        this.call = call;
        this.spender = spender;
        gateway = call.gateway().untilRestart();
        operations = Operations.unpack(gateway.bank(), valid.bytes());
    }

    /// What it takes out of the bank's accounts, or ties up in them. That is nothing where it only acts on one, and
    /// null where it names none.
    private static @Nullable Debit debitOf(Operation operation) {
        return switch (operation) {
            case Operation.Transfer each -> new Debit(each.id(), each.from(), each.amount(), each.linked());
            case Operation.Hold each -> new Debit(each.id(), each.from(), each.amount());
            case Operation.HoldDecision each -> actOn(each, each.to());
            case Operation.AccountChange each -> actOn(each, each.account());
            case Operation.Funding each
            when each.kind() == Kind.REDEEM -> new Debit(each.id(), each.account(), each.amount());
            case Operation.Funding each -> each.kind() == Kind.ISSUE ? actOn(each, each.account()) : null;
            case Operation.Cancel _, Operation.CloseDay _ -> null;
        };
    }

    private static Debit actOn(Operation operation, AccountId account) {
        return new Debit(operation.id(), account, 0);
    }

    CompletableFuture<Answers> submit(@Nullable Turn turn, Await await, Duration timeout) {
        var debits = new ArrayList<Debit>(operations.size());
        var positions = new int[operations.size()];
        for (int at = 0; at < operations.size(); at++) {
            Debit debit = debitOf(operations.get(at));
            if (debit == null) continue;
            positions[debits.size()] = at;
            debits.add(debit);
        }
        return spender.admit(debits, true, timeout)
                .thenComposeAsync(
                        refusals -> {
                            var byPosition = new HashMap<Integer, Obstacle>();
                            refusals.forEach((at, why) -> byPosition.put(positions[at], why));
                            return submitBut(byPosition, turn, await);
                        },
                        call.request().thread());
    }

    private CompletableFuture<Answers> submitBut(Map<Integer, Obstacle> refusals, @Nullable Turn turn, Await await) {
        // What could not be counted comes again. Nothing may overtake it, and without it the call cannot take its turn.
        if (refusals.containsValue(Obstacle.UNDER_WAY))
            return completedFuture(new Listed(Collections.nCopies(operations.size(), refusal(Obstacle.UNDER_WAY))));
        var admitted = new ArrayList<Operation>(operations.size());
        for (int at = 0; at < operations.size(); at++) {
            if (!refusals.containsKey(at)) admitted.add(operations.get(at));
        }
        refusals.values().stream()
                .filter(Obstacle::isLimit)
                .findFirst()
                .ifPresent(why -> Audit.logDenial(call.caller().name(), refusals.size() + " operations", why.label()));
        return gateway.submit(Operations.pack(gateway.bank(), admitted), turn, await, call.writeTimeout())
                .thenApplyAsync(
                        answers -> {
                            giveBack(admitted, answers);
                            return refusals.isEmpty() ? answers : merged(answers, refusals);
                        },
                        call.request().thread());
    }

    private void giveBack(List<Operation> sent, Answers answers) {
        for (int at = 0; at < sent.size(); at++) {
            if (answers.status(at) != Status.DECLINED && answers.status(at) != Status.CANCELLED) continue;
            Debit debit = debitOf(sent.get(at));
            if (debit == null) spender.giveBack(sent.get(at).id(), gateway.lineage());
            else if (debit.amount() > 0) spender.giveBack(debit, gateway.lineage());
        }
    }

    private Answers merged(Answers submitted, Map<Integer, Obstacle> refusals) {
        var all = new Answer[operations.size()];
        for (int at = 0, next = 0; at < all.length; at++) {
            Obstacle why = refusals.get(at);
            all[at] = why == null ? submitted.get(next++) : refusal(why);
        }
        return new Listed(Arrays.asList(all));
    }

    private Answer refusal(Obstacle why) {
        if (why.isLimit()) return Answer.uncertified(Status.REFUSED, why.label());
        var status = gateway.status();
        return Answer.uncertified(Status.UNKNOWN, status.canPay() ? Reasons.TIMEOUT : status.problem());
    }

    private record Listed(List<Answer> all) implements Answers {
        @Override
        public int size() {
            return all.size();
        }

        @Override
        public Answer get(int position) {
            return all.get(position);
        }

        @Override
        public Status status(int position) {
            return get(position).status();
        }

        @Override
        public String reason(int position) {
            return get(position).reason();
        }

        @Override
        public long height(int position) {
            return get(position).height();
        }

        @Override
        public int index(int position) {
            return get(position).index();
        }

        @Override
        public boolean replayed(int position) {
            return get(position).replayed();
        }

        @Override
        public Basis basis(int position) {
            return get(position).basis();
        }

        @Override
        public boolean unused(int position) {
            return get(position).unused();
        }
    }
}
