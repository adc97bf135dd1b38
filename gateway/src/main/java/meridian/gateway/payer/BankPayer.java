package meridian.gateway.payer;

import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;
import meridian.client.Await;
import meridian.client.Turn;
import meridian.client.core.Gateway;
import meridian.gateway.iso.Decider;
import meridian.gateway.iso.Decider.Rejecting;
import meridian.gateway.iso.FinalAnswers;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Recollection;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.legacy.EarlierPayments;
import meridian.gateway.limit.Spender;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.record.TextFields;
import meridian.gateway.shard.Shards;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Settles one bank's ISO 20022 transactions on its shards. Any thread may call it, and does the part of the work that
/// needs no answer from the ledger. A result completes by the timeout, as a rule on a shard, so what is chained to it
/// must be brief. With no proof of version 4 of the rules it settles nothing.
public final class BankPayer {
    /// How much longer a pacs.009 waits for a payee that is reading its feed, unless it has a deadline of its own.
    private static final Duration READING = Duration.ofMinutes(5);

    /// For the [Groundwork] of an offer, which goes on after its call.
    private static final Duration LEAST_GROUNDWORK = Duration.ofSeconds(10);

    /// What a bank's payers share.
    ///
    /// @param zone of a `CreDtTm` that has no offset, if it is known
    public record Means(
            SaltKeys keys, FinalAnswers finals, @Nullable ZoneId zone, MessageTally tally, PaymentLog log) {
        public Means(SaltKeys keys, FinalAnswers finals, @Nullable ZoneId zone) {
            this(keys, finals, zone, MessageTally.unseen(), PaymentLog.NONE);
        }
    }

    /// What one call waits for, and for how long.
    ///
    /// @param executor goes on with the call if it has had to ask the ledger first
    /// @param spender null unless its token is limited
    public record Caller(
            Await await,
            Duration timeout,
            Executor executor,
            @Nullable Spender spender) {
        public Caller(Await await, Duration timeout, Executor executor) {
            this(await, timeout, executor, null);
        }
    }

    /// A call whose offers are under way.
    ///
    /// @param taken completes once a shard has given each transaction its first step
    public record Paying(CompletableFuture<Settled> settled, CompletionStage<?> taken) {}

    private final Gateway gateway;
    private final Shards threads;
    private final Loop clock;
    private final Means means;
    private final List<PayerShard> shards;

    public BankPayer(Gateway gateway, Shards threads, Means means, EarlierPayments earlier) {
        this.gateway = gateway;
        this.threads = threads;
        this.means = means;
        clock = threads.loops().getFirst();
        shards = threads.loops().stream()
                .map(loop -> new PayerShard(loop, earlier, means.tally, means.log))
                .toList();
    }

    /// By what a gateway has proven so far.
    public static Payers payersAt(Gateway gateway) {
        var view = gateway.agents();
        return new Payers(gateway.genesis(), gateway.roster(), view);
    }

    /// Pays them in their order, with no word to their payees.
    public CompletableFuture<Settled> payUnasked(
            List<Instruction> instructions, Rejecting rejecting, @Nullable Turn turn, Caller caller) {
        var way = new PayWay.Unasked(instructions.size() != 1 || turn != null, turn);
        return new Dispatch(way, instructions, List.of(), rejecting, caller).begin().settled;
    }

    /// Pays a return that has made its claim.
    public CompletableFuture<Settlement> payReturn(Instruction sent, BeforeSigning hook, Caller caller) {
        return new Dispatch(new PayWay.AsReturn(hook), List.of(sent), List.of(), Rejecting.ALL, caller)
                .begin()
                .settled
                .thenApply(settled -> settled.settlements().getFirst());
    }

    /// Offers each transaction to its payee's bank, and settles it by the verdict. At the timeout it answers with what
    /// it has, and the offers go on.
    ///
    /// @param cuttings for each, its message with it alone
    public Paying offer(OfferParts parts, List<Payment> payments, List<byte[]> cuttings, Caller caller) {
        return offer(parts, payments, cuttings, false, caller);
    }

    /// Likewise, with offers that may tell their payees that they may wait.
    public Paying offer(
            OfferParts parts, List<Payment> payments, List<byte[]> cuttings, boolean mayWait, Caller caller) {
        boolean isShownFirst = Kind.of(payments.getFirst().message().version()) == Kind.PAYMENT;
        Roster known = gateway.roster();
        var texts = new ArrayList<PaymentPlan.Text>(payments.size());
        var instructions = new ArrayList<Instruction>(payments.size());
        for (int i = 0; i < payments.size(); i++) {
            texts.add(textOf(payments.get(i), cuttings.get(i), isShownFirst, mayWait, known));
            instructions.add(payments.get(i).instructionAt(gateway.bank()));
        }
        PayCall call = new Dispatch(
                        new PayWay.ByOffer(parts, isShownFirst, mayWait), instructions, texts, Rejecting.ALL, caller)
                .begin();
        return new Paying(call.settled, call.taken);
    }

    private static PaymentPlan.Text textOf(
            Payment payment, byte[] xml, boolean isShownFirst, boolean mayWait, Roster known) {
        int payee = payment.payeeBank();
        long deadlineMs = payment.instruction().deadlineMs();
        long latestMs = isShownFirst ? deadlineMs : Math.min(payment.ownDeadlineMs(), deadlineMs + READING.toMillis());
        // One that may wait ends with its turn, however far off its deadline is.
        if (mayWait) latestMs = 0;
        return new PaymentPlan.Text(
                TextFields.of(payment),
                payee,
                xml,
                latestMs,
                known.hasBank(payee) && known.bank(payee).suspended());
    }

    /// Takes one call to its shards.
    private final class Dispatch {
        private final PayWay way;
        private final List<Instruction> instructions;
        private final List<PaymentPlan.Text> texts;
        private final Caller caller;
        private final Groundwork.Request request;
        private final Recollection finals;
        private final PayCall call;
        private final long endNanos;
        private volatile boolean isOnItsWay;

        /// Null unless the groundwork may outlive the call.
        private volatile @Nullable Runnable release;

        Dispatch(
                PayWay way,
                List<Instruction> instructions,
                List<PaymentPlan.Text> texts,
                Rejecting rejecting,
                Caller caller) {
            this.way = way;
            this.instructions = instructions;
            this.texts = texts;
            this.caller = caller;
            Gateway view = gateway.untilRestart();
            request = new Groundwork.Request(
                    view, means.keys, means.zone, instructions, rejecting, way instanceof PayWay.ByOffer);
            finals =
                    way instanceof PayWay.Unasked ? Recollection.NONE : means.finals.at(view, means.keys, caller.await);
            call = new PayCall(instructions.size());
            endNanos = clock.nanoTime() + caller.timeout.toNanos();
        }

        PayCall begin() {
            new Groundwork(request, this::callsForGroundwork, caller.executor, this::handOut, this::giveUp).begin();
            if (release != null && !isOnItsWay) awaitGroundwork();
            return call;
        }

        /// Groundwork goes on after a short call, so that its offers are still made, if the allowance has room for
        /// that.
        private LedgerCalls callsForGroundwork() {
            if (way instanceof PayWay.ByOffer offered && caller.timeout.compareTo(LEAST_GROUNDWORK) < 0) {
                List<byte[]> kept = texts.stream().map(PaymentPlan.Text::xml).toList();
                release = offered.parts().allowance().tryHold(kept).orElse(null);
            }
            Duration time = release == null ? caller.timeout : LEAST_GROUNDWORK;
            return new LedgerCalls(request.gateway(), clock::nanoTime, caller.executor, time);
        }

        private void endGroundwork() {
            Runnable held = release;
            if (held != null) held.run();
        }

        private void giveUp(Throwable failure) {
            endGroundwork();
            answerAll(id -> LedgerCalls.unavailable(id, failure));
        }

        private void awaitGroundwork() {
            var impatience = new CompletableFuture<Void>();
            clock.after(caller.timeout, () -> impatience.complete(null));
            var _ = call.taken.acceptEitherAsync(
                    impatience,
                    _ -> {
                        if (!isOnItsWay) answerAll(Settlement::underWay);
                    },
                    caller.executor);
        }

        /// With what is recalled, and the rest so.
        private void answerAll(Function<UUID, Settlement> pending) {
            if (call.settled.isDone()) return;
            try {
                Decider decider = request.decider(Set.of());
                List<Settlement> all = instructions.stream()
                        .map(each -> finals.keep(
                                each, pending.apply(decider.decide(each).id())))
                        .map(way::untold)
                        .toList();
                call.taken.complete(null);
                call.settled.complete(new Settled(all, _ -> ""));
            } catch (RuntimeException e) {
                call.fail(e);
            }
        }

        private void handOut(Decider decider) {
            endGroundwork();
            var terms = new PayTerms(
                    way, request.gateway(), decider, means.keys, finals, caller.await, endNanos, caller.spender);
            var parts = new CallPart[shards.size()];
            int home = -1;
            for (int i = 0; i < instructions.size(); i++) {
                Settlement known = terms.isBankTransfer() ? null : finals.recall(instructions.get(i));
                if (known != null && known.answer().isApplied()) {
                    call.answer(i, known, null);
                    continue;
                }
                PaymentPlan plan = PaymentPlan.of(instructions.get(i), texts.isEmpty() ? null : texts.get(i), terms);
                if (home < 0 || !terms.isFile())
                    home = threads.indexOf(plan.decision().id());
                if (parts[home] == null) parts[home] = new CallPart(call, terms);
                parts[home].add(i, plan);
            }
            // Others may follow a call that has a turn and no transaction.
            if (home < 0 && way instanceof PayWay.Unasked unasked && unasked.turn() != null)
                parts[0] = new CallPart(call, terms);
            isOnItsWay = true;
            for (int index = 0; index < parts.length; index++) {
                if (parts[index] != null) shards.get(index).send(parts[index]);
            }
            call.partTaken();
            call.partAnswered();
        }
    }
}
