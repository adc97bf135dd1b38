package meridian.client.core.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import meridian.client.Answer;
import meridian.client.Feed;
import meridian.client.GatewayState;
import meridian.client.LedgerFacts;
import meridian.client.Lookup;
import meridian.client.ProvenPage;
import meridian.client.Status;
import meridian.client.UnavailableException;
import meridian.client.WindowFacts;
import meridian.client.core.failover.Guests;
import meridian.client.core.failover.Spare;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.client.core.write.Tenure;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.FeedPage;
import meridian.protocol.proof.WindowSummary;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Proven reads that never go backwards. Each holds at or above the [Floor] that it began with, which comes here as
/// `minHeight`.
public final class Reads implements Guests.Lookups {
    private static final long RETRY_NANOS = 20_000_000;
    private static final int MAX_WAITING = 65_536;

    /// Fails an attempt that is worth making again.
    private static final class NotYet extends RuntimeException {
        NotYet(String why) {
            super(why, null, false, false);
        }
    }

    record Head(BankProof proof, Anchor anchor) {
        /// Null before version 5 of the rules.
        @Nullable
        WindowFacts window(Roster roster) {
            WindowSummary window = proof.summary().window();
            if (window == null || !roster.hasBank(proof.bank())) return null;
            return new WindowFacts(
                    anchor.commit().height(),
                    window.stamp(),
                    window.floor(),
                    proof.state().credits(),
                    roster.creditsOf(proof.bank()),
                    proof.state().head().sequence());
        }
    }

    private record AskedHead(long least, long deadlineNanos, CompletableFuture<Head> answer) {}

    private final int bank;
    private final Loop loop;
    private final Certificates certificates;
    private final Floor floor;
    private final Queries queries;
    private final Tenure tenure;
    private final Spare spare;
    private final List<Runnable> paused = new ArrayList<>();
    private @Nullable AskedHead lastAsked;

    public Reads(
            Environment environment,
            Certificates certificates,
            Floor floor,
            Queries queries,
            Tenure tenure,
            Spare spare) {
        this.floor = floor;
        this.spare = spare;
        this.bank = environment.bank();
        this.loop = environment.loop();
        this.certificates = certificates;
        this.queries = queries;
        this.tenure = tenure;
    }

    public <T> CompletableFuture<T> whileLive(Supplier<CompletableFuture<T>> read) {
        if (tenure.isLive()) return read.get();
        return failedFuture(
                new UnavailableException("the gateway is " + tenure.state().label()));
    }

    public <T> CompletableFuture<T> onceOpen(long deadlineNanos, Supplier<CompletableFuture<T>> read) {
        return retrying(deadlineNanos, () -> ifOpen(read), read);
    }

    private <T> CompletableFuture<T> ifOpen(Supplier<CompletableFuture<T>> read) {
        return tenure.state() == GatewayState.OPENING ? later("the gateway is still opening") : whileLive(read);
    }

    /// The bank's state, which is also compared with the gateway's own chain.
    CompletableFuture<Head> head(long minHeight, long deadlineNanos) {
        return headFrom(floor(minHeight), deadlineNanos);
    }

    /// The same for lookups, which share a question that is still open, so that many cost the nodes no more than one.
    private CompletableFuture<Head> sharedHead(long minHeight, long deadlineNanos) {
        long least = floor(minHeight);
        AskedHead open = lastAsked;
        // A height that may never come must not hold up the others.
        if (open != null && !open.answer.isDone() && open.least == least && open.deadlineNanos - deadlineNanos <= 0)
            return open.answer.exceptionallyCompose(failure -> later(String.valueOf(failure.getMessage())));
        lastAsked = new AskedHead(least, deadlineNanos, headFrom(least, deadlineNanos));
        return lastAsked.answer;
    }

    CompletableFuture<Head> headFrom(long least, long deadlineNanos) {
        return head(new Question.Head(least, false), queries.routeFor(least, 1), deadlineNanos);
    }

    /// The same, from a node that believes itself up to date.
    CompletableFuture<Head> newHead(long minHeight, Nodes.Route route, long deadlineNanos) {
        return head(new Question.Head(floor(minHeight)), route, deadlineNanos);
    }

    private CompletableFuture<Head> head(Question.Head question, Nodes.Route route, long deadlineNanos) {
        long floor = question.minHeight();
        return queries.ask(question, route, deadlineNanos, (finding, anchor) -> {
            if (!(finding instanceof Finding.Head(var proof)) || proof.bank() != bank) return null;
            if (anchor.commit().height() < floor || !proof.isIn(anchor.commit())) return null;
            tenure.chain().saw(proof.state(), anchor);
            return new Head(proof, anchor);
        });
    }

    public CompletableFuture<Long> certifiedHeight(long minHeight, long deadlineNanos) {
        long lastHandover = certificates.epochs().current().firstHeight() - 1;
        return reach(Math.max(minHeight, lastHandover), deadlineNanos);
    }

    private CompletableFuture<Long> reach(long minHeight, long deadlineNanos) {
        CompletableFuture<?> reached =
                certificates.height() >= minHeight ? completedFuture(minHeight) : head(minHeight, deadlineNanos);
        return reached.thenApply(_ -> floor.give(floor.leastState(minHeight)));
    }

    /// By then the roster names every bank of their height, so a report that is read from a disk can too.
    public CompletableFuture<LedgerFacts> facts(
            long minHeight, boolean hasCaller, long deadlineNanos, Rosters rosters) {
        return headFrom(floor.leastState(minHeight), deadlineNanos)
                .thenCompose(head -> rosters.named(head, deadlineNanos))
                .thenApply(head -> {
                    var commit = head.anchor.commit();
                    if (hasCaller) floor.give(commit.height());
                    var summary = head.proof.summary();
                    long votedDay = head.proof.state().votedDay();
                    return new LedgerFacts(
                            commit.height(), commit.timeMillis(), summary.supply(), summary.day(), votedDay);
                });
    }

    /// The roster is no older than the head.
    public CompletableFuture<Optional<WindowFacts>> window(long minHeight, long deadlineNanos, Rosters rosters) {
        return headFrom(floor.leastState(minHeight), deadlineNanos).thenCompose(head -> {
            if (head.proof.summary().window() == null) return completedFuture(Optional.empty());
            return rosters.from(head.anchor.commit().height(), deadlineNanos)
                    .thenApply(roster -> Optional.ofNullable(head.window(roster)));
        });
    }

    /// An outcome never changes, so the index answers for it. "Unused" and "pending" need a certified head with no
    /// batch unknown here, and only the writer knows what is on its way.
    @Override
    public CompletableFuture<Lookup> lookup(UUID id, long minHeight, long deadlineNanos) {
        Supplier<CompletableFuture<Lookup>> attempt = () -> lookUpOnce(id, minHeight, deadlineNanos);
        return retrying(deadlineNanos, attempt, attempt);
    }

    /// The same at a floor that no quorum has confirmed. Another gateway may have paid the id above it, so "unused"
    /// is asked again at one that is.
    public CompletableFuture<Lookup> lookupAtOwnFloor(UUID id, long minHeight, long deadlineNanos) {
        return lookup(id, minHeight, deadlineNanos)
                .thenCompose(found -> found.answer() != null
                        ? completedFuture(found)
                        : floor.above(
                                found.asOf(),
                                Floor.Reader.OF_ANY_GATEWAY,
                                false,
                                deadlineNanos,
                                present -> lookup(id, present, deadlineNanos)));
    }

    private CompletableFuture<Lookup> lookUpOnce(UUID id, long minHeight, long deadlineNanos) {
        Lookup known = find(id);
        if (isCertified(known) && known.asOf() >= minHeight) return completedFuture(known);
        if (isAbsent(known) && tenure.seeksWriter() && !tenure.isOpening()) {
            return spare.lookUp(id, floor(minHeight), deadlineNanos).thenCompose(Reads::fromWriter);
        }
        return sharedHead(minHeight, deadlineNanos).thenCompose(head -> {
            Lookup found = find(id);
            if (isCertified(found)) return completedFuture(found);
            ChainHead last = head.proof.state().head();
            // An open id's own batch may be on the chain already, with results that have not come yet.
            boolean holds = isAbsent(found)
                    ? tenure.knowsAllUpTo(last)
                    : last.sequence() <= tenure.chain().length();
            long asOf = floor.give(head.anchor.commit().height());
            if (holds) return completedFuture(new Lookup(found.answer(), found.kind(), asOf));
            return later("the gateway is behind its chain");
        });
    }

    public CompletableFuture<Feed> feed(
            ProvenPage page, int fromIndex, long minHeight, boolean hasCaller, long deadlineNanos) {
        long through = page.throughHeight();
        CompletableFuture<Long> known =
                hasCaller ? reach(Math.max(minHeight, through), deadlineNanos) : completedFuture(certificates.height());
        return known.thenApply(asOf -> new Feed(
                page.entries(fromIndex), through, asOf, 0, page.page().end().stamp()));
    }

    /// No page reaches the loop unless it leads to its anchor: see [Screen].
    public CompletableFuture<ProvenPage> provenPage(
            long fromHeight, long minHeight, Nodes.Route route, long deadlineNanos) {
        long leastState = floor.leastState(Math.max(minHeight, fromHeight - 1));
        var question = new Question.Feed(fromHeight, leastState);
        return queries.ask(question, route, deadlineNanos, (finding, anchor) -> {
            if (!(finding instanceof Finding.Feed(var page)) || page.bank() != bank) return null;
            // A page must make progress, or a liar could hold the reader in place for ever.
            long least = page.end() instanceof FeedPage.InState ? leastState : fromHeight;
            long through = anchor.commit().height();
            if (through < least || !page.beginsBy(fromHeight)) return null;
            return new ProvenPage(fromHeight, page, anchor);
        });
    }

    /// The positions of the ids that the writer knows, once that covers every batch up to the bank's head.
    @Override
    public CompletableFuture<BitSet> usedAmong(List<UUID> ids, long minHeight, long deadlineNanos) {
        Supplier<CompletableFuture<BitSet>> attempt = () -> usedAmongOnce(ids, minHeight, deadlineNanos);
        return retrying(deadlineNanos, () -> ifOpen(attempt), attempt);
    }

    private CompletableFuture<BitSet> usedAmongOnce(List<UUID> ids, long minHeight, long deadlineNanos) {
        if (tenure.seeksWriter())
            return spare.usedAmong(ids, floor(minHeight), deadlineNanos).thenCompose(Reads::fromWriter);
        return certifiedAmong(ids, minHeight, deadlineNanos);
    }

    /// The same by what this gateway knows, whether or not it writes.
    public CompletableFuture<BitSet> certifiedAmong(List<UUID> ids, long minHeight, long deadlineNanos) {
        return head(minHeight, deadlineNanos).thenCompose(head -> {
            Supplier<CompletableFuture<BitSet>> attempt =
                    () -> usedAmong(ids, head.proof.state().head());
            return retrying(deadlineNanos, attempt, attempt);
        });
    }

    private CompletableFuture<BitSet> usedAmong(List<UUID> ids, ChainHead last) {

        boolean hasIndexed =
                last.sequence() <= tenure.chain().length() && tenure.chain().unindexedOperations() == 0;
        if (!tenure.trustsIndex() || (!hasIndexed && !tenure.knowsAllUpTo(last))) {
            return later("the gateway is behind its chain");
        }
        BitSet used = knownAmong(ids);
        // An index that has just failed knows nothing.
        return whileLive(() -> tenure.trustsIndex() ? completedFuture(used) : later("the index is being repaired"));
    }

    public BitSet knownAmong(List<UUID> ids) {
        return tenure.ids().among(ids);
    }

    public BitSet settledAmong(List<UUID> ids) {
        var settled = new BitSet();
        for (int i = 0; i < ids.size(); i++) {
            UUID id = ids.get(i);
            if (isCertified(tenure.ids().find(id.getMostSignificantBits(), id.getLeastSignificantBits(), 0)))
                settled.set(i);
        }
        return settled;
    }

    public CompletableFuture<Long> expiryOf(Operation.Hold hold, long minHeight, long deadlineNanos) {
        return queries.ask(
                new Question.OpenHold(hold.from().bank(), hold.id(), minHeight),
                queries.routeFor(minHeight, 1),
                deadlineNanos,
                (finding, anchor) -> finding instanceof Finding.OpenHold(var proof)
                                && anchor.commit().height() >= minHeight
                                && proof.isIn(anchor.commit())
                                && proof.isOf(hold)
                        ? proof.hold().expiresMs()
                        : null);
    }

    public CompletableFuture<Integer> blockVersion(long height, long deadlineNanos) {
        return queries.ask(
                new Question.HeaderAt(height),
                Nodes.Route.ARCHIVES,
                deadlineNanos,
                (finding, anchor) -> finding instanceof Finding.HeaderAt(var header)
                                && anchor.commit().height() == height
                                && anchor.commit().block().equals(header.hash())
                        ? header.version()
                        : null);
    }

    public CompletableFuture<Instant> timeAt(long height, long deadlineNanos) {
        return queries.ask(
                new Question.ResultAt(height),
                Nodes.Route.ARCHIVES,
                deadlineNanos,
                (_, anchor) -> anchor.commit().height() == height
                        ? Instant.ofEpochMilli(anchor.commit().timeMillis())
                        : null);
    }

    /// Lets the reads that are waiting for a change try again.
    public void wake() {
        var woken = List.copyOf(paused);
        paused.clear();
        woken.forEach(Runnable::run);
    }

    /// An outcome holds at every later height, so it need not wait for the COMMITs of one that was certified early.
    public Lookup find(UUID id) {
        Lookup found =
                tenure.ids().find(id.getMostSignificantBits(), id.getLeastSignificantBits(), certificates.height());
        Answer answer = found.answer();
        if (answer == null || !isCertified(found)) return found;
        floor.returned(answer.height());

        return new Lookup(answer, found.kind(), floor.give(floor.certifiedOrStoredHeight()));
    }

    private static boolean isAbsent(Lookup lookup) {
        Answer answer = lookup.answer();
        return answer == null || answer.status() == Status.EXPIRED;
    }

    private static boolean isCertified(Lookup lookup) {
        Answer answer = lookup.answer();
        return answer != null && answer.status().isCertified();
    }

    private long floor(long minHeight) {
        return Math.max(minHeight, certificates.height());
    }

    private static <T> CompletableFuture<T> fromWriter(@Nullable T found) {
        return found != null ? completedFuture(found) : later("the bank's writer did not answer");
    }

    private static <T> CompletableFuture<T> later(String why) {
        return failedFuture(new NotYet(why));
    }

    /// No attempt refers to the one before it, so a read takes no more memory the longer it waits.
    private <T> CompletableFuture<T> retrying(
            long deadlineNanos, Supplier<CompletableFuture<T>> first, Supplier<CompletableFuture<T>> again) {
        var result = new CompletableFuture<T>();
        follow(first.get(), deadlineNanos, again, result);
        return result;
    }

    private <T> void follow(
            CompletableFuture<T> attempt,
            long deadlineNanos,
            Supplier<CompletableFuture<T>> again,
            CompletableFuture<T> result) {
        var _ = attempt.whenComplete((value, failure) -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (failure == null) result.complete(value);
            else if (!(cause instanceof NotYet)) result.completeExceptionally(failure);
            else if (deadlineNanos - loop.nanoTime() <= 0 || paused.size() >= MAX_WAITING)
                result.completeExceptionally(new UnavailableException(String.valueOf(cause.getMessage())));
            else pause(() -> follow(completedFuture(again).thenCompose(this::ifOpen), deadlineNanos, again, result));
        });
    }

    private void pause(Runnable retry) {
        if (paused.isEmpty()) loop.after(RETRY_NANOS, this::wake);
        paused.add(retry);
    }
}
