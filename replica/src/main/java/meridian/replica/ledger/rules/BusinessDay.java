package meridian.replica.ledger.rules;

import java.util.Optional;
import meridian.protocol.operation.Outcome;

/// The open business day. It ends with the first block after which enough banks have voted to close it, or under
/// a schedule with the first whose time has reached its close. So every posting lies in exactly one day and traffic
/// never stops.
final class BusinessDay {
    private final Banks banks;
    private long day;

    BusinessDay(Banks banks, long day) {
        this.banks = banks;
        this.day = day;
    }

    long day() {
        return day;
    }

    void restore(long earlierDay) {
        day = earlierDay;
    }

    /// Naming the day keeps a late vote from counting towards the next one.
    Outcome vote(int bank, long votedDay, Law law) {
        if (!law.governs(bank)) return Outcome.NOT_A_GOVERNOR;
        if (votedDay != day) return Outcome.WRONG_DAY;
        if (law.roster().parameters().calendar().closing() != null) return Outcome.DAY_IS_SCHEDULED;
        banks.set(bank, banks.get(bank).withVote(day));
        return Outcome.APPLIED;
    }

    /// The day that ends with this block, or 0.
    long closeIfDue(Law law) {
        Optional<Long> closingMs = law.roster().parameters().calendar().closingMillisOf(day);
        if (closingMs.isPresent()) return law.timeMs() >= closingMs.get() ? day++ : 0;
        return law.isAgreed(bank -> banks.get(bank).votedDay() == day, Law.NO_BENEFICIARY) ? day++ : 0;
    }
}
