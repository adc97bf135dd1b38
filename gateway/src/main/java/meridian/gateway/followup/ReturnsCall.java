package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.client.core.Gateway;
import meridian.gateway.courier.Courier;
import meridian.gateway.followup.ReturnMachine.Event;
import meridian.gateway.iso.FinalAnswers;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Recollection;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Translator;
import meridian.gateway.limit.Debit;
import meridian.gateway.limit.Spender;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.record.PaymentLog;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Runs the [ReturnMachine]s of one request on the bank's hub. The returns of one payment are decided in their order.
/// It answers by the timeout, and goes on with what is open for a while.
final class ReturnsCall {
    private static final Duration PAUSE = Duration.ofMillis(50);

    /// For how long a return goes on after its caller has been answered.
    private static final Duration AFTERWARDS = Duration.ofSeconds(20);

    /// What all of a bank's calls use.
    record Means(
            Gateway gateway,
            Loop hub,
            Research research,
            FactFinder finder,
            BankPayer payer,
            Courier courier,
            SaltKeys keys,
            FinalAnswers finals,
            PaymentLog log) {}

    private final class Part {
        final ReturnMachine machine;
        final byte[] cutting;
        final FactSheet sheet = new FactSheet();
        ReturnMachine.State state = new ReturnMachine.Queued();

        /// By its token's limits.
        boolean isAdmitted;

        /// The next return of the same payment, until it has begun.
        @Nullable
        Part next;

        Part(Return sent, byte[] cutting, boolean isRepeat) {
            this.cutting = cutting;
            machine = new ReturnMachine(
                    gateway.roster().nameOfBank(gateway.bank()),
                    sent,
                    Translator.amountOf(sent.transaction(), gateway.genesis()),
                    isRepeat);
        }
    }

    private final Means means;
    private final Gateway gateway;
    private final Translator translator;
    private final BankPayer.Caller caller;
    private final Recollection finals;
    private final long endNanos;
    private final List<Part> parts = new ArrayList<>();
    private final List<Part> firsts = new ArrayList<>();
    private final CompletableFuture<List<Settlement>> answer = new CompletableFuture<>();
    private Runnable release = () -> {};
    private int open;

    /// @throws Invalid if a return names no payment
    ReturnsCall(
            Means means, Translator translator, List<Return> returns, List<byte[]> cuttings, BankPayer.Caller caller) {
        this.means = means;
        this.translator = translator;
        this.caller = caller;
        gateway = means.gateway;
        finals = means.finals.at(gateway, means.keys, caller.await());
        endNanos = means.hub.nanoTime() + caller.timeout().plus(AFTERWARDS).toNanos();
        var ids = new HashSet<UUID>();
        var last = new HashMap<List<UUID>, Part>();
        for (int i = 0; i < returns.size(); i++) {
            var part = new Part(
                    returns.get(i), cuttings.get(i), !ids.add(returns.get(i).id()));
            Part before =
                    last.put(returns.get(i).original().ids(gateway.genesis().roster()), part);
            if (before == null) firsts.add(part);
            else before.next = part;
            parts.add(part);
        }
        open = parts.size();
    }

    /// Any thread may call it, once.
    ///
    /// @param ended is run once nothing of the request goes on any more
    CompletableFuture<List<Settlement>> begin(Runnable ended) {
        release = ended;
        firsts.forEach(part -> send(part, new ReturnMachine.GoOn()));
        firsts.clear();
        means.hub.after(caller.timeout(), this::answerNow);
        return answer;
    }

    private void send(Part part, Event event) {
        means.hub.post(() -> take(part, event));
    }

    private void take(Part part, Event event) {
        var now = new ReturnMachine.Circumstances(
                means.hub.nanoTime() / 1_000_000,
                gateway.status().height(),
                gateway.roster().bank(gateway.bank()).suspended(),
                timeLeft().isPositive());
        ReturnMachine.Step step = part.machine.step(part.state, event, now);
        part.state = step.next();
        carryOut(part, step.effect());
        boolean isDecided = part.state instanceof ReturnMachine.Telling || part.state instanceof ReturnMachine.Answered;
        if (!isDecided || part.next == null) return;
        send(part.next, new ReturnMachine.GoOn());
        part.next = null;
    }

    private void carryOut(Part part, ReturnMachine.Effect effect) {
        Return text = part.machine.text();
        switch (effect) {
            case ReturnMachine.Find _ -> {
                var originals = new Originals(part.sheet, gateway.bank(), gateway.genesis(), gateway.agents());
                research(part, _ -> ReturnFit.of(text, originals, translator), ReturnMachine.Found::new);
            }
            case ReturnMachine.Rank(ClaimRow row) -> rank(part, row);
            case ReturnMachine.Write(Operation.Cancel cancel) -> {
                part.sheet.forgetUnusedIds();
                await(
                        part,
                        () -> means.finder.calls(caller.executor(), timeLeft()).certified(List.of(cancel)),
                        _ -> new ReturnMachine.GoOn());
            }
            case ReturnMachine.Pause _ -> {
                part.sheet.forgetUnusedIds();
                means.hub.after(PAUSE, () -> take(part, new ReturnMachine.GoOn()));
            }
            case ReturnMachine.Settle(Instruction instruction, UUID original) ->
                await(part, () -> pay(part, instruction, original), ReturnMachine.Settled::new);
            case ReturnMachine.Tell(Settlement paid, int receiver, UUID original) ->
                means.courier.tell(
                        paid,
                        text.transaction().content(),
                        receiver,
                        original,
                        part.cutting,
                        () -> send(part, new ReturnMachine.WasKept()),
                        isKept -> send(part, new ReturnMachine.Told(isKept)));
            case ReturnMachine.Nothing _ -> {}
            case ReturnMachine.Finish _ -> {
                // For the next resend, if this call has been answered.
                var _ = answerOf(part);
                if (--open > 0) return;
                release.run();
                answerNow();
                // The timeout's task outlives the call.
                parts.clear();
            }
        }
    }

    /// A claim holds up other returns, so none is made for a return that its token may not pay.
    private void rank(Part part, ClaimRow row) {
        Spender spender = caller.spender();
        if (spender == null || part.isAdmitted) {
            research(part, row::standing, ReturnMachine.Ranked::new);
            return;
        }
        var debit = new Debit(row.sent().id(), row.original().to(), row.amount());
        await(part, () -> spender.admit(List.of(debit), true, timeLeft()), refusals -> {
            part.isAdmitted = refusals.isEmpty();
            return part.isAdmitted
                    ? new ReturnMachine.GoOn()
                    : new ReturnMachine.Ranked(new ClaimRow.Denied(requireNonNull(refusals.get(0))));
        });
    }

    private CompletableFuture<Settlement> pay(Part part, Instruction instruction, @Nullable UUID original) {
        return means.payer
                .payReturn(
                        instruction,
                        (transfer, seal, goOn) -> means.courier.save(transfer, seal, original, part.cutting, goOn),
                        new BankPayer.Caller(caller.await(), timeLeft(), caller.executor(), caller.spender()))
                .thenApply(settled -> {
                    means.log.returned(
                            gateway,
                            means.keys,
                            part.machine.text(),
                            part.cutting,
                            instruction.payeeBank(),
                            original,
                            settled);
                    return settled;
                });
    }

    private <T> void research(Part part, Function<FactSheet, T> rule, Function<T, Event> event) {
        means.research.run(new Research.Task<>(
                part.sheet,
                rule,
                caller.executor(),
                this::timeLeft,
                (result, failure) -> ended(part, result, failure, event)));
    }

    private <T> void await(Part part, Supplier<CompletableFuture<T>> work, Function<T, Event> event) {
        var _ = Research.begun(work)
                .whenComplete((result, failure) -> means.hub.post(() -> ended(part, result, failure, event)));
    }

    private <T> void ended(Part part, @Nullable T result, @Nullable Throwable failure, Function<T, Event> event) {
        take(
                part,
                result != null
                        ? event.apply(result)
                        : new ReturnMachine.Settled(failed(part, requireNonNull(failure))));
    }

    /// A failure that no read may have fails the whole call, and the other returns go on.
    private Settlement failed(Part part, Throwable failure) {
        UUID id = part.machine.idIn(part.state);
        try {
            return LedgerCalls.unavailable(id, failure);
        } catch (IllegalStateException e) {
            answer.completeExceptionally(e);
            return Settlement.underWay(id);
        }
    }

    private void answerNow() {
        if (answer.isDone()) return;
        answer.complete(parts.stream().map(this::answerOf).toList());
    }

    private Settlement answerOf(Part part) {
        return finals.keep(part.machine.text(), part.machine.answerIn(part.state));
    }

    private Duration timeLeft() {
        return Duration.ofNanos(Math.max(0, endNanos - means.hub.nanoTime()));
    }
}
