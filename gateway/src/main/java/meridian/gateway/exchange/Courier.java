package meridian.gateway.exchange;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Post;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The sender's side of the messages that need no verdict. It sends each again, ever more rarely, until the other
/// bank's
/// system has taken it. So a message outlives the loss of either gateway. Its state belongs to the exchange's loop.
public final class Courier {
    private static final long MAX_BYTES_OF_A_BANK = 8 << 20;
    private static final long MAX_BYTES = 4 * MAX_BYTES_OF_A_BANK;
    private static final long LEAST_PAUSE_NANOS = 25_000_000;
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final long LIFE_NANOS = Duration.ofDays(1).toNanos();
    /// For how long a letter stands, and a caller waits.
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private static final int TAKEN_KEPT = 16_384;

    /// How far a message has come. Its position here is its code.
    public enum Reach {
        TOO_MANY_MESSAGES,
        NOT_REACHED,
        IN_INBOX,
        HANDED_OUT,
        /// It was acknowledged, or handed out as often as it will be.
        TAKEN;

        public boolean isAtLeast(Reach other) {
            return compareTo(other) >= 0;
        }
    }

    /// Where one message stands.
    public record Sent(Ticket.Ref ref, Reach reach) {}

    private static final class Errand {
        final int bank;
        final Ticket.Ref ref;
        final long madeNanos;
        final CompletableFuture<Void> arrived = new CompletableFuture<>();
        final CompletableFuture<Void> handedOut = new CompletableFuture<>();
        Reach reach = Reach.NOT_REACHED;

        Errand(int bank, Ticket.Ref ref, long madeNanos) {
            this.bank = bank;
            this.ref = ref;
            this.madeNanos = madeNanos;
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final SaltKeys keys;
    private final Map<Ticket.Ref, Errand> errands = new HashMap<>();
    private final Map<Errand, byte[]> letters = new HashMap<>();
    /// These make room for new ones, since another gateway has them too.
    private final Map<Integer, SequencedSet<Errand>> arrivedAt = new HashMap<>();

    private final SequencedSet<Ticket.Ref> taken = new LinkedHashSet<>();
    private final Room room = new Room(MAX_BYTES_OF_A_BANK, MAX_BYTES);

    Courier(Gateway gateway, Loop loop, Post post, SaltKeys keys) {
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.keys = keys;
    }

    /// Sends the message of a transfer, if that was paid, and gives it a moment to arrive. Any thread may call it.
    ///
    /// @param original what it returns, or null
    CompletableFuture<?> tellOf(Settlement settled, Hash content, int bank, @Nullable UUID original, byte[] xml) {
        OptionalInt keyId = keys.keyIdBehind(settled.salt(), content);
        if (!settled.answer().isApplied() || keyId.isEmpty() || bank < 0) return CompletableFuture.allOf();
        var paid =
                new Note.Paid(settled.id(), keyId.getAsInt(), Bytes.fromHex(settled.salt(), Seal.SALT_BYTES), original);
        return send(bank, new Note.Notice(paid, new Bytes(xml)), PATIENCE_NANOS, errand -> errand.arrived);
    }

    /// Completes once the other bank's system has it, or after a moment. Any thread may call it.
    CompletableFuture<Sent> deliver(int bank, Bytes xml, Duration timeout) {
        return send(
                bank,
                new Note.Notice(null, xml),
                Math.min(timeout.toNanos(), PATIENCE_NANOS),
                errand -> errand.handedOut);
    }

    private CompletableFuture<Sent> send(
            int bank, Note.Notice notice, long waitNanos, Function<Errand, CompletableFuture<Void>> awaited) {
        var answer = new CompletableFuture<Sent>();
        Ticket.Ref ref = notice.ref(gateway.bank());
        byte[] letter = Note.encode(notice);
        loop.post(() -> {
            Errand errand = taken.contains(ref) ? null : errand(bank, ref, letter);
            if (errand == null) {
                answer.complete(new Sent(ref, taken.contains(ref) ? Reach.TAKEN : Reach.TOO_MANY_MESSAGES));
                return;
            }
            Runnable report = () -> answer.complete(new Sent(ref, errand.reach));
            loop.after(waitNanos, report);
            var _ = awaited.apply(errand).thenRun(report);
        });
        return answer;
    }

    void noted(int from, Note.Noted noted) {
        Errand errand = errands.get(noted.ref());
        if (errand == null || errand.bank != from || errand.reach.isAtLeast(noted.reach())) return;
        errand.reach = noted.reach();
        arrivedAt(from).add(errand);
        errand.arrived.complete(null);
        if (errand.reach.isAtLeast(Reach.HANDED_OUT)) errand.handedOut.complete(null);
        if (errand.reach != Reach.TAKEN) return;
        end(errand);
        taken.add(errand.ref);
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
    }

    /// A resend goes out at once. Null if there is no room.
    private @Nullable Errand errand(int bank, Ticket.Ref ref, byte[] letter) {
        Errand known = errands.get(ref);
        if (known != null) {
            post(known, letter, PATIENCE_NANOS);
            return known;
        }
        while (room.isFull(bank) && !arrivedAt(bank).isEmpty())
            end(arrivedAt(bank).getFirst());
        if (room.isFull(bank)) return null;
        var errand = new Errand(bank, ref, loop.nanoTime());
        room.charge(bank, letter.length + Room.OVERHEAD_BYTES);
        errands.put(ref, errand);
        letters.put(errand, letter);
        repeat(errand);
        return errand;
    }

    private void repeat(Errand errand) {
        long ageNanos = loop.nanoTime() - errand.madeNanos;
        if (ageNanos > LIFE_NANOS) end(errand);
        byte[] letter = letters.get(errand);
        if (letter == null) return;
        long least = errand.arrived.isDone() ? PATIENCE_NANOS : LEAST_PAUSE_NANOS;
        long pauseNanos = Math.clamp(ageNanos / 3, least, LONGEST_PAUSE_NANOS);
        post(errand, letter, Math.min(pauseNanos, PATIENCE_NANOS));
        loop.after(pauseNanos, () -> repeat(errand));
    }

    private void post(Errand errand, byte[] bytes, long standingNanos) {
        Letter letter = post.send(errand.bank, bytes);
        if (letter != null) loop.after(standingNanos, () -> post.withdraw(errand.bank, letter));
    }

    private void end(Errand errand) {
        byte[] letter = letters.remove(errand);
        if (letter == null) return;
        errands.remove(errand.ref);
        arrivedAt(errand.bank).remove(errand);
        room.charge(errand.bank, -letter.length - Room.OVERHEAD_BYTES);
    }

    private SequencedSet<Errand> arrivedAt(int bank) {
        return arrivedAt.computeIfAbsent(bank, _ -> new LinkedHashSet<>());
    }
}
