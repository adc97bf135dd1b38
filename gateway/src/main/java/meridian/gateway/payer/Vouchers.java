package meridian.gateway.payer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.SaltDeposit;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The payer's side of [meridian.gateway.payee.Inquiries]. Only a used id ends an offer, and the gateway that made it
/// may be lost. So an offer
/// carries a *voucher*, by which any of the payer's gateways knows it again, and cancels it if it is overdue. Without
/// that, a bank could have any id cancelled that it can guess. It belongs to the exchange's loop.
public final class Vouchers {
    /// For each bank. Each is a look at the index on the gateway's own loop.
    private static final int INQUIRIES_PER_SECOND = 1000;

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final SaltKeys keys;
    private final Offers offers;
    private final Map<Integer, TokenBucket> byBank = new HashMap<>();
    private final TokenBucket inAll;
    private final Function<Ticket.Ref, CompletableFuture<Optional<Settlement>>> byText;
    private final Set<Ticket.Ref> ending = new HashSet<>();
    private boolean isLearning;

    /// @param byText ends the payment of one of the bank's offers unpaid. It gives nothing if the text is lost, and
    /// never fails
    public Vouchers(
            Gateway gateway,
            Loop loop,
            Post post,
            SaltKeys keys,
            Offers offers,
            Function<Ticket.Ref, CompletableFuture<Optional<Settlement>>> byText) {
        this.byText = byText;
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.keys = keys;
        this.offers = offers;
        inAll = bucket(4 * INQUIRIES_PER_SECOND);
    }

    Ticket issue(int payee, UUID id, long amount, Seal seal, long deadlineMs) {
        var ref = Ticket.Ref.of(gateway.bank(), id, seal.reference(), amount, true);
        Bytes voucher = requireNonNull(voucher(payee, id, ref, deadlineMs, seal.reference()));
        return new Ticket(gateway.bank(), id, ref, deadlineMs, seal.reference(), voucher);
    }

    /// Says where the id was used, if this bank has made that offer to the one that asks.
    public void answer(Line line, Ticket ticket) {
        if (keys.maskOf(ticket.seal()) != 0) {
            answerIfOwn(line, ticket);
        } else if (!isLearning) {
            // A gateway that has made no offer yet may lack the secret of the one that made this.
            isLearning = true;
            var _ = SaltDeposit.learn(keys, gateway, loop, PATIENCE)
                    .whenComplete((_, _) -> loop.post(() -> {
                        isLearning = false;
                        answerIfOwn(line, ticket);
                    }));
        }
    }

    private void answerIfOwn(Line line, Ticket ticket) {
        Bytes own = voucher(line.bank(), ticket.id(), ticket.ref(), ticket.deadlineMs(), ticket.seal());
        if (own == null || !MessageDigest.isEqual(own.array(), ticket.voucher().array())) return;
        TokenBucket share = byBank.computeIfAbsent(line.bank(), _ -> bucket(INQUIRIES_PER_SECOND));
        if (!share.tryTake(1, loop.nanoTime()) || !inAll.tryTake(1, loop.nanoTime())) return;
        boolean isAbandoned = offers.isAbandoned(ticket);
        var _ = gateway.known(ticket.id(), PATIENCE)
                .thenComposeAsync(
                        known -> known.isEmpty() && isAbandoned ? end(ticket) : completedFuture(known), loop::post)
                .thenAccept(known -> known.filter(answer -> answer.status().isCertified())
                        .ifPresent(answer -> show(ticket.ref(), answer, line::reply)));
    }

    /// A ticket has none of its payment's names. So the offer is ended by its text, as a late resend would end it. With
    /// no text only its id is cancelled, which its payer does not take for a rejection: see [Finality].
    private CompletableFuture<Optional<Answer>> end(Ticket ticket) {
        if (!ending.add(ticket.ref())) return completedFuture(Optional.empty());
        return byText.apply(ticket.ref())
                .thenCompose(found -> {
                    Settlement ended = found.orElse(null);
                    if (ended != null
                            && ended.id().equals(ticket.id())
                            && ended.answer().status().isCertified()) return completedFuture(ended.answer());
                    return cancel(ticket, found.flatMap(Settlement::overtakenBy).orElse(Obstacle.NOT_PAID_IN_TIME));
                })
                .whenComplete((_, _) -> loop.post(() -> ending.remove(ticket.ref())))
                .thenApply(Optional::of);
    }

    /// Tells a payee where to find what became of an offer's id. Any thread may call it. If it fails, the payee asks.
    void show(Ticket.Ref ref, Answer used, int payee) {
        show(ref, used, letter -> post.tell(payee, letter));
    }

    private void show(Ticket.Ref ref, Answer used, Consumer<byte[]> send) {
        var hint = new Note.Unpaid(ref, used.height(), used.index(), OperationProof.NO_PASS);
        CompletableFuture<Note> letter = gateway.agents().fourth() == null
                ? completedFuture(hint)
                : gateway.receiptAt(used.height(), used.index(), PATIENCE)
                        .thenApply(receipt -> hint.with(receipt.proof().pass()));
        var _ = letter.thenAccept(note -> loop.post(() -> send.accept(Note.encode(note))));
    }

    /// Ends an offer that a copy has overtaken, which would otherwise seem to its payee to have come too late. Any
    /// thread may call it.
    void endAsDuplicate(Ticket ticket, int payee, Obstacle why) {
        var _ = cancel(ticket, why).thenAccept(answer -> {
            if (answer.status().isCertified()) show(ticket.ref(), answer, payee);
        });
    }

    /// A conflict does not say where the id was used, and a bare cancel does.
    private CompletableFuture<Answer> cancel(Ticket ticket, Obstacle why) {
        var cancel = new Operation.Cancel(ticket.id(), ticket.unsalted().rejecting(why));
        return gateway.submit(cancel, PATIENCE)
                .thenCompose(answer -> answer.status() == Status.CONFLICT
                        ? gateway.cancel(ticket.id(), PATIENCE)
                        : completedFuture(answer));
    }

    private @Nullable Bytes voucher(int payee, UUID id, Ticket.Ref ref, long deadlineMs, Reference seal) {
        Hash terms = Sha256.of(
                "offer-terms/1",
                out -> Ticket.writeId(out.put(gateway.genesis().hash()).u16(payee), id)
                        .put(ref)
                        .u64(deadlineMs)
                        .put(seal));
        Hash mark = keys.vouchFor(seal, terms);
        if (mark == null) return null;
        return new Bytes(ByteBuffer.wrap(Arrays.copyOf(mark.encoded(), Ticket.VOUCHER_BYTES))
                .putInt(keys.maskOf(seal))
                .array());
    }

    private TokenBucket bucket(int perSecond) {
        return new TokenBucket(perSecond, Duration.ofSeconds(1), loop.nanoTime());
    }
}
