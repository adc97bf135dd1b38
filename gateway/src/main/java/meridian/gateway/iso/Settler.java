package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.Turn;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.protocol.operation.OperationsBuilder;
import org.jspecify.annotations.Nullable;

/// Settles transactions so that every final answer is certified, and is about the transaction that was sent.
///
/// A rejection is a certified cancel. It carries its transaction's [Seal], as a transfer does, so the gateway's index
/// of ids replays a true resend by itself. Where the id turns out to be taken, the operation that took it is fetched
/// from the ledger and shown to [Likeness], since the same transaction may have become another transfer at another
/// time.
///
/// @param nanoTime the clock that timeouts run by
/// @param executor runs the work that is too much for the gateway's loop
public record Settler(
        Gateway gateway,
        SaltKeys keys,
        Inheritance inheritance,
        UnsealedTransfers unsealed,
        LongSupplier nanoTime,
        Executor executor) {
    /// Pending: the id was taken by an operation that never reached the ledger.
    private static final String ID_FREED = "id_freed";

    private static final String UNAVAILABLE = "unavailable";

    private static final int FETCHED_AT_ONCE = 256;

    /// Which transactions with an obstacle are rejected. The rest are answered `invalid`, and keep their ids.
    public enum Rejecting {
        /// Also those that another directory or header would let through, unless they might be another bank's.
        ALL,
        PERMANENT;

        public boolean submits(Instruction instruction) {
            Obstacle obstacle = instruction.obstacle();
            if (obstacle == null || obstacle.isPermanent()) return true;
            return this == ALL && obstacle.canReject() && obstacle != Obstacle.UNKNOWN_PAYER_BANK;
        }
    }

    /// Completes on the executor with a settlement for each instruction, by the timeout at the latest.
    public CompletableFuture<List<Settlement>> settle(
            List<Instruction> instructions, Rejecting rejecting, @Nullable Turn turn, Await await, Duration timeout) {
        var ledger = new LedgerCalls(gateway, nanoTime, executor, await, timeout);
        Twins.Round round = (some, own) -> {
            var attempt = new Attempt(this, some, rejecting, ledger);
            return gateway.submit(attempt.operations(), own, await, ledger.timeLeft())
                    .thenComposeAsync(attempt::answered, executor);
        };
        var register = new AgentRegister(ledger, inheritance);
        return register.guarded(instructions, rejecting::submits)
                .thenCompose(own -> new Spacings(own, rejecting::submits)
                        .guarded(
                                ledger,
                                cancels -> gateway.submit(cancels, await, ledger.timeLeft())
                                        .thenApplyAsync(all -> all, executor)))
                .thenCompose(own -> new UnsealedTwins(ledger, own).guarded(rejecting::submits))
                .thenCompose(own ->
                        new MovedTwins(unsealed, own, rejecting::submits).guarded(gateway, ledger::timeLeft, executor))
                .thenCompose(guarded -> new Twins(guarded.instructions(), guarded.cleared(), turn, round)
                        .settleKnowing(ledger::certifiedAtSpare))
                .thenApply(all -> all.stream()
                        .map(register::explained)
                        .map(unsealed::explained)
                        .toList())
                .exceptionallyAsync(
                        failure -> Collections.nCopies(instructions.size(), unavailable(failure)), executor);
    }

    private static Settlement unavailable(Throwable failure) {
        if (failure.getCause() instanceof UnavailableException) return pending(UNAVAILABLE);
        throw new IllegalStateException("the owner of an id could not be read", failure);
    }

    private static Settlement pending(String reason) {
        return Settlement.uncertified(Status.PENDING, reason);
    }

    private static final class Attempt {
        private final Settler settler;
        private final Gateway gateway;
        private final List<Instruction> instructions;
        private final Rejecting rejecting;
        private final LedgerCalls ledger;
        private final String[] salts;
        private final Settlement[] settlements;

        Attempt(Settler settler, List<Instruction> instructions, Rejecting rejecting, LedgerCalls ledger) {
            this.settler = settler;
            this.gateway = settler.gateway;
            this.instructions = instructions;
            this.rejecting = rejecting;
            this.ledger = ledger;
            salts = new String[instructions.size()];
            settlements = new Settlement[instructions.size()];
        }

        byte[] operations() {
            var operations = new OperationsBuilder(gateway.bank(), 2 * instructions.size());
            for (int i = 0; i < instructions.size(); i++) {
                Instruction next = instructions.get(i);
                if (!isSubmitted(next)) continue;
                Seal seal = settler.keys.seal(next.content());
                salts[i] = seal.salt();
                operations.add(next.operation(seal));
            }
            return operations.packed();
        }

        CompletableFuture<List<Settlement>> answered(Answers answers) {
            var inDoubt = new ArrayList<Integer>();
            for (int i = 0, position = 0; i < instructions.size(); i++) {
                Answer answer = isSubmitted(instructions.get(i)) ? answers.get(position++) : null;
                if (answer == null || isAnothers(instructions.get(i), answer)) inDoubt.add(i);
                else settlements[i] = asSent(instructions.get(i), answer, salts[i]);
            }
            List<UUID> unsent = instructions.stream()
                    .filter(each -> !isSubmitted(each) && each.obstacle() != Obstacle.SENT_APART)
                    .map(Instruction::id)
                    .toList();
            CompletableFuture<Set<UUID>> used = ledger.usedAmong(unsent, LedgerCalls.NEWEST);
            return resolve(inDoubt, 0, used).thenApply(_ -> Arrays.asList(settlements));
        }

        private static Settlement asSent(Instruction sent, Answer answer, String salt) {
            if (!answer.status().isCertified()) return new Settlement(answer, "");
            if (sent.obstacle() == null) return new Settlement(answer, salt);
            String why = sent.obstacle().label();
            return new Settlement(
                    new Answer(
                            answer.status(), why, answer.height(), answer.index(), answer.replayed(), answer.basis()),
                    salt);
        }

        private CompletableFuture<Void> resolve(List<Integer> inDoubt, int first, CompletableFuture<Set<UUID>> used) {
            if (first >= inDoubt.size()) return CompletableFuture.allOf();
            CompletableFuture<?>[] some =
                    inDoubt.subList(first, Math.min(first + FETCHED_AT_ONCE, inDoubt.size())).stream()
                            .map(i -> findOwner(instructions.get(i), used)
                                    .exceptionally(Settler::unavailable)
                                    .thenAccept(found -> settlements[i] = found))
                            .toArray(CompletableFuture<?>[]::new);
            return CompletableFuture.allOf(some)
                    .thenComposeAsync(_ -> resolve(inDoubt, first + FETCHED_AT_ONCE, used), settler.executor);
        }

        /// @param used among the ids that were not submitted
        private CompletableFuture<Settlement> findOwner(Instruction instruction, CompletableFuture<Set<UUID>> used) {
            if (isSubmitted(instruction)) return consultLedger(instruction);
            return used.thenCompose(ids ->
                    ids.contains(instruction.id()) ? consultLedger(instruction) : completedFuture(unused(instruction)));
        }

        /// An operation that only waits at this gateway can still be lost, so it makes no duplicate until it is
        /// certified.
        private CompletableFuture<Settlement> consultLedger(Instruction instruction) {
            return ledger.lookup(instruction.id()).thenCompose(found -> {
                Answer owner = found.answer();
                if (owner == null) return completedFuture(unused(instruction));
                if (owner.status().isCertified())
                    return compare(instruction, owner).thenApply(said -> ownWord(instruction, said));
                if (owner.reason().equals(Reasons.NOT_THE_WRITER)) return completedFuture(new Settlement(owner, ""));
                if (ledger.timeLeft().isZero()) return completedFuture(pending(Reasons.TIMEOUT));
                return gateway.certifiedHeight(found.asOf() + 1, ledger.timeLeft())
                        .thenCompose(_ -> consultLedger(instruction));
            });
        }

        private CompletableFuture<Settlement> compare(Instruction instruction, Answer owner) {
            return ledger.operationOf(owner).thenCompose(stored -> {
                Settlement found = Likeness.judge(instruction, stored, owner, settler.keys);
                Settlement rejection = Likeness.asFirstReleaseRejected(instruction, stored, owner);
                if (rejection != null)
                    return ledger.isOfFirstRelease(owner.height()).thenApply(is -> is ? rejection : found);
                if (!Likeness.restsOnFirstRelease(found)) return completedFuture(found);
                return ledger.isOfFirstRelease(owner.height()).thenApply(is -> is ? found : Likeness.UNDECIDED);
            });
        }

        /// No bank reports a rejection of what another may pay: see [AgentRegister].
        private Settlement ownWord(Instruction sent, Settlement found) {
            return sent.agent() != null && Verdict.of(found.answer()).isRejection() ? unused(sent) : found;
        }

        private Settlement unused(Instruction instruction) {
            if (isSubmitted(instruction)) return pending(ID_FREED);
            return Settlement.uncertified(
                    Status.INVALID, requireNonNull(instruction.obstacle()).label());
        }

        private boolean isSubmitted(Instruction instruction) {
            return rejecting.submits(instruction);
        }

        /// Whether the id is held by another operation than the one that was sent.
        private static boolean isAnothers(Instruction sent, Answer answer) {
            return answer.status() == Status.CONFLICT
                    || (answer.status() == Status.CANCELLED && sent.obstacle() == null);
        }
    }
}
