package meridian.gateway.exchange;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import meridian.client.Reasons;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.courier.Courier;
import meridian.gateway.courier.LostTexts;
import meridian.gateway.courier.Notices;
import meridian.gateway.followup.Followups;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Finality;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.mirror.Mirror;
import meridian.gateway.mirror.TwinPost;
import meridian.gateway.payee.Receiving;
import meridian.gateway.payer.Allowance;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.payer.LostPayments;
import meridian.gateway.payer.OfferParts;
import meridian.gateway.payer.Offers;
import meridian.gateway.payer.Vouchers;
import meridian.gateway.presence.Presence;
import meridian.gateway.queue.PaymentQueue;
import meridian.gateway.queue.QueuePage;
import meridian.gateway.queue.QueueStore;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.record.RecordFact;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.Spool;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Reader;

/// One gateway's part in the messages between banks, as payer and as payee. It reaches the world only through its loop,
/// its stores and its gateway. Every method may be called from any thread, and what is chained to a future must be
/// brief. A call that is open when its [life][Lives] ends fails with an [UnavailableException].
public final class Exchange {
    private static final Duration TICK = Duration.ofMillis(25);

    private final Vouchers vouchers;
    private final Loop loop;
    private final Post post;
    private final Mirror mirror;
    private final TwinPost twins;
    private final Offers offers;
    private final Tray tray;
    private final Receiving receiving;
    private final BooleanSupplier isStalled;
    private final Courier courier;
    private final Notices notices;
    private final LostTexts lostTexts;
    private final BankPayer payer;
    private final LostPayments lost;
    private final PaymentQueue queue;
    private final Followups followups;
    private final Allowance allowance;
    private final Budget.Share letters;
    private final Unreadable unreadable;
    private final MessageTally tally;
    private final PaymentLog log;
    private final OpenCalls calls = new OpenCalls();

    /// Makes one that does nothing until [#start].
    ///
    /// @param random gives secret keys
    /// @param translator for offers, by the present directory and register. It may throw an [UnavailableException]
    public Exchange(
            Gateway gateway,
            Loop loop,
            Shards shards,
            RandomGenerator random,
            CreditIndex index,
            Spool spool,
            QueueStore queued,
            BankPayer.Means means,
            Supplier<Translator> translator,
            Supplier<Presence> presence) {
        this.loop = loop;
        SaltKeys keys = means.keys();
        tally = means.tally();
        log = means.log();
        allowance = new Allowance(gateway.budgets().queues().newShare());
        letters = gateway.budgets().letters().newShare();
        unreadable = new Unreadable(gateway, loop);
        post = new Post(gateway, loop, random, this::read);
        mirror = queued.mirror();
        twins = new TwinPost(gateway, loop, post, mirror);
        tray = new Tray(loop, random.nextLong(1, 1L << 52));
        receiving = new Receiving(
                gateway, loop, shards, post, tray, index, translator, unreadable, letters, tally, presence, log);
        isStalled = () -> gateway.status().problem().equals(Reasons.STALLED);
        courier = new Courier(gateway, loop, post, keys, spool, letters);
        notices = new Notices(gateway, loop, post, index, tray, spool, unreadable, letters, tally, log);
        lostTexts = new LostTexts(gateway, loop, post, log);
        var safekeeping = new CourierAsSafe(courier);
        offers = new Offers(gateway, loop, post, safekeeping);
        vouchers = new Vouchers(gateway, loop, post, keys, offers, this::endOffer);
        var offerParts = new OfferParts(offers, vouchers, safekeeping, allowance);
        payer = new BankPayer(gateway, shards, means, this::earlierPayments);
        lost = new LostPayments(payer, offerParts, translator, loop::post);
        queue = new PaymentQueue(gateway, loop, queued, payer, offerParts, means, translator);
        followups = new Followups(
                gateway, loop, means, index, new OffersOfBothSides(offers, receiving, queue), payer, courier);
    }

    public void start() {
        receiving.start();
        post.start();
        twins.start();
        courier.start();
        notices.start();
        lostTexts.start();
        queue.start();
        loop.every(TICK, () -> {
            offers.tick();
            tray.tick();
        });
    }

    /// The last call on its loop. It completes once all is on disk.
    CompletableFuture<?> end() {
        calls.end();
        queue.end();
        allowance.share().close();
        letters.close();
        return receiving.end();
    }

    /// Call it on the loop.
    boolean hasErrands() {
        return courier.hasErrands() || mirror.hasQueue();
    }

    /// Offers each transaction to its payee's bank, and settles it by the verdict. It answers by the timeout, and goes
    /// on with what is open until that has ended. What may wait is [queued][PaymentQueue].
    ///
    /// @param payments translated [ByBank]
    /// @param cuttings see [Posted#cuttings]
    public BankPayer.Paying pay(List<Payment> payments, List<byte[]> cuttings, BankPayer.Caller caller) {
        BankPayer.Paying paying = queue.pay(payments, cuttings, caller);
        return new BankPayer.Paying(
                calls.of(paying.settled()
                        .thenCompose(all -> log.onceSaved(all, PaymentLog.hasRejection(all.settlements())))),
                paying.taken());
    }

    /// See [LostPayments#end].
    public CompletableFuture<Settlement> endLost(RecordFact.Text text) {
        return calls.of(lost.end(text));
    }

    private CompletableFuture<Optional<Settlement>> endOffer(Ticket.Ref ref) {
        return endLost(log.texts().ofOffer(ref));
    }

    private CompletableFuture<Optional<Settlement>> endLost(CompletableFuture<Optional<RecordFact.Text>> kept) {
        return kept.thenCompose(found -> found.map(text -> endLost(text).thenApply(Optional::of))
                        .orElse(CompletableFuture.completedFuture(Optional.empty())))
                .exceptionally(_ -> Optional.empty());
    }

    public CompletableFuture<QueuePage> listQueue(PaymentQueue.Query query) {
        return calls.of(queue.list(query));
    }

    /// Pays returns. It answers by the timeout, and goes on with what is open for a while.
    public CompletableFuture<List<Settlement>> giveBack(
            Translator translator, List<Return> sent, List<byte[]> cuttings, BankPayer.Caller caller) {
        return calls.of(followups
                .giveBack(translator, sent, cuttings, allowance, caller)
                .thenCompose(all -> log.onceSaved(all, true)));
    }

    /// Takes a message that moves nothing to another bank's inbox.
    public CompletableFuture<Courier.Sent> deliver(int bank, Investigation message, Duration timeout) {
        return calls.of(courier.deliver(bank, message.xml(), timeout));
    }

    /// It fails as a [Gateway]'s read does.
    public CompletableFuture<Pacs002.Entry> statusOf(
            Translator translator, StatusRequest request, Duration timeout, Executor executor) {
        Supplier<CompletableFuture<Pacs002.Entry>> look =
                () -> followups.statusOf(request, translator, timeout, executor);
        return calls.of(look.get().thenCompose(status -> onceClosed(status, look)));
    }

    /// A payment that has just been cancelled need not wait for the record to take its names.
    private CompletableFuture<Pacs002.Entry> onceClosed(
            Pacs002.Entry status, Supplier<CompletableFuture<Pacs002.Entry>> again) {
        UUID id = status.id();
        if (id == null || !status.verdict().detail().equals(Finality.COPY_MAY_PAY))
            return CompletableFuture.completedFuture(status);
        return endLost(log.texts().under(id)).thenCompose(found -> {
            Settlement ended = found.orElse(null);
            if (ended == null) return CompletableFuture.completedFuture(status);
            return ended.overtakenBy().isEmpty()
                    ? again.get()
                    : CompletableFuture.completedFuture(
                            status.saying(new Finality.AsAnother().verdict(), ended.warning()));
        });
    }

    /// See [meridian.gateway.iso.legacy.EarlierPayments]. This alone works under any version of the rules.
    public CompletableFuture<Map<UUID, UUID>> earlierPayments(List<UUID> keys, Duration timeout) {
        return calls.of(followups.earlierPayments(keys, timeout));
    }

    /// Waits for messages to this bank.
    ///
    /// @param ack of an earlier page that the caller has stored, or 0
    public CompletableFuture<Tray.Page> poll(long ack, int limit, Duration timeout) {
        return tally.polls()
                .during(onLoop(() -> tray.poll(ack, limit, timeout)))
                .thenCompose(
                        page -> log.onlyIfSaved(page, page.messages().stream().anyMatch(Delivery::isForRecord)));
    }

    /// Takes the bank's verdicts, and says where each one's payment stands. One that means no single payment has no id.
    /// A gateway that has stalled could not send them, so it leaves them to the other.
    public CompletableFuture<List<Pacs002.Entry>> judge(List<SystemVerdict> said, Duration timeout) {
        if (isStalled.getAsBoolean())
            return CompletableFuture.failedFuture(new UnavailableException("the gateway has stalled"));
        return calls.of(receiving.judge(said, timeout));
    }

    /// What became of an offer that any of the bank's gateways has handed out. Empty while it may yet be paid.
    public CompletableFuture<Optional<Delivery.Ended>> outcomeOf(Ticket ticket) {
        return calls.of(receiving.outcomeOf(ticket));
    }

    private void read(Line line, byte[] letter) {
        try {
            switch (Reader.decode(letter, Note.VARIANTS::read)) {
                case Note.Offer offer -> receiving.offered(line, offer);
                case Note.Answer(SignedVerdict verdict) -> offers.answered(line, verdict);
                case Note.Reading(Ticket.Ref ref) -> offers.prolong(line.bank(), ref);
                case Note.Unpaid hint -> receiving.hinted(line.bank(), hint);
                case Note.Inquiry(Ticket ticket) -> vouchers.answer(line, ticket);
                case Note.Notice notice -> notices.arrived(line, notice);
                case Note.Noted noted -> courier.noted(line, noted);
                case Note.Copy copy -> courier.copy(line, copy);
                case Note.Copied copied -> {
                    if (!twins.takesAsCall(line, copied)) courier.copied(line.bank(), copied);
                }
                case Note.Mirrored word -> {
                    twins.read(line, word);
                    receiving.fromTwin(line, word);
                }
                case Note.TextWanted(Ticket.Ref ref) -> lostTexts.wanted(line, ref);
                case Note.TextGiven text -> lostTexts.given(line.bank(), text);
                case Note.Verdicts said -> receiving.fromTwin(line, said);
                case Note.VerdictsSeen seen -> receiving.fromTwin(line, seen);
            }
        } catch (RuntimeException e) {
            // If the index has failed, the next page of the feed finds that too.
            unreadable.report(line.bank(), e);
        }
    }

    private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> body) {
        var result = new CompletableFuture<T>();
        loop.post(() -> {
            var _ = body.get().thenAccept(result::complete);
        });
        return calls.of(result);
    }
}
