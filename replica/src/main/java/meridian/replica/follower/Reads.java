package meridian.replica.follower;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.Query;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Message;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.AccountProof;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BankProof;
import meridian.protocol.proof.RosterPages;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.Ledger;
import meridian.replica.membership.MembershipState;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// Answers gateways' questions, in every role. Each answer carries its proof and a certificate, and a node that may be
/// behind says that it is unavailable, so that the gateway asks another. One that was up to date and has lost the
/// members still answers a read whose least height it has.
public final class Reads implements Part {
    /// A finding can fill most of a message, so a gateway that lacks more gets those first and asks again.
    private static final int HANDOVERS_BESIDE_A_FINDING = 16;

    /// Of all answers to one bank, since a few bytes ask for a megabyte.
    private static final long ANSWER_BYTES_PER_SECOND = 64 << 20;

    private static final Duration ANSWER_BURST = Duration.ofMillis(125);

    /// Sending so many banks, nodes or agents costs the execution loop about as much as a proof.
    private static final int ENTRIES_PER_PROOF = 8;

    private static final Duration HEIGHT_WAIT = Duration.ofMillis(100);
    private static final Duration CURRENCY_PAUSE = Duration.ofMillis(500);

    private final Platform platform;
    private final Follower follower;
    private final BooleanSupplier isCurrent;
    private final HistoryReads history;
    private final ReadTurns toExecution;
    private final Supplier<@Nullable MembershipState> membership;
    private final Disclosure disclosure;
    private final Map<Integer, TokenBucket> answerBytes = new ConcurrentHashMap<>();
    private final OpenQueries openQueries = new OpenQueries();
    private volatile boolean wasCurrent;

    /// Of the roster that was last asked for. The execution loop writes it.
    private volatile RosterPages pages = RosterPages.NONE;

    /// Serves from the pipeline's state and block log.
    ///
    /// @param isCurrent says, on any thread, whether this node has reason to believe that it is up to date
    /// @param membership gives, on any thread, the state of the last executed block
    public Reads(
            Platform platform,
            Follower follower,
            BooleanSupplier isCurrent,
            Supplier<@Nullable MembershipState> membership) {
        this.membership = membership;
        this.disclosure = new Disclosure(this::hasFourthRules, follower.loop()::nanoTime);
        this.platform = platform;
        this.follower = follower;
        this.isCurrent = isCurrent;
        this.toExecution = new ReadTurns(follower.loop(), OpenQueries.MAX_PER_BANK);
        this.history = new HistoryReads(platform, follower);
        follower.listen(new FollowerListener() {
            @Override
            public void storing(List<StoredBlock> blocks) {
                history.storing(blocks);
            }
        });
    }

    /// A node that does not know takes the stricter rules.
    private boolean hasFourthRules() {
        MembershipState state = membership.get();
        return state == null || state.hasFourthRules();
    }

    @Override
    public void start() {
        follower.loop().every(CURRENCY_PAUSE, () -> wasCurrent = wasCurrent || isCurrent.getAsBoolean());
    }

    @Override
    public void receive(Peer from, Message message) {
        if (!(from instanceof Peer.Gateway gateway)) return;
        if (message instanceof Query query) {
            admit(gateway, query);
        } else if (message instanceof ClientMessage.Subscribe(long epoch, var _, var _)
                && epoch < follower.epochs().epoch()) {
            sendHandovers(gateway, epoch);
        } else if (message instanceof ClientMessage.AnyRestart(long since)
                && follower.epochs().wasRestartedSince(since)) {
            sendHandovers(gateway, since);
        }
    }

    private void sendHandovers(Peer.Gateway gateway, long epoch) {
        var _ = sendIfAffordable(
                gateway, new ClientMessage.Epochs(follower.epochs().pageFrom(epoch)));
    }

    private boolean sendIfAffordable(Peer.Gateway gateway, ClientMessage answer) {
        if (!canAfford(gateway)) return false;
        allowanceOf(gateway).take(answer.encoded().length, follower.loop().nanoTime());
        platform.network().send(gateway, answer);
        return true;
    }

    private boolean canAfford(Peer.Gateway gateway) {
        return allowanceOf(gateway).hasTokens(follower.loop().nanoTime());
    }

    private TokenBucket allowanceOf(Peer.Gateway gateway) {
        return answerBytes.computeIfAbsent(
                gateway.bank(),
                _ -> new TokenBucket(
                        ANSWER_BYTES_PER_SECOND, ANSWER_BURST, follower.loop().nanoTime()));
    }

    private void admit(Peer.Gateway gateway, Query query) {
        FollowerStatus status = follower.status();
        boolean serves = status.isFollowing()
                && status.roster().hasBank(gateway.bank())
                && canAfford(gateway)
                && (isCurrent.getAsBoolean()
                        || (wasCurrent && sufficientHeight(query.question()) <= status.certifiedHeight()));
        boolean isEpochsBehind = follower.epochs().epoch() - query.epoch() > HANDOVERS_BESIDE_A_FINDING;
        if (isEpochsBehind) sendHandovers(gateway, query.epoch());
        if (!serves || isEpochsBehind) {
            platform.network().send(gateway, new ClientMessage.Unavailable(query.id()));
            return;
        }
        var asker = new GatewayAsker(gateway, query);
        if (!openQueries.open(gateway.bank(), weightOf(query))) asker.unavailable();
        else dispatch(asker, query.question());
    }

    /// The height from which on any state answers a question, however old that state is.
    private static long sufficientHeight(Question question) {
        long least = switch (question) {
            case Question.Head head -> head.wantsNews() ? 0 : head.minHeight();
            case Question.Balance balance -> balance.minHeight();
            case Question.EarlyBalance _, Question.EarlyFeed _ -> 1;
            case Question.OpenHold hold -> hold.minHeight();
            case Question.Feed feed -> feed.minHeight();
            case Question.BatchAt at -> at.height();
            case Question.OperationAt at -> at.place().height();
            case Question.HeaderAt at -> at.height();
            case Question.Members _,
                    Question.RosterChanges _,
                    Question.Agents _,
                    Question.Chain _,
                    Question.ResultAt _ -> 0;
        };
        return least == 0 ? Long.MAX_VALUE : least;
    }

    /// Each account's proof is held until its block is certified.
    private static int weightOf(Query query) {
        Question question = query.question() instanceof Question.EarlyBalance(var balance) ? balance : query.question();
        return question instanceof Question.Balance balance
                ? Math.max(1, balance.accounts().size())
                : 1;
    }

    private void dispatch(Asker asker, Question question) {
        int bank = asker.bank();
        switch (question) {
            case Question.Head head -> read(asker, head.minHeight(), 0, at -> new Finding.Head(at.proveBank(bank)));
            case Question.Balance balance -> read(asker, balance, false, Finding.Balance::new);
            case Question.EarlyBalance(var balance) -> read(asker, balance, true, Finding.EarlyBalance::new);
            case Question.Members(long minHeight) ->
                read(
                        asker,
                        minHeight,
                        RosterPages.NONE.entriesBeyond(
                                RosterPages.NONE.digest(), follower.status().roster()),
                        at -> new Finding.Members(at.roster(), at.membership().recordsHash(), at.summary()));
            case Question.RosterChanges(long minHeight, var known) ->
                read(
                        asker,
                        minHeight,
                        pages.entriesBeyond(known, follower.status().roster()),
                        at -> rosterSince(known, at));
            case Question.Agents agents ->
                read(asker, agents.minHeight(), agentsBeyond(agents.knownEntries()), at -> agentsFor(agents, at));
            case Question.Feed feed -> read(asker, 1, new FeedRead(asker, feed));
            case Question.EarlyFeed(long height) -> read(asker, 1, new EarlyFeedRead(asker, height, follower, history));
            case Question.OpenHold hold ->
                read(
                        asker,
                        hold.minHeight(),
                        0,
                        at -> at.proveHold(hold.payerBank(), hold.id())
                                .map(Finding.OpenHold::new)
                                .orElse(null));
            case Question.Chain chain -> history.chain(asker, chain);
            case Question.BatchAt at -> extract(asker, at);
            case Question.OperationAt(var at, var _) -> extract(asker, at);
            case Question.ResultAt at -> history.resultAt(asker, at);
            case Question.HeaderAt at -> history.headerAt(asker, at);
        }
    }

    private void extract(Asker asker, Question.BatchAt at) {
        Runnable search =
                () -> history.extract(asker, at.height(), block -> disclosure.extract(asker.bank(), block, at.index()));
        if (at.height() <= follower.status().certifiedHeight()) search.run();
        else read(asker, 1, new BlockRead(asker, at.height(), search));
    }

    private int agentsBeyond(int known) {
        MembershipState state = membership.get();
        AgentRecords agents = state == null ? null : state.agents();
        return agents == null ? 0 : Math.max(0, agents.register().entries().size() - known);
    }

    private Finding rosterSince(RosterPages.Digest known, Ledger at) {
        Roster roster = at.roster();
        pages = pages.following(roster);
        return new Finding.RosterChanges(
                pages.changesSince(known, roster.committee(), roster.parameters()),
                at.membership().recordsHash(),
                at.summary());
    }

    /// Null before the switch, or if the asker knows more than this state.
    private static @Nullable Finding agentsFor(Question.Agents question, Ledger at) {
        MembershipState state = at.membership();
        AgentRecords agents = state.agents();
        if (agents == null) return null;
        List<AgentEntry> all = agents.register().entries();
        if (question.knownEntries() > all.size()) return null;
        List<AgentEntry> added = all.subList(question.knownEntries(), all.size());
        return new Finding.Agents(agents.cutOver(), added, state.rosterHash(), state.otherRecordsHash(), at.summary());
    }

    private void read(
            Asker asker, Question.Balance question, boolean isExact, Function<List<AccountProof>, Finding> finding) {
        List<AccountId> accounts = question.accounts();
        Function<Ledger, @Nullable Finding> prove =
                at -> finding.apply(accounts.stream().map(at::proveAccount).toList());
        if (!Disclosure.isOwn(asker.bank(), question)) asker.unavailable();
        else read(asker, accounts.size(), new ProofRead(asker, question.minHeight(), true, isExact, prove));
    }

    /// @param entries how many banks, nodes or agents the answer will list
    private void read(Asker asker, long minHeight, int entries, Function<Ledger, @Nullable Finding> prove) {
        read(asker, 1L + entries / ENTRIES_PER_PROOF, new ProofRead(asker, minHeight, false, false, prove));
    }

    private void read(Asker asker, long proofs, StateRead read) {
        toExecution.add(asker.bank(), proofs, () -> follower.reads().add(read, HEIGHT_WAIT), read::fail);
    }

    private static final class ProofRead implements StateRead {
        private final Asker asker;
        private final long minHeight;
        private final Function<Ledger, @Nullable Finding> prove;
        private final boolean needsBalances;
        private final boolean isExact;
        private @Nullable Finding finding;

        ProofRead(
                Asker asker,
                long minHeight,
                boolean needsBalances,
                boolean isExact,
                Function<Ledger, @Nullable Finding> prove) {
            this.isExact = isExact;
            this.needsBalances = needsBalances;
            this.asker = asker;
            this.minHeight = minHeight;
            this.prove = prove;
        }

        @Override
        public long minHeight() {
            return minHeight;
        }

        @Override
        public boolean needsBalances() {
            return needsBalances;
        }

        @Override
        public boolean isExact() {
            return isExact;
        }

        @Override
        public void take(Ledger ledger) {
            if (ledger.roster().hasBank(asker.bank())) finding = prove.apply(ledger);
        }

        @Override
        public void certified(Anchor anchor) {
            if (finding == null) fail();
            else asker.answer(anchor, finding);
        }

        @Override
        public void fail() {
            asker.unavailable();
        }
    }

    /// Waits a moment for the feed to grow, so that a payee hears of a credit as soon as this node does.
    private final class FeedRead implements StateRead {
        private final Asker asker;
        private final Question.Feed question;
        private @Nullable BankProof proof;

        FeedRead(Asker asker, Question.Feed question) {
            this.asker = asker;
            this.question = question;
        }

        @Override
        public long minHeight() {
            return question.minHeight();
        }

        @Override
        public boolean isWorthTaking(Ledger ledger) {
            return ledger.roster().hasBank(asker.bank())
                    && ledger.bank(asker.bank()).feed().height() >= Math.max(1, question.fromHeight());
        }

        @Override
        public void take(Ledger ledger) {
            if (ledger.roster().hasBank(asker.bank())) proof = ledger.proveBank(asker.bank());
        }

        @Override
        public void certified(Anchor anchor) {
            if (proof == null) fail();
            else history.feed(asker, Math.max(1, question.fromHeight()), proof, anchor);
        }

        @Override
        public void fail() {
            asker.unavailable();
        }
    }

    /// Waits a moment for its block, since a receipt is often wanted straight after an early answer.
    private record BlockRead(Asker asker, long minHeight, Runnable search) implements StateRead {
        @Override
        public void take(Ledger ledger) {}

        @Override
        public void certified(Anchor anchor) {
            search.run();
        }

        @Override
        public void fail() {
            asker.unavailable();
        }
    }

    private final class GatewayAsker implements Asker {
        private final Peer.Gateway gateway;
        private final Query query;

        GatewayAsker(Peer.Gateway gateway, Query query) {
            this.gateway = gateway;
            this.query = query;
        }

        @Override
        public Peer.Gateway gateway() {
            return gateway;
        }

        @Override
        public long queryId() {
            return query.id();
        }

        @Override
        public void answer(Anchor anchor, Finding finding) {
            var reply = new ClientMessage.Reply(query.id(), follower.epochs().pageFrom(query.epoch()), anchor, finding);
            if (disclosure.permits(bank(), query.question(), finding) && sendIfAffordable(gateway, reply)) close();
            else unavailable();
        }

        @Override
        public void unavailable() {
            close();
            platform.network().send(gateway, new ClientMessage.Unavailable(query.id()));
        }

        @Override
        public void superseded() {
            close();
        }

        private void close() {
            openQueries.close(bank(), weightOf(query));
        }
    }
}
