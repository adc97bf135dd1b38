package meridian.replica.ledger.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.Effects;
import meridian.protocol.proof.HoldProof;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.roster.Parameter;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.ledger.tree.ExpiringTable;
import meridian.replica.ledger.tree.RecordTree;

/// Money that stays in the payer's balance but cannot be spent, until the payee's bank decides or the hold expires.
final class Holds {
    private static final int MAX_PER_BANK_IN_VERSION_1 = 100_000;
    private static final int MAX_SHORTENED_PER_BLOCK = 1024;

    record Hold(UUID id, long fromKey, long toKey, long amount, long expiresMs) implements ExpiringTable.Entry {
        static final int BYTES = 48;

        @Override
        public ExpiringTable.Key key() {
            return keyOf(fromKey, id);
        }

        static Hold read(Reader in) {
            return new Hold(new UUID(in.i64(), in.i64()), in.i64(), in.i64(), in.u64(), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
            out.i64(fromKey).i64(toKey).u64(amount).u64(expiresMs);
        }
    }

    private final ExpiringTable<Hold> open;
    private final Accounts accounts;
    private final Transfers transfers;
    private final Postings postings;

    Holds(RecordTree tree, Accounts accounts, Transfers transfers, Postings postings) {
        this.open = new ExpiringTable<>(tree, Hold::read);
        this.accounts = accounts;
        this.transfers = transfers;
        this.postings = postings;
    }

    int count() {
        return open.size();
    }

    Optional<HoldProof> prove(int payerBank, UUID id, StateSummary summary) {
        return open.prove(keyOfBank(payerBank, id), (record, path) -> new HoldProof(record, path, summary));
    }

    int count(int bank) {
        return open.count(bank);
    }

    Outcome place(OperationCursor operation, Law law) {
        var hold = new Hold(
                operation.id(),
                operation.accountKey(),
                operation.counterpartyKey(),
                operation.amount(),
                operation.deadlineMs());
        long payer = accounts.find(hold.fromKey());
        long payee = accounts.find(hold.toKey());
        Outcome outcome = transfers.check(operation, payer, payee, law);
        if (outcome != Outcome.APPLIED) return outcome;
        if (open.get(hold.key()) != null) return Outcome.HOLD_EXISTS;
        if (hold.expiresMs() > latestExpiry(law)) return Outcome.EXPIRY_TOO_FAR;
        if (isFull(operation.bank(), law)) return Outcome.QUOTA_EXCEEDED;
        open.put(hold, law.isFirstVersion() ? Reference.NONE : operation.reference());
        accounts.reserve(payer, hold.fromKey(), hold.amount());
        accounts.post(payer, 0);
        accounts.post(payee, 0);
        return Outcome.APPLIED;
    }

    /// Only the payee's bank can name the payee as its own account, so only it can decide.
    Outcome decide(OperationCursor decision, boolean post, Law law) {
        Hold hold = open.get(keyOf(decision.counterpartyKey(), decision.holdId()));
        if (hold == null || hold.expiresMs() < law.timeMs() || !repeatsTerms(decision, hold))
            return Outcome.UNKNOWN_HOLD;
        if (post) {
            Outcome parties = accounts.asParties(accounts.find(hold.fromKey()), accounts.find(hold.toKey()));
            if (parties != Outcome.APPLIED) return parties;
            if (law.barsDebitsOf(hold.fromKey())) return Outcome.PAYER_BANK_SUSPENDED;
        }
        settle(hold, post ? hold.amount() : 0);
        return Outcome.APPLIED;
    }

    List<Effects.ExpiredHold> expire(long timeMs) {
        var expired = new ArrayList<Effects.ExpiredHold>();
        while (expired.size() < Effects.MAX_EXPIRED) {
            Hold hold = open.earliestBefore(timeMs);
            if (hold == null) break;
            settle(hold, 0);
            expired.add(new Effects.ExpiredHold(hold.id(), hold.fromKey(), hold.toKey(), hold.amount()));
        }
        return List.copyOf(expired);
    }

    /// Gives the longest life that is allowed, from now, to holds that were placed when a longer one was.
    void shortenOverlong(Law law) {
        long latestMs = latestExpiry(law);
        for (int shortened = 0; shortened < MAX_SHORTENED_PER_BLOCK; shortened++) {
            Hold hold = open.latestAfter(latestMs);
            if (hold == null) return;
            open.put(
                    new Hold(hold.id(), hold.fromKey(), hold.toKey(), hold.amount(), latestMs),
                    open.referenceOf(hold.key()));
        }
    }

    private static long latestExpiry(Law law) {
        return law.isFirstVersion() ? Long.MAX_VALUE : law.after(law.get(Parameter.HOLD_LIFE_MILLIS));
    }

    private boolean isFull(int bank, Law law) {
        if (law.isFirstVersion()) return open.count(bank) >= MAX_PER_BANK_IN_VERSION_1;
        return open.count(bank) >= law.roster().quotasOf(bank).holds()
                || open.size()
                        >= law.boundOfAll(Parameter.OPEN_HOLDS, law.roster().allHolds());
    }

    private void settle(Hold hold, long paid) {
        postings.noteEndOfHold(open.referenceOf(hold.key()));
        open.remove(hold.key());
        long payer = accounts.find(hold.fromKey());
        accounts.reserve(payer, hold.fromKey(), -hold.amount());
        accounts.post(payer, -paid);
        accounts.post(accounts.find(hold.toKey()), paid);
    }

    private boolean repeatsTerms(OperationCursor decision, Hold hold) {
        return hold.fromKey() == decision.counterpartyKey()
                && hold.toKey() == decision.accountKey()
                && hold.amount() == decision.amount()
                && (decision.referenceBytes() == 0 || decision.reference().equals(open.referenceOf(hold.key())));
    }

    private static ExpiringTable.Key keyOf(long fromKey, UUID id) {
        return keyOfBank(AccountId.bankOf(fromKey), id);
    }

    private static ExpiringTable.Key keyOfBank(int payerBank, UUID id) {
        var name = new Hash(id.getMostSignificantBits(), id.getLeastSignificantBits(), 0, 0);
        return new ExpiringTable.Key(payerBank, name);
    }
}
