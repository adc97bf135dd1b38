package meridian.gateway.exchange;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.exchange.Spool.Side;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The sender's side of the messages that need no verdict. It keeps each in a [Spool] and sends it again, ever more
/// rarely, for all of [its life][Reach]. Its state belongs to the exchange's loop.
public final class Courier {
    private static final long MAX_BYTES = 32 << 20;
    private static final long MAX_PAID_BYTES = 1 << 30;

    private static final long LEAST_PAUSE_NANOS = 25_000_000;
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

    /// For how long a letter stands, and the sender of a recall waits.
    private static final long PATIENCE_NANOS = 1_000_000_000;

    /// For how long the sender of a transfer waits for a second disk. The receiver may have to be woken first.
    private static final Duration KEEPING = Duration.ofSeconds(10);

    /// After this, the sender's other gateways are asked for that disk too.
    private static final long RECEIVERS_HEAD_START_NANOS = 500_000_000;

    private static final int TAKEN_KEPT = 16_384;

    /// The life of a message, which is named by its sender, its receiver and its content. It only goes forward
    /// here, and stays on the disk of each gateway that has it until it is [#TAKEN]. Only two other things end it,
    /// and both are logged: seven days of ledger time, and a restart ceremony that voids its transfer. A state's
    /// position is its code.
    public enum Reach {
        /// It was refused, and is kept nowhere.
        TOO_MANY_MESSAGES,
        /// The sender has it.
        NOT_REACHED,
        /// It is on a disk of the receiver, which hands it out until it is acknowledged.
        IN_INBOX,
        /// Only release 4.0.0 says this, of a page that may have reached nobody. It is ignored.
        HANDED_OUT,
        /// The receiver's system has acknowledged it.
        TAKEN
    }

    /// Where one message stands.
    public record Sent(Ticket.Ref ref, Reach reach) {}

    /// The message of a transfer on its way. It is `kept` once the loss of any one disk cannot lose it, and `over` once
    /// it is kept or its caller has waited enough.
    record Telling(Settlement settled, CompletableFuture<?> kept, CompletableFuture<?> over) {
        static Telling ofNothing(Settlement settled) {
            return new Telling(settled, CompletableFuture.allOf(), CompletableFuture.allOf());
        }

        /// Only the bank's system could bring back a message that is lost, so it must not be told to stop.
        Settlement answer() {
            return kept.isDone() ? settled : settled.stillPending("message_not_saved");
        }
    }

    private record Name(int receiver, Ticket.Ref ref) {}

    private static final class Errand {
        final Spool.Item item;
        /// Those who wait for it to be safe. Each is run once.
        final Set<Runnable> callers = new LinkedHashSet<>();
        /// Whether the last write to the spool has succeeded.
        CompletableFuture<Boolean> saving;

        Reach reach = Reach.NOT_REACHED;
        boolean isAtAnotherBank;
        /// On the disk of another gateway of this bank.
        boolean isCopied;
        /// Meanwhile the receiver's disk does not count, since it may be this one.
        boolean awaitsCopy;

        boolean seeksDisk;
        /// Whether a restart ceremony may have voided its transfer.
        boolean isDoubted;
        boolean isSentInThisLife;
        /// Null while it waits in the spool for its turn or cannot be read, and once it has ended.
        byte @Nullable [] letter;

        Errand(Spool.Item item, boolean isSaved) {
            this.item = item;
            saving = completedFuture(isSaved);
        }

        Name name() {
            return new Name(item.bank(), item.ref());
        }

        /// Whether its sender can be given a final answer.
        boolean isSafe() {
            int disks = (saving.getNow(false) ? 1 : 0) + (isAtAnotherBank && !awaitsCopy ? 1 : 0) + (isCopied ? 1 : 0);
            return reach == Reach.TAKEN || (item.side() == Side.PAID && disks >= 2);
        }

        void review() {
            if (isSafe()) List.copyOf(callers).forEach(this::release);
        }

        void release(Runnable caller) {
            if (callers.remove(caller)) caller.run();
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
    private final Spool spool;
    private final Custody custody;
    private final Map<Name, Errand> errands = new HashMap<>();
    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final SequencedSet<Name> taken = new LinkedHashSet<>();
    private final Room inMemory;
    private final Room forRecalls;
    private final Room forPaid;

    Courier(Gateway gateway, Loop loop, Post post, SaltKeys keys, Spool spool, Budget.Share heap) {
        this.spool = spool;
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.keys = keys;
        custody = new Custody(gateway, loop, spool);
        inMemory = new Room(gateway, MAX_BYTES, heap);
        forRecalls = new Room(gateway, MAX_BYTES);
        forPaid = new Room(gateway, MAX_PAID_BYTES);
    }

    /// Takes up what an earlier life has left.
    void start() {
        Stream.of(Side.TO, Side.PAID)
                .flatMap(side -> spool.items(side).stream())
                .sorted(Comparator.comparingLong(Spool.Item::madeMs))
                .forEach(item -> {
                    var errand = new Errand(item, true);
                    errand.isDoubted =
                            item.side() == Side.PAID && gateway.lineage().restarts() > 0;
                    Errand older = errands.get(errand.name());
                    if (older != null) end(older);
                    add(errand);
                });
    }

    boolean hasErrands() {
        return !errands.isEmpty();
    }

    /// Ask before a transfer is made. Once it is paid, its message is kept in any case.
    boolean hasRoomForPaid(int bank) {
        return forPaid.admits(bank, Room.OVERHEAD_BYTES);
    }

    /// Sends the message of a transfer, if that was paid. Any thread may call it.
    ///
    /// @param original what it returns, or null
    Telling tellOf(Settlement settled, Hash content, int bank, @Nullable UUID original, byte[] xml) {
        OptionalInt keyId = keys.keyIdBehind(settled.salt(), content);
        if (!settled.answer().isApplied() || keyId.isEmpty() || bank < 0) return Telling.ofNothing(settled);
        var paid =
                new Note.Paid(settled.id(), keyId.getAsInt(), Bytes.fromHex(settled.salt(), Seal.SALT_BYTES), original);
        var notice = new Note.Notice(paid, new Bytes(xml));
        var name = new Name(bank, notice.ref(gateway.bank()));
        var kept = new CompletableFuture<Void>();
        var over = new CompletableFuture<Void>();
        loop.post(() -> {
            Errand errand = taken.contains(name) ? null : send(name, notice);
            Runnable answer = () -> {
                if (errand == null || errand.isSafe()) kept.complete(null);
                over.complete(null);
            };
            if (errand == null) answer.run();
            else awaitSecondDisk(errand, notice, answer);
        });
        return new Telling(settled, kept, over);
    }

    /// Completes once the other bank's system has acknowledged it, or after a moment. It fails with an
    /// [UnavailableException] if no disk has it. Any thread may call it.
    CompletableFuture<Sent> deliver(int bank, Bytes xml, Duration timeout) {
        var notice = new Note.Notice(null, xml);
        var name = new Name(bank, notice.ref(gateway.bank()));
        var reach = new CompletableFuture<Reach>();
        loop.post(() -> {
            if (taken.contains(name)) {
                reach.complete(Reach.TAKEN);
            } else if (errands.containsKey(name) || forRecalls.admits(bank, xml.size() + Room.OVERHEAD_BYTES)) {
                Errand errand = send(name, notice);
                await(errand, Math.min(timeout.toNanos(), PATIENCE_NANOS), () -> report(errand, reach));
            } else {
                reach.complete(Reach.TOO_MANY_MESSAGES);
            }
        });
        return reach.thenApply(reached -> new Sent(name.ref, reached));
    }

    void noted(Line from, Note.Noted noted) {
        Errand errand = errands.get(new Name(from.bank(), noted.ref()));
        if (errand == null || (noted.reach() != Reach.IN_INBOX && noted.reach() != Reach.TAKEN)) return;
        errand.reach = noted.reach();
        if (from.bank() != gateway.bank()) errand.isAtAnotherBank = true;
        else errand.isCopied |= !post.isToItself(from);
        errand.review();
        if (errand.reach != Reach.TAKEN) return;
        end(errand);
        taken.add(errand.name());
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
    }

    /// Takes on a message of another gateway of this bank, and delivers it too.
    void copy(Line from, Note.Copy copy) {
        if (from.bank() != gateway.bank()
                || post.isToItself(from)
                || copy.notice().paid() == null) return;
        var name = new Name(copy.receiver(), copy.notice().ref(gateway.bank()));
        var saving = taken.contains(name) ? completedFuture(true) : send(name, copy.notice()).saving;
        var _ = saving.thenAccept(isSaved -> {
            if (isSaved) from.reply(Note.encode(new Note.Copied(name.receiver, name.ref)));
        });
    }

    void copied(int from, Note.Copied copied) {
        Errand errand = errands.get(new Name(copied.receiver(), copied.ref()));
        if (errand == null || from != gateway.bank()) return;
        errand.isCopied = true;
        errand.review();
    }

    /// A resend goes out at once, and mends the copy on disk.
    private Errand send(Name name, Note.Notice notice) {
        byte[] letter = Note.encode(notice);
        Errand known = errands.get(name);
        Side side = notice.paid() == null ? Side.TO : Side.PAID;
        Errand errand =
                known != null ? known : new Errand(custody.itemOf(side, name.receiver, name.ref, letter.length), false);
        if (errand.saving.getNow(false)) {
            byte[] stored = spool.read(errand.item);
            errand.saving = completedFuture(stored != null && custody.check(errand.item, stored) != null);
        }
        errand.isDoubted = false;
        errand.isSentInThisLife = true;
        if (!errand.saving.getNow(false)) errand.letter = letter;
        save(errand, letter);
        if (known == null) add(errand);
        if (known != null || laneTo(name.receiver).waiting.contains(errand))
            post(name.receiver, letter, PATIENCE_NANOS);
        return errand;
    }

    private void await(Errand errand, long nanos, Runnable caller) {
        errand.callers.add(caller);
        errand.review();
        loop.after(nanos, () -> errand.release(caller));
    }

    private static void report(Errand errand, CompletableFuture<Reach> reach) {
        var _ = errand.saving.thenAccept(isSaved -> {
            if (isSaved || errand.reach != Reach.NOT_REACHED) reach.complete(errand.reach);
            else
                reach.completeExceptionally(
                        new UnavailableException("the gateway cannot save this message; send it again"));
        });
    }

    private void awaitSecondDisk(Errand errand, Note.Notice notice, Runnable caller) {
        if (spool.isSharedWith(errand.item.bank()) && !errand.isCopied && !errand.isAtAnotherBank) {
            errand.awaitsCopy = true;
            askForCopy(errand, notice);
            loop.after(RECEIVERS_HEAD_START_NANOS, () -> {
                errand.awaitsCopy = false;
                errand.review();
            });
        }
        await(errand, KEEPING.toNanos(), caller);
        post.wake(errand.item.bank(), loop.wallMillis() + KEEPING.toMillis());
        if (!errand.seeksDisk) seekDisk(errand, notice, RECEIVERS_HEAD_START_NANOS);
    }

    private void seekDisk(Errand errand, Note.Notice notice, long pauseNanos) {
        errand.seeksDisk = true;
        loop.after(pauseNanos, () -> {
            errand.seeksDisk = false;
            if (errand.callers.isEmpty()) return;
            post(errand.item.bank(), Note.encode(notice), PATIENCE_NANOS);
            askForCopy(errand, notice);
            seekDisk(errand, notice, Math.min(2 * pauseNanos, 2 * PATIENCE_NANOS));
        });
    }

    private void askForCopy(Errand errand, Note.Notice notice) {
        post(gateway.bank(), Note.encode(new Note.Copy(errand.item.bank(), notice)), PATIENCE_NANOS);
    }

    /// Unless it is saved, or being saved.
    private void save(Errand errand, byte[] letter) {
        if (errand.saving.getNow(true)) return;
        errand.saving = spool.put(errand.item, letter).thenApplyAsync(isSaved -> isSaved, loop::post);
        var _ = errand.saving.thenAccept(isSaved -> {
            if (isSaved && laneTo(errand.item.bank()).waiting.contains(errand)) errand.letter = null;
            errand.review();
        });
    }

    private void add(Errand errand) {
        Spool.Item item = errand.item;
        errands.put(errand.name(), errand);
        roomFor(item.side()).charge(item.bank(), item.weight());
        laneTo(item.bank()).waiting.add(errand);
        advance(item.bank());
    }

    private void advance(int bank) {
        Lane lane = laneTo(bank);
        while (!lane.waiting.isEmpty()
                && (lane.repeated == 0
                        || inMemory.admits(bank, lane.waiting.getFirst().item.weight()))) {
            Errand next = lane.waiting.removeFirst();
            lane.repeated++;
            inMemory.charge(bank, next.item.weight());
            repeat(next, loop.nanoTime());
        }
    }

    private void repeat(Errand errand, long sinceNanos) {
        if (!errand.equals(errands.get(errand.name()))) return;
        byte[] letter = errand.letter != null ? errand.letter : spool.read(errand.item);
        if (custody.runsOut(errand.item) || (letter != null && !isSound(errand, letter))) {
            end(errand);
            return;
        }
        long least = errand.reach == Reach.IN_INBOX ? PATIENCE_NANOS : LEAST_PAUSE_NANOS;
        long pauseNanos = Math.clamp((loop.nanoTime() - sinceNanos) / 3, least, LONGEST_PAUSE_NANOS);
        errand.letter = letter;
        if (letter != null) {
            save(errand, letter);
            post(errand.item.bank(), letter, Math.min(pauseNanos, PATIENCE_NANOS));
        }
        loop.after(pauseNanos, () -> repeat(errand, sinceNanos));
    }

    /// Checks what comes from the disk. The receiver shows no message of a voided transfer, so one that is only in
    /// doubt goes out meanwhile.
    private boolean isSound(Errand errand, byte[] letter) {
        if (errand.letter != null && !errand.isDoubted) return true;
        Note.Notice notice = custody.check(errand.item, letter);
        Note.Paid paid = notice == null ? null : notice.paid();
        if (errand.isDoubted && paid != null) lookUp(errand, paid.id());
        return notice != null;
    }

    private void lookUp(Errand errand, UUID id) {
        errand.isDoubted = false;
        var _ = gateway.lookup(id, 0, KEEPING)
                .whenComplete((found, _) -> loop.post(() -> {
                    if (errand.isSentInThisLife) return;
                    Answer used = found == null ? null : found.answer();
                    errand.isDoubted =
                            found == null || (used != null && used.status().isOpen());
                    if (errand.isDoubted
                            || (used != null
                                    && (used.isApplied() || !used.status().isCertified()))) return;
                    custody.reportVoided(errand.item);
                    end(errand);
                }));
    }

    private void post(int bank, byte[] bytes, long standingNanos) {
        Letter letter = post.send(bank, bytes);
        if (letter != null) loop.after(standingNanos, () -> post.withdraw(bank, letter));
    }

    private void end(Errand errand) {
        if (!errands.remove(errand.name(), errand)) return;
        int bank = errand.item.bank();
        errand.letter = null;
        spool.remove(errand.item);
        roomFor(errand.item.side()).charge(bank, -errand.item.weight());
        if (laneTo(bank).waiting.remove(errand)) return;
        laneTo(bank).repeated--;
        inMemory.charge(bank, -errand.item.weight());
        loop.post(() -> advance(bank));
    }

    private Room roomFor(Side side) {
        return side == Side.PAID ? forPaid : forRecalls;
    }

    private Lane laneTo(int bank) {
        return lanes.computeIfAbsent(bank, _ -> new Lane());
    }
}
