package meridian.replica.ledger;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import meridian.protocol.agent.CutOver;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.ResultsSummary;
import meridian.protocol.proof.RulesStamp;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.proof.WindowSummary;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.rules.Banks;
import meridian.replica.ledger.rules.CreditWindow;
import meridian.replica.ledger.rules.Rules;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.RecordTree;
import meridian.replica.membership.MembershipState;
import org.jspecify.annotations.Nullable;

/// All that the state root covers.
final class State {
    /// The numbers that the state holds beside its trees.
    record Counters(long supply, long day, long operations, long batches, CreditWindow.Values window) {}

    /// The state after one block, but for the content of its trees. Immutable.
    record Values(Rules.Values rules, MembershipState membership, long operations, long batches, StateBound bound) {
        Collection<RecordTree> trees() {
            return rules.trees().values();
        }
    }

    private final Banks banks;
    private final Rules rules;
    private MembershipState membership;
    private TreeRoot bankNames;
    private long operationCount;
    private long batchCount;

    State(
            Function<Table, RecordTree> treeOf,
            List<BankState> banks,
            MembershipState membership,
            Counters counters,
            LongSupplier secret) {
        this.banks = new Banks(banks);
        this.rules = new Rules(treeOf, this.banks, counters.supply(), counters.day(), counters.window(), secret);
        this.membership = membership;
        this.bankNames = namesOf(membership.roster());
        this.operationCount = counters.operations();
        this.batchCount = counters.batches();
        rules.coverBanks(bankNames.leaves());
    }

    RecordTree tree(Table table) {
        return rules.tree(table);
    }

    Banks banks() {
        return banks;
    }

    Rules rules() {
        return rules;
    }

    MembershipState membership() {
        return membership;
    }

    TreeRoot bankNames() {
        return bankNames;
    }

    Values values() {
        StateBound bound = rules.bound(
                membership.roster(),
                membership.hasFourthRules(),
                FifthRules.holdUnder(membership.rules().version()));
        return new Values(rules.values(), membership, operationCount, batchCount, bound);
    }

    /// Undoes the last block, which began with a savepoint in each tree and left the membership alone.
    void rollBackTo(Values before) {
        rules.rollBackTo(before.rules());
        operationCount = before.operations();
        batchCount = before.batches();
    }

    void countBatch(int operations) {
        operationCount += operations;
        batchCount++;
    }

    void adopt(MembershipState next, long timeMillis) {
        if (next.hash().equals(membership.hash())) return;
        rules.waited(membership.waitedMillis(), next.waitedMillis());
        if (membership.hasFourthRules()) rules.changeShares(membership.roster(), next.roster(), timeMillis);
        CutOver.Fifth begun = next.fifth();
        if (begun != null && !membership.hasFifthRules()) rules.window().openAt(begun.height());
        membership = next;
        bankNames = namesOf(next.roster());
        rules.coverBanks(bankNames.leaves());
    }

    /// Hashes, on this thread, whatever has changed.
    ///
    /// @param withAccounts false to leave the accounts unhashed, and their root zero
    StateSummary summarize(boolean withAccounts) {
        return new StateSummary(
                withAccounts
                        ? tree(Table.ACCOUNTS).root()
                        : new TreeRoot(tree(Table.ACCOUNTS).size(), Hash.ZERO),
                tree(Table.HELD).root(),
                tree(Table.HOLDS).root(),
                tree(Table.APPROVALS).root(),
                tree(Table.SETTLEMENTS).root(),
                new TreeRoot(banks.size(), banks.tree().root()),
                bankNames,
                membership.hash(),
                rules.supply(),
                rules.day(),
                operationCount,
                batchCount,
                summarizeWindow());
    }

    private @Nullable WindowSummary summarizeWindow() {
        RulesStamp stamp = membership.stamp();
        if (stamp == null) return null;
        CreditWindow.Values window = rules.window().values();
        return new WindowSummary(stamp, tree(Table.CREDITS).root(), window.floor(), window.clockMillis());
    }

    static TreeRoot namesOf(Roster roster) {
        return ResultsSummary.namesOf(roster.banks().stream().map(Bank::name).toList());
    }
}
