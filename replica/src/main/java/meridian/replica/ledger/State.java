package meridian.replica.ledger;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.ResultsSummary;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.rules.Banks;
import meridian.replica.ledger.rules.Rules;
import meridian.replica.ledger.rules.StateBound;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.RecordTree;
import meridian.replica.membership.MembershipState;

/// All that the state root covers.
final class State {
    /// The numbers that the state holds beside its trees.
    record Counters(long supply, long day, long operations, long batches) {}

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

    State(Function<Table, RecordTree> treeOf, List<BankState> banks, MembershipState membership, Counters counters) {
        this.banks = new Banks(banks);
        this.rules = new Rules(treeOf, this.banks, counters.supply(), counters.day());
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
        StateBound bound = rules.bound(membership.roster(), membership.hasFourthRules());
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
                batchCount);
    }

    static TreeRoot namesOf(Roster roster) {
        return ResultsSummary.namesOf(roster.banks().stream().map(Bank::name).toList());
    }
}
