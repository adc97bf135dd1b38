package meridian.replica.ledger.rules;

import meridian.protocol.proof.BankState;
import meridian.protocol.proof.BankState.Usage;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;

/// What each bank may still add to every node's memory, work and log.
final class Allowances {
    /// A check takes as long as a hundred transfers, and execution has one thread.
    private static final int CHECKS_AT_ONCE = 256;

    private static final long MILLIS_PER_CHECK = 100;

    private final Banks banks;
    private long accountsOpened;

    Allowances(Banks banks) {
        this.banks = banks;
        recount();
    }

    void recount() {
        accountsOpened = banks.all().stream()
                .mapToLong(bank -> bank.usage().accountsOpened())
                .sum();
    }

    /// By all banks, since version 2 of the rules began.
    long accountsOpened() {
        return accountsOpened;
    }

    boolean takeAccount(int bank, Law law) {
        if (law.isFirstVersion()) return true;
        BankState state = banks.get(bank);
        Usage used = state.usage();

        if (used.accountsOpened() >= law.roster().quotasOf(bank).accounts()
                || accountsOpened
                        >= law.boundOfAll(Parameter.NEW_ACCOUNTS, law.roster().allAccounts())) return false;
        banks.set(bank, state.withUsage(new Usage(used.accountsOpened() + 1, used.checksRestoredMs(), used.log())));
        accountsOpened++;
        return true;
    }

    boolean takeSignatureCheck(int bank, Law law) {
        BankState state = banks.get(bank);
        Usage used = state.usage();
        long owedMs = Math.max(0, used.checksRestoredMs() - law.timeMs()) + MILLIS_PER_CHECK;
        if (owedMs > CHECKS_AT_ONCE * MILLIS_PER_CHECK) return false;
        banks.set(bank, state.withUsage(new Usage(used.accountsOpened(), law.after(owedMs), used.log())));
        return true;
    }

    /// The time that has been waited in all while ledger time stood still has grown from one total to the other.
    void refill(long fromMillis, long toMillis) {
        for (int bank = 0; bank < banks.size(); bank++) {
            BankState state = banks.get(bank);
            Usage used = state.usage();
            long checksRestoredMs = Math.max(0, used.checksRestoredMs() - (toMillis - fromMillis));
            var log = used.log().earlierBy(toMillis / 1000 - fromMillis / 1000);
            banks.set(bank, state.withUsage(new Usage(used.accountsOpened(), checksRestoredMs, log)));
        }
    }

    /// Only counts, since a batch that execution refused would be stored too. Ordering keeps the bound.
    void countLogBytes(int bank, int bytes, Law law) {
        if (law.isFirstVersion()) return;
        countLogBytes(bank, bytes, law.timeMs(), law.roster());
    }

    void countLogBytes(int bank, int bytes, long timeMillis, Roster roster) {
        BankState state = banks.get(bank);
        Usage used = state.usage();
        var log = used.log().plus(bytes, timeMillis, roster.bytesPerDayOf(bank));
        banks.set(bank, state.withUsage(new Usage(used.accountsOpened(), used.checksRestoredMs(), log)));
    }
}
