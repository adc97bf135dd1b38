package meridian.replica.ledger.rules;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import meridian.protocol.chain.Batch;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.FeedEntries;
import meridian.protocol.proof.HoldProof;
import meridian.protocol.proof.Outcomes;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.ledger.tree.AccountTable;
import meridian.replica.ledger.tree.CreditTable;
import meridian.replica.ledger.tree.RecordTree;

/// Applies operations to the state's trees. It reads nothing but them and its arguments.
public final class Rules {
    /// The little that the rules keep outside their trees, and which trees those were, after one block.
    public record Values(
            Map<Table, RecordTree> trees,
            AccountTable held,
            List<BankState> banks,
            long supply,
            long day,
            CreditWindow.Values window) {}

    private static final int PREFETCHED_OPERATIONS = 128;

    private final Postings postings = new Postings();
    private final Map<Table, RecordTree> trees = new EnumMap<>(Table.class);
    private final Banks banks;
    private final Allowances allowances;
    private final AccountTable balances;
    private final Accounts accounts;
    private final CreditWindow window;
    private final Transfers transfers;
    private final Holds holds;
    private final Approvals approvals;
    private final Funding funding;
    private final BusinessDay businessDay;

    public Rules(
            Function<Table, RecordTree> treeOf,
            Banks banks,
            long supply,
            long day,
            CreditWindow.Values credits,
            LongSupplier secret) {
        for (Table table : Table.values()) trees.put(table, treeOf.apply(table));
        this.banks = banks;
        allowances = new Allowances(banks);
        balances = new AccountTable(tree(Table.ACCOUNTS));
        accounts = new Accounts(balances, new AccountTable(tree(Table.HELD)), allowances, postings);
        window = new CreditWindow(tree(Table.CREDITS), banks, credits, secret);
        transfers = new Transfers(accounts, postings, window);
        holds = new Holds(tree(Table.HOLDS), accounts, transfers, postings);
        approvals = new Approvals(tree(Table.APPROVALS), allowances);
        funding = new Funding(approvals, tree(Table.SETTLEMENTS), accounts, supply);
        businessDay = new BusinessDay(banks, day);
    }

    /// It may be another after [#endBlock].
    public RecordTree tree(Table table) {
        return Objects.requireNonNull(trees.get(table));
    }

    public CreditWindow window() {
        return window;
    }

    /// Makes room for the banks that have joined.
    public void coverBanks(int count) {
        banks.cover(count);
        accounts.coverBanks(count);
    }

    /// Refills the banks' allowances by the time that members have waited, between these two totals.
    public void waited(long fromMillis, long toMillis) {
        if (toMillis > fromMillis) allowances.refill(fromMillis, toMillis);
    }

    /// A share of the log that is lowered now must not slow what came back before.
    public void changeShares(Roster before, Roster after, long timeMillis) {
        for (int bank = 0; bank < banks.size(); bank++) {
            if (after.bytesPerDayOf(bank) < before.bytesPerDayOf(bank))
                allowances.countLogBytes(bank, 0, timeMillis, before);
        }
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
    /// @return lists the block's feed entries to the sink, and may be given each batch once that has been applied
    public FeedEntries beginBlock(int operations, FeedEntries.Sink sink) {
        return postings.begin(operations, sink);
    }

    /// Applies a batch that is at the head of its bank's chain.
    public Outcomes apply(Batch batch, long[] hints, Law law) {
        allowances.countLogBytes(batch.bank(), batch.sizeBytes(), law);
        var outcomes = new byte[batch.count()];
        var operation = new OperationCursor(batch.bank(), batch.operations());
        int prefetched = 0;
        for (int position = 0; operation.next(); ) {
            if (position >= prefetched) {
                prefetched = Math.min(outcomes.length, position + PREFETCHED_OPERATIONS);
                balances.prefetch(hints, 2 * position, 2 * prefetched);
            }
            if (operation.linked()) {
                position = transfers.applyLinked(operation, law, outcomes, position);
            } else {
                outcomes[position] = apply(operation, hints[2 * position], hints[2 * position + 1], law)
                        .code();
                position++;
            }
        }
        return new Outcomes(new Bytes(outcomes));
    }

    /// What follows a block's last operation: expiries, then perhaps the end of the day.
    public Effects endBlock(Law law) {
        List<Effects.ExpiredHold> expired = holds.expire(law.timeMs());
        holds.shortenOverlong(law);
        approvals.lapse(law.timeMs());
        window.endBlock();
        RecordTree held = law.isFirstVersion() ? null : accounts.compactHeld(holds.count());
        if (held != null) trees.put(Table.HELD, held);
        Effects effects = postings.effects(expired, businessDay.closeIfDue(law));
        return law.version() >= NewForms.RULES ? effects.at(law.timeMs()) : effects;
    }

    /// How large the state can grow under this roster's quotas, from version 2 of the rules.
    ///
    /// @param addsExcess whether what a bank has above its quota comes on top, as from version 4
    /// @param hasWindow whether version 5 holds, or is enacted
    public StateBound bound(Roster roster, boolean addsExcess, boolean hasWindow) {
        long credits = 0;
        for (int bank = 0; hasWindow && bank < banks.size(); bank++)
            credits += Math.max(roster.creditsOf(bank), banks.get(bank).credits());
        long allAccounts = roster.allAccounts();
        long allHolds = roster.allHolds();
        for (int bank = 0; addsExcess && bank < banks.size(); bank++) {
            Quotas quotas = roster.quotasOf(bank);
            allAccounts += Math.max(0, banks.get(bank).usage().accountsOpened() - quotas.accounts());
            allHolds += Math.max(0, holds.count(bank) - quotas.holds());
        }
        long newAccounts = Math.max(0, allAccounts - allowances.accountsOpened());
        return new StateBound(
                accounts.count() + newAccounts,
                Math.max(holds.count(), allHolds),
                Math.max(tree(Table.SETTLEMENTS).size(), roster.parameters().get(Parameter.FUNDING_REFERENCES)),
                Math.max(
                        credits,
                        (tree(Table.CREDITS).size() - StateBound.PART_FULL_RECORDS) * (long) CreditTable.SLOTS));
    }

    public long supply() {
        return funding.supply();
    }

    public long day() {
        return businessDay.day();
    }

    public Values values() {
        return new Values(new EnumMap<>(trees), accounts.held(), banks.all(), supply(), day(), window.values());
    }

    /// Goes back to these values, and to the savepoint that each of their trees took last.
    public void rollBackTo(Values earlier) {
        earlier.trees().values().forEach(RecordTree::rollBack);
        trees.putAll(earlier.trees());
        accounts.restore(earlier.held());
        banks.restore(earlier.banks());
        allowances.recount();
        funding.restore(earlier.supply());
        businessDay.restore(earlier.day());
        window.restore(earlier.window());
    }

    /// Proves from the settled trees, to which the values and the summary must belong.
    public AccountProof prove(AccountId account, Values settled, StateSummary summary) {
        return accounts.prove(account, settled.held(), summary);
    }

    /// Likewise.
    public Optional<HoldProof> proveHold(int payerBank, UUID id, StateSummary summary) {
        return holds.prove(payerBank, id, summary);
    }

    private Outcome apply(OperationCursor operation, long ownHint, long otherHint, Law law) {
        return switch (operation.kind()) {
            case TRANSFER ->
                operation.hasLongSeal()
                        ? transfers.applySealed(operation, ownHint, otherHint, law)
                        : transfers.apply(operation, ownHint, otherHint, law);
            case CANCEL -> Outcome.CANCELLED;
            case OPEN -> accounts.open(operation.accountKey(), law);
            case FREEZE -> accounts.setFrozen(operation.accountKey(), true);
            case UNFREEZE -> accounts.setFrozen(operation.accountKey(), false);
            case CLOSE -> accounts.close(operation.accountKey());
            case HOLD -> holds.place(operation, law);
            case POST_HOLD -> holds.decide(operation, true, law);
            case VOID_HOLD -> holds.decide(operation, false, law);
            case APPROVE_ISSUE, APPROVE_REDEEM, ISSUE, REDEEM ->
                funding.apply(operation.bank(), (Operation.Funding) operation.operation(), law);
            case CLOSE_DAY -> businessDay.vote(operation.bank(), operation.amount(), law);
        };
    }
}
