package meridian.replica.ledger.rules;

import java.time.Duration;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.roster.Bank;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.ledger.tree.ExpiringTable;
import meridian.replica.ledger.tree.RecordTree;

/// The banks' unused approvals of issues and redemptions.
///
/// Where the law guards money, an approval is filed under the treasury key that signed it. So it stops counting when
/// that key is replaced or revoked, and one that a payment key gave earlier does not count.
final class Approvals {
    static final int MAX = 131_072;

    private static final int MAX_PER_BANK = 4096;
    private static final long LIFE_MS = Duration.ofDays(7).toMillis();
    private static final int MAX_LAPSED_PER_BLOCK = 1024;

    record Approval(int bank, Hash name, long expiresMs) implements ExpiringTable.Entry {
        static final int BYTES = 42;

        @Override
        public ExpiringTable.Key key() {
            return new ExpiringTable.Key(bank, name);
        }

        static Approval read(Reader in) {
            return new Approval(in.u16(), Hash.read(in), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.u16(bank).put(name).u64(expiresMs);
        }
    }

    private final ExpiringTable<Approval> unused;
    private final Allowances allowances;

    Approvals(RecordTree tree, Allowances allowances) {
        this.unused = new ExpiringTable<>(tree, Approval::read);
        this.allowances = allowances;
    }

    Outcome add(int bank, Operation.Funding approval, Law law) {
        Consent consent = approval.consent();
        long expiresMs = Math.min(law.after(LIFE_MS), consent == null ? Long.MAX_VALUE : consent.expiresMs());
        if (expiresMs < law.timeMs()) return Outcome.DEADLINE_PASSED;
        Outcome authority = law.guardsMoney() ? checkAuthority(bank, approval, law) : Outcome.APPLIED;
        if (authority != Outcome.APPLIED) return authority;
        ExpiringTable.Key key = keyOf(bank, termsOf(approval), law);
        if (unused.get(key) == null && isFull(bank, law)) return Outcome.QUOTA_EXCEEDED;
        unused.put(new Approval(bank, key.name(), expiresMs));
        return Outcome.APPLIED;
    }

    boolean suffice(Operation.Funding settlement, Law law) {
        Hash terms = termsOf(settlement);
        return law.isAgreed(
                bank -> hasApproved(bank, terms, law), settlement.account().bank());
    }

    void useUp(Operation.Funding settlement, Law law) {
        Hash terms = termsOf(settlement);
        // Not only governors: one that has lost its vote may get it back.
        for (Bank bank : law.roster().banks()) {
            if (!bank.suspended() && hasApproved(bank.index(), terms, law))
                unused.remove(keyOf(bank.index(), terms, law));
        }
    }

    void lapse(long timeMs) {
        for (int lapsed = 0; lapsed < MAX_LAPSED_PER_BLOCK; lapsed++) {
            Approval approval = unused.earliestBefore(timeMs);
            if (approval == null) return;
            unused.remove(approval.key());
        }
    }

    private Outcome checkAuthority(int bank, Operation.Funding approval, Law law) {
        if (approval.account().bank() == bank) return Outcome.OWN_ACCOUNT;
        if (!law.roster().hasBank(approval.account().bank())) return Outcome.UNKNOWN_ACCOUNT;
        Consent consent = approval.consent();
        PublicKey key = law.roster().bank(bank).treasuryKey();
        if (consent == null || key == null) return Outcome.NOT_SIGNED;
        if (!allowances.takeSignatureCheck(bank, law)) return Outcome.QUOTA_EXCEEDED;
        Consent.Terms terms = approval.terms(law.roster(), consent.expiresMs());
        return law.domain().verify(key, terms, consent.signature()) ? Outcome.APPLIED : Outcome.NOT_SIGNED;
    }

    private boolean isFull(int bank, Law law) {
        if (unused.count(bank) >= MAX_PER_BANK) return true;
        return !law.isFirstVersion()
                && (unused.count(bank) >= MAX / law.roster().governors().size() || unused.size() >= MAX);
    }

    private boolean hasApproved(int bank, Hash terms, Law law) {
        if (unused.count(bank) == 0) return false;
        Approval approval = unused.get(keyOf(bank, terms, law));
        return approval != null && approval.expiresMs() >= law.timeMs();
    }

    private static ExpiringTable.Key keyOf(int bank, Hash terms, Law law) {
        if (!law.guardsMoney()) return new ExpiringTable.Key(bank, terms);
        PublicKey key = law.roster().bank(bank).treasuryKey();
        return new ExpiringTable.Key(
                bank, Sha256.of("funding/2", out -> out.put(terms).optional(key)));
    }

    private static Hash termsOf(Operation.Funding funding) {
        return Sha256.of(
                "funding/1",
                out -> out.bool(funding.kind() == Kind.ISSUE || funding.kind() == Kind.APPROVE_ISSUE)
                        .i64(funding.account().key())
                        .u64(funding.amount())
                        .bytes(funding.reference().bytes()));
    }
}
