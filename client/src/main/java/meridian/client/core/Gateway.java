package meridian.client.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import meridian.client.ActRefusedException;
import meridian.client.Answer;
import meridian.client.Answers;
import meridian.client.Await;
import meridian.client.Feed;
import meridian.client.GatewayState;
import meridian.client.GatewayStatus;
import meridian.client.LedgerFacts;
import meridian.client.Lineage;
import meridian.client.Lookup;
import meridian.client.OfferedNames;
import meridian.client.ReceiptLookup;
import meridian.client.Rival;
import meridian.client.Turn;
import meridian.client.UnavailableException;
import meridian.client.WindowFacts;
import meridian.client.core.port.Environment;
import meridian.client.core.port.Heap;
import meridian.client.core.read.FeedPosition;
import meridian.client.core.read.Read;
import meridian.client.core.trust.Floor;
import meridian.client.core.write.Inbox;
import meridian.client.core.write.Submission;
import meridian.client.core.write.Write;
import meridian.protocol.agent.AgentView;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Direction;
import meridian.protocol.message.Message;
import meridian.protocol.message.PostMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.OperationsBuilder;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.BalanceProof;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.proof.Receipt;
import meridian.protocol.proof.RosterProof;
import meridian.protocol.roster.DayCalendar;
import meridian.protocol.roster.Roster;
import meridian.protocol.stage.StageTotals;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// One bank's way into the ledger: it submits exactly once, believes only certificates, and never reads backwards.
///
/// Every method may be called from any thread and returns at once. Futures complete on the gateway's loop, so what is
/// chained to them must be brief and must not block. A write's future never fails: whatever goes wrong is an answer.
/// A read's fails with [UnavailableException] if nothing could be proven in time. A read holds at `minHeight` or above,
/// and at or above every height that any gateway has returned. That costs a round trip to the members and fails without
/// a quorum: see [#withOwnFloor].
public final class Gateway implements Receiver {
    /// The most operations in one submission.
    public static final int MAX_SUBMISSION = Submission.MAX_OPERATIONS;

    private static final Duration LONGEST_TIMEOUT = Duration.ofDays(365);

    private interface Reading<T> {
        CompletableFuture<T> at(long floor, long deadlineNanos);
    }

    private final Environment environment;
    private final Loop loop;
    private final Engine engine;
    private final Inbox inbox;
    private final PostAccess post;
    private final GatewayListener listener;
    private final boolean hasOwnFloor;
    private final boolean hasCaller;
    /// Null unless it serves only [#untilRestart].
    private final @Nullable Lineage basis;

    /// Makes a gateway that does nothing until [#start].
    ///
    /// @param signer holds one of the bank's payment keys
    public Gateway(Environment environment, Signer signer, GatewayListener listener) {
        this.environment = environment;
        this.listener = listener;
        loop = environment.loop();
        engine = new Engine(environment, signer, listener);
        inbox = engine.inbox;
        post = new PostAccess(environment, engine, signer);
        hasOwnFloor = false;
        hasCaller = true;
        basis = null;
    }

    private Gateway(Gateway same, boolean hasOwnFloor, boolean hasCaller, @Nullable Lineage basis) {
        environment = same.environment;
        listener = same.listener;
        loop = same.loop;
        engine = same.engine;
        inbox = same.inbox;
        post = same.post;
        this.hasOwnFloor = hasOwnFloor;
        this.hasCaller = hasCaller;
        this.basis = basis;
    }

    /// The same gateway, for a caller whose `minHeight` is the highest height that it has seen elsewhere. Its reads
    /// are below neither that nor any answer of this gateway. They need a quorum only once after a start, to call
    /// an id unused, or with a `minHeight` of 0.
    public Gateway withOwnFloor() {
        return hasOwnFloor ? this : new Gateway(this, true, hasCaller, basis);
    }

    /// The same gateway, for its own work in the background. What [#facts] and [#feed] return there does not
    /// raise the floor of callers' reads.
    public Gateway withNoCaller() {
        return new Gateway(this, hasOwnFloor, false, basis);
    }

    /// The same gateway, for work that acts on what it reads. Once the gateway hears of another restart ceremony, that
    /// work [is outdated][#isOutdated]: its writes are `pending`, and are no longer signed.
    public Gateway untilRestart() {
        return new Gateway(this, hasOwnFloor, hasCaller, lineage());
    }

    /// The restart ceremonies that it knows of, or knew of at [#untilRestart].
    public Lineage lineage() {
        return basis == null ? engine.lineage : basis;
    }

    public boolean isOutdated() {
        return basis != null && !Objects.equals(basis, engine.lineage);
    }

    public void start() {
        loop.post(engine::start);
    }

    /// Answers `pending` to all who wait. Call it on the loop, or once the loop has ended.
    public void stop() {
        inbox.close();
        engine.stop();
    }

    /// For messages between banks.
    public PostAccess post() {
        return post;
    }

    public Genesis genesis() {
        return environment.genesis();
    }

    /// The bank's index in the roster.
    public int bank() {
        return environment.bank();
    }

    /// The newest roster that has been proven, or the founding one before that. The banks that it lists have those
    /// names for good, but one that it lacks may have joined since: see [#confirmRoster].
    public Roster roster() {
        return engine.rosters.current();
    }

    /// Whether a node has proven a roster since this gateway started.
    public boolean hasProvenRoster() {
        return engine.rosters.isProven();
    }

    /// The newest register of agents and cut-over that have been proven, or what the genesis says before that.
    public AgentView agents() {
        return engine.agents.view();
    }

    /// The gate: whether the ledger is known to have switched to version 3 of the rules. Until then a gateway sends and
    /// stores only what release 3.0.0 can read.
    public boolean hasNewForms() {
        return engine.agents.hasNewForms();
    }

    /// Whether the ledger is proven to run later rules than this build knows. No offer or verdict may be made then.
    public boolean hasUnknownRules() {
        return engine.tenure.rules().areUnknown();
    }

    /// A roster that is no older than this call, by when [#agents] is no older either. It fails without a quorum.
    public CompletableFuture<Roster> confirmRoster(Duration timeout) {
        return call(timeout, deadline -> engine.reads.whileLive(() -> engine.rosters.confirm(deadline)));
    }

    /// Shows anyone who has the genesis which keys are each bank's.
    public CompletableFuture<RosterProof> rosterProof(long minHeight, Duration timeout) {
        return read(minHeight, timeout, engine.rosters::proof);
    }

    /// Proves the roster anew, at the highest certified height seen. If it is not as expected, the act may be a few
    /// blocks ahead, so it is followed for up to a second. The last one proven is returned in any case.
    public CompletableFuture<Roster> refreshRoster(Predicate<Roster> expected, Duration timeout) {
        return call(timeout, deadline -> engine.rosters.await(expected, deadline));
    }

    /// Has the ledger enact what the bank has signed alone, such as a change of its keys, and gives the proposal's
    /// hash. That needs no node of its own, but version 3 of the rules. It may be repeated, and fails with an
    /// `ActRefusedException` if the members refuse it.
    ///
    /// @throws meridian.protocol.wire.MalformedException if these bytes are no such act
    public CompletableFuture<Hash> enact(Bytes act, Duration timeout) {
        var message = new ClientMessage.OwnAct(act);
        Hash proposal = message.proposalOf(environment.bankName()).hash();
        return call(
                timeout,
                deadline -> engine.reads.whileLive(() -> engine.rosters
                        .confirm(deadline)
                        .thenCompose(_ -> hasNewForms()
                                ? engine.acts.offer(message, proposal, deadline)
                                : CompletableFuture.failedFuture(new ActRefusedException(
                                        "a gateway offers acts only from version 3 of the rules")))));
    }

    /// Usually under a twentieth of a second old. After two seconds its problem is `stalled`.
    public GatewayStatus status() {
        return engine.status();
    }

    /// Whether its loop has not run for two seconds, as with a hung disk. No future completes until it does.
    public boolean isStalled() {
        return engine.isStale();
    }

    /// Where the operations that it has signed and had certified spent their time: see [Stage#AT_GATEWAY].
    public StageTotals stages() {
        return engine.tenure.writes().callers().stages();
    }

    /// Submits one operation.
    ///
    /// @throws IllegalArgumentException if it acts on another bank's account
    public CompletableFuture<Answer> submit(Operation operation, Duration timeout) {
        return submit(List.of(operation), timeout).thenApply(answers -> answers.get(0));
    }

    /// The same, for a caller who says which certificate to wait for.
    public CompletableFuture<Answer> submit(Operation operation, Await await, Duration timeout) {
        return submit(List.of(operation), await, timeout).thenApply(answers -> answers.get(0));
    }

    /// Submits operations that apply in this order. An id may repeat.
    ///
    /// @throws IllegalArgumentException if one acts on another bank's account; nothing is submitted then
    public CompletableFuture<Answers> submit(List<? extends Operation> operations, Duration timeout) {
        return submit(Operations.pack(bank(), operations), timeout);
    }

    /// The same, for a caller who says which certificate to wait for.
    public CompletableFuture<Answers> submit(List<? extends Operation> operations, Await await, Duration timeout) {
        return submit(Operations.pack(bank(), operations), null, await, timeout);
    }

    /// The bulk form, which allocates nothing for each operation. It completes when every operation has a certified
    /// outcome or another final answer, or else at the timeout with the rest `pending`.
    ///
    /// @param packed from an `OperationsBuilder` of this bank, not to be changed
    ///     afterwards
    /// @throws IllegalArgumentException if there are too many, a linked group is broken, or the builder was another
    ///     bank's; nothing is submitted then
    public CompletableFuture<Answers> submit(byte[] packed, Duration timeout) {
        return submit(packed, null, timeout);
    }

    /// The same, for one of several writes that must apply in order and are under way together.
    public CompletableFuture<Answers> submit(byte[] packed, @Nullable Turn turn, Duration timeout) {
        return submit(packed, turn, Await.DEFAULT, timeout);
    }

    /// The same, for a caller who says which certificate to wait for.
    public CompletableFuture<Answers> submit(byte[] packed, @Nullable Turn turn, Await await, Duration timeout) {
        return submit(packed, List.of(), turn, await, timeout);
    }

    /// The same, for operations that must not be signed if the bank has used a [Rival] of theirs.
    public CompletableFuture<Answers> submit(
            byte[] packed, List<Rival> rivals, @Nullable Turn turn, Await await, Duration timeout) {
        return submit(submissionOf(packed, turn, await, timeout).unless(rivals));
    }

    /// The same, but it signs a debit only within what [#spendable] has lately shown of its account. So none is
    /// declined for lack of funds, and any other is `pending` with `funds_short`. Only the writer signs these.
    public CompletableFuture<Answers> submitIfCovered(
            byte[] packed, List<Rival> rivals, Await await, Duration timeout) {
        return submit(submissionOf(packed, null, await, timeout).unless(rivals).ifCovered());
    }

    /// What these accounts of the bank can spend. The writer takes off all that it has yet to see applied.
    public CompletableFuture<Map<AccountId, Long>> spendable(List<AccountId> accounts, Duration timeout) {
        return withNoCaller()
                .call(
                        timeout,
                        deadline -> engine.reads.whileLive(() -> {
                            return engine.tenure
                                    .outbox()
                                    .spendable(
                                            accounts,
                                            engine.tenure.state() == GatewayState.WRITING,
                                            engine.tenure.chain().marker().height(),
                                            (account, height) -> engine.balances.of(account, height, deadline));
                        }));
    }

    private Submission submissionOf(byte[] packed, @Nullable Turn turn, Await await, Duration timeout) {
        requireNonNull(await, "await");
        byte[] operations = OperationsBuilder.bytesOf(packed, bank());
        return Submission.of(operations, turn, await, loop.nanoTime(), deadlineNanos(timeout));
    }

    private CompletableFuture<Answers> submit(Submission submission) {
        if (basis != null) submission.endWhen(this::isOutdated);
        environment.store().foresee(submission.operations());
        CompletableFuture<Answers> told = submission.future().thenCompose(_ -> tell(submission));
        inbox.offer(new Write(engine.tenure.writes(), submission));
        return told;
    }

    private CompletableFuture<Answers> tell(Submission submission) {
        return engine.gate
                .pass(submission.highestHeight(), submission.deadlineNanos())
                .handle((_, failure) -> failure == null ? submission : submission.allPending(engine.gate.reason()));
    }

    /// Uses up an id: the answer is its earlier outcome, or a certified `cancelled`.
    public CompletableFuture<Answer> cancel(UUID id, Duration timeout) {
        return submit(new Operation.Cancel(id), timeout);
    }

    public CompletableFuture<Lookup> lookup(UUID id, long minHeight, Duration timeout) {
        return read(minHeight, timeout, lookingUp(id, minHeight));
    }

    private Reading<Lookup> lookingUp(UUID id, long minHeight) {
        return hasOwnFloor && minHeight > 0
                ? (floor, deadline) -> engine.reads.lookupAtOwnFloor(id, floor, deadline)
                : (floor, deadline) -> engine.reads.lookup(id, floor, deadline);
    }

    /// What this gateway knows of an id without asking anyone. Empty proves nothing.
    public CompletableFuture<Optional<Answer>> known(UUID id, Duration timeout) {
        return call(
                timeout,
                deadline -> engine.reads.onceOpen(
                        deadline,
                        () -> completedFuture(
                                Optional.ofNullable(engine.reads.find(id).answer()))));
    }

    /// Says at once that none of them is [#known], but for writes that its loop has yet to take. False says nothing.
    public boolean knowsNoneOf(List<UUID> ids) {
        GatewayStatus now = engine.status();
        boolean isOpen = now.state() == GatewayState.WRITING
                || now.state() == GatewayState.SPARE
                || now.state() == GatewayState.SUPERSEDED;
        // With no quorum it also knows what its earlier lives have signed.
        return isOpen && now.quorum() && engine.tenure.ids().rulesOut(ids);
    }

    /// The positions of those that are [#known]. They take one turn of the loop, so give a few thousand at most.
    public CompletableFuture<BitSet> knownAmong(List<UUID> ids, Duration timeout) {
        return withNoCaller()
                .call(
                        timeout,
                        deadline ->
                                engine.reads.onceOpen(deadline, () -> completedFuture(engine.reads.knownAmong(ids))));
    }

    /// The same for those whose outcome is certified, and which can therefore pay nothing more.
    public CompletableFuture<BitSet> settledAmong(List<UUID> ids, Duration timeout) {
        return withNoCaller()
                .call(
                        timeout,
                        deadline ->
                                engine.reads.onceOpen(deadline, () -> completedFuture(engine.reads.settledAmong(ids))));
    }

    /// The positions of those ids that the bank has used, for the price of one lookup. It covers open ids too, so a
    /// spare asks its writer. They take one turn of the loop, so give a few thousand at most.
    public CompletableFuture<BitSet> usedAmong(List<UUID> ids, long minHeight, Duration timeout) {
        return read(minHeight, timeout, (floor, deadline) -> engine.reads.usedAmong(ids, floor, deadline));
    }

    /// The same, though it may miss ids that are still open. So it needs no writer, and a suspended bank can ask.
    public CompletableFuture<BitSet> certifiedAmong(List<UUID> ids, long minHeight, Duration timeout) {
        return read(minHeight, timeout, (floor, deadline) -> engine.reads.certifiedAmong(ids, floor, deadline));
    }

    /// The proven version of a certified block's header. Release 1.0.0 made its blocks in version 1.
    public CompletableFuture<Integer> blockVersion(long height, Duration timeout) {
        return call(timeout, deadline -> engine.reads.whileLive(() -> engine.reads.blockVersion(height, deadline)));
    }

    /// The payments that are on offer at this gateway.
    public OfferedNames offered() {
        return engine.tenure.offered();
    }

    /// What it shares with the other gateways of its process.
    public Heap.Budgets budgets() {
        return environment.heap().process();
    }

    /// The proven ledger time of a certified block.
    public CompletableFuture<Instant> timeAt(long height, Duration timeout) {
        return call(timeout, deadline -> engine.reads.whileLive(() -> engine.reads.timeAt(height, deadline)));
    }

    /// Looks an id up, and proves its outcome if it has one.
    public CompletableFuture<ReceiptLookup> receipt(UUID id, long minHeight, Duration timeout) {
        return read(
                minHeight,
                timeout,
                (floor, deadline) -> lookingUp(id, minHeight)
                        .at(floor, deadline)
                        .thenCompose(lookup -> {
                            Answer answer = lookup.answer();
                            if (answer == null || !answer.status().isCertified())
                                return completedFuture(new ReceiptLookup(lookup, null));
                            return engine.receipts
                                    .at(answer.height(), answer.index(), deadline)
                                    .thenCompose(r -> engine.rosters.named(r, deadline))
                                    .thenApply(r -> new ReceiptLookup(lookup, r));
                        }));
    }

    /// The receipt of the operation that an [Answer] or a feed entry names. Nodes give no other.
    public CompletableFuture<Receipt> receiptAt(long height, int index, Duration timeout) {
        return receiptAt(height, index, OperationProof.NO_PASS, timeout);
    }

    /// The same for any operation whose [pass][OperationProof#pass] another bank has given.
    public CompletableFuture<Receipt> receiptAt(long height, int index, long pass, Duration timeout) {
        long shown = agents().fourth() == null ? OperationProof.NO_PASS : pass;
        if (height < 1 || index < 0) throw new IllegalArgumentException("heights count from 1, and indexes from 0");
        return call(
                timeout,
                deadline -> engine.reads
                        .whileLive(() -> engine.receipts.at(height, index, shown, deadline))
                        .thenCompose(receipt -> {
                            if (hasCaller) engine.floor.give(height);
                            return engine.rosters.named(receipt, deadline);
                        }));
    }

    /// An account's state, or that it does not exist.
    ///
    /// @throws IllegalArgumentException if it is another bank's
    public CompletableFuture<BalanceProof> balance(AccountId account, long minHeight, Duration timeout) {
        if (account.bank() != bank()) throw new IllegalArgumentException("the account belongs to another bank");
        return offer(
                true,
                true,
                timeout,
                aboveFloor(minHeight, false, (floor, deadline) -> engine.balances.of(account, floor, deadline)));
    }

    /// The next page of the bank's debits and credits, from a height and index on. At the end of the feed it waits
    /// briefly for news, so a reader can simply call again.
    ///
    /// @param restarts as the last page gave it. It fails with a `RestartedException` if a later ceremony may
    ///     have replaced anything below the position
    public CompletableFuture<Feed> feed(
            long fromHeight, int fromIndex, int restarts, long minHeight, Duration timeout) {
        var position = new FeedPosition(fromHeight, fromIndex, restarts);
        var reading = aboveFloor(
                minHeight,
                roster().banks().size() > Roster.FEW_BANKS,
                (floor, deadline) -> engine.feeds.page(position, floor, hasCaller, deadline));
        boolean polls = !hasOwnFloor || minHeight == 0;
        return call(
                timeout,
                deadline -> engine.feedPace.paced(
                        roster().banks().size(),
                        polls,
                        deadline,
                        () -> position.read(engine.certificates, () -> reading.apply(deadline))));
    }

    /// The same for a ledger that has had no restart ceremony.
    public CompletableFuture<Feed> feed(long fromHeight, int fromIndex, long minHeight, Duration timeout) {
        return feed(fromHeight, fromIndex, 0, minHeight, timeout);
    }

    /// The highest certified height seen, once that is at least `minHeight`. Without a quorum it may be a lower one,
    /// but none below what a read has returned here, or below a handover of [#epochs].
    public CompletableFuture<Long> certifiedHeight(long minHeight, Duration timeout) {
        return read(minHeight, timeout, engine.reads::certifiedHeight);
    }

    /// The committees that it has checked, which cover every height that it has returned. It asks nobody.
    public CompletableFuture<EpochChain> epochs(Duration timeout) {
        return call(timeout, _ -> completedFuture(engine.certificates.epochs()));
    }

    /// The supply, the business day and ledger time.
    public CompletableFuture<LedgerFacts> facts(long minHeight, Duration timeout) {
        return read(
                minHeight,
                timeout,
                (floor, deadline) -> engine.reads.facts(floor, hasCaller, deadline, engine.rosters));
    }

    /// The ledger's window of recent credits. It is empty before version 5 of the rules.
    public CompletableFuture<Optional<WindowFacts>> window(long minHeight, Duration timeout) {
        return read(minHeight, timeout, (floor, deadline) -> engine.reads.window(floor, deadline, engine.rosters));
    }

    /// When an open hold of the bank's expires, which is sooner than it was placed for if the longest life has been
    /// lowered. It needs version 4 of the rules, and no node answers for a hold that has ended.
    public CompletableFuture<Long> expiryOf(Operation.Hold hold, long minHeight, Duration timeout) {
        if (agents().fourth() == null)
            return CompletableFuture.failedFuture(new UnavailableException("it needs version 4 of the rules"));
        return read(minHeight, timeout, (floor, deadline) -> engine.reads.expiryOf(hold, floor, deadline));
    }

    /// The dates of business days, and when they close.
    public CompletableFuture<DayCalendar> calendar(long minHeight, Duration timeout) {
        return read(minHeight, timeout, engine.rosters::from)
                .thenApply(roster -> roster.parameters().calendar());
    }

    /// Makes a spare or superseded gateway the bank's writer, and completes once it is. Writes made meanwhile wait.
    /// The takeover goes on even if the timeout passes first. On the writer itself, it voids every takeover that
    /// another gateway began and did not finish.
    public CompletableFuture<GatewayStatus> takeOver(Duration timeout) {
        return call(timeout, deadline -> {
            engine.departure.callOff();
            engine.tenure.takeOver();
            return engine.reads.onceOpen(deadline, () -> completedFuture(engine.status()));
        });
    }

    /// Prepares a planned stop, and completes by the timeout at the latest. By then the writes that were open have
    /// their answers, and a writer has passed its bank to a spare, if one is ready. A spare tells its writer
    /// that it leaves. Either still serves calls afterwards. A second call waits only for the first.
    public CompletableFuture<GatewayStatus> handOver(Duration timeout) {
        if (status().state() == GatewayState.STOPPED) return completedFuture(status());
        long deadline = deadlineNanos(timeout);
        // An empty write comes back once the loop has taken those before it.
        var over = new CompletableFuture<GatewayStatus>();
        var _ = engine.stopped.thenRun(() -> over.complete(status()));
        var _ = submit(new byte[0], timeout)
                .thenRun(() -> loop.post(() -> {
                    var _ = engine.departure
                            .begin(deadline)
                            .thenCompose(_ -> engine.gate.pass(engine.floor.highestGiven(), deadline))
                            .whenComplete((_, _) -> over.complete(status()));
                }));
        return over;
    }

    /// Signs with another of the bank's payment keys from now on, and completes once no batch signed by the old one
    /// can still apply. No write is refused or lost. It fails with [IllegalArgumentException] if the key is not in
    /// force.
    public CompletableFuture<GatewayStatus> usePaymentKey(Signer signer, Duration timeout) {
        Predicate<Roster> inForce = roster -> roster.mayPay(bank(), signer.key());
        return call(
                timeout,
                deadline -> engine.rosters.await(inForce, deadline).thenCompose(roster -> {
                    if (!inForce.test(roster)) throw new IllegalArgumentException("the key is not in force");
                    engine.tenure.useKey(signer);
                    post.use(signer);
                    listener.paymentKeyChanged(signer);
                    return engine.reads.onceOpen(deadline, () -> completedFuture(engine.status()));
                }));
    }

    @Override
    public boolean accepts(Peer from, Class<? extends Message> kind) {
        return Direction.NODE_TO_GATEWAY.carries(kind);
    }

    @Override
    public void receive(Peer from, Message message) {
        if (!(from instanceof Peer.Node node) || !engine.forks.witness().admit(from, message)) return;
        if (message instanceof ClientMessage forClient) engine.mail.offer(node, forClient);
        else if (message instanceof PostMessage letter) post.receive(node, letter);
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof Peer.Node node) loop.post(() -> engine.connected(node));
        engine.forks.witness().connected(peer);
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof Peer.Node node) loop.post(() -> engine.disconnected(node));
        engine.forks.witness().disconnected(peer);
    }

    private Floor.Reader reader() {
        if (!hasOwnFloor) return Floor.Reader.OF_ANY_GATEWAY;
        return hasCaller ? Floor.Reader.OF_THIS_GATEWAY : Floor.Reader.IN_THE_BACKGROUND;
    }

    private long deadlineNanos(Duration timeout) {
        return loop.nanoTime() + (timeout.compareTo(LONGEST_TIMEOUT) > 0 ? LONGEST_TIMEOUT : timeout).toNanos();
    }

    private <T> CompletableFuture<T> read(long minHeight, Duration timeout, Reading<T> body) {
        return offer(true, false, timeout, aboveFloor(minHeight, false, body));
    }

    private <T> LongFunction<CompletableFuture<T>> aboveFloor(long minHeight, boolean isPatient, Reading<T> body) {
        return deadline -> engine.reads.whileLive(() -> {
            engine.survey.reading();
            return engine.floor.above(minHeight, reader(), isPatient, deadline, floor -> body.at(floor, deadline));
        });
    }

    private <T> CompletableFuture<T> call(Duration timeout, LongFunction<CompletableFuture<T>> body) {
        return offer(false, false, timeout, body);
    }

    private <T> CompletableFuture<T> offer(
            boolean isQuery, boolean isPatient, Duration timeout, LongFunction<CompletableFuture<T>> body) {
        var read = new Read<T>(
                isQuery,
                isPatient,
                deadlineNanos(timeout),
                hasCaller ? deadline -> onceSynced(body.apply(deadline), deadline) : body,
                new CompletableFuture<>());
        inbox.offer(read);
        return read.future();
    }

    private <T> CompletableFuture<T> onceSynced(CompletableFuture<T> read, long deadlineNanos) {
        return read.thenCompose(result ->
                engine.gate.pass(engine.floor.highestGiven(), deadlineNanos).thenApply(_ -> result));
    }
}
