package meridian.client.core.write;

import static java.util.Objects.requireNonNull;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore;
import meridian.client.core.port.GatewayStore.Marker;
import meridian.client.core.trust.Backoff;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.client.core.write.ChainPages.Page;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// The gateway's copy of its bank's chain, which is what the index holds or is about to. It grows only by certified
/// results, each naming the one before, so no node can leave a batch out. What was not pushed is pulled.
public final class BankChain {
    private static final System.Logger LOG = System.getLogger(BankChain.class.getName());
    /// More than a busy gateway signs between two flushes of its index.
    private static final int TAIL_BATCHES = 1024;

    private static final long INDEX_STALLED_NANOS = 3_000_000_000L;

    /// Half of those that it asks for while it waits for a page.
    private static final int HEADS_OF_A_LIVE_LEDGER = 5;

    interface Listener {
        /// Whether callers wait until this chain is current.
        boolean isOpening();

        /// The next batch of the chain was pulled. The listener must [#append] it.
        void pulled(Link link, Certificate<Commit> certificate);

        /// A proven head, at or past the end of this chain.
        void sawHead(ChainHead head);

        /// A page has been taken, or the head has been seen.
        void advanced();

        /// The ledger's chain is not this one.
        ///
        /// @param ours vouches for this one, unless all of it was read from disk
        void diverged(@Nullable Certificate<Commit> ours, Certificate<Commit> theirs);

        void indexFailed(Throwable cause);
    }

    private final Environment environment;
    private final Loop loop;
    private final ChainPages pages;
    private final EndedNames endedNames;
    private final Listener listener;
    private final Backoff failures = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    private Marker marker = Marker.START;
    private @Nullable Certificate<Commit> voucher;
    private long knownLength;
    private long indexedNanos;
    private long indexedHeight;

    /// The same, with what earlier processes have stored.
    private long storedHeight;

    private boolean headSeen;
    private long headsSeen;
    private long shownHeight;
    private ChainHead shownHead = ChainHead.EMPTY;
    private int unindexedOperations;
    private int unindexedPulled;
    private boolean pulling;
    private long nextPullNanos;
    private int generation;
    private boolean isClearing;

    /// Nothing is added meanwhile, since it is not known where the index will end.
    private boolean isRepairing;

    private long restartHeight;
    /// The last height that a restart ceremony kept, until a certificate from there on has vouched for this chain.
    private long doubtedBelow;

    private int restarts;

    /// @param restartHeight see `Certificates.restartHeight`
    BankChain(Environment environment, Queries queries, long restartHeight, Listener listener) {
        this.environment = environment;
        this.loop = environment.loop();
        this.pages = new ChainPages(environment, queries);
        this.endedNames = new EndedNames(environment, queries);
        this.listener = listener;
        this.restartHeight = restartHeight;
        resumeAt(environment.store().marker());
        nextPullNanos = loop.nanoTime();
    }

    public Marker marker() {
        return marker;
    }

    public long length() {
        return marker.head().sequence();
    }

    /// How long the ledger's chain is known to be.
    public long knownLength() {
        return Math.max(knownLength, length());
    }

    /// Whether it reaches a head that the ledger has shown.
    boolean isCurrent() {
        return headSeen && !isRepairing && length() >= knownLength;
    }

    /// The last opening that is known to have been applied, or null until the ledger has shown a head.
    public @Nullable Hash lastOpening() {
        return headSeen ? knownOpening() : null;
    }

    /// The ledger has no operation of an opening after the [#knownOpening] at this height or below.
    public long knownHeight() {
        return Math.max(shownHeight, marker.height());
    }

    /// The last opening in this chain, or in a head that the ledger has shown.
    Hash knownOpening() {
        return shownHead.sequence() > length()
                ? shownHead.opening()
                : marker.head().opening();
    }

    /// Whether what is missing can be fetched while an opening is being certified.
    boolean isNearlyCurrent() {
        return headSeen && !isRepairing && knownLength() - length() <= TAIL_BATCHES;
    }

    /// Whether the index has taken nothing for seconds, though operations wait for it.
    boolean isIndexStalled() {
        return unindexedOperations > 0 && loop.nanoTime() - indexedNanos > INDEX_STALLED_NANOS;
    }

    /// Whether a restart ceremony may have voided some of it.
    public boolean isDoubted() {
        return doubtedBelow > 0;
    }

    /// Whether answers may rest on the index.
    boolean isTrusted() {
        return !isDoubted() && !isClearing && !isRepairing;
    }

    /// The height of the last batch that this process has had indexed. The index has all of every lower height.
    public long indexedHeight() {
        return indexedHeight;
    }

    /// Whether the index has every batch of this height and below, and answers may rest on it.
    boolean hasIndexedThrough(long height) {
        return isTrusted()
                && (storedHeight > height || (unindexedOperations == 0 && isCurrent() && shownHeight >= height));
    }

    public int unindexedOperations() {
        return unindexedOperations;
    }

    boolean isNext(BatchResult result) {
        return result.sequence() == length() + 1 && result.previous().equals(marker.result());
    }

    /// Adds the batch that [#isNext]. `indexed` runs once the index has it, and everything before it.
    void append(Link link, Certificate<Commit> certificate, boolean own, Runnable indexed) {
        BatchResult result = link.result();
        var head = requireNonNull(marker.head().after(link.batch()), "a certified batch is not at the head");
        marker = new Marker(head, result.height(), result.hash());
        voucher = certificate;
        vouchedAt(certificate.statement().height());
        forgetFailures();
        // An opening weighs one, so that a long run of them is paced too.
        int weight = Math.max(1, link.batch().count());
        if (unindexedOperations == 0) indexedNanos = loop.nanoTime();
        unindexedOperations += weight;
        if (!own) unindexedPulled += weight;
        var addition = new GatewayStore.Addition(
                marker, link.batch().operations(), link.outcomes().codes().array(), result.firstIndex(), own);
        whenStored(environment.store().add(addition), _ -> {
            unindexedOperations -= weight;
            if (!own) unindexedPulled -= weight;
            indexedNanos = loop.nanoTime();
            indexedHeight = result.height();
            storedHeight = Math.max(storedHeight, indexedHeight);
            indexed.run();
            if (unindexedOperations == 0 || !own) catchUp();
        });
    }

    /// Forgets everything, to index it again from the ledger.
    void clear() {
        forget();
        isClearing = true;
        whenStored(environment.store().clear(), _ -> isClearing = false);
    }

    /// Goes on from what the store can put in the place of its damaged index.
    void repair() {
        forget();
        isRepairing = true;
        whenStored(environment.store().repair(), reach -> {
            isRepairing = false;
            headSeen = false;
            resumeAt(reach);
        });
    }

    private void resumeAt(Marker stored) {
        marker = stored;
        storedHeight = stored.height();
        doubtedBelow = length() == 0 ? 0 : restartHeight;
    }

    private void forget() {
        generation++;
        endedNames.forget();
        pages.forget();
        marker = Marker.START;
        voucher = null;
        knownLength = 0;
        headSeen = false;
        shownHeight = 0;
        shownHead = ChainHead.EMPTY;
        unindexedOperations = unindexedPulled = 0;
        doubtedBelow = 0;
        indexedHeight = storedHeight = 0;
        isClearing = false;
        isRepairing = false;
    }

    /// A restart ceremony has ended an epoch at this height. What was read from disk may be from before it or after.
    void restarted(long lastHeight) {
        restarts++;
        restartHeight = lastHeight;
        pages.forget();
        boolean isVoid = voucher != null && marker.height() > lastHeight;
        voucher = null;
        knownLength = 0;
        headSeen = false;
        shownHeight = 0;
        shownHead = ChainHead.EMPTY;
        doubtedBelow = length() == 0 ? 0 : lastHeight;
        if (isVoid) nothingCertifiedAbove(lastHeight);
    }

    /// Drops a doubted chain that reaches above the ledger, which might take hours to get there.
    public void nothingCertifiedAbove(long height) {
        if (!isDoubted() || marker.height() <= height) return;
        LOG.log(
                Level.ERROR,
                "a restart ceremony has voided what %s was told of heights %s to %s: send those operations again"
                        .formatted(environment.bankName(), doubtedBelow + 1, marker.height()));
        clear();
    }

    /// Compares with the bank's state in a certified block.
    public void saw(BankState state, Anchor anchor) {
        long sequence = state.head().sequence();
        if (anchor.commit().height() < marker.height()) return;
        boolean shorter = sequence < length();
        if (shorter || (sequence == length() && !state.lastResult().equals(marker.result()))) {
            listener.diverged(voucher, anchor.certificate());
            return;
        }
        if (sequence == length()) vouchedAt(anchor.commit().height());
        headSeen = true;
        headsSeen++;
        shownHeight = Math.max(shownHeight, anchor.commit().height());
        sawLength(sequence);
        if (sequence > shownHead.sequence()) shownHead = state.head();
        listener.sawHead(state.head());
        listener.advanced();
    }

    /// A certified result shows that the chain is at least this long.
    void sawLength(long sequence) {
        // Pulls that failed while there was nothing to fetch, as in an outage, are no reason to wait now.
        if (length() >= knownLength && sequence > length()) forgetFailures();
        knownLength = Math.max(knownLength, sequence);
    }

    private void forgetFailures() {
        failures.reset();
        nextPullNanos = loop.nanoTime();
    }

    /// Pulls what is known to be missing, no faster than the index takes it.
    void catchUp() {
        pages.charge(pulling, unindexedPulled);
        boolean indexKeepsUp = unindexedOperations <= environment.settings().maxQueuedOperations();
        if (mayPull() && length() < knownLength && indexKeepsUp && pages.hasRoom()) pull(pages.next(marker, route()));
    }

    /// Adds in the background what an earlier release has left out of the index.
    void complete() {
        if (isTrusted() && headSeen) endedNames.advance(length());
    }

    /// Asks the members whether there is more, in case a push was lost.
    void probe() {
        long briefNanos = environment.settings().resendAfter().toNanos();
        long timeoutNanos = length() < knownLength ? ChainPages.TIMEOUT_NANOS : briefNanos;
        // A writer lacks only what it has in flight, which is charged already.
        boolean needsRoom = listener.isOpening() && (!headSeen || length() < knownLength);
        if (mayPull() && (!needsRoom || pages.hasRoom())) pull(pages.after(marker, Nodes.Route.MEMBERS, timeoutNanos));
    }

    private void vouchedAt(long height) {
        if (height >= doubtedBelow) doubtedBelow = 0;
    }

    /// Each pull is a search of a node's log, so one that fails is not repeated at once.
    private boolean mayPull() {
        return !pulling && !isRepairing && loop.nanoTime() - nextPullNanos >= 0;
    }

    private Nodes.Route route() {
        boolean isTail = listener.isOpening() && knownLength() - length() <= TAIL_BATCHES;
        return isTail ? Nodes.Route.TAIL : Nodes.Route.ARCHIVES;
    }

    private void pull(CompletableFuture<Page> coming) {
        pulling = true;
        pages.charge(true, unindexedPulled);
        int restartsBefore = restarts;
        long headsBefore = headsSeen;
        long askedNanos = loop.nanoTime();
        var _ = coming.whenComplete((page, _) -> loop.post(() -> {
            pulling = false;
            if (page == null && length() < knownLength && headsSeen - headsBefore >= HEADS_OF_A_LIVE_LEDGER)
                pages.waitedInVain(loop.nanoTime() - askedNanos);
            if (page != null && restarts == restartsBefore && !isRepairing) take(page);
            else nextPullNanos = loop.nanoTime() + failures.failed();
            pages.charge(pulling, unindexedPulled);
        }));
    }

    private void take(Page page) {
        long before = length();
        for (Link link : page.links()) {
            if (link.result().sequence() != length() + 1) continue;
            if (!isNext(link.result())) {
                listener.diverged(voucher, page.certificate());
                return;
            }
            listener.pulled(link, page.certificate());
        }
        if (length() > before) pages.readAhead(page, marker, knownLength() - length(), route());
        listener.advanced();
        catchUp();
    }

    private <T> void whenStored(CompletableFuture<T> write, Consumer<T> then) {
        int current = generation;
        var _ = write.whenComplete((result, failure) -> loop.post(() -> {
            if (generation != current) return;
            if (failure == null) then.accept(result);
            else listener.indexFailed(failure);
        }));
    }
}
