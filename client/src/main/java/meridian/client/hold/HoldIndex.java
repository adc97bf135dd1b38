package meridian.client.hold;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import meridian.client.hold.HoldFate.Position;
import meridian.client.hold.HoldFate.State;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The feed entries about holds, by hold, and the heights at which none is missing. Both change in one write, so a
/// crash loses work and nothing else. After any exception it must be given up. For one thread at a time.
final class HoldIndex {
    private static final byte[] HEIGHTS = {0};

    private final Tables tables;
    private final Heights read;

    HoldIndex(Tables tables) {
        this.tables = tables;
        byte[] stored = tables.get(Table.HOLDS, HEIGHTS);
        read = stored == null ? new Heights() : Heights.read(new Reader(stored));
    }

    Heights heightsRead() {
        return read;
    }

    /// Adds the rows of a stretch of the feed, which must be written next.
    TableChanges add(List<FeedEntry> entries, long fromHeight, long throughHeight, TableChanges changes) {
        if (throughHeight < fromHeight) return changes;
        for (FeedEntry entry : entries) {
            State state = stateAfter(entry.event());
            if (state == null) continue;
            AccountId from = entry.payee() ? entry.counterparty() : entry.account();
            AccountId to = entry.payee() ? entry.account() : entry.counterparty();
            Writer key = prefix(from.bank(), entry.id()).u64(entry.height()).u32(entry.index());
            Writer value = new Writer().u8(state.ordinal()).i64(from.key()).i64(to.key());
            value.u64(entry.amount()).u64(entry.expiresMs()).put(entry.reference());
            changes.put(Table.HOLDS, key.toBytes(), value.toBytes());
        }
        read.add(fromHeight, throughHeight);
        return changes.put(Table.HOLDS, HEIGHTS, read.encoded());
    }

    /// The fate of the latest hold with this id whose placing is in the index, by the entries up to a height.
    @Nullable
    HoldFate find(int payerBank, UUID id, long asOf) {
        byte[] prefix = prefix(payerBank, id).toBytes();
        byte[] last = prefix(payerBank, id).u64(asOf).u32(Integer.MAX_VALUE).toBytes();
        var found = new ArrayList<HoldFate>(1);
        tables.scanBack(Table.HOLDS, last, new Tables.Visitor() {
            private State fate = State.OPEN;
            private @Nullable Position ended;

            @Override
            public boolean visit(byte[] stored, byte[] row) {
                if (!Tables.beginsWith(stored, prefix)) return false;
                var key = new Reader(stored);
                key.skip(prefix.length);
                var position = new Position(key.u64(), key.u32());
                var value = new Reader(row);
                State state = value.oneOf(State.values());
                if (state == State.OPEN) found.add(new HoldFate(fate, readTerms(id, value), position, ended));
                fate = state;
                ended = position;
                return found.isEmpty();
            }
        });
        return found.isEmpty() ? null : found.getFirst();
    }

    private static Operation.Hold readTerms(UUID id, Reader in) {
        return new Operation.Hold(
                id, AccountId.ofKey(in.i64()), AccountId.ofKey(in.i64()), in.u64(), in.u64(), Reference.read(in));
    }

    private static @Nullable State stateAfter(FeedEntry.Event event) {
        return switch (event) {
            case HOLD_PLACED -> State.OPEN;
            case HOLD_POSTED -> State.POSTED;
            case HOLD_VOIDED -> State.VOIDED;
            case HOLD_EXPIRED -> State.EXPIRED;
            case TRANSFER, ISSUE, REDEEM, DAY_CLOSED -> null;
        };
    }

    private static Writer prefix(int payerBank, UUID id) {
        return new Writer().u16(payerBank).i64(id.getMostSignificantBits()).i64(id.getLeastSignificantBits());
    }
}
