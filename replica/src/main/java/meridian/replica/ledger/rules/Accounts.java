package meridian.replica.ledger.rules;

import static meridian.protocol.proof.AccountLeaf.CLOSED;
import static meridian.protocol.proof.AccountLeaf.FROZEN;
import static meridian.protocol.proof.AccountLeaf.HELD;
import static meridian.replica.ledger.tree.AccountTable.NO_SLOT;

import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Parameter;
import meridian.replica.ledger.tree.AccountTable;
import meridian.replica.ledger.tree.RecordTree;
import org.jspecify.annotations.Nullable;

/// An account's life, and whether it may pay or be paid. Reserved amounts are in a second table, so that the many
/// accounts without a hold pay nothing for them.
final class Accounts {
    /// The table of held amounts is rebuilt when it lists this many accounts more than twice the open holds. So each
    /// hold pays a fixed part of the cost.
    static final int SPARE_HELD_AMOUNTS = 65_536;

    private final AccountTable balances;
    private final Allowances allowances;
    private final Postings postings;
    private AccountTable held;

    Accounts(AccountTable balances, AccountTable held, Allowances allowances, Postings postings) {
        this.allowances = allowances;
        this.balances = balances;
        this.held = held;
        this.postings = postings;
    }

    void coverBanks(int banks) {
        balances.coverBanks(banks);
        held.coverBanks(banks);
    }

    long find(long key) {
        return balances.find(key);
    }

    long find(long key, long hint) {
        return balances.find(key, hint);
    }

    Outcome open(long key, Law law) {
        long slot = find(key);
        if (slot != NO_SLOT) return isClosed(slot) ? Outcome.ACCOUNT_CLOSED : Outcome.ACCOUNT_EXISTS;
        int bank = AccountId.bankOf(key);
        boolean hasOwnQuota = law.roster().bank(bank).charter().quotas() != null;
        if (!hasOwnQuota && balances.count(bank) >= law.get(Parameter.ACCOUNTS_PER_BANK)) return Outcome.QUOTA_EXCEEDED;
        if (!allowances.takeAccount(bank, law)) return Outcome.QUOTA_EXCEEDED;
        balances.insert(key, 0);
        return Outcome.APPLIED;
    }

    Outcome setFrozen(long key, boolean frozen) {
        long slot = find(key);
        if (slot == NO_SLOT) return Outcome.UNKNOWN_ACCOUNT;
        if (isClosed(slot)) return Outcome.ACCOUNT_CLOSED;
        balances.setFlag(slot, FROZEN, frozen);
        return Outcome.APPLIED;
    }

    /// The record stays, so that the number is never used again.
    Outcome close(long key) {
        long slot = find(key);
        if (slot == NO_SLOT) return Outcome.UNKNOWN_ACCOUNT;
        if (isClosed(slot)) return Outcome.ACCOUNT_CLOSED;
        if (balances.amount(slot) != 0) return Outcome.BALANCE_NOT_ZERO;
        balances.setFlag(slot, CLOSED, true);
        return Outcome.APPLIED;
    }

    /// [Outcome#APPLIED] if money may leave the account, whatever its balance.
    Outcome asPayer(long slot) {
        if (slot == NO_SLOT) return Outcome.UNKNOWN_PAYER;
        if (isClosed(slot)) return Outcome.PAYER_CLOSED;
        return (balances.flags(slot) & FROZEN) != 0 ? Outcome.PAYER_FROZEN : Outcome.APPLIED;
    }

    Outcome asPayee(long slot) {
        if (slot == NO_SLOT) return Outcome.UNKNOWN_PAYEE;
        if (isClosed(slot)) return Outcome.PAYEE_CLOSED;
        return (balances.flags(slot) & FROZEN) != 0 ? Outcome.PAYEE_FROZEN : Outcome.APPLIED;
    }

    Outcome asParties(long payer, long payee) {
        Outcome outcome = asPayer(payer);
        return outcome == Outcome.APPLIED ? asPayee(payee) : outcome;
    }

    long available(long slot, long key) {
        long balance = balances.amount(slot);
        return (balances.flags(slot) & HELD) == 0 ? balance : balance - held.amount(held.find(key));
    }

    /// Changes a balance, by zero if need be, and notes the result for the account's feed entry. A credit cannot
    /// overflow, since all balances together are the supply.
    void post(long slot, long change) {
        postings.note(change == 0 ? balances.amount(slot) : balances.add(slot, change));
    }

    /// Takes back what [#post] did to the balance.
    void unpost(long slot, long change) {
        balances.add(slot, -change);
    }

    /// Reserves more of the balance or, with a negative change, less.
    void reserve(long slot, long key, long change) {
        long heldSlot = held.find(key);
        if (heldSlot == NO_SLOT) heldSlot = held.insert(key, 0);
        balances.setFlag(slot, HELD, held.add(heldSlot, change) > 0);
    }

    /// Forgets the accounts whose holds have all ended, if they are many.
    ///
    /// @return the tree that the held amounts have moved to, or null if they have not
    @Nullable
    RecordTree compactHeld(int openHolds) {
        if (held.count() <= 2L * openHolds + SPARE_HELD_AMOUNTS) return null;
        var tree = new RecordTree(Table.HELD.recordBytes());
        held = held.withoutZeros(tree);
        return tree;
    }

    /// All accounts, the closed ones included.
    long count() {
        return balances.count();
    }

    AccountTable held() {
        return held;
    }

    void restore(AccountTable earlierHeld) {
        held = earlierHeld;
    }

    /// Proves from the settled trees.
    AccountProof prove(AccountId account, AccountTable settledHeld, StateSummary summary) {
        AccountProof.Leaf leaf = balances.prove(account.key());
        boolean hasHolds = leaf != null && hasHolds(leaf.content().array(), account);
        return new AccountProof(account, leaf, hasHolds ? settledHeld.prove(account.key()) : null, summary);
    }

    private static boolean hasHolds(byte[] leaf, AccountId account) {
        int position = AccountLeaf.find(leaf, 0, account.number());
        return position >= 0 && (AccountLeaf.flags(leaf, AccountLeaf.cell(0, position)) & HELD) != 0;
    }

    private boolean isClosed(long slot) {
        return (balances.flags(slot) & CLOSED) != 0;
    }
}
