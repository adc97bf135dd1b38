package meridian.gateway.courier;

import java.lang.System.Logger.Level;
import java.time.Duration;
import meridian.client.core.Gateway;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.store.Spool;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Side;
import meridian.gateway.store.StoredNotices;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The rules by which sender and receiver alike keep a message in their [Spool].
final class LetterCustody {
    /// It outlasts a long weekend.
    private static final Duration LIFE = Duration.ofDays(7);

    /// No message runs out so soon after a start, when a clock may yet be set right and a receiver may yet return. It
    /// is shorter than the life that a knock begins.
    private static final Duration GRACE = Duration.ofMinutes(5);

    private static final System.Logger LOG = System.getLogger(LetterCustody.class.getName());

    private final Gateway gateway;
    private final Loop loop;
    private final Spool spool;
    private final long startNanos;
    private final long startMs;

    LetterCustody(Gateway gateway, Loop loop, Spool spool) {
        this.gateway = gateway;
        this.loop = loop;
        this.spool = spool;
        startNanos = loop.nanoTime();
        startMs = loop.wallMillis();
    }

    /// The ledger's clock stands still in an outage, so this gateway's own may lengthen a life. It never shortens one.
    Item itemOf(Side side, int bank, Ticket.Ref ref, int bytes) {
        return new Item(side, bank, ref, Math.max(gateway.agents().timeMillis(), loop.wallMillis()), bytes);
    }

    /// The message that these stored bytes are. Null, and logged, unless they have the item's hash.
    Note.@Nullable Notice check(Item item, byte[] stored) {
        Note.Notice notice = new StoredNotices(gateway.bank()).read(item, stored);
        if (notice == null) log(Level.ERROR, item, "is damaged on this disk, so it takes another copy or a resend");
        return notice;
    }

    /// The time of a message is over if it was made before this, by the ledger's clock and by this gateway's, whose
    /// steps ahead do not count.
    long runOutBeforeMs() {
        long runningMs = Duration.ofNanos(loop.nanoTime() - startNanos).toMillis();
        if (runningMs < GRACE.toMillis()) return Long.MIN_VALUE;
        long ownMs = Math.min(loop.wallMillis(), startMs + runningMs);
        return Math.min(gateway.agents().timeMillis(), ownMs) - LIFE.toMillis();
    }

    boolean isOverdue(Item item) {
        return item.madeMs() < runOutBeforeMs();
    }

    /// Raises the alert for the message of a transfer, and gives the operator a copy. Only an acknowledgement ends it.
    void reportOverdue(Item item) {
        log(Level.ERROR, item, "is still kept, but nobody has acknowledged it in seven days");
        spool.setAside(item);
    }

    /// Leaves one that moves nothing to the operator, once its time is over. The caller ends it.
    void setAside(Item item) {
        log(Level.ERROR, item, "has run out: nobody has acknowledged it in seven days");
        spool.setAside(item);
    }

    void reportVoided(Item item) {
        log(Level.WARNING, item, "is dropped, since its transfer was not made or a restart ceremony has voided it");
    }

    private void log(Level level, Item item, String what) {
        String own = Unreadable.nameOf(gateway, gateway.bank());
        String other = Unreadable.nameOf(gateway, item.bank());
        boolean isOwn = item.side() != Side.FROM;
        LOG.log(
                level,
                "the message %s from %s to %s %s"
                        .formatted(item.ref(), isOwn ? own : other, isOwn ? other : own, what));
    }
}
