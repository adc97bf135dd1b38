package meridian.gateway.exchange;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Asking;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Investigation;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Settler;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;

/// One gateway's part in the messages between banks, as payer and as payee. It reaches the world only through its loop,
/// its
/// store and its gateway. Every method may be called from any thread, and what is chained to a future must be brief.
public final class Exchange {
    private static final Duration TICK = Duration.ofMillis(25);

    /// After a transaction's deadline, for the cancel to be certified.
    private static final Duration LAST_WORD = Duration.ofSeconds(5);

    private final Gateway gateway;
    private final Vouchers vouchers;
    private final Loop loop;
    private final Post post;
    private final Offers offers;
    private final Patience patience;
    private final Tray tray;
    private final Desk desk;
    private final Verdicts verdicts;
    private final Courier courier;
    private final Notices notices;
    private final Originals originals;
    private final Returns returns;

    /// Makes one that does nothing until [#start].
    ///
    /// @param helpers read offers beside the loop
    /// @param random gives secret keys
    /// @param translator for offers, by the present directory and register. It may throw an [UnavailableException]
    public Exchange(
            Gateway gateway,
            Loop loop,
            Executor helpers,
            RandomGenerator random,
            FateStore store,
            Spool spool,
            SaltKeys keys,
            Supplier<Translator> translator) {
        this.gateway = gateway;
        this.loop = loop;
        post = new Post(gateway, loop, random, this::read);
        offers = new Offers(gateway, loop, post);
        patience = new Patience(loop::nanoTime);
        tray = new Tray(loop, random.nextLong(1, 1L << 52));
        desk = new Desk(gateway, loop, helpers, store, translator, tray, post);
        vouchers = new Vouchers(gateway, loop, keys, offers);
        verdicts = new Verdicts(gateway, loop, desk);
        courier = new Courier(gateway, loop, post, keys, spool);
        notices = new Notices(gateway, loop, post, desk.credits(), tray, spool);
        originals = new Originals(gateway, loop, desk.credits());
        returns = new Returns(gateway, loop, originals, courier);
    }

    public void start() {
        loop.post(desk.credits()::start);
        post.start();
        loop.post(courier::start);
        loop.post(notices::start);
        loop.every(TICK, () -> {
            offers.tick();
            tray.tick();
            patience.tick();
        });
    }

    /// Offers each transaction to its payee's bank, and settles it by the verdict. It answers by the timeout, and goes
    /// on with what is open until that has ended.
    ///
    /// @param payments translated [ByBank]
    /// @param cuttings see [Posted#cuttings]
    public CompletableFuture<Settled> pay(
            Settler settler, List<Payment> payments, List<byte[]> cuttings, Await await, Duration timeout) {
        List<Instruction> instructions = payments.stream()
                .map(each -> each.instructionAt(gateway.bank()))
                .toList();
        long lastMs =
                instructions.stream().mapToLong(Instruction::deadlineMs).max().orElse(0);
        Duration longest =
                Collections.max(List.of(timeout, LAST_WORD.plusMillis(Math.max(0, lastMs - loop.wallMillis()))));
        Patience.Timeout callers = patience.of(timeout);
        var asked = new Asked(payments, cuttings);
        return settler.askAndSettle(instructions, asked, await, longest, callers.over())
                .whenComplete((_, _) -> patience.forget(callers))
                .thenCompose(settlements -> asked.tellOf(settlements, settler))
                .thenApply(settlements -> new Settled(
                        settlements,
                        i -> asked.verdictBehind(i, settlements.get(i).answer())));
    }

    /// Pays returns. It answers by the timeout, and goes on with what is open for a while.
    public CompletableFuture<List<Settlement>> giveBack(
            Settler settler,
            Translator translator,
            List<Return> sent,
            List<byte[]> cuttings,
            Await await,
            Duration timeout) {
        return returns.pay(settler, translator, sent, cuttings, await, timeout);
    }

    /// Takes a message that moves nothing to another bank's inbox.
    public CompletableFuture<Courier.Sent> deliver(int bank, Investigation message, Duration timeout) {
        return courier.deliver(bank, message.xml(), timeout);
    }

    /// It fails as a [Gateway]'s read does.
    public CompletableFuture<Pacs002.Entry> statusOf(
            Settler settler, Translator translator, StatusRequest request, Duration timeout) {
        return originals.statusOf(request, settler, translator.bankOf(request.asked()), timeout);
    }

    /// Waits for messages to this bank.
    ///
    /// @param ack of an earlier page that the caller has stored, or 0
    public CompletableFuture<Tray.Page> poll(long ack, int limit, Duration timeout) {
        return onLoop(() -> tray.poll(ack, limit, timeout));
    }

    /// Takes the bank's verdicts, and says where each one's payment stands. One that means no single payment has no id.
    public CompletableFuture<List<Pacs002.Entry>> judge(List<SystemVerdict> said, Duration timeout) {
        return onLoop(() -> verdicts.take(said, timeout));
    }

    /// What became of an offer that any of the bank's gateways has handed out. Empty while it may yet be paid.
    public CompletableFuture<Optional<Delivery.Ended>> outcomeOf(Ticket ticket) {
        return onLoop(
                () -> completedFuture(Optional.ofNullable(desk.fateOf(ticket)).map(Delivery.Ended::of)));
    }

    private void read(Line line, byte[] letter) {
        try {
            switch (Reader.decode(letter, Note.VARIANTS::read)) {
                case Note.Offer offer -> desk.offered(line, offer);
                case Note.Answer(SignedVerdict verdict) -> offers.answered(line, verdict);
                case Note.Unpaid hint -> desk.hinted(line.bank(), hint);
                case Note.Inquiry(Ticket ticket) -> vouchers.answer(line, ticket);
                case Note.Notice notice -> notices.arrived(line, notice);
                case Note.Noted noted -> courier.noted(line.bank(), noted);
            }
        } catch (MalformedException _) {
            // Its sender takes that for silence, and the other letters of its frame are still read.
        }
    }

    private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> body) {
        var result = new CompletableFuture<T>();
        loop.post(() -> {
            var _ = body.get().thenAccept(result::complete);
        });
        return result;
    }

    /// The offers of one request.
    private final class Asked implements Asking {
        private final List<Payment> payments;
        private final List<byte[]> cuttings;
        private final Map<Integer, Ticket.Ref> refs = new ConcurrentHashMap<>();
        private final Map<Integer, SignedVerdict> said = new ConcurrentHashMap<>();
        /// Otherwise the payee's system gets a message once it is paid.
        private final boolean isShownFirst;

        Asked(List<Payment> payments, List<byte[]> cuttings) {
            this.payments = payments;
            this.cuttings = cuttings;
            isShownFirst = Kind.of(payments.getFirst().message().version()) == Kind.PAYMENT;
        }

        @Override
        public CompletableFuture<Decision> ask(int position, Decision.Pay pay, Seal seal) {
            int payee = payments.get(position).payeeBank();
            long deadlineMs = pay.instruction().deadlineMs();
            Ticket ticket = vouchers.issue(payee, pay.id(), pay.instruction().amount(), seal, deadlineMs);
            Ticket.Ref ref = ticket.ref();
            refs.put(position, ref);
            byte[] offer = Note.encode(new Note.Offer(
                    pay.id(),
                    Seal.keyIdOf(seal.reference()).orElseThrow(),
                    Bytes.fromHex(seal.salt(), Seal.SALT_BYTES),
                    deadlineMs,
                    ticket.voucher(),
                    new Bytes(cuttings.get(position))));
            if (!isShownFirst) loop.post(() -> post.wake(payee, deadlineMs));
            CompletableFuture<Offers.Heard> hearing = onLoop(() -> isShownFirst || courier.hasRoomForPaid(payee)
                    ? offers.make(payee, ref, deadlineMs, offer)
                    : completedFuture(new Offers.Heard.Nothing(Obstacle.TOO_MANY_MESSAGES)));
            return hearing.thenApply(heard -> switch (heard) {
                case Offers.Heard.Nothing(Obstacle why) ->
                    why.canReject()
                            ? new Decision.Reject(pay.id(), pay.content(), why)
                            : new Decision.Wait(pay.id(), why);
                case Offers.Heard.Said(SignedVerdict verdict) -> {
                    said.put(position, verdict);
                    SignedVerdict.Word word = verdict.word();
                    yield word.accepts()
                            ? new Decision.Accepted(pay, new AccountId(payee, word.account()), word.payByMs())
                            : new Decision.Refused(pay.id(), pay.content(), word.code());
                }
            });
        }

        @Override
        public void settled(int position, Settlement settlement) {
            Answer answer = settlement.answer();
            if (!isShownFirst) {
                var _ = tellOf(position, settlement);
            }
            Ticket.Ref ref = refs.get(position);
            int payee = payments.get(position).payeeBank();
            if (ref == null || !answer.status().isCertified() || answer.isApplied()) return;
            loop.post(() -> post.tell(payee, Note.unpaid(ref, answer.height(), answer.index())));
        }

        private Courier.Telling tellOf(int position, Settlement settlement) {
            Payment payment = payments.get(position);
            return courier.tellOf(
                    settlement, payment.transaction().content(), payment.payeeBank(), null, cuttings.get(position));
        }

        /// A resend tells again, since the gateway that paid may have been lost.
        CompletableFuture<List<Settlement>> tellOf(List<Settlement> settlements, Settler settler) {
            if (isShownFirst) return completedFuture(settlements);
            List<Courier.Telling> all = IntStream.range(0, payments.size())
                    .mapToObj(i -> tellOf(i, settlements.get(i)))
                    .toList();
            return CompletableFuture.allOf(
                            all.stream().map(Courier.Telling::over).toArray(CompletableFuture<?>[]::new))
                    .thenApplyAsync(
                            _ -> all.stream().map(Courier.Telling::answer).toList(), settler.executor());
        }

        /// In Base64. Empty unless this request heard one that fits the answer: another gateway may have heard
        /// otherwise.
        String verdictBehind(int position, Answer answer) {
            SignedVerdict verdict = said.get(position);
            boolean fits = verdict != null
                    && answer.status().isCertified()
                    && verdict.word().accepts() == (answer.status() != Status.CANCELLED);
            return fits
                    ? Base64.getEncoder().encodeToString(requireNonNull(verdict).encoded())
                    : "";
        }
    }
}
