package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.client.post.Post;
import meridian.gateway.courier.Courier;
import meridian.gateway.iso.Asking;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settled;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Settler;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// Offers the transactions of a bank's requests to their payees, and settles each by its verdict.
public record Offering(
        Gateway gateway, Loop loop, Post post, Offers offers, Vouchers vouchers, Courier courier, Patience patience) {
    /// After a transaction's deadline, for the cancel to be certified.
    private static final Duration LAST_WORD = Duration.ofSeconds(5);

    /// How much longer a pacs.009 waits for a payee that is reading its feed, unless it has a deadline of its own.
    private static final Duration READING = Duration.ofMinutes(5);

    /// For the message of a transfer to be saved, however short the call.
    private static final long LEAST_TELLING_NANOS = 1_000_000_000;

    /// A request goes on after its call only if the allowance has room for it. Without that it makes no offer, but
    /// still hears of those that are open or settled. Any thread may call it.
    public CompletableFuture<Settled> pay(
            Settler settler,
            List<Payment> payments,
            List<byte[]> cuttings,
            Allowance allowance,
            Await await,
            Duration timeout) {
        List<Instruction> instructions = payments.stream()
                .map(each -> each.instructionAt(gateway.bank()))
                .toList();
        var request =
                new Request(payments, cuttings, allowance.tryHold(cuttings).orElse(null));
        long lastMs = IntStream.range(0, payments.size())
                .mapToLong(request::latestMs)
                .max()
                .orElse(0);
        Duration longest = request.release == null
                ? timeout
                : Collections.max(List.of(timeout, LAST_WORD.plusMillis(Math.max(0, offers.leftMs(lastMs)))));
        Patience.Timeout callers = patience.of(timeout);
        return settler.askAndSettle(instructions, request, await, longest, callers.over())
                .whenComplete((_, _) -> {
                    patience.forget(callers);
                    if (callers.over().isDone()) loop.post(() -> request.callEnded.complete(null));
                })
                .thenCompose(settlements -> request.tellOf(settlements, settler, callers.endNanos()))
                .thenApply(settlements -> new Settled(settlements, i -> request.verdictBehind(i, settlements.get(i))));
    }

    private final class Request implements Asking {
        final CompletableFuture<Void> callEnded = new CompletableFuture<>();
        /// Null if the allowance had no room.
        final @Nullable Runnable release;

        private final List<Payment> payments;
        private final List<byte[]> cuttings;
        private final Map<Integer, Ticket> tickets = new ConcurrentHashMap<>();
        private final Map<Integer, SignedVerdict> said = new ConcurrentHashMap<>();
        /// Otherwise the payee's system gets a message once it is paid.
        private final boolean isShownFirst;

        private final Roster known = gateway.roster();
        private @Nullable CompletableFuture<Boolean> confirmed;

        Request(List<Payment> payments, List<byte[]> cuttings, @Nullable Runnable release) {
            this.payments = payments;
            this.cuttings = cuttings;
            this.release = release;
            isShownFirst = Kind.of(payments.getFirst().message().version()) == Kind.PAYMENT;
        }

        @Override
        public CompletableFuture<Decision> ask(int position, Decision.Pay pay, Seal seal) {
            int payee = payments.get(position).payeeBank();
            Instruction sent = pay.instruction();
            LongFunction<Ticket> until = deadlineMs -> vouchers.issue(payee, pay.id(), sent.amount(), seal, deadlineMs);
            Ticket ticket = until.apply(sent.deadlineMs());
            tickets.put(position, ticket);
            var terms = new Offers.Terms(ticket.ref(), pay.id(), requireNonNull(sent.from()), payee, sent.amount());
            var draft = new Offers.Draft(
                    sent.deadlineMs(),
                    latestMs(position),
                    isShownFirst,
                    deadlineMs -> letterOf(position, until.apply(deadlineMs), seal));
            byte[] offer = letterOf(position, ticket, seal);
            return isUpToDateOn(payee)
                    .thenComposeAsync(
                            isKnown -> isKnown ? hear(terms, draft, offer) : Offers.nothing(Obstacle.UNDER_WAY),
                            loop::post)
                    .thenApply(heard -> decide(position, pay, heard))
                    .thenCompose(decision -> isShownFirst
                            ? completedFuture(decision)
                            : courier.before(decision, seal, null, cuttings.get(position)));
        }

        long latestMs(int position) {
            Payment payment = payments.get(position);
            long deadlineMs = payment.instruction().deadlineMs();
            return isShownFirst ? deadlineMs : Math.min(payment.ownDeadlineMs(), deadlineMs + READING.toMillis());
        }

        private byte[] letterOf(int position, Ticket ticket, Seal seal) {
            return Note.encode(new Note.Offer(
                    ticket.id(),
                    Seal.keyIdOf(seal.reference()).orElseThrow(),
                    Bytes.fromHex(seal.salt(), Seal.SALT_BYTES),
                    ticket.deadlineMs(),
                    ticket.voucher(),
                    new Bytes(cuttings.get(position)),
                    true));
        }

        /// A suspension rejects an offer for good, so it counts only by a roster that is no older than the
        /// request.
        private synchronized CompletableFuture<Boolean> isUpToDateOn(int payee) {
            if (!known.hasBank(payee) || !known.bank(payee).suspended()) return completedFuture(true);
            if (confirmed == null) confirmed = gateway.confirmRoster(LAST_WORD).handle((roster, _) -> roster != null);
            return confirmed;
        }

        private CompletableFuture<Offers.Heard> hear(Offers.Terms terms, Offers.Draft draft, byte[] offer) {
            CompletableFuture<Offers.Heard> joined = offers.join(terms, callEnded);
            if (joined != null) return joined;
            if (release == null) return Offers.nothing(Obstacle.TOO_MANY_OFFERS);
            if (!isShownFirst) {
                post.wake(terms.payee(), loop.wallMillis() + offers.leftMs(draft.deadlineMs()));
                if (!courier.hasRoomForPaid(terms.payee())) return Offers.nothing(Obstacle.TOO_MANY_MESSAGES);
            }
            return offers.make(terms, draft, offer);
        }

        private Decision decide(int position, Decision.Pay pay, Offers.Heard heard) {
            return switch (heard) {
                case Offers.Heard.Nothing(Obstacle why) ->
                    why.canReject()
                            ? new Decision.Reject(pay.id(), pay.content(), why)
                            : new Decision.Wait(pay.id(), why);
                case Offers.Heard.Said(SignedVerdict verdict, long deadlineMs) -> {
                    said.put(position, verdict);
                    SignedVerdict.Word word = verdict.word();
                    yield word.accepts()
                            ? new Decision.Accepted(
                                    pay, verdict.account(), Math.min(deadlineMs, word.payByMs()), !isShownFirst)
                            : new Decision.Refused(pay.id(), pay.content(), word.code());
                }
            };
        }

        @Override
        public void settled(int position, Settlement settlement) {
            Answer answer = settlement.answer();
            if (!isShownFirst) {
                var _ = tellOf(position, settlement);
            }
            Ticket ticket = tickets.get(position);
            if (ticket == null) return;
            int asked = payments.get(position).payeeBank();
            Consumer<byte[]> toPayee = letter -> post.tell(asked, letter);
            boolean isUsed = answer.status().isCertified() && settlement.id().equals(ticket.id());
            boolean isCredited = answer.isApplied() && payeeOf(position, settlement) == asked;
            if (isUsed && !isCredited) vouchers.show(ticket.ref(), answer, toPayee);
            else if (!isUsed && (answer.isApplied() || !settlement.similarAt().isEmpty()))
                vouchers.endAsDuplicate(ticket, toPayee);
        }

        @Override
        public void ended() {
            if (release != null) release.run();
        }

        /// The bank that was paid, which the directory may no longer give.
        private int payeeOf(int position, Settlement settlement) {
            Operation.Transfer stored = settlement.stored();
            return stored == null
                    ? payments.get(position).payeeBank()
                    : stored.to().bank();
        }

        private Courier.Telling tellOf(int position, Settlement settlement) {
            Hash content = payments.get(position).transaction().content();
            return courier.tellOf(settlement, content, payeeOf(position, settlement), null, cuttings.get(position));
        }

        /// A resend tells again, since the gateway that paid may have been lost.
        CompletableFuture<List<Settlement>> tellOf(List<Settlement> settlements, Settler settler, long endNanos) {
            if (isShownFirst) return completedFuture(settlements);
            List<Courier.Telling> all = IntStream.range(0, payments.size())
                    .mapToObj(i -> tellOf(i, settlements.get(i)))
                    .toList();
            var told = CompletableFuture.allOf(
                    all.stream().map(Courier.Telling::over).toArray(CompletableFuture<?>[]::new));
            loop.after(Math.max(endNanos - loop.nanoTime(), LEAST_TELLING_NANOS), () -> told.complete(null));
            return told.thenApplyAsync(
                    _ -> all.stream().map(Courier.Telling::answer).toList(), settler.executor());
        }

        /// In Base64. Empty unless this request heard one that fits the answer: another gateway may have heard
        /// otherwise.
        String verdictBehind(int position, Settlement settlement) {
            SignedVerdict verdict = said.get(position);
            Answer answer = settlement.answer();
            if (verdict == null || !answer.status().isCertified()) return "";
            Operation.Transfer stored = settlement.stored();
            boolean fits = verdict.word().accepts() == (answer.status() != Status.CANCELLED)
                    && (stored == null || stored.to().equals(verdict.account()));
            return fits ? Base64.getEncoder().encodeToString(verdict.encoded()) : "";
        }
    }
}
