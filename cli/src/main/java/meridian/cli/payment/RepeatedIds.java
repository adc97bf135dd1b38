package meridian.cli.payment;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.UUID;
import meridian.client.Answer;
import meridian.client.Reasons;
import meridian.client.Status;
import org.jspecify.annotations.Nullable;

/// Finds the rows that repeat an id at one bank. It keeps row numbers, since a file may have many millions of ids.
final class RepeatedIds {
    private final PaymentFile file;

    /// An open hash table. Each slot is a row plus one, or 0.
    private final int[] slots;

    private final BitSet isRepeated = new BitSet();
    private int groupEnd;
    private @Nullable Answer ofGroup;

    RepeatedIds(PaymentFile file) {
        this.file = file;
        slots = new int[2 * file.size()];
    }

    /// What a gateway would answer because of a repeated id, or null. Call it for every row, in order.
    @Nullable
    Answer objectionTo(int row) {
        if (row == groupEnd) {
            do groupEnd++;
            while (groupEnd < file.size() && file.isLinked(groupEnd - 1));
            judgeGroupFrom(row);
        }
        return isRepeated.get(row) ? Answer.uncertified(Status.CONFLICT, Reasons.ID_REUSED) : ofGroup;
    }

    /// A linked group takes all its ids, or none.
    private void judgeGroupFrom(int first) {
        var ids = new HashSet<UUID>();
        for (int row = first; row < groupEnd; row++) {
            ids.add(file.order(row).id());
            if (file.takesId(row) && slots[slotOf(row)] != 0) isRepeated.set(row);
        }
        if (isRepeated.length() > first) {
            ofGroup = Answer.uncertified(Status.CONFLICT, Reasons.LINKED_ID_REUSED);
        } else if (ids.size() < groupEnd - first) {
            ofGroup = Answer.uncertified(Status.INVALID, Reasons.LINKED_INVALID);
        } else {
            ofGroup = null;
            for (int row = first; row < groupEnd; row++) {
                if (file.takesId(row)) slots[slotOf(row)] = row + 1;
            }
        }
    }

    /// That of an earlier row with the same id and bank, or else a free one.
    private int slotOf(int row) {
        UUID id = file.order(row).id();
        // Ids that count up would otherwise fill one run of slots.
        long hash = (id.getMostSignificantBits() * 31 + id.getLeastSignificantBits()) * 0x9E3779B97F4A7C15L;
        int slot = (int) ((hash >>> 33) % slots.length);
        for (; slots[slot] != 0; slot = (slot + 1) % slots.length) {
            int earlier = slots[slot] - 1;
            if (file.order(earlier).id().equals(id) && Objects.equals(file.bankToAsk(earlier), file.bankToAsk(row)))
                break;
        }
        return slot;
    }
}
