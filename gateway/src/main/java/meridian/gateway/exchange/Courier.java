package meridian.gateway.exchange;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Post;
import meridian.gateway.exchange.Spool.Side;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.protocol.crypto.Hash;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The sender's side of the messages that need no verdict. It keeps each in a [Spool] and sends it again, ever more
/// rarely, until the other bank's system has taken it. Its state belongs to the exchange's loop.
public final class Courier {
    private static final long MAX_BYTES_OF_A_BANK = 8 << 20;
    private static final long MAX_BYTES = 4 * MAX_BYTES_OF_A_BANK;
    private static final long MAX_PAID_BYTES_OF_A_BANK = 256 << 20;
    /// Each bank has room for so many, whatever banks that take nothing have used up.
    private static final int ALWAYS_FIT = 16;

    private static final long LEAST_PAUSE_NANOS = 25_000_000;
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();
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

    /// The message of a transfer on its way. It is `kept` once either gateway's disk has it, and `over` once its caller
    /// has waited enough.
    record Telling(Settlement settled, CompletableFuture<?> kept, CompletableFuture<?> over) {
        static Telling ofNothing(Settlement settled) {
            return new Telling(settled, CompletableFuture.allOf(), CompletableFuture.allOf());
        }

        /// Only the bank's system could bring back a message that is on no disk, so it must not be told to stop.
        Settlement answer() {
            return kept.isDone() ? settled : settled.stillPending("message_not_saved");
        }
    }

    private static final class Errand {
        final Spool.Item item;
        final CompletableFuture<Void> kept = new CompletableFuture<>();
        final CompletableFuture<Void> arrived = new CompletableFuture<>();
        final CompletableFuture<Void> handedOut = new CompletableFuture<>();
        /// Whether the last write to the spool has succeeded.
        CompletableFuture<Boolean> saving = CompletableFuture.completedFuture(false);

        Reach reach = Reach.NOT_REACHED;
        /// Null while it waits in the spool for its turn or cannot be read, and once it has ended.
        byte @Nullable [] letter;

        Errand(Spool.Item item) {
            this.item = item;
        }

        int weight() {
            return item.bytes() + Room.OVERHEAD_BYTES;
        }
    }

    /// The errands to one bank. The oldest are being repeated, as far as they fit in memory.
    private static final class Lane {
        final SequencedSet<Errand> waiting = new LinkedHashSet<>();
        int repeated;
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final SaltKeys keys;
    private final Map<Ticket.Ref, Errand> errands = new HashMap<>();
    private final Spool spool;
    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final SequencedSet<Ticket.Ref> taken = new LinkedHashSet<>();
    private final Room inMemory = new Room(MAX_BYTES_OF_A_BANK, MAX_BYTES);
    private final Room forRecalls = new Room(MAX_BYTES_OF_A_BANK, MAX_BYTES);
    private final Room forPaid = new Room(MAX_PAID_BYTES_OF_A_BANK, 2 * MAX_PAID_BYTES_OF_A_BANK);

    Courier(Gateway gateway, Loop loop, Post post, SaltKeys keys, Spool spool) {
        this.spool = spool;
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.keys = keys;
    }

    /// Takes up what an earlier process has left.
    void start() {
        Stream.of(Side.TO, Side.PAID)
                .flatMap(side -> spool.items(side).stream())
                .sorted(Comparator.comparingLong(Spool.Item::madeMs))
                .forEach(item -> {
                    if (errands.containsKey(item.ref())) spool.remove(item);
                    else restore(item);
                });
    }

    private void restore(Spool.Item item) {
        var errand = new Errand(item);
        errand.saving = CompletableFuture.completedFuture(true);
        errand.kept.complete(null);
        add(errand);
    }

    /// Ask before a transfer is made. Once it is paid, its message is kept in any case.
    boolean hasRoomForPaid(int bank) {
        return hasRoom(Side.PAID, bank);
    }

    /// Sends the message of a transfer, if that was paid, and gives it a moment to arrive. Any thread may call it.
    ///
    /// @param original what it returns, or null
    Telling tellOf(Settlement settled, Hash content, int bank, @Nullable UUID original, byte[] xml) {
        OptionalInt keyId = keys.keyIdBehind(settled.salt(), content);
        if (!settled.answer().isApplied() || keyId.isEmpty() || bank < 0) return Telling.ofNothing(settled);
        var paid =
                new Note.Paid(settled.id(), keyId.getAsInt(), Bytes.fromHex(settled.salt(), Seal.SALT_BYTES), original);
        var kept = new CompletableFuture<Void>();
        return new Telling(
                settled,
                kept,
                send(bank, new Note.Notice(paid, new Bytes(xml)), PATIENCE_NANOS, errand -> errand.arrived, kept));
    }

    /// Completes once the other bank's system has it, or after a moment. It fails with an
    /// [UnavailableException] if no disk has it. Any thread may call it.
    CompletableFuture<Sent> deliver(int bank, Bytes xml, Duration timeout) {
        var kept = new CompletableFuture<Void>();
        return send(
                        bank,
                        new Note.Notice(null, xml),
                        Math.min(timeout.toNanos(), PATIENCE_NANOS),
                        errand -> errand.handedOut,
                        kept)
                .thenApply(sent -> {
                    if (kept.isDone() || sent.reach() == Reach.TOO_MANY_MESSAGES) return sent;
                    throw new UnavailableException("the gateway cannot save this message; send it again");
                });
    }

    private CompletableFuture<Sent> send(
            int bank,
            Note.Notice notice,
            long waitNanos,
            Function<Errand, CompletableFuture<Void>> awaited,
            CompletableFuture<Void> kept) {
        var answer = new CompletableFuture<Sent>();
        Ticket.Ref ref = notice.ref(gateway.bank());
        byte[] letter = Note.encode(notice);
        loop.post(() -> {
            Side side = notice.paid() == null ? Side.TO : Side.PAID;
            Errand errand = taken.contains(ref) ? null : errand(side, bank, ref, letter);
            if (errand == null) {
                if (taken.contains(ref)) kept.complete(null);
                answer.complete(new Sent(ref, taken.contains(ref) ? Reach.TAKEN : Reach.TOO_MANY_MESSAGES));
                return;
            }
            var _ = errand.kept.thenAccept(kept::complete);
            Runnable report = () -> {
                var _ = errand.saving.thenRun(() -> answer.complete(new Sent(ref, errand.reach)));
            };
            loop.after(waitNanos, report);
            var _ = awaited.apply(errand).thenRun(report);
        });
        return answer;
    }

    void noted(int from, Note.Noted noted) {
        Errand errand = errands.get(noted.ref());
        if (errand == null || errand.item.bank() != from || errand.reach.isAtLeast(noted.reach())) return;
        errand.reach = noted.reach();
        errand.kept.complete(null);
        errand.arrived.complete(null);
        if (errand.reach.isAtLeast(Reach.HANDED_OUT)) errand.handedOut.complete(null);
        if (errand.reach != Reach.TAKEN) return;
        end(errand);
        taken.add(noted.ref());
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
    }

    /// A resend goes out at once. Null if there is no room.
    private @Nullable Errand errand(Side side, int bank, Ticket.Ref ref, byte[] letter) {
        Errand known = errands.get(ref);
        if (known != null) {
            save(known, letter);
            post(bank, letter, PATIENCE_NANOS);
            return known;
        }
        if (side == Side.TO && !hasRoom(side, bank)) return null;
        var errand = new Errand(new Spool.Item(side, bank, ref, loop.wallMillis(), letter.length));
        errand.letter = letter;
        save(errand, letter);
        add(errand);
        return errand;
    }

    /// Unless it is saved, or being saved.
    private void save(Errand errand, byte[] letter) {
        if (errand.saving.getNow(true)) return;
        errand.saving = spool.put(errand.item, letter)
                .thenApplyAsync(
                        isSaved -> {
                            if (isSaved && laneTo(errand.item.bank()).waiting.contains(errand)) errand.letter = null;
                            if (isSaved) errand.kept.complete(null);
                            return isSaved;
                        },
                        loop::post);
    }

    private void add(Errand errand) {
        Spool.Item item = errand.item;
        errands.put(item.ref(), errand);
        roomFor(item.side()).charge(item.bank(), errand.weight());
        laneTo(item.bank()).waiting.add(errand);
        advance(item.bank());
    }

    private void advance(int bank) {
        Lane lane = laneTo(bank);
        while (!lane.waiting.isEmpty() && (lane.repeated < ALWAYS_FIT || !inMemory.isFull(bank))) {
            Errand next = lane.waiting.removeFirst();
            lane.repeated++;
            inMemory.charge(bank, next.weight());
            repeat(next, loop.nanoTime());
        }
    }

    private void repeat(Errand errand, long sinceNanos) {
        if (!errand.equals(errands.get(errand.item.ref())) || errand.item.hasExpired(loop.wallMillis())) {
            end(errand);
            return;
        }
        long least = errand.arrived.isDone() ? PATIENCE_NANOS : LEAST_PAUSE_NANOS;
        long pauseNanos = Math.clamp((loop.nanoTime() - sinceNanos) / 3, least, LONGEST_PAUSE_NANOS);
        if (errand.letter == null) errand.letter = spool.read(errand.item);
        byte[] letter = errand.letter;
        if (letter != null) {
            save(errand, letter);
            post(errand.item.bank(), letter, Math.min(pauseNanos, PATIENCE_NANOS));
        }
        loop.after(pauseNanos, () -> repeat(errand, sinceNanos));
    }

    private void post(int bank, byte[] bytes, long standingNanos) {
        Letter letter = post.send(bank, bytes);
        if (letter != null) loop.after(standingNanos, () -> post.withdraw(bank, letter));
    }

    private void end(Errand errand) {
        if (!errands.remove(errand.item.ref(), errand)) return;
        int bank = errand.item.bank();
        errand.letter = null;
        spool.remove(errand.item);
        roomFor(errand.item.side()).charge(bank, -errand.weight());
        if (laneTo(bank).waiting.remove(errand)) return;
        laneTo(bank).repeated--;
        inMemory.charge(bank, -errand.weight());
        loop.post(() -> advance(bank));
    }

    private boolean hasRoom(Side side, int bank) {
        Lane lane = laneTo(bank);
        return lane.repeated + lane.waiting.size() < ALWAYS_FIT
                || !roomFor(side).isFull(bank);
    }

    private Room roomFor(Side side) {
        return side == Side.PAID ? forPaid : forRecalls;
    }

    private Lane laneTo(int bank) {
        return lanes.computeIfAbsent(bank, _ -> new Lane());
    }
}
