package meridian.replica.follower;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.OperationProof;
import meridian.replica.storage.OpenBlock;

/// What a bank may learn by asking. No answer leaves a node unless this [#permits] it. Safe on any thread.
final class Disclosure {
    /// Before the switch, of batches for which the node sees no cause.
    private static final int SECONDS_FOR_EACH_UNEXPLAINED = 10;

    private static final Duration UNEXPLAINED_BURST = Duration.ofSeconds(8 * SECONDS_FOR_EACH_UNEXPLAINED);

    private final BooleanSupplier hasFourthRules;
    private final LongSupplier clock;
    private final Map<Integer, TokenBucket> unexplained = new ConcurrentHashMap<>();

    Disclosure(BooleanSupplier hasFourthRules, LongSupplier clock) {
        this.hasFourthRules = hasFourthRules;
        this.clock = clock;
    }

    /// Each kind of question says here whose data it reads. There is no default, so that a new kind must too.
    boolean permits(int bank, Question question, Finding finding) {
        return switch (question) {
            case Question.Members _ -> finding instanceof Finding.Members;
            case Question.RosterChanges _ -> finding instanceof Finding.RosterChanges;
            case Question.Agents _ -> finding instanceof Finding.Agents;
            case Question.ResultAt _ -> finding instanceof Finding.ResultAt;
            case Question.HeaderAt _ -> finding instanceof Finding.HeaderAt;
            case Question.Head _ -> finding instanceof Finding.Head(var proof) && proof.bank() == bank;
            case Question.Feed _ -> finding instanceof Finding.Feed(var page) && page.bank() == bank;
            case Question.EarlyFeed _ -> finding instanceof Finding.EarlyFeed(var page) && page.bank() == bank;
            case Question.Balance balance -> finding instanceof Finding.Balance && isOwn(bank, balance);
            case Question.EarlyBalance(var balance) -> finding instanceof Finding.EarlyBalance && isOwn(bank, balance);
            case Question.OpenHold _ ->
                finding instanceof Finding.OpenHold(var proof)
                        && (proof.hold().from().bank() == bank
                                || proof.hold().to().bank() == bank);
            case Question.Chain _ ->
                finding instanceof Finding.Chain(var links, var _)
                        && links.stream().allMatch(link -> link.batch().bank() == bank);
            case Question.BatchAt _ -> permitsOperations(bank, OperationProof.NO_PASS, finding);
            case Question.OperationAt(var _, long pass) -> permitsOperations(bank, pass, finding);
        };
    }

    static boolean isOwn(int bank, Question.Balance question) {
        return question.accounts().stream().allMatch(account -> account.bank() == bank);
    }

    /// The whole batch if the bank may have it, and otherwise the one operation if its gateway can read that.
    Optional<Finding> extract(int bank, OpenBlock block, int index) {
        return block.batchAt(index).map(found -> {
            var whole = new Finding.BatchAt(found.batch(), found.proof());
            if (found.batch().bank() == bank) return whole;
            if (hasFourthRules.getAsBoolean()) return new Finding.OperationAt(found.operation(index));
            return mayBeNeededByAnEarlierRelease(bank, block, found.operation(index)) ? whole : null;
        });
    }

    private boolean permitsOperations(int bank, long pass, Finding finding) {
        if (finding instanceof Finding.BatchAt(var batch, var _))
            return batch.bank() == bank || !hasFourthRules.getAsBoolean();
        return finding instanceof Finding.OperationAt(var proof) && (proof.concerns(bank) || pass == proof.pass());
    }

    /// A gateway of 4.0.0 reads only whole batches, and gives no reason. It needs those of its credits, of its unpaid
    /// offers and of a day's end. Now and then it needs one in which a payer has put an offered id to another use.
    private boolean mayBeNeededByAnEarlierRelease(int bank, OpenBlock block, OperationProof proof) {
        if (proof.names(bank) || proof.operation() instanceof Operation.Cancel) return true;
        if (proof.index() == 0 && block.closesADay()) return true;
        long nowNanos = clock.getAsLong();
        return unexplained
                .computeIfAbsent(bank, _ -> new TokenBucket(1, UNEXPLAINED_BURST, nowNanos))
                .tryTake(SECONDS_FOR_EACH_UNEXPLAINED, nowNanos);
    }
}
