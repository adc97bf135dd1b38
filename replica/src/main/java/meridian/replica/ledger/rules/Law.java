package meridian.replica.ledger.rules;

import java.util.function.IntPredicate;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;

/// What one block's operations are judged by: the version of the rules at its height, and the roster before its acts.
///
/// @param guardsMoney whether funding and the close of the day follow version 2, as they may before the switch
public record Law(int version, boolean guardsMoney, Roster roster, SigningDomain domain, long timeMs) {
    static final int NO_BENEFICIARY = -1;

    /// Version 1 is kept exactly, since history is replayed under it.
    boolean isFirstVersion() {
        return version == 1;
    }

    /// Whether a credit to this account, which exists, is declined for its bank's sake.
    boolean barsCreditsTo(long accountKey) {
        return version >= NewForms.RULES
                && roster.bank(AccountId.bankOf(accountKey)).suspended();
    }

    /// Whether this account's hold stays unposted for its bank's sake. No other operation debits another bank.
    boolean barsDebitsOf(long accountKey) {
        return FourthRules.holdUnder(version)
                && roster.bank(AccountId.bankOf(accountKey)).suspended();
    }

    /// What all banks together may use of a table whose quotas add up to so much. From version 4, a bank above a
    /// lowered
    /// quota takes nothing from the others, so only the size of a snapshot bounds the whole.
    long boundOfAll(Parameter table, long allQuotas) {
        return FourthRules.holdUnder(version) ? Math.max(allQuotas, table.mostProposed()) : allQuotas;
    }

    boolean governs(int bank) {
        return roster.bank(bank).governs();
    }

    long get(Parameter parameter) {
        return roster.parameters().get(parameter);
    }

    /// The ledger time so much later, or the last that there is.
    long after(long millis) {
        return Math.min(timeMs, Long.MAX_VALUE - millis) + millis;
    }

    /// Whether enough governors agree to money entering or leaving, or to closing the day. Standing is judged now, and
    /// not when a bank agreed.
    ///
    /// @param beneficiary the bank whose account is funded, which has no say
    boolean isAgreed(IntPredicate agrees, int beneficiary) {
        int standing = 0;
        int asked = 0;
        int agreeing = 0;
        for (Bank bank : roster.governors()) {
            if (guardsMoney ? !bank.isInGoodStanding() : bank.suspended()) continue;
            standing++;
            if (guardsMoney && bank.index() == beneficiary) continue;
            asked++;
            if (agrees.test(bank.index())) agreeing++;
        }
        if (agreeing <= roster.committee().faults()) return false;
        long set = get(Parameter.FUNDING_APPROVALS);
        // The parameter alone never asks for more banks than have a say.
        return guardsMoney ? 3 * agreeing > standing && agreeing >= Math.min(set, asked) : agreeing >= set;
    }
}
