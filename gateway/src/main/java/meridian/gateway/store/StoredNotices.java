package meridian.gateway.store;

import meridian.gateway.letter.Note;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Side;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// Checks the copies of one bank's waiting messages, wherever they were stored. A message's ref is a hash of it.
public record StoredNotices(int bank) {
    /// The message that these bytes are, or null unless they have the item's hash.
    public Note.@Nullable Notice read(Item item, byte[] stored) {
        int sender = item.side() == Side.FROM ? item.bank() : bank;
        try {
            return Reader.decode(stored, Note.VARIANTS::read) instanceof Note.Notice notice
                            && notice.ref(sender).equals(item.ref())
                    ? notice
                    : null;
        } catch (MalformedException _) {
            return null;
        }
    }

    boolean isSound(Item item, byte[] stored) {
        return read(item, stored) != null;
    }
}
