package meridian.replica.membership;

import java.time.Duration;
import java.util.Comparator;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;

/// How many epochs one bank may end. Each makes every later receipt longer, so from version 2 of the rules their rate
/// has a bound.
///
/// A bank is charged when its member takes a new voting key, and when it loses or gives up its seat other than for
/// crowding. No liar can have an honest bank charged. A member can always be replaced, so the bound is held on the way
/// in: a bank with nothing left gets no seat, and no new key for the seat that it has. A member that needs one then
/// cannot vote, loses its seat for absence, and takes its key as a standby, which ends no epoch.
///
/// Only the f banks that are deepest in debt are held to it. Otherwise a bad day could bar every standby, and a dead
/// member would keep its seat. A liar gains only what the honest bank that fails most has used.
///
/// Nor does it leave a seat without a vote. If nobody replaces such a member, the others plead, and a bank that
/// could fill the seat gets a reprieve for one epoch.
///
/// @param deadlines all the ledger's rate limits, of which this is one for each bank
record EpochAllowance(Deadlines deadlines, Roster roster, long nowTicks) {
    static final int BURST = 12;
    static final long REFILL_TICKS = Duration.ofHours(6).toMillis();

    private static final long REPRIEVE_TICKS = 60_000;

    boolean holdsBack(Bank bank) {
        return isUsedUp(bank) && !deadlines.isAhead(reprieveOf(bank), nowTicks);
    }

    boolean isUsedUp(Bank bank) {
        if (deadlines.allows(nameFor(bank), BURST, REFILL_TICKS, nowTicks)) return false;
        return roster.banks().stream()
                .sorted(Comparator.comparingLong((Bank other) -> deadlines.fullAt(nameFor(other), nowTicks))
                        .reversed())
                .limit(roster.committee().faults())
                .anyMatch(deepest -> deepest.index() == bank.index());
    }

    /// A cheat or a suspended bank leaves only once, and must not stay for want of a successor.
    boolean allows(Move move) {
        Node leaving = roster.requireNode(move.leaving());
        Node joining = roster.requireNode(move.joining());
        return !roster.bank(leaving.bank()).mayHoldSeat() || !holdsBack(roster.bank(joining.bank()));
    }

    Deadlines chargedTo(Bank bank) {
        return deadlines.without(reprieveOf(bank)).charge(nameFor(bank), REFILL_TICKS, nowTicks);
    }

    /// Lasts until the bank is next charged, or for a minute.
    Deadlines reprieving(Bank bank) {
        return deadlines.with(reprieveOf(bank), nowTicks + REPRIEVE_TICKS, nowTicks);
    }

    /// How many epochs it has ended beyond its allowance.
    long debtOf(Bank bank) {
        return Math.max(0, Math.ceilDiv(deadlines.fullAt(nameFor(bank), nowTicks) - nowTicks, REFILL_TICKS) - BURST);
    }

    Deadlines restoredTo(Bank bank) {
        return deadlines.without(nameFor(bank));
    }

    private static String reprieveOf(Bank bank) {
        return "reprieve of " + bank.name();
    }

    private static String nameFor(Bank bank) {
        return "epochs of " + bank.name();
    }
}
