package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.client.Await;
import meridian.client.Lineage;

/// Sorts what a turn's payments want of the ledger into *lots*, each of which takes one call. As a rule all that want
/// the same share one. But a call has one deadline, and answers only once it has every answer.
final class Lots {
    enum Want {
        LOCAL_GLANCE,
        LOOK,
        NEWEST_LOOK,
        SEARCH,
        ROSTER,
        SUBMISSION,
        /// The index has its answer, which need not wait for others' certificates.
        RESUBMISSION,
        /// It spends nothing, so any gateway may send it, also for a queued payment.
        CLOSING
    }

    /// No other call's payment joins a lot that has so many.
    private static final int FULL = 512;

    /// A payment that ends with its call may lose this part of its time to share a lot.
    private static final int SPARED = 64;

    static final class Lot {
        final Want want;
        final PayTerms terms;
        final List<OpenPayment> payments = new ArrayList<>();
        long endNanos;
        private long latestNanos;

        private Lot(Want want, OpenPayment first) {
            this.want = want;
            terms = first.terms;
            endNanos = first.endNanos;
            latestNanos = first.endNanos;
        }

        private boolean fits(OpenPayment payment, long nowNanos) {
            if (payments.size() >= FULL && !payments.getLast().cohort.equals(payment.cohort)) return false;
            long latest = Math.max(latestNanos - nowNanos, payment.endNanos - nowNanos);
            long earliest = Math.min(endNanos - nowNanos, payment.endNanos - nowNanos);
            return terms.outlivesCall() || latest - earliest <= Math.max(0, latest) / SPARED;
        }

        /// What outlives its call is in no hurry, so it takes the latest deadline.
        private void add(OpenPayment payment) {
            payments.add(payment);
            if (payment.endNanos - latestNanos > 0) latestNanos = payment.endNanos;
            if (terms.outlivesCall()) endNanos = latestNanos;
            else if (payment.endNanos - endNanos < 0) endNanos = payment.endNanos;
        }
    }

    private record Sort(Want want, Await await, boolean outlivesCall, boolean mayWait, Lineage lineage) {}

    private final Map<Sort, Lot> newest = new HashMap<>();
    private final List<Lot> all = new ArrayList<>();

    void add(Want want, OpenPayment payment, long nowNanos) {
        PayTerms terms = payment.terms;
        var sort = new Sort(
                want,
                terms.await(),
                terms.outlivesCall(),
                terms.way().mayWait(),
                terms.gateway().lineage());
        Lot lot = newest.get(sort);
        if (lot == null || !lot.fits(payment, nowNanos)) {
            lot = new Lot(want, payment);
            newest.put(sort, lot);
            all.add(lot);
        }
        lot.add(payment);
    }

    List<Lot> drain() {
        List<Lot> taken = List.copyOf(all);
        all.clear();
        newest.clear();
        return taken;
    }
}
