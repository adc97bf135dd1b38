package meridian.client.core.trust;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import meridian.client.UnavailableException;
import meridian.client.core.port.Environment;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.FeedPage;
import org.jspecify.annotations.Nullable;

/// Asks one node after another until a reply is proven. A slow node is not waited for, though its reply still counts.
public final class Queries {
    private static final int MAX_OPEN = 65_536;

    /// After this many, a node that says no at once no longer speeds up the next attempt.
    private static final int EAGER_ATTEMPTS = 3;

    private static final int MOST_DOUBLINGS = 3;

    /// Turns a finding into the caller's value, or null unless the anchor's commit proves it and it answers the
    /// question. The anchor itself has been verified.
    @FunctionalInterface
    public interface Check<T> {
        @Nullable
        T apply(Finding finding, Anchor anchor);

        /// Whether it tells the kept branch by other means, and so needs no proof from a restart above the anchor.
        default boolean takesUndisputed() {
            return false;
        }
    }

    private final class Open<T> {
        final long id = nextId++;
        final CompletableFuture<T> future = new CompletableFuture<>();
        final Question question;
        final Nodes.Route route;
        final long deadlineNanos;
        final Check<T> check;
        int attempts;
        int silences;
        long askedNanos;
        boolean declined;
        Peer.@Nullable Node asked;

        Open(Question question, Nodes.Route route, long deadlineNanos, Check<T> check) {
            this.question = question;
            this.route = route;
            this.deadlineNanos = deadlineNanos;
            this.check = check;
        }

        boolean settle(Finding finding, Anchor anchor) {
            T value = check.apply(finding, anchor);
            if (value == null) return false;
            close(id);
            future.complete(value);
            return true;
        }
    }

    private final Environment environment;
    private final Loop loop;
    private final Nodes nodes;
    private final Certificates certificates;
    private final Map<Long, Open<?>> open = new LinkedHashMap<>();
    private final Set<Long> openIds = ConcurrentHashMap.newKeySet();
    private long nextId;

    public Queries(Environment environment, Nodes nodes, Certificates certificates) {
        this.environment = environment;
        this.loop = environment.loop();
        this.nodes = nodes;
        this.certificates = certificates;
    }

    /// Completes on the loop, at the deadline with [UnavailableException].
    public <T> CompletableFuture<T> ask(Question question, Nodes.Route route, long deadlineNanos, Check<T> check) {
        if (open.size() >= MAX_OPEN) return CompletableFuture.failedFuture(new UnavailableException("too many reads"));
        var query = new Open<>(question, route, deadlineNanos, check);
        open.put(query.id, query);
        openIds.add(query.id);
        attempt(query);
        return query.future;
    }

    /// See [Nodes#forRead].
    public Nodes.Route routeFor(long minHeight, int proofs) {
        return nodes.forRead(minHeight > certificates.height(), proofs);
    }

    /// Whether a reply may still be of use. For any thread.
    public boolean isOpen(long id) {
        return openIds.contains(id);
    }

    /// Says whether the reply was the answer to an open question.
    public boolean replied(Peer.Node from, ClientMessage.Reply reply) {
        Open<?> query = open.get(reply.id());
        if (query == null) return false;
        long tookNanos = loop.nanoTime() - query.askedNanos;
        certificates.follow(reply.handovers());
        Anchor anchor = certificates.verify(reply.anchor());
        if (!open.containsKey(reply.id())) return false;
        if (reply.finding() instanceof Finding.Feed(var page) && !(page.end() instanceof FeedPage.InState))
            nodes.cutFeedShort(from);
        if (anchor == null && query.check.takesUndisputed() && certificates.isUndisputed(reply.anchor()))
            anchor = reply.anchor();
        boolean settled = anchor != null && query.settle(reply.finding(), anchor);
        if (!settled) declined(from, reply.id());
        else if (query.route == Nodes.Route.SURVEY && from.equals(query.asked)) nodes.surveyed(from, tookNanos);
        return settled;
    }

    public void declined(Peer.Node from, long id) {
        Open<?> query = open.get(id);
        if (query == null || !from.equals(query.asked)) return;
        boolean isNews = !query.declined;
        query.declined = true;
        int attempts = query.attempts;
        if (attempts < EAGER_ATTEMPTS) attempt(query);
        else if (isNews) loop.after(pauseAfterNoNanos(query), () -> unanswered(id, attempts));
    }

    /// A node that cannot be reached will not answer what it was asked.
    public void disconnected(Peer.Node peer) {
        List.copyOf(open.keySet()).forEach(id -> declined(peer, id));
    }

    /// After an outage most nodes decline these while they load, and a gateway has only a few open.
    private static boolean holdsUpAnOpening(Open<?> query) {
        return query.question instanceof Question.Chain
                ? query.route != Nodes.Route.MEMBERS
                : query.question instanceof Question.Head && query.route == Nodes.Route.MEMBERS;
    }

    public void failAll(String cause) {
        var failed = List.copyOf(open.values());
        open.clear();
        openIds.clear();
        failed.forEach(query -> query.future.completeExceptionally(new UnavailableException(cause)));
    }

    private void close(long id) {
        open.remove(id);
        openIds.remove(id);
    }

    private void attempt(Open<?> query) {
        if (query.asked != null) nodes.failed(query.asked);
        Peer.Node peer = nodes.pick(query.route, query.attempts);
        if (query.declined && peer.equals(query.asked) && nodes.members().contains(peer)) {
            // All the others were slow, which is still better than a no.
            nodes.forgiveSlowness();
            nodes.failed(peer);
            peer = nodes.pick(query.route, query.attempts);
        }
        if (query.question instanceof Question.Feed) peer = nodes.forFeed(peer, query.attempts);
        int attempts = ++query.attempts;
        long id = query.id;
        query.asked = peer;
        query.askedNanos = loop.nanoTime();
        query.declined = false;
        environment
                .network()
                .send(peer, new ClientMessage.Query(id, certificates.epochs().epoch(), query.question));
        long leftNanos = Math.max(0, query.deadlineNanos - loop.nanoTime());
        loop.after(Math.min(patienceNanos(query), leftNanos), () -> unanswered(id, attempts));
    }

    private void unanswered(long id, int attempts) {
        Open<?> query = open.get(id);
        if (query == null || query.attempts != attempts) return;
        if (query.asked != null && !query.declined && loop.nanoTime() - query.askedNanos >= patienceNanos(query)) {
            nodes.timedOut(query.asked);
            query.silences++;
        }
        if (query.deadlineNanos - loop.nanoTime() > 0) {
            attempt(query);
        } else {
            close(id);
            if (query.asked != null) nodes.failed(query.asked);
            query.future.completeExceptionally(new UnavailableException("no node proved an answer in time"));
        }
    }

    /// A silent node may still be working on the question, so each silence doubles the time before it is asked again.
    private long patienceNanos(Open<?> query) {
        return backedOff(firstPatienceNanos(query), Math.max(query.silences, roundsOf(query)));
    }

    /// A no costs a node little, so the pause after one doubles only with each round of the members.
    private long pauseAfterNoNanos(Open<?> query) {
        long hedgeNanos = environment.settings().hedgeAfter().toNanos();
        return backedOff(holdsUpAnOpening(query) ? hedgeNanos / 2 : firstPatienceNanos(query), roundsOf(query));
    }

    /// A page of history is large, and a node holds a question about the feed until there is news. A member is asked
    /// for
    /// a small page, and may be the very leader that has hung.
    private long firstPatienceNanos(Open<?> query) {
        boolean isPage = query.route == Nodes.Route.ARCHIVES || query.route == Nodes.Route.TAIL;
        int ofFeed = query.route == Nodes.Route.AHEAD && query.attempts == 1 ? 3 : 5;
        int hedges = isPage ? 5 : query.question instanceof Question.Feed ? ofFeed : 1;
        return environment.settings().hedgeAfter().toNanos() * hedges;
    }

    private int roundsOf(Open<?> query) {
        return (query.attempts - 1) / nodes.members().size();
    }

    private static long backedOff(long firstNanos, int doublings) {
        return firstNanos << Math.min(doublings, MOST_DOUBLINGS);
    }
}
