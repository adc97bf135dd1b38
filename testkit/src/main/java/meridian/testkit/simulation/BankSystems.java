package meridian.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.view.FeedReader;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.exchange.Exchange;
import meridian.gateway.exchange.Lives;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.BookkeepingIds;
import meridian.gateway.iso.ByBank;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.FinalAnswers;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payers;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Route;
import meridian.gateway.iso.SaltDeposit;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.gateway.limit.Spender;
import meridian.gateway.limit.Spenders;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.presence.Presence;
import meridian.gateway.queue.PaymentQueue;
import meridian.gateway.queue.QueuePage;
import meridian.gateway.queue.QueueStore;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Fate;
import meridian.gateway.store.StoredSpool;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.chain.Batch;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.port.Loop;
import meridian.testkit.invariant.Agreement;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.invariant.OneCredit;
import meridian.testkit.invariant.Restitution;
import meridian.testkit.invariant.Restitution.Part;
import meridian.testkit.simulation.machine.Dice;

/// What banks' own systems can do with messages at simulated gateways. Every final status goes to an [Agreement].
public final class BankSystems {
    /// Has enough for any small amount.
    private static final int PAYER = 0;

    private static final int PAYEE = 20;

    private static final int QUEUE_CAPACITY = 2000;

    /// One process of a gateway.
    private final class Life implements Lives.Ground {
        final Gateway core;
        final Loop loop;
        final List<Loop> shardThreads;
        final SaltKeys keys;
        final SimSpool spool;
        final FeedReader reader;
        final StoredSpool letters;
        final Mirror mirror;
        final Spenders spenders;
        final QueueStore queued;
        final Lives exchanges;
        final FinalAnswers finals = new FinalAnswers();

        Life(SimGateway gateway) {
            core = gateway.core();
            loop = gateway.loop("messages");
            shardThreads = List.of(gateway.loop("shard-0"), gateway.loop("shard-1"), gateway.loop("shard-2"));
            keys = new SaltKeys(List.of(ownSecrets.getOrDefault(gateway.name(), Hash.ZERO)));
            spool = gateway.spool();
            Loop storeLoop = gateway.loop("store");
            letters = spool.newProcess(storeLoop);
            reader = new FeedReader(core, storeLoop, () -> spool.tables);
            mirror = spool.newMirror(gateway.loop("mirror"), () -> ++mirrorLives);
            spenders = new Spenders(core, keys, () -> loop, new SplittableRandom(mirrorLives));
            queued = new QueueStore(gateway.loop("queue"), () -> spool.tables, mirror, spenders, QUEUE_CAPACITY);
            exchanges = new Lives(core, this, horizons.getOrDefault(gateway.name(), IsoSettings.USUAL_HORIZON));
            exchanges.awaitKnock();
            mirror.start(this::exchange);
        }

        Exchange exchange() {
            return exchanges.exchange();
        }

        @Override
        public Exchange exchange(Gateway view, Loop share, Shards shards, CreditIndex credits) {
            var means = new BankPayer.Means(keys, finals, null, MessageTally.unseen(), record);
            return new Exchange(
                    view,
                    share,
                    shards,
                    dice.fork(),
                    credits,
                    letters,
                    queued,
                    means,
                    () -> translator(core, loop),
                    () -> Presence.SIGNED_ON);
        }

        @Override
        public Loop thread() {
            return loop;
        }

        @Override
        public List<Loop> shardThreads() {
            return shardThreads;
        }

        @Override
        public FeedReader reader() {
            return reader;
        }

        @Override
        public StoredSpool spool() {
            return letters;
        }

        @Override
        public void failed(RuntimeException cause) {
            if (!spool.tables.failsViews || !(cause instanceof UnavailableException)) throw cause;
        }

        BankPayer.Caller caller(Duration timeout) {
            Spender spender = limits.isAny() ? spenders.of("payments", limits) : null;
            return new BankPayer.Caller(Await.DEFAULT, timeout, loop::post, spender);
        }
    }

    private final Consortium consortium;
    private final Dice dice;
    private final Agreement agreement;
    private final Restitution restitution;
    /// The ids of returns.
    private final Set<Offer> returned = new HashSet<>();

    /// The ids that gateways use for their own bookkeeping.
    private final Set<Offer> marks = new HashSet<>();

    private final Map<Offer, Long> amounts = new HashMap<>();
    private final Map<String, Life> lives = new HashMap<>();
    private final Map<String, Duration> horizons = new HashMap<>();
    private final Map<String, Hash> ownSecrets = new HashMap<>();
    private final Map<PublicKey, UUID> deposits = new HashMap<>();

    private long mirrorLives;
    private boolean queues;
    private boolean hasOneTextForAnId = true;
    private PaymentLog record = PaymentLog.NONE;
    private TokenLimits limits = TokenLimits.NONE;

    public BankSystems(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
        agreement = new Agreement(consortium.checker(), this::isHonest);
        restitution = new Restitution(consortium.checker(), this::isHonest);
        var announced = new HashSet<Hash>();
        // What an offer becomes depends on its verdict, so the checker is told of it as it is signed.
        consortium.network().tap((machine, message) -> {
            if (!(message instanceof ClientMessage.Submit(Batch batch))
                    || !machine.startsWith("gateway")
                    || !announced.add(batch.hash())) return;
            int bank = batch.header().bank();
            for (Operation operation : Operations.unpack(bank, batch.operations())) {
                var used = new Offer(bank, operation.id());
                if (!agreement.wasMade(used)
                        && !returned.contains(used)
                        && !marks.contains(used)
                        && !(limits.isAny() && operation instanceof Operation.Cancel)
                        && !OneCredit.reserves(operation)
                        && !claimsAReturn(bank, operation)
                        && !takesNames(bank, operation)
                        && !deposits.containsValue(used.id())) continue;
                var _ = consortium.checker().banks().submitted(bank, machine + " by offer", operation, Await.DEFAULT);
            }
        });
    }

    private boolean claimsAReturn(int bank, Operation operation) {
        if (!(operation instanceof Operation.Cancel cancel)
                || !cancel.reference().hex().matches("0e.{56}")) return false;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes()).position(1);
        return returned.contains(new Offer(bank, new UUID(bytes.getLong(), bytes.getLong())));
    }

    /// For an id under which a message was sent.
    private boolean takesNames(int bank, Operation operation) {
        if (!(operation instanceof Operation.Cancel cancel)
                || !cancel.reference().hex().matches("11.{64,}")) return false;
        var bytes = ByteBuffer.wrap(cancel.reference().bytes()).position(1);
        var closed = new Offer(bank, new UUID(bytes.getLong(), bytes.getLong()));
        return agreement.wasMade(closed) || returned.contains(closed);
    }

    Restitution restitution() {
        return restitution;
    }

    boolean isHonest(int bank) {
        return consortium.banks().stream().anyMatch(each -> each.index() == bank);
    }

    /// From now on one id may have several texts, of which one is paid and the others are not. Its caller keeps the
    /// books in place of the [Agreement].
    public void letIdsHaveSeveralTexts() {
        hasOneTextForAnId = false;
    }

    /// Before its first message.
    public void giveOwnSecret(SimGateway gateway, Hash secret) {
        ownSecrets.put(gateway.name(), secret);
    }

    public Agreement agreement() {
        return agreement;
    }

    /// A pacs.008 that is stamped with the ledger's time. No directory has its accounts.
    public String pacs008(Offer offer, int payee, long amount) {
        Genesis genesis = consortium.genesis();
        return """
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
                <CdtTrfTxInf><PmtId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt>
                <DbtrAcct><Id><Othr><Id>11</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>22</Id></Othr></Id></CdtrAcct>
                <DbtrAgt><FinInstnId><Othr><Id>bank:%s</Id></Othr></FinInstnId></DbtrAgt>
                <CdtrAgt><FinInstnId><Othr><Id>bank:%s</Id></Othr></FinInstnId></CdtrAgt></CdtTrfTxInf></FIToFICstmrCdtTrf>
                """.formatted(
                Instant.ofEpochMilli(
                        consortium.chain().commitAt(consortium.chain().height()).timeMillis()),
                offer.id(),
                genesis.currency(),
                Amount.format(amount, genesis.decimals()),
                consortium.roster().nameOfBank(offer.payer()),
                consortium.roster().nameOfBank(payee));
    }

    /// The same as a pacs.009.
    public String pacs009(Offer offer, int payee, long amount) {
        return pacs008(offer, payee, amount)
                .replace("FIToFICstmrCdtTrf", "FICdtTrf")
                .replace("trAgt>", "tr>");
    }

    /// Gives `then` the status, unless the gateway dies first. So do all the calls here.
    public void send(SimGateway gateway, Offer offer, String pacs008, Duration timeout, Consumer<Pacs002.Entry> then) {
        send(gateway, offer, pacs008, UnaryOperator.identity(), timeout, then);
    }

    /// The same, at a gateway whose directory may now give something else.
    void send(
            SimGateway gateway,
            Offer offer,
            String pacs008,
            UnaryOperator<meridian.gateway.iso.Payment> listed,
            Duration timeout,
            Consumer<Pacs002.Entry> then) {
        agreement.made(offer);
        for (SimBank bank : consortium.banks())
            marks.add(new Offer(bank.index(), BookkeepingIds.ofRelease(offer.payer(), offer.id())));
        marks.add(new Offer(offer.payer(), BookkeepingIds.ofKeptMessage(offer.id())));
        Posted posted = Pacs008.readAndKeep(pacs008.getBytes(UTF_8), null, Integer.MAX_VALUE)
                .recast();
        var sent = posted.document().messages().getFirst().transactions().getFirst();
        amounts.putIfAbsent(offer, Translator.amountOf(sent, consortium.genesis()));
        if (Kind.of(posted.document().messages().getFirst().version()) == Kind.BANK_TRANSFER) agreement.accepted(offer);
        call(
                gateway,
                life -> {
                    var payments = translator(life.core, life.loop)
                            .translate(posted.document().messages())
                            .stream()
                            .map(listed)
                            .map(each -> queues ? each : withNoLeeway(each))
                            .toList();
                    return life.exchange()
                            .pay(payments, posted.cuttings(), life.caller(timeout))
                            .settled()
                            .thenApply(settled -> Map.entry(
                                    settled.settlements().getFirst().answer(),
                                    settled.entries(payments).toList().getFirst()));
                },
                answered -> {
                    var _ = consortium.checker().banks().certifiedHeightFor(answered.getKey());
                    heard("payer", offer, answered.getValue().verdict());
                    then.accept(answered.getValue());
                });
    }

    /// From now on payments come with a token that has this sum for a day.
    public void limitTheDayTo(long sum) {
        limits = new TokenLimits(Set.of(), TokenLimits.NO_MOST, sum);
    }

    /// For the gateways that start from now on.
    public void recordIn(PaymentLog log) {
        record = log;
    }

    /// Until then all goes straight to the payer, so that a pacs.009 can stand for any offer that needs no system.
    public void letPaymentsWait() {
        queues = true;
    }

    private static meridian.gateway.iso.Payment withNoLeeway(meridian.gateway.iso.Payment read) {
        return new meridian.gateway.iso.Payment(
                read.message(),
                read.transaction(),
                read.payerBank(),
                read.listedBank(),
                read.formerBank(),
                read.payeeBank(),
                read.instruction(),
                null);
    }

    /// Sends a pacs.004, each time under a new `MsgId`, and returns its id.
    public UUID giveBack(SimGateway gateway, Part part, Duration timeout, Consumer<Verdict> then) {
        return giveBack(gateway, part, "", timeout, then);
    }

    /// The same, with more elements about its payment.
    public UUID giveBack(SimGateway gateway, Part part, String quote, Duration timeout, Consumer<Verdict> then) {
        Genesis genesis = consortium.genesis();
        String pacs004 = """
                <PmtRtr><GrpHdr><MsgId>%d</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><TxInf><RtrId>%s</RtrId>
                <OrgnlUETR>%s</OrgnlUETR>%s<RtrdIntrBkSttlmAmt Ccy="%s">%s</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>
                """.formatted(
                        dice.nextLong(),
                        part.name(),
                        part.original().id(),
                        quote,
                        genesis.currency(),
                        Amount.format(part.amount(), genesis.decimals()));
        Posted posted = Pacs008.readAndKeep(pacs004.getBytes(UTF_8), null, 1).recast();
        List<Return> returns = Return.allIn(posted, genesis.roster());
        UUID id = returns.getFirst().id();
        returned.add(new Offer(part.bank(), id));
        marks.add(new Offer(part.bank(), BookkeepingIds.ofKeptMessage(id)));
        restitution.sent(part, id, agreement.isKnownToBePaid(part.original()));
        call(
                gateway,
                life -> life.exchange()
                        .giveBack(translator(life.core, life.loop), returns, posted.cuttings(), life.caller(timeout)),
                settled -> {
                    var _ = consortium
                            .checker()
                            .banks()
                            .certifiedHeightFor(settled.getFirst().answer());
                    Verdict verdict =
                            returns.getFirst().status(settled.getFirst()).verdict();
                    if (!verdict.status().equals("PDNG")) restitution.heard(part, verdict.status(), verdict.code());
                    then.accept(verdict);
                });
        return id;
    }

    /// Sends a pacs.028 from either bank. `then` gets `PDNG` if the gateway cannot tell.
    public void askStatus(SimGateway gateway, Offer offer, Duration timeout, Consumer<Verdict> then) {
        String quote = "<OrgnlUETR>%s</OrgnlUETR><InstdAgt>%s</InstdAgt>".formatted(offer.id(), agent(offer.payer()));
        askStatus(gateway, quote, timeout, verdict -> {
            heard("bank that asked", offer, verdict);
            then.accept(verdict);
        });
    }

    /// The same for a return, from its sender.
    public void askStatus(SimGateway gateway, Part part, Duration timeout, Consumer<Verdict> then) {
        String quote =
                "<OrgnlGrpInf><OrgnlMsgNmId>pacs.004</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>%s</OrgnlTxId><OrgnlUETR>%s</OrgnlUETR>"
                        .formatted(part.name(), part.original().id());
        askStatus(gateway, quote, timeout, then);
    }

    /// The same with any content of its `TxInf`.
    public void askStatus(SimGateway gateway, String quote, Duration timeout, Consumer<Verdict> then) {
        String pacs028 = "<FIToFIPmtStsReq><TxInf>" + quote + "</TxInf></FIToFIPmtStsReq>";
        var message = Pacs008.readAndKeep(pacs028.getBytes(UTF_8), null, 1)
                .others()
                .getFirst()
                .message();
        StatusRequest request = StatusRequest.allIn(message, "").getFirst();
        call(
                gateway,
                life -> life.exchange()
                        .statusOf(translator(life.core, life.loop), request, timeout, life.loop::post)
                        .thenApply(Pacs002.Entry::verdict)
                        .exceptionallyCompose(failure -> failure.getCause() instanceof UnavailableException
                                ? completedFuture(Verdict.pending("unavailable"))
                                : failedFuture(failure)),
                then);
    }

    public void listQueue(SimGateway gateway, Consumer<QueuePage> then) {
        call(gateway, life -> life.exchange().listQueue(new PaymentQueue.Query(-1, null, new byte[0], 1000)), then);
    }

    /// Sends a camt.056.
    public void recall(SimGateway gateway, int payee, Consumer<Reach> then) {
        recall(gateway, payee, "C", then);
    }

    /// The same, under this name. Its text names no bank, as if by a BIC whose row the directory can change.
    public void recall(SimGateway gateway, int payee, String name, Consumer<Reach> then) {
        String camt056 =
                "<FIToFIPmtCxlReq><Assgnmt><Id>%s</Id><Assgne><Agt><FinInstnId><BICFI>COBADEFF</BICFI></FinInstnId></Agt></Assgne></Assgnmt><Undrlyg><TxInf><OrgnlTxId>T</OrgnlTxId></TxInf></Undrlyg></FIToFIPmtCxlReq>"
                        .formatted(name);
        var message = Investigation.of(Pacs008.readAndKeep(camt056.getBytes(UTF_8), null, 1));
        call(
                gateway,
                life -> life.exchange().deliver(payee, message, Duration.ofSeconds(1)),
                sent -> then.accept(sent.reach()));
    }

    String agent(int bank) {
        return "<FinInstnId><Othr><Id>bank:%s</Id></Othr></FinInstnId>"
                .formatted(consortium.roster().nameOfBank(bank));
    }

    /// From its next process on.
    public void setHorizon(SimGateway gateway, Duration horizon) {
        horizons.put(gateway.name(), horizon);
    }

    /// As a process does that starts, and finds that its bank has used messages.
    public void resume(SimGateway gateway) {
        call(gateway, life -> completedFuture(life.exchange()), _ -> {});
    }

    /// Of its running process.
    public Mirror mirrorOf(SimGateway gateway) {
        standBy(gateway);
        return requireNonNull(lives.get(gateway.name())).mirror;
    }

    /// As one does whose bank has not: it only hears a knock.
    public void standBy(SimGateway gateway) {
        if (!gateway.isUp() || gateway.isPaused()) return;
        gateway.process().run(() -> {
            var _ = lifeOf(gateway);
        });
    }

    public void poll(SimGateway gateway, long ack, Duration timeout, Consumer<Tray.Page> then) {
        call(gateway, life -> life.exchange().poll(ack, 100, timeout), page -> {
            for (Delivery message : page.messages()) {
                if (message instanceof Delivery.Ended ended) heard(gateway, ended.fate());
            }
            then.accept(page);
        });
    }

    /// Sends a verdict, which accepts if its code is empty.
    public void judge(SimGateway gateway, Ticket ticket, String code) {
        judge(gateway, ticket, code, ticket.ref().toString());
    }

    /// The same, with this `AcctSvcrRef` beside the UETR.
    public void judge(SimGateway gateway, Ticket ticket, String code, String ref) {
        var offer = new Offer(ticket.payer(), ticket.id());
        if (code.isEmpty()) agreement.accepted(offer);
        String pacs002 = """
                <FIToFIPmtStsRpt><TxInfAndSts><OrgnlUETR>%s</OrgnlUETR><TxSts>%s</TxSts>
                <StsRsnInf><Rsn><Cd>%s</Cd></Rsn></StsRsnInf><AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>
                """.formatted(ticket.id(), code.isEmpty() ? "ACCP" : "RJCT", code, ref);
        judge(
                gateway,
                pacs002,
                statuses -> heard("payee", offer, statuses.getFirst().verdict()));
    }

    /// Sends any verdicts. The [Agreement] must have been told of each acceptance.
    public void judge(SimGateway gateway, String pacs002, Consumer<List<Pacs002.Entry>> then) {
        var verdicts = SystemVerdict.allIn(Pacs008.readAndKeep(pacs002.getBytes(UTF_8), null, 1)
                .others()
                .getFirst()
                .element());
        call(gateway, life -> life.exchange().judge(verdicts, Duration.ofSeconds(2)), then);
    }

    /// Gives `then` the outcome only if there is one.
    public void ask(SimGateway gateway, Ticket ticket, Consumer<Fate> then) {
        call(
                gateway,
                life -> life.exchange().outcomeOf(ticket),
                found -> found.map(Delivery.Ended::fate).ifPresent(fate -> {
                    heard(gateway, fate);
                    then.accept(fate);
                }));
    }

    private void heard(SimGateway payee, Fate fate) {
        var offer = new Offer(fate.payer(), fate.id());
        heard("payee", offer, fate.verdict());
        if (hasOneTextForAnId && fate.verdict().isRejection())
            agreement.rejected(
                    offer,
                    payee.core().bank(),
                    amounts.getOrDefault(offer, fate.amount()),
                    fate.height(),
                    fate.index());
    }

    private void heard(String who, Offer offer, Verdict verdict) {
        if (hasOneTextForAnId && !verdict.status().equals("PDNG")) agreement.heard(who, offer, verdict.status());
    }

    private <T> void call(SimGateway gateway, Function<Life, CompletableFuture<T>> request, Consumer<T> then) {
        if (!gateway.isUp() || gateway.isPaused() || gateway.core().agents().cutOver() == null) return;
        gateway.process().run(() -> {
            Gateway before = gateway.core().untilRestart();
            boolean hasStalled = before.status().problem().equals(Reasons.STALLED);
            // A step of its own, since a future would swallow a failed check.
            var _ = request.apply(lifeOf(gateway))
                    .whenComplete((value, failure) -> consortium.after(Duration.ZERO, () -> {
                        // Like the gateway's death, a stall or news of a restart leaves its open calls to be made
                        // again.
                        if (failure != null && (before.isOutdated() || hasStalled) && isUnavailable(failure)) return;
                        if (failure != null) throw new AssertionError(gateway + " failed a message", failure);
                        then.accept(value);
                    }));
        });
    }

    private static boolean isUnavailable(Throwable failure) {
        return failure instanceof UnavailableException || failure.getCause() instanceof UnavailableException;
    }

    private Life lifeOf(SimGateway gateway) {
        Gateway core = gateway.core();
        if (core.post().signer().isAvailable())
            deposits.computeIfAbsent(core.post().signer().key(), _ -> SaltDeposit.idAt(core.post()));
        Life life = lives.get(gateway.name());
        if (life != null && life.core.equals(core)) return life;
        life = new Life(gateway);
        lives.put(gateway.name(), life);
        return life;
    }

    private static Translator translator(Gateway core, Loop loop) {
        Payers payers = BankPayer.payersAt(core);
        var account = new AccountId(core.bank(), core.bank() == OfferTraffic.PAYEE ? PAYEE : PAYER);
        return new Translator(
                Directory.of(payers.roster()),
                payers,
                Route.INSTANT_LIMIT,
                loop.wallMillis(),
                new ByBank(core.bank(), account, null));
    }
}
