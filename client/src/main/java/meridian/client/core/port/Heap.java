package meridian.client.core.port;

import meridian.protocol.flow.Budget;
import meridian.protocol.flow.FloodLimit;

/// A gateway's shares of its process's heap.
///
/// @param queue for the operations that it has accepted and not yet indexed
/// @param cache for what it keeps only to save a question
/// @param pages for what it has asked for of its chain, until that is indexed
public record Heap(Budgets process, Budget.Share queue, Budget.Share cache, Budget.Share pages)
        implements AutoCloseable {
    /// What all the gateways of a process share. The rest of the heap is for what they hold at rest, and for the
    /// collector.
    ///
    /// @param work for requests. It also counts `queues`
    /// @param queues for what goes on after its caller has left
    /// @param letters for what other banks have sent. It is apart, since open offers wait for room there
    /// @param company tells one that floods whether another pays
    public record Budgets(
            Budget work,
            Budget queues,
            Budget caches,
            Budget pages,
            Budget letters,
            FloodLimit.Company company,
            SharedCertificates certificates) {
        public static Budgets of(long heapBytes) {
            var work = new Budget(heapBytes / 4);
            return new Budgets(
                    work,
                    work.downstream(),
                    new Budget(heapBytes / 16),
                    new Budget(heapBytes / 16),
                    new Budget(heapBytes / 8),
                    new FloodLimit.Company(),
                    new SharedCertificates());
        }
    }

    public Heap(Budgets process) {
        this(process, process.queues.newShare(), process.caches.newShare(), process.pages.newShare());
    }

    @Override
    public void close() {
        queue.close();
        cache.close();
        pages.close();
    }
}
