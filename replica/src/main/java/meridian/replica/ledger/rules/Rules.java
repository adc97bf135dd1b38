package meridian.replica.ledger.rules;

import java.util.List;
import java.util.function.Function;
import meridian.protocol.chain.Batch;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.ledger.tree.AccountTable;
import meridian.replica.ledger.tree.RecordTree;

/// Applies operations to the state's trees. It reads nothing but them and its arguments.
public final class Rules {
    private static final int PREFETCHED_OPERATIONS = 128;

    private final Postings postings = new Postings();
    private final Banks banks;
    private final AccountTable balances;
    private final Accounts accounts;
    private final Transfers transfers;
    private final Holds holds;
    private final Funding funding;
    private final BusinessDay businessDay;

    public Rules(Function<Table, RecordTree> trees, Banks banks, long supply, long day) {
        this.banks = banks;
        balances = new AccountTable(trees.apply(Table.ACCOUNTS));
        accounts = new Accounts(balances, new AccountTable(trees.apply(Table.HELD)), postings);
        transfers = new Transfers(accounts, postings);
        holds = new Holds(trees.apply(Table.HOLDS), accounts, transfers);
        funding = new Funding(trees.apply(Table.APPROVALS), trees.apply(Table.SETTLEMENTS), accounts, supply);
        businessDay = new BusinessDay(banks, day);
    }

    /// Makes room for the banks that have joined.
    public void coverBanks(int count) {
        banks.cover(count);
        accounts.coverBanks(count);
    }

    /// Finds where a batch's accounts lie, two hints for each operation. They speed [#apply] up and change no result.
    /// Several threads may call this at once, while nothing is being applied.
    public long[] locate(Batch batch) {
        var keys = new long[2 * batch.count()];
        var operation = new OperationCursor(batch.bank(), batch.operations());
        for (int i = 0; operation.next(); i += 2) {
            keys[i] = operation.accountKey();
            keys[i + 1] = operation.counterpartyKey();
        }
        balances.locate(keys);
        return keys;
    }

    /// Starts a block of at most so many operations.
    ///
    /// @return where [Effects#balances] will gather. Those of a batch are final once it has been applied
    public byte[] beginBlock(int operations) {
        return postings.begin(operations);
    }

    /// Applies a batch that is at the head of its bank's chain.
    public Outcomes apply(Batch batch, long[] hints, Roster roster, long timeMs) {
        var outcomes = new byte[batch.count()];
        var operation = new OperationCursor(batch.bank(), batch.operations());
        int prefetched = 0;
        for (int position = 0; operation.next(); ) {
            if (position >= prefetched) {
                prefetched = Math.min(outcomes.length, position + PREFETCHED_OPERATIONS);
                balances.prefetch(hints, 2 * position, 2 * prefetched);
            }
            if (operation.linked()) {
                position = transfers.applyLinked(operation, timeMs, outcomes, position);
            } else {
                outcomes[position] = apply(operation, hints[2 * position], hints[2 * position + 1], roster, timeMs)
                        .code();
                position++;
            }
        }
        return new Outcomes(new Bytes(outcomes));
    }

    /// What follows a block's last operation: expiries, then perhaps the end of the day.
    public Effects endBlock(Roster roster, long timeMs) {
        List<Effects.ExpiredHold> expired = holds.expire(timeMs);
        funding.lapse(timeMs);
        return new Effects(postings.take(), expired, businessDay.closeIfAgreed(roster));
    }

    public long supply() {
        return funding.supply();
    }

    public long day() {
        return businessDay.day();
    }

    public AccountProof prove(AccountId account, StateSummary summary) {
        return accounts.prove(account, summary);
    }

    /// Never so few that the liars could be all of them.
    static long banksThatMustAgree(Roster roster) {
        return Math.max(
                roster.parameters().get(Parameter.FUNDING_APPROVALS),
                roster.committee().faults() + 1);
    }

    private Outcome apply(OperationCursor operation, long ownHint, long otherHint, Roster roster, long timeMs) {
        return switch (operation.kind()) {
            case TRANSFER -> transfers.apply(operation, ownHint, otherHint, timeMs);
            case CANCEL -> Outcome.CANCELLED;
            case OPEN ->
                accounts.open(operation.accountKey(), roster.parameters().get(Parameter.ACCOUNTS_PER_BANK));
            case FREEZE -> accounts.setFrozen(operation.accountKey(), true);
            case UNFREEZE -> accounts.setFrozen(operation.accountKey(), false);
            case CLOSE -> accounts.close(operation.accountKey());
            case HOLD -> holds.place(operation, timeMs);
            case POST_HOLD -> holds.decide(operation, true, timeMs);
            case VOID_HOLD -> holds.decide(operation, false, timeMs);
            case APPROVE_ISSUE -> funding.approve(operation, true, timeMs);
            case APPROVE_REDEEM -> funding.approve(operation, false, timeMs);
            case ISSUE -> funding.settle(operation, true, roster, timeMs);
            case REDEEM -> funding.settle(operation, false, roster, timeMs);
            case CLOSE_DAY -> businessDay.vote(operation.bank(), operation.amount());
        };
    }
}
