package meridian.cli.payment;

import java.util.Objects;
import java.util.UUID;

/// Finds the rows that repeat an id at one bank. It keeps row numbers, since a file may have many millions of ids.
final class RepeatedIds {
    private final PaymentFile file;

    /// An open hash table. Each slot is a row plus one, or 0.
    private final int[] slots;

    RepeatedIds(PaymentFile file) {
        this.file = file;
        slots = new int[2 * file.size()];
    }

    /// Whether an earlier call had a row with the same id and bank. Call it once for a row at most.
    boolean repeats(int row) {
        UUID id = file.order(row).id();
        // Ids that count up would otherwise fill one run of slots.
        long hash = (id.getMostSignificantBits() * 31 + id.getLeastSignificantBits()) * 0x9E3779B97F4A7C15L;
        int slot = (int) ((hash >>> 33) % slots.length);
        for (; slots[slot] != 0; slot = (slot + 1) % slots.length) {
            int earlier = slots[slot] - 1;
            if (file.order(earlier).id().equals(id) && Objects.equals(file.bankToAsk(earlier), file.bankToAsk(row)))
                return true;
        }
        slots[slot] = row + 1;
        return false;
    }
}
