package meridian.cli.consortium;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ConfirmedRoster;
import meridian.cli.cluster.Processes;
import meridian.protocol.act.Act;
import meridian.protocol.act.Enactment;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.replica.membership.MembershipState;
import tools.jackson.databind.JsonNode;

/// The ledger's membership as the nodes in this folder have executed it. A bank believes its own nodes.
public final class OwnNodes implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    /// How long the other nodes have once one has answered, so that a paused one does not slow every step.
    private static final Duration AFTER_THE_FIRST = Duration.ofMillis(400);

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration LOADING = Duration.ofMinutes(10);
    /// More than can be down while the ledger runs, where the folder is a whole sandbox.
    private static final int MAX_ASKED = 14;

    record Reading(Entry node, long height, MembershipState state) {}

    private final Cluster cluster;
    private final List<Entry> asked;
    private final SigningDomain domain;
    private final ClusterHttp http;

    public OwnNodes(Cluster cluster) throws IOException {
        this(cluster, cluster.nodes());
    }

    /// Only some of the folder's nodes.
    OwnNodes(Cluster cluster, List<Entry> asked) throws IOException {
        this.asked = asked;
        this.cluster = cluster;
        this.domain = cluster.genesis().domain(Ed25519.SCHEME);
        this.http = new ClusterHttp(cluster);
    }

    static MembershipState stateOf(Cluster cluster) throws IOException {
        return readingOf(cluster).state();
    }

    static Reading readingOf(Cluster cluster) throws IOException {
        try (var nodes = new OwnNodes(cluster)) {
            return nodes.newest();
        }
    }

    /// The roster as it is now, or the founding one where no node answers.
    public static Roster bestKnownRoster(Cluster cluster) throws IOException {
        try (var nodes = new OwnNodes(cluster)) {
            Optional<Reading> reading = nodes.tryNewest();
            if (reading.isPresent()) return reading.get().state().roster();
        }
        return cluster.genesis().roster();
    }

    /// A gateway's if there is one, since that has the handovers too.
    static RosterFile rosterOf(Cluster cluster) throws IOException {
        Optional<RosterFile> confirmed = ConfirmedRoster.ask(cluster);
        if (confirmed.isPresent()) return confirmed.get();
        if (OwnGateways.areAllOf(cluster)) throw noneServes(cluster);
        try (var nodes = new OwnNodes(cluster)) {
            Reading reading = nodes.newest();
            return new RosterFile(
                    nodes.domain.ledger(), reading.height(), reading.state().roster(), List.of());
        }
    }

    /// Through the folder's nodes, or its gateways if it has none.
    static void enact(Cluster cluster, Act.Governance act) throws IOException, InterruptedException {
        if (OwnGateways.areTheOnlyWayFrom(cluster)) {
            OwnGateways.enact(cluster, act);
            return;
        }
        try (var nodes = new OwnNodes(cluster)) {
            nodes.enact(act);
        }
    }

    /// Offers the act until it has taken effect, and prints it.
    void enact(Act.Governance act) throws InterruptedException {
        if (enactWithin(PATIENCE, act)) return;
        throw new CommandFailure("the act has not taken effect after " + PATIENCE.toSeconds()
                + " s, and still may; see 'meridian status' and 'meridian acts'");
    }

    /// Returns whether it was seen to take effect. A refusal fails the command.
    boolean enactWithin(Duration limit, Act.Governance act) throws InterruptedException {
        offer(newest().node(), act);
        Optional<Enactment> done = await(limit, state -> isEnacted(act, state), node -> offerAgain(node, act))
                .flatMap(reading -> enactmentOf(act, reading.state()));
        done.ifPresent(enactment -> Terminal.out()
                .println("at height " + enactment.at().height() + ": "
                        + enactment.deed().describe()));
        return done.isPresent();
    }

    /// Goes on offering an act, until the condition holds or the act is refused, as it is once it has expired.
    void offerUntil(Predicate<MembershipState> condition, Act.Governance act) throws InterruptedException {
        var _ = await(Duration.ofNanos(Long.MAX_VALUE), condition, node -> offerAgain(node, act));
    }

    /// Offers an act once, if it has not taken effect and the node does not refuse it yet.
    void offerIfTaken(Act.Governance act, Reading now) throws InterruptedException {
        try {
            if (!isEnacted(act, now.state())) offer(now.node(), act);
        } catch (CommandFailure _) {
            // The caller ends with #enact, which names a refusal that lasts.
        }
    }

    /// Where the ledger is, and how fast it goes.
    record Pace(long height, double blocksPerSecond) {
        long heightIn(Duration delay) {
            return height + (long) Math.ceil(blocksPerSecond * delay.toSeconds());
        }

        Duration timeTo(long later) {
            return Duration.ofSeconds(Math.round((later - height) / blocksPerSecond));
        }
    }

    /// Over the next two seconds.
    Pace pace() throws InterruptedException {
        long before = newest().height();
        long startNanos = System.nanoTime();
        Thread.sleep(TIMEOUT);
        long after = newest().height();
        if (after <= before) throw noProgress();
        return new Pace(after, (after - before) * 1e9 / (System.nanoTime() - startNanos));
    }

    /// Whether any node executes a block within two seconds, in which even an idle ledger makes several.
    public boolean seeProgress() throws InterruptedException {
        Optional<Reading> before = tryNewest();
        if (before.isEmpty()) return false;
        Thread.sleep(TIMEOUT);
        return tryNewest()
                .filter(after -> after.height() > before.get().height())
                .isPresent();
    }

    /// The same for nodes that may just have been started. They have time to load, and then to find the others.
    public boolean awaitProgress() throws InterruptedException {
        if (!awaitAnswer(LOADING)) return false;
        for (long start = System.nanoTime(); System.nanoTime() - start < PATIENCE.toNanos(); Thread.sleep(POLL)) {
            if (seeProgress()) return true;
        }
        return false;
    }

    static void requireProgress(Cluster cluster) throws IOException, InterruptedException {
        if (OwnGateways.areTheOnlyWayFrom(cluster)
                && ConfirmedRoster.ask(cluster).isPresent()) return;
        try (var nodes = new OwnNodes(cluster)) {
            if (nodes.awaitProgress()) return;
        }
        throw noProgress();
    }

    private static CommandFailure noProgress() {
        return new CommandFailure(
                "no node here sees the ledger advance, so nothing was changed; see 'meridian status'");
    }

    /// Like [#stateOf], but a node that runs has time to answer.
    static MembershipState awaitStateOf(Cluster cluster) throws IOException, InterruptedException {
        try (var nodes = new OwnNodes(cluster)) {
            var _ = nodes.awaitAnswer(PATIENCE);
            return nodes.newest().state();
        }
    }

    private boolean awaitAnswer(Duration limit) throws InterruptedException {
        var processes = new Processes(cluster);
        long start = System.nanoTime();
        while (tryNewest().isEmpty()) {
            boolean isLoading = cluster.nodes().stream()
                    .anyMatch(node -> processes.find(node).isPresent());
            if (!isLoading || System.nanoTime() - start > limit.toNanos()) return false;
            Thread.sleep(POLL);
        }
        return true;
    }

    /// Whether any is up to date and sees progress.
    boolean areCurrent() {
        return asked.stream().limit(MAX_ASKED).map(node -> http.probe(node, "/health", TIMEOUT)).toList().stream()
                .anyMatch(health -> health.join()
                        .filter(answer -> answer.statusCode() == 200)
                        .isPresent());
    }

    Optional<JsonNode> overviewOf(Entry node) {
        return http.probe(node, "/v1/overview", TIMEOUT)
                .join()
                .filter(answer -> answer.statusCode() == 200)
                .map(answer -> Json.parse(answer.body()));
    }

    /// Empty if no node answers.
    Optional<MembershipState> state() {
        return tryNewest().map(Reading::state);
    }

    /// False if no node answers.
    boolean show(Predicate<MembershipState> condition) {
        return state().filter(condition).isPresent();
    }

    /// For a node that has just been rested.
    void awaitHandOver(String node) throws InterruptedException {
        if (awaitReading(PATIENCE, now -> runsWithout(node, now.state().roster().committee(), now.height()), _ -> {})
                .isEmpty()) {
            throw new CommandFailure(
                    node + " keeps its seat until a standby is ready, so leave it running; see 'meridian status'");
        }
        Terminal.note(node + " holds no seat, and takes none until 'meridian bank resume " + node + "'");
    }

    /// Until the committee has made a block, its handover may still need the leaver's signature.
    static boolean runsWithout(String node, Committee committee, long height) {
        return committee.seatOf(node) == Committee.NO_SEAT && height >= committee.firstHeight();
    }

    boolean awaitState(Predicate<MembershipState> condition) throws InterruptedException {
        return await(PATIENCE, condition, _ -> {}).isPresent();
    }

    @Override
    public void close() {
        http.close();
    }

    private interface Nudge {
        void accept(Entry node) throws InterruptedException;
    }

    private Optional<Reading> await(Duration limit, Predicate<MembershipState> condition, Nudge meanwhile)
            throws InterruptedException {
        return awaitReading(limit, reading -> condition.test(reading.state()), meanwhile);
    }

    private Optional<Reading> awaitReading(Duration limit, Predicate<Reading> condition, Nudge meanwhile)
            throws InterruptedException {
        for (long start = System.nanoTime(); System.nanoTime() - start < limit.toNanos(); ) {
            Thread.sleep(POLL);
            Optional<Reading> reading = tryNewest();
            if (reading.isEmpty()) continue;
            if (condition.test(reading.get())) return reading;
            meanwhile.accept(reading.get().node());
        }
        return Optional.empty();
    }

    private void offer(Entry node, Act act) throws InterruptedException {
        try {
            http.exchange(
                    node,
                    ClusterHttp.request(node, "/v1/acts", TIMEOUT)
                            .setHeader("Content-Type", "application/octet-stream")
                            .POST(BodyPublishers.ofByteArray(act.toBytes().array())));
        } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow _) {
            // It may have taken the act, so the caller must go on looking. That offers it again.
        }
    }

    /// The node refuses an act that took effect a moment ago, which is no failure.
    private void offerAgain(Entry node, Act.Governance act) throws InterruptedException {
        try {
            offer(node, act);
        } catch (CommandFailure refusal) {
            if (enactmentOf(act, newest().state()).isEmpty()) throw refusal;
        }
    }

    static boolean isEnacted(Act.Governance act, MembershipState state) {
        return enactmentOf(act, state).isPresent();
    }

    private static Optional<Enactment> enactmentOf(Act.Governance act, MembershipState state) {
        return state.enactments().stream()
                .filter(enactment -> enactment.deed() instanceof Enactment.Governed(var proposal, var _)
                        && proposal.equals(act.proposal()))
                .findFirst();
    }

    Reading newest() {
        if (OwnGateways.areAllOf(cluster))
            throw new NoneServes("that takes a node, and " + cluster.dir() + " has none; ask a governor");
        return tryNewest().orElseThrow(() -> noneServes(cluster));
    }

    static NoneServes noneServes(Cluster cluster) {
        if (OwnGateways.areAllOf(cluster))
            return new NoneServes("no gateway of " + cluster.dir() + " reaches the ledger; see 'meridian status'");
        return new NoneServes("no node of " + cluster.dir() + " is serving; 'meridian up' starts them");
    }

    static final class NoneServes extends CommandFailure {
        private NoneServes(String cause) {
            super(cause);
        }
    }

    Optional<Reading> tryNewest() {
        var answers = asked.stream()
                .limit(MAX_ASKED)
                .map(node -> http.probe(node, "/v1/membership", TIMEOUT)
                        .thenApply(answer -> answer.flatMap(body -> reading(node, body))))
                .toList();
        for (var answer : answers) {
            var _ = answer.thenAccept(reading -> reading.ifPresent(_ -> answers.forEach(OwnNodes::hurry)));
        }
        return answers.stream()
                .flatMap(answer -> answer.join().stream())
                .max(Comparator.comparingLong(Reading::height));
    }

    private static void hurry(CompletableFuture<Optional<Reading>> answer) {
        var _ = answer.completeOnTimeout(Optional.empty(), AFTER_THE_FIRST.toMillis(), TimeUnit.MILLISECONDS);
    }

    private Optional<Reading> reading(Entry node, HttpResponse<byte[]> answer) {
        if (answer.statusCode() != 200) return Optional.empty();
        return Optional.of(
                Reader.decode(answer.body(), in -> new Reading(node, in.u64(), MembershipState.read(in, domain))));
    }
}
