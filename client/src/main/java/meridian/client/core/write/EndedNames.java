package meridian.client.core.write;

import static java.util.Objects.requireNonNull;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore.Addition;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.trust.Backoff;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.client.core.write.ChainPages.Page;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.proof.BatchResult;

/// Reads the bank's chain once more for an index that [lacks][meridian.client.core.port.GatewayStore#lacksEndedNames]
/// the names of payments which ended unpaid. It takes a page at a time, and the gateway pays meanwhile.
final class EndedNames {
    private static final System.Logger LOG = System.getLogger(EndedNames.class.getName());

    private final Environment environment;
    private final ChainPages pages;
    /// No node may have the first blocks any more.
    private final Backoff failures = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(10));

    private Marker position = Marker.START;
    /// Later batches were indexed by this process. It is 0 until the reading begins.
    private long lastSequence;
    private long nextNanos;
    private int generation;
    private boolean isBusy;

    EndedNames(Environment environment, Queries queries) {
        this.environment = environment;
        pages = new ChainPages(environment, queries);
        nextNanos = environment.loop().nanoTime();
    }

    /// Call it only while answers may rest on the index.
    ///
    /// @param length of the chain that the index holds or is about to
    void advance(long length) {
        if (isBusy || !environment.store().lacksEndedNames()) return;
        if (environment.loop().nanoTime() - nextNanos < 0 || !pages.hasRoom()) return;
        if (lastSequence == 0) {
            lastSequence = length;
            LOG.log(
                    Level.INFO,
                    "%s reads its %s batches again, for the names of rejections that an earlier release did not index"
                            .formatted(environment.bankName(), length));
        }
        isBusy = true;
        pages.charge(true, 0);
        int its = generation;
        var _ = pages.next(position, Nodes.Route.ARCHIVES)
                .thenCompose(page -> its == generation ? store(page) : CompletableFuture.completedFuture(position))
                .whenComplete((reached, _) -> environment.loop().post(() -> {
                    isBusy = false;
                    pages.charge(false, 0);
                    if (its != generation) return;
                    if (reached == null) failed();
                    else moveTo(reached);
                }));
    }

    /// Another index takes the place of this one.
    void forget() {
        generation++;
        position = Marker.START;
        lastSequence = 0;
    }

    private CompletableFuture<Marker> store(Page page) {
        var batches = new ArrayList<Addition>();
        Marker at = position;
        for (Link link : page.links()) {
            BatchResult result = link.result();
            if (result.sequence() > lastSequence) break;
            at = new Marker(requireNonNull(at.head().after(link.batch())), result.height(), result.hash());
            batches.add(new Addition(
                    at, link.batch().operations(), link.outcomes().codes().array(), result.firstIndex(), false));
        }
        Marker reached = at;
        return environment.store().addEndedNames(batches, isLast(reached)).thenApply(_ -> reached);
    }

    private boolean isLast(Marker marker) {
        return marker.head().sequence() >= lastSequence;
    }

    private void moveTo(Marker reached) {
        position = reached;
        failures.reset();
        if (isLast(reached)) LOG.log(Level.INFO, environment.bankName() + " has the names of all its rejections");
    }

    private void failed() {
        pages.waitedInVain(ChainPages.TIMEOUT_NANOS);
        nextNanos = environment.loop().nanoTime() + failures.failed();
        LOG.log(
                Level.WARNING,
                "%s still lacks the names of rejections after its batch %s, and will ask the nodes again"
                        .formatted(environment.bankName(), position.head().sequence()));
    }
}
