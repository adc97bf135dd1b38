package meridian.client.core.write;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.BalanceProof;
import org.jspecify.annotations.Nullable;

/// The least that some of a bank's accounts can spend once all is applied that one life of its writer has taken on.
/// That is what a proof from after the life's opening shows, less every debit that the proof's height lacks. Only the
/// bank's own chain lowers it, so a transfer within it is never declined for lack of funds.
///
/// An account that does not exist or is closed has no bound. No money can come into it, so its debits are let through
/// for the ledger to decline. Opening it counts as a debit of all that, until a proof has the opening.
///
/// It watches an account only for a while after it was asked for it.
public final class OwnFunds {
    /// An older proof is as safe, but lacks what has come in since.
    private static final long FRESH_NANOS = 250_000_000;

    /// It outlasts an offer's wait for its verdict.
    private static final long WATCHED_NANOS = 30_000_000_000L;

    private static final long TIDYING_NANOS = 1_000_000_000;

    /// Proves an account's state at a height or above.
    @FunctionalInterface
    public interface Prover {
        CompletableFuture<BalanceProof> prove(AccountId account, long minHeight);
    }

    /// What one parcel takes of one account.
    private static final class Debit {
        final Parcel parcel;
        long amount;

        Debit(Parcel parcel) {
            this.parcel = parcel;
        }
    }

    private static final class Watch {
        final ArrayDeque<Debit> debits = new ArrayDeque<>();

        /// Of its proof. Before the first, that of the last batch that it has no debits of.
        long height;

        long available;
        long owed;
        boolean isProven;
        long provenNanos;
        long askedNanos;

        long spendable() {
            return Math.max(0, available - owed);
        }

        void add(Parcel parcel, long amount) {
            if (debits.isEmpty() || !debits.getLast().parcel.equals(parcel)) debits.add(new Debit(parcel));
            debits.getLast().amount = sum(debits.getLast().amount, amount);
            owed = sum(owed, amount);
        }

        void drop(Predicate<Parcel> isSettled) {
            if (!debits.removeIf(debit -> isSettled.test(debit.parcel))) return;
            owed = 0;
            for (Debit debit : debits) owed = sum(owed, debit.amount);
        }

        boolean isInProof(Parcel parcel) {
            Link link = parcel.result();
            return link != null && link.result().height() <= height;
        }
    }

    private final int bank;
    private final Loop loop;
    private final Map<Long, Watch> watches = new HashMap<>();
    private long tidiedNanos;

    OwnFunds(int bank, Loop loop) {
        this.bank = bank;
        this.loop = loop;
        tidiedNanos = loop.nanoTime();
    }

    /// Completes on the loop.
    ///
    /// @param open the parcels of this life that are not on the chain yet
    /// @param chainHeight of the last that is, or of the opening
    CompletableFuture<Map<AccountId, Long>> spendable(
            List<AccountId> accounts, Collection<Parcel> open, long chainHeight, Prover prover) {
        var begun = new HashMap<Long, Watch>();
        for (AccountId account : accounts) {
            if (!watches.containsKey(account.key())) begun.put(account.key(), new Watch());
        }
        for (Parcel parcel : begun.isEmpty() ? List.<Parcel>of() : open)
            parcel.forEachOperation(bank, cursor -> note(begun, cursor, parcel));
        begun.values().forEach(watch -> watch.height = chainHeight);
        watches.putAll(begun);

        var found = new HashMap<AccountId, Long>();
        var proofs = new CompletableFuture<?>[accounts.size()];
        for (int i = 0; i < proofs.length; i++) {
            AccountId account = accounts.get(i);
            Watch watch = watches.computeIfAbsent(account.key(), _ -> new Watch());
            watch.askedNanos = loop.nanoTime();
            CompletableFuture<?> proof = watch.isProven && loop.nanoTime() - watch.provenNanos < FRESH_NANOS
                    ? CompletableFuture.allOf()
                    : prover.prove(account, Math.max(watch.height, chainHeight))
                            .thenAccept(proven -> take(watch, proven));
            proofs[i] = proof.thenRun(() -> {
                watch.drop(watch::isInProof);
                found.put(account, watch.spendable());
            });
        }
        return CompletableFuture.allOf(proofs).thenApply(_ -> found);
    }

    /// Whether the account is watched, and has the money.
    boolean covers(OperationCursor debit) {
        Watch watch = watches.get(debit.accountKey());
        if (watch == null || !watch.isProven) return false;
        if (watch.spendable() < debit.amount()) watch.drop(watch::isInProof);
        return watch.spendable() >= debit.amount();
    }

    /// The parcel has taken this operation.
    void queued(OperationCursor operation, Parcel parcel) {
        if (!watches.isEmpty()) note(watches, operation, parcel);
    }

    /// It will never be signed.
    void shed(Parcel parcel) {
        watches.values().forEach(watch -> watch.drop(parcel::equals));
    }

    void tick() {
        if (watches.isEmpty() || loop.nanoTime() - tidiedNanos < TIDYING_NANOS) return;
        tidiedNanos = loop.nanoTime();
        watches.values().removeIf(watch -> tidiedNanos - watch.askedNanos > WATCHED_NANOS);
    }

    /// Posting a hold takes only money that was held.
    static boolean isDebit(Kind kind) {
        return kind == Kind.TRANSFER || kind == Kind.HOLD || kind == Kind.REDEEM;
    }

    private void take(Watch watch, BalanceProof proof) {
        if (proof.height() < watch.height) return;
        watch.height = proof.height();
        watch.available = proof.state()
                .filter(state -> state.status() != AccountState.Status.CLOSED)
                .map(AccountState::available)
                .orElse(Long.MAX_VALUE);
        watch.isProven = true;
        watch.provenNanos = loop.nanoTime();
    }

    private static void note(Map<Long, Watch> among, OperationCursor operation, Parcel parcel) {
        boolean isOpening = operation.kind() == Kind.OPEN;
        @Nullable Watch watch = isOpening || isDebit(operation.kind()) ? among.get(operation.accountKey()) : null;
        if (watch != null) watch.add(parcel, isOpening ? Long.MAX_VALUE : Math.max(0, operation.amount()));
    }

    /// Any amount can be submitted.
    private static long sum(long one, long other) {
        return one + other < 0 ? Long.MAX_VALUE : one + other;
    }
}
