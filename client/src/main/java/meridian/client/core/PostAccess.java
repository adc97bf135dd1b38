package meridian.client.core;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import meridian.client.Answer;
import meridian.client.GatewayState;
import meridian.client.ProvenPage;
import meridian.client.core.port.Environment;
import meridian.client.core.read.FeedPosition;
import meridian.client.core.read.Read;
import meridian.client.core.trust.Nodes;
import meridian.protocol.agent.AgentView;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.PostMessage;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.FeedSection;

/// What messages between banks need of a [Gateway], beyond what any caller may ask. They run on a loop of their own, so
/// no transfer waits for them. Every method may be called from any thread.
public final class PostAccess {
    /// A page, and how many restart ceremonies the ledger had had before it.
    public record Page(ProvenPage proven, int restarts) {}

    private final Environment environment;
    private final Engine engine;
    private volatile Signer signer;
    private volatile Receiver receiver = (_, _) -> {};

    PostAccess(Environment environment, Engine engine, Signer signer) {
        this.environment = environment;
        this.engine = engine;
        this.signer = signer;
    }

    /// Gives it what relays send from now on, in place of any earlier one.
    public void deliverTo(Receiver next) {
        receiver = next;
    }

    /// Sends nothing before the switch of the rules, when a node may be of a release that would hang up.
    public void send(Peer.Node relay, PostMessage message) {
        if (engine.agents.hasNewForms()) environment.network().send(relay, message);
    }

    /// Holds the payment key that is in use.
    public Signer signer() {
        return signer;
    }

    public SigningDomain domain() {
        return environment.genesis().domain(environment.scheme());
    }

    /// How many restart ceremonies the gateway knows of by now.
    public int restarts() {
        return engine.lineage.restarts();
    }

    /// Whether the bank's writer would sign a transfer with this check, as far as this gateway can tell.
    public boolean isCurrent(long seen, long branch, long leftMs) {
        AgentView view = engine.agents.view();
        return view.fifth() != null
                && branch == view.branch()
                && engine.tenure.window().isFresh(seen, leftMs);
    }

    /// The height that this gateway had proved 2 s ago.
    public long leastSeen() {
        return engine.tenure.window().leastSeen();
    }

    /// The outcomes of those ids that the bank has used at this height or below. It asks nobody, and is empty until
    /// this gateway's index has come so far.
    public CompletableFuture<Optional<Map<UUID, Answer>>> usedThrough(List<UUID> ids, long height, Duration timeout) {
        return call(timeout, _ -> completedFuture(engine.tenure.ids().usedThrough(ids, height)));
    }

    /// Like [Gateway#feed], but it needs no quorum. Callers may be told of its entries, so those raise their floor.
    public CompletableFuture<Page> feed(long fromHeight, int restarts, Duration timeout) {
        return feed(fromHeight, restarts, true, timeout);
    }

    /// The same, but it raises no floor unless `tellsCallers`.
    public CompletableFuture<Page> feed(long fromHeight, int restarts, boolean tellsCallers, Duration timeout) {
        var position = new FeedPosition(fromHeight, 0, restarts);
        return call(
                timeout,
                deadline -> position.read(
                        engine.certificates,
                        () -> tellsCallers
                                ? pageToTell(fromHeight, deadline)
                                : page(fromHeight, Nodes.Route.FOLLOWERS, deadline),
                        Page::new));
    }

    private CompletableFuture<ProvenPage> page(long fromHeight, Nodes.Route route, long deadlineNanos) {
        return engine.reads
                .provenPage(fromHeight, 0, route, deadlineNanos)
                .thenCompose(page -> engine.rosters.named(page, deadlineNanos));
    }

    /// As a rule nobody waits at a spare, which would only double the members' questions.
    private CompletableFuture<ProvenPage> pageToTell(long fromHeight, long deadlineNanos) {
        Nodes.Route route = engine.tenure.state() == GatewayState.WRITING
                ? engine.feedSource.routeFor(fromHeight, engine.rosters.current())
                : Nodes.Route.FOLLOWERS;
        return page(fromHeight, route, deadlineNanos).thenCompose(page -> onceGiven(page, deadlineNanos));
    }

    private CompletableFuture<ProvenPage> onceGiven(ProvenPage page, long deadlineNanos) {
        engine.feedSource.served(page);
        List<FeedSection> sections = page.page().sections();
        long height =
                sections.isEmpty() ? 0 : engine.floor.give(sections.getLast().height());
        return engine.gate.pass(height, deadlineNanos).thenApply(_ -> page);
    }

    void use(Signer next) {
        signer = next;
    }

    void receive(Peer.Node relay, PostMessage message) {
        receiver.receive(relay, message);
    }

    private <T> CompletableFuture<T> call(Duration timeout, LongFunction<CompletableFuture<T>> body) {
        long deadlineNanos = environment.loop().nanoTime() + timeout.toNanos();
        var read = new Read<T>(
                false,
                false,
                deadlineNanos,
                at -> engine.reads.whileLive(() -> body.apply(at)),
                new CompletableFuture<>());
        engine.inbox.offer(read);
        return read.future();
    }
}
