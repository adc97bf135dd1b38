package meridian.gateway.courier;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.courier.CourierCaller.Goal;
import meridian.gateway.courier.CourierCaller.Standing;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Posted;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool;
import meridian.protocol.crypto.Hash;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// The sender's side of the messages that need no verdict. It keeps each in a [Spool] and sends it again, ever more
/// rarely, for all of [its life][Reach]. That of a transfer is stored before the transfer is signed, and goes out once
/// the ledger shows it paid, whatever has become of its request.
///
/// Any thread may call it, unless a method says otherwise. A callback is run once, and must be brief.
public final class Courier {
    /// For how long the sender of a recall waits, and a transfer for this gateway's disk.
    private static final long PATIENCE_NANOS = 1_000_000_000;

    /// Where one message stands.
    public record Sent(Ticket.Ref ref, Reach reach) {}

    private final int ownBank;
    private final Post post;
    private final SaltKeys keys;
    private final Spool spool;
    private final KeptMarks marks;
    private final Depot depot;

    /// Makes one that takes nothing up until [#start].
    ///
    /// @param hub the loop of the post
    public Courier(Gateway gateway, Loop hub, Post post, SaltKeys keys, Spool spool, Budget.Share heap) {
        ownBank = gateway.bank();
        this.post = post;
        this.keys = keys;
        this.spool = spool;
        marks = new KeptMarks(gateway);
        depot = new Depot(gateway, hub, post, spool, heap);
    }

    /// Takes up what an earlier life has left, and whatever is restored later.
    public void start() {
        spool.list(items -> depot.send(new DepotEvent.Listed(items)));
    }

    /// Call it on the hub.
    public boolean hasErrands() {
        return !depot.isEmpty();
    }

    /// Ask on the hub, before a transfer is made. Once it is paid, its message is kept in any case.
    public boolean hasRoomFor(int bank) {
        return depot.hasRoomForPaid(bank);
    }

    /// Stores the message of a transfer that is about to be signed. A failing disk holds the transfer up for only a
    /// moment, since [#tell] keeps it pending.
    ///
    /// @param original what it returns, or null
    /// @throws IllegalStateException if its receiver would find that the letter does not open the seal, so that
    ///     the transfer must not be signed
    public void save(Decision.Accepted transfer, Seal seal, @Nullable UUID original, byte[] xml, Runnable goOn) {
        int keyId = Seal.keyIdOf(seal.reference()).orElseThrow();
        var notice = noticeOf(transfer.id(), keyId, seal.salt(), original, xml);
        Hash content = NoticeReader.transactionIn(notice).content();
        if (!Seal.binds(seal.reference(), requireNonNull(notice.paid()).salt().array(), content))
            throw new IllegalStateException("the letter of " + transfer.id() + " is not what its transfer would seal");
        var caller = new CourierCaller(Goal.WRITTEN, PATIENCE_NANOS, _ -> goOn.run());
        hand(transfer.to().bank(), notice, false, caller);
    }

    /// Sends the message of a transfer that has paid, and is the one place that says whether that message is safe.
    /// Every way of finding a return or a pacs.009 paid must lead here. If this text does not open the seal, or
    /// its receiver is not known, it cannot be sent, and only the [ledger's word][KeptMarks#isSafe] counts.
    ///
    /// @param bank negative if it is not known, or if a return's payment is not
    /// @param original what it returns, or null
    /// @param wasKept is run if the ledger shows that an earlier request has brought it to two disks
    /// @param isKept hears whether this one has. With neither, only the bank's system could bring back a lost
    ///     message, so that must not be told to stop
    public void tell(
            Settlement settled,
            Hash content,
            int bank,
            @Nullable UUID original,
            byte[] xml,
            Runnable wasKept,
            Consumer<Boolean> isKept) {
        OptionalInt keyId = keys.keyIdBehind(settled.salt(), content);
        if (keyId.isEmpty()) keyId = keyIdInOtherVersions(settled.salt(), xml);
        if (keyId.isEmpty() || bank < 0) {
            var _ = marks.isSafe(settled).thenAccept(isKept);
            return;
        }
        var caller =
                new CourierCaller(Goal.SAFE, Consignment.KEEPING_NANOS, standing -> isKept.accept(standing.isFinal()));
        hand(bank, noticeOf(settled.id(), keyId.getAsInt(), settled.salt(), original, xml), true, caller);
        if (settled.answer().replayed()) marks.whenSet(settled.id(), wasKept);
    }

    private OptionalInt keyIdInOtherVersions(String salt, byte[] xml) {
        var sent = Posted.ofLetter(new Bytes(xml)).soleTransfer().transactions().getFirst();
        return NoticeReader.contentsOf(sent)
                .flatMapToInt(content -> keys.keyIdBehind(salt, content).stream())
                .findFirst();
    }

    /// Completes once the other bank's system has acknowledged it, or after a moment. It fails with an
    /// [UnavailableException] if no disk has it.
    public CompletableFuture<Sent> deliver(int bank, Bytes xml, Duration timeout) {
        var notice = new Note.Notice(null, xml);
        Ticket.Ref ref = notice.ref(ownBank);
        var sent = new CompletableFuture<Sent>();
        Consumer<Standing> answer = standing -> {
            if (standing.isSaved() || standing.reach() != Reach.NOT_REACHED)
                sent.complete(new Sent(ref, standing.reach()));
            else
                sent.completeExceptionally(
                        new UnavailableException("the gateway cannot save this message; send it again"));
        };
        hand(bank, notice, true, new CourierCaller(Goal.TAKEN, Math.min(timeout.toNanos(), PATIENCE_NANOS), answer));
        return sent;
    }

    /// Call it on the hub.
    public void noted(Line from, Note.Noted noted) {
        if (noted.reach() != Reach.IN_INBOX && noted.reach() != Reach.TAKEN) return;
        boolean sharesProcess = from.bank() == ownBank ? post.isToItself(from) : spool.isSharedWith(from.bank());
        var heard = new ConsignmentEvent.Heard(noted.reach(), sharesProcess || spool.mayBeOn(noted.disk()));
        depot.send(new DepotEvent.ToName(new Depot.Name(from.bank(), noted.ref()), heard));
    }

    /// Takes on a message of another gateway of this bank, and delivers it too. Call it on the hub.
    public void copy(Line from, Note.Copy copy) {
        if (from.bank() != ownBank || post.isToItself(from) || copy.notice().paid() == null) return;
        var copied = new Note.Copied(copy.receiver(), copy.notice().ref(ownBank), spool.disk());
        Consumer<Standing> answer = standing -> {
            if (standing.isSaved()) from.reply(Note.encode(copied));
        };
        hand(copy.receiver(), copy.notice(), true, new CourierCaller(Goal.WRITTEN, Consignment.KEEPING_NANOS, answer));
    }

    public void copied(int from, Note.Copied copied) {
        if (from != ownBank) return;
        var heard = new ConsignmentEvent.Heard(Reach.NOT_REACHED, spool.mayBeOn(copied.disk()));
        depot.send(new DepotEvent.ToName(new Depot.Name(copied.receiver(), copied.ref()), heard));
    }

    private void hand(int bank, Note.Notice notice, boolean isDue, CourierCaller caller) {
        var text = new Consignment.Text(new Bytes(Note.encode(notice)), notice.transfer());
        depot.send(new DepotEvent.Handed(new Depot.Name(bank, notice.ref(ownBank)), text, isDue, caller));
    }

    private static Note.Notice noticeOf(UUID id, int keyId, String salt, @Nullable UUID original, byte[] xml) {
        return new Note.Notice(
                new Note.Paid(id, keyId, Bytes.fromHex(salt, Seal.SALT_BYTES), original), new Bytes(xml));
    }
}
