package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.courier.Errand.Name;
import meridian.gateway.courier.Errand.Payment;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Room;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The sender's side of the messages that need no verdict. It keeps each in a [Spool] and sends it again, ever more
/// rarely, for all of [its life][Reach]. That of a transfer is stored before the transfer is signed, and goes out once
/// the ledger shows it paid, whatever has become of its request. Its state belongs to the exchange's loop.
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

    /// A transfer whose id stays unused for this long, by the ledger's clock and by this gateway's, was lost with its
    /// gateway, or voided.
    private static final long LOST_MS = 10_000;

    /// The same for one whose request may still be waiting to sign it.
    private static final long UNSIGNED_MS = Duration.ofMinutes(1).toMillis();

    /// Pending: it is paid, and its message is not safe yet.
    public static final String NOT_SAVED = "message_not_saved";

    /// Where one message stands.
    public record Sent(Ticket.Ref ref, Reach reach) {}

    /// The message of a transfer on its way. It is `kept` once the loss of any one disk cannot lose it, and `over` once
    /// it is kept or its caller has waited enough.
    public record Telling(Settlement settled, CompletableFuture<?> kept, CompletableFuture<?> over) {
        public static Telling ofNothing(Settlement settled) {
            return new Telling(settled, CompletableFuture.allOf(), CompletableFuture.allOf());
        }

        /// Only the bank's system could bring back a message that is lost, so it must not be told to stop.
        public Settlement answer() {
            return kept.isDone() ? settled : settled.stillPending(NOT_SAVED);
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Post post;
    private final SaltKeys keys;
    private final Spool spool;
    private final Custody custody;
    private final KeptMarks marks;
    private final TransferCheck transfers;
    private final Map<Name, Errand> errands = new HashMap<>();
    private final Lanes lanes;
    private final SequencedSet<Name> taken = new LinkedHashSet<>();
    private final Room forRecalls;
    private final Room forPaid;

    public Courier(Gateway gateway, Loop loop, Post post, SaltKeys keys, Spool spool, Budget.Share heap) {
        this.spool = spool;
        this.gateway = gateway;
        this.loop = loop;
        this.post = post;
        this.keys = keys;
        custody = new Custody(gateway, loop, spool);
        marks = new KeptMarks(gateway);
        transfers = new TransferCheck(gateway, loop);
        lanes = new Lanes(new Room(gateway, MAX_BYTES, heap), next -> repeat(next, next.round, loop.nanoTime()));
        forRecalls = new Room(gateway, MAX_BYTES);
        forPaid = new Room(gateway, MAX_PAID_BYTES);
    }

    /// Takes up what an earlier life has left, or has been restored since.
    public void start() {
        spool.list(items -> loop.post(
                () -> items.stream().filter(item -> item.side() != Side.FROM).forEach(this::takeUp)));
    }

    /// The newest file of a message says how long it lives.
    private void takeUp(Spool.Item item) {
        var errand = new Errand(item, true);
        Errand known = errands.get(errand.name());
        if (known == null && taken.contains(errand.name())) {
            spool.remove(item);
            return;
        }
        if (known != null && known.item.madeMs() >= item.madeMs()) {
            if (known.item.madeMs() > item.madeMs()) known.twins.add(item);
            return;
        }
        if (known != null && forget(known)) {
            errand.twins.addAll(known.twins);
            errand.twins.add(known.item);
        }
        add(errand);
    }

    public boolean hasErrands() {
        return !errands.isEmpty();
    }

    /// Ask before a transfer is made. Once it is paid, its message is kept in any case.
    public boolean hasRoomForPaid(int bank) {
        return forPaid.admits(bank, Room.OVERHEAD_BYTES);
    }

    /// Stores the message of a transfer that is about to be signed. A failing disk holds the transfer up for only a
    /// moment, since [#tellOf] keeps it pending. Any thread may call it.
    ///
    /// @param original what it returns, or null
    public CompletableFuture<Decision> before(Decision decision, Seal seal, @Nullable UUID original, byte[] xml) {
        if (!(decision instanceof Decision.Accepted transfer)) return completedFuture(decision);
        var notice = noticeOf(transfer.id(), Seal.keyIdOf(seal.reference()).orElseThrow(), seal.salt(), original, xml);
        var name = new Name(transfer.to().bank(), notice.ref(gateway.bank()));
        var stored = new CompletableFuture<Decision>();
        loop.post(() -> {
            var saving = taken.contains(name) ? completedFuture(true) : keep(name, notice, Note.encode(notice)).saving;
            var _ = saving.thenRun(() -> stored.complete(decision));
            if (!stored.isDone()) loop.after(PATIENCE_NANOS, () -> stored.complete(decision));
        });
        return stored;
    }

    /// Sends the message of a transfer, if that was paid. Any thread may call it.
    ///
    /// @param original what it returns, or null
    public Telling tellOf(Settlement settled, Hash content, int bank, @Nullable UUID original, byte[] xml) {
        OptionalInt keyId = keys.keyIdBehind(settled.salt(), content);
        if (!settled.answer().isApplied() || keyId.isEmpty() || bank < 0) return Telling.ofNothing(settled);
        var notice = noticeOf(settled.id(), keyId.getAsInt(), settled.salt(), original, xml);
        var name = new Name(bank, notice.ref(gateway.bank()));
        var kept = new CompletableFuture<Void>();
        var over = new CompletableFuture<Void>();
        loop.post(() -> {
            Consumer<Boolean> answer = isKept -> {
                if (isKept) kept.complete(null);
                over.complete(null);
            };
            if (taken.contains(name)) {
                var _ = marks.set(settled.id()).thenAccept(answer);
                return;
            }
            Errand errand = send(name, notice);
            await(errand, KEEPING.toNanos(), () -> answer.accept(errand.isFinal()));
            seekDisk(errand, notice);
            if (settled.answer().replayed()) {
                var _ = marks.isSet(settled.id(), KEEPING).thenAccept(wasKept -> {
                    if (wasKept) kept.complete(null);
                });
            }
        });
        return new Telling(settled, kept, over);
    }

    private static Note.Notice noticeOf(UUID id, int keyId, String salt, @Nullable UUID original, byte[] xml) {
        return new Note.Notice(
                new Note.Paid(id, keyId, Bytes.fromHex(salt, Seal.SALT_BYTES), original), new Bytes(xml));
    }

    /// Completes once the other bank's system has acknowledged it, or after a moment. It fails with an
    /// [UnavailableException] if no disk has it. Any thread may call it.
    public CompletableFuture<Sent> deliver(int bank, Bytes xml, Duration timeout) {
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
        return reach.thenApply(reached -> new Sent(name.ref(), reached));
    }

    public void noted(Line from, Note.Noted noted) {
        Errand errand = errands.get(new Name(from.bank(), noted.ref()));
        if (errand == null || (noted.reach() != Reach.IN_INBOX && noted.reach() != Reach.TAKEN)) return;
        if (errand.reach != Reach.TAKEN) errand.reach = noted.reach();
        boolean sharesProcess = from.bank() == gateway.bank() ? post.isToItself(from) : spool.isSharedWith(from.bank());
        keptAt(errand, sharesProcess || spool.mayBeOn(noted.disk()));
    }

    private void keptAt(Errand errand, boolean sharesDisk) {
        errand.isElsewhere |= !sharesDisk;
        if (sharesDisk) shelve(errand);
        review(errand);
    }

    /// Takes on a message of another gateway of this bank, and delivers it too.
    public void copy(Line from, Note.Copy copy) {
        if (from.bank() != gateway.bank()
                || post.isToItself(from)
                || copy.notice().paid() == null) return;
        var name = new Name(copy.receiver(), copy.notice().ref(gateway.bank()));
        var saving = taken.contains(name) ? completedFuture(true) : send(name, copy.notice()).saving;
        var _ = saving.thenAccept(isSaved -> {
            if (isSaved) from.reply(Note.encode(new Note.Copied(name.receiver(), name.ref(), spool.disk())));
        });
    }

    public void copied(int from, Note.Copied copied) {
        Errand errand = errands.get(new Name(copied.receiver(), copied.ref()));
        if (errand == null || from != gateway.bank()) return;
        keptAt(errand, spool.mayBeOn(copied.disk()));
    }

    /// A taken message stays until its mark is set, so that no crash comes between the two.
    private void review(Errand errand) {
        UUID transfer = errand.transfer;
        if (errand.isSafe() && transfer != null && !errand.marking.getNow(true))
            errand.marking = reviewAfter(marks.set(transfer), errand);
        if (!errand.isFinal()) return;
        errand.releaseAll();
        if (errand.reach != Reach.TAKEN) return;
        end(errand);
        taken.add(errand.name());
        if (taken.size() > TAKEN_KEPT) taken.removeFirst();
    }

    private CompletableFuture<Boolean> reviewAfter(CompletableFuture<Boolean> step, Errand errand) {
        CompletableFuture<Boolean> onLoop = step.thenApplyAsync(isDone -> isDone, loop::post);
        var _ = onLoop.thenAccept(isDone -> {
            if (isDone) review(errand);
        });
        return onLoop;
    }

    private void shelve(Errand errand) {
        if (errand.item.side() != Side.PAID || errand.isSafe() || errand.shelving.getNow(true)) return;
        byte[] letter = errand.letter != null ? errand.letter : spool.read(errand.item);
        if (letter != null && custody.check(errand.item, letter) != null)
            errand.shelving = reviewAfter(spool.shelve(errand.item), errand);
    }

    /// A resend goes out at once.
    private Errand send(Name name, Note.Notice notice) {
        byte[] letter = Note.encode(notice);
        boolean isNew = !errands.containsKey(name);
        Errand errand = keep(name, notice, letter);
        boolean isWaiting = lanes.isWaiting(errand);
        boolean begins = errand.payment == Payment.INTENDED && !isWaiting;
        errand.payment = Payment.MADE;
        if (begins) repeat(errand, ++errand.round, loop.nanoTime());
        else if (!isNew || isWaiting) post(name.receiver(), letter, PATIENCE_NANOS);
        return errand;
    }

    /// It mends the copy on disk, if there is one.
    private Errand keep(Name name, Note.Notice notice, byte[] letter) {
        Errand known = errands.get(name);
        Side side = notice.paid() == null ? Side.TO : Side.PAID;
        Errand errand = known != null
                ? known
                : new Errand(custody.itemOf(side, name.receiver(), name.ref(), letter.length), false);
        if (errand.saving.getNow(false)) {
            byte[] stored = spool.read(errand.item);
            errand.saving = completedFuture(stored != null && custody.check(errand.item, stored) != null);
        }
        errand.transfer = notice.transfer();
        errand.unusedSinceMs = 0;
        if (!errand.saving.getNow(false)) errand.letter = letter;
        save(errand, letter);
        if (known == null) add(errand);

        return errand;
    }

    private void await(Errand errand, long nanos, Runnable caller) {
        errand.await(caller);
        review(errand);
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

    private void seekDisk(Errand errand, Note.Notice notice) {
        if (spool.isSharedWith(errand.item.bank()) && !errand.isElsewhere) askForCopy(errand, notice);
        post.wake(errand.item.bank(), loop.wallMillis() + KEEPING.toMillis());
        if (!errand.seeksDisk) seekDisk(errand, notice, RECEIVERS_HEAD_START_NANOS);
    }

    private void seekDisk(Errand errand, Note.Notice notice, long pauseNanos) {
        errand.seeksDisk = true;
        loop.after(pauseNanos, () -> {
            errand.seeksDisk = false;
            if (errand.isElsewhere || errand.reach == Reach.TAKEN) return;
            post(errand.item.bank(), Note.encode(notice), PATIENCE_NANOS);
            askForCopy(errand, notice);
            if (errand.isAwaited()) seekDisk(errand, notice, Math.min(2 * pauseNanos, 2 * PATIENCE_NANOS));
        });
    }

    private void askForCopy(Errand errand, Note.Notice notice) {
        post(gateway.bank(), Note.encode(new Note.Copy(errand.item.bank(), notice)), PATIENCE_NANOS);
    }

    /// Unless it is saved, or being saved.
    private void save(Errand errand, byte[] letter) {
        if (errand.saving.getNow(true)) return;
        errand.saving = reviewAfter(spool.put(errand.item, letter), errand);
        var _ = errand.saving.thenAccept(isSaved -> {
            if (isSaved && lanes.isWaiting(errand)) errand.letter = null;
        });
    }

    private void add(Errand errand) {
        Spool.Item item = errand.item;
        errands.put(errand.name(), errand);
        roomFor(item.side()).charge(item.bank(), item.weight());
        lanes.add(errand);
    }

    private void repeat(Errand errand, int round, long sinceNanos) {
        if (round != errand.round || !errand.equals(errands.get(errand.name()))) return;
        if (errand.reach != Reach.TAKEN && custody.runsOut(errand.item)) {
            end(errand);
            return;
        }
        long ageNanos = loop.nanoTime() - sinceNanos;
        boolean isUrgent = errand.reach == Reach.NOT_REACHED && errand.payment != Payment.INTENDED;
        long pauseNanos = Math.clamp(ageNanos / 3, isUrgent ? LEAST_PAUSE_NANOS : PATIENCE_NANOS, LONGEST_PAUSE_NANOS);
        loop.after(pauseNanos, () -> repeat(errand, round, sinceNanos));
        byte[] letter = errand.letter != null ? errand.letter : load(errand);
        if (letter == null) return;
        save(errand, letter);
        // Only a letter that stands for a while makes the post look for a gateway that has restarted.
        long standingNanos = Math.min(Math.max(pauseNanos, 2 * ageNanos), PATIENCE_NANOS);
        if (errand.payment != Payment.INTENDED && errand.reach != Reach.TAKEN)
            post(errand.item.bank(), letter, standingNanos);
        review(errand);
        if (ageNanos >= RECEIVERS_HEAD_START_NANOS && errand.transfer != null) standInForRequest(errand, letter);
    }

    /// Null if it cannot be read. One that is damaged is forgotten until another copy of it is taken up.
    private byte @Nullable [] load(Errand errand) {
        byte[] stored = spool.read(errand.item);
        if (stored == null) return null;
        Note.Notice notice = custody.check(errand.item, stored);
        if (notice == null) {
            var _ = forget(errand);
            spool.discard(errand.item);
            loop.post(() -> errand.twins.forEach(this::takeUp));
            return null;
        }
        errand.transfer = notice.transfer();
        errand.letter = stored;
        return stored;
    }

    /// The request may have given up, or be lost.
    private void standInForRequest(Errand errand, byte[] letter) {
        boolean needsNothing =
                errand.payment == Payment.MADE ? errand.isSafe() || errand.isAwaited() : errand.isLookingUp;
        if (needsNothing) return;
        Note.Notice notice = requireNonNull(custody.check(errand.item, letter));
        if (errand.payment == Payment.MADE) {
            seekDisk(errand, notice);
            return;
        }
        errand.isLookingUp = true;
        var _ = transfers
                .of(notice, errand.item.bank())
                .thenAccept(finding -> loop.post(() -> {
                    errand.isLookingUp = false;
                    if (errand.payment != Payment.MADE && errand.equals(errands.get(errand.name())))
                        found(errand, notice, finding);
                }));
    }

    private void found(Errand errand, Note.Notice notice, TransferCheck.Finding finding) {
        long nowMs = gateway.agents().timeMillis();
        switch (finding) {
            case PAID -> seekDisk(send(errand.name(), notice), notice);
            case NEVER -> dropUnpaid(errand);
            case UNUSED -> {
                if (errand.unusedSinceMs == 0) {
                    errand.unusedSinceMs = nowMs;
                    errand.unusedSinceNanos = loop.nanoTime();
                }
                long ownMs = Duration.ofNanos(loop.nanoTime() - errand.unusedSinceNanos)
                        .toMillis();
                long unusedMs = Math.min(nowMs - errand.unusedSinceMs, ownMs);
                if (unusedMs > (errand.payment == Payment.DOUBTED ? LOST_MS : UNSIGNED_MS)) dropUnpaid(errand);
            }
            case UNKNOWN -> errand.unusedSinceMs = 0;
        }
    }

    private void dropUnpaid(Errand errand) {
        if (errand.payment == Payment.DOUBTED && gateway.lineage().restarts() > 0) custody.reportVoided(errand.item);
        end(errand);
    }

    private void post(int bank, byte[] bytes, long standingNanos) {
        Letter letter = post.send(bank, bytes);
        if (letter != null) loop.after(standingNanos, () -> post.withdraw(bank, letter));
    }

    private void end(Errand errand) {
        if (!forget(errand)) return;
        spool.remove(errand.item);
        errand.twins.forEach(spool::remove);
    }

    /// Its files stay. False if it was forgotten before.
    private boolean forget(Errand errand) {
        if (!errands.remove(errand.name(), errand)) return false;
        int bank = errand.item.bank();
        errand.letter = null;
        roomFor(errand.item.side()).charge(bank, -errand.item.weight());
        if (lanes.remove(errand)) loop.post(() -> lanes.advance(bank));
        return true;
    }

    private Room roomFor(Side side) {
        return side == Side.PAID ? forPaid : forRecalls;
    }
}
