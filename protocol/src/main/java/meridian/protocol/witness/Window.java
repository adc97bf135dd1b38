package meridian.protocol.witness;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// The slots of the recent past. A slot is open while statements wait in it, and each peer has a share of that room.
final class Window {
    private final WitnessSettings settings;
    private final SequencedMap<Place, Slot> slots = new LinkedHashMap<>();
    private final Map<Place, Slot> open = new LinkedHashMap<>();

    /// By epoch, the greatest height at which a slot has been closed and kept.
    private final Map<Long, Long> highestKept = new HashMap<>();

    private final Senders senders;
    private final Map<Peer, Long> waitingBytes = new HashMap<>();
    private long allWaitingBytes;
    private long bytes;

    Window(WitnessSettings settings, Senders senders) {
        this.senders = senders;
        this.settings = settings;
    }

    @Nullable
    Slot find(Place place) {
        return slots.get(place);
    }

    Slot slot(Place place, long nowNanos) {
        Slot slot = slots.get(place);
        if (slot == null) {
            slot = new Slot(place, nowNanos);
            slots.put(place, slot);
            bytes += slot.bytes();
        }
        return slot;
    }

    /// Charges the peer for a statement that is to wait, and returns whether it had room.
    boolean hasRoom(Signed<?> signed, Peer from) {
        return take(signed, from) <= senders.shareOf(from, allWaitingBytes);
    }

    private long take(Signed<?> signed, Peer from) {
        long size = Senders.bytesOf(signed);
        allWaitingBytes += size;
        return waitingBytes.merge(from.principal(), size, Long::sum);
    }

    /// Gives the peers back the room of what no longer waits.
    void recount() {
        waitingBytes.clear();
        allWaitingBytes = 0;
        for (Slot slot : open.values()) {
            for (Slot.Waiting entry : slot.waiting) {
                if (entry.from() != null) take(entry.signed(), entry.from());
            }
        }
    }

    /// The place's slot, open.
    Slot open(Place place, long nowNanos) {
        Slot slot = open.get(place);
        if (slot != null) return slot;
        slot = slot(place, nowNanos);
        slot.openedNanos = nowNanos;
        open.put(place, slot);
        return slot;
    }

    /// Makes a change to what the slot keeps, and notes its new size.
    void change(Slot slot, Runnable change) {
        bytes -= slot.bytes();
        change.run();
        bytes += slot.bytes();
    }

    void reopen(Slot slot, long nowNanos) {
        change(slot, slot::unpack);
        open(slot.place, nowNanos);
    }

    /// Drops whatever still waits, and the slot too if it never got a result.
    void close(Slot slot) {
        slot.waiting.clear();
        open.remove(slot.place);
        if (slot.result == null) forget(slot);
        else highestKept.merge(slot.place.epoch(), slot.place.height(), Math::max);
    }

    /// Oldest first.
    List<Slot> openSlots() {
        return List.copyOf(open.values());
    }

    Collection<Slot> all() {
        return slots.values();
    }

    /// At least the slots that hold statements of the place's epoch from above its height. Above an epoch's true end
    /// nothing has a result, so that those are all open.
    Collection<Slot> above(Place place) {
        return highestKept.getOrDefault(place.epoch(), 0L) > place.height() ? all() : openSlots();
    }

    void expire(long nowNanos) {
        while (!slots.isEmpty()) {
            Slot oldest = slots.firstEntry().getValue();
            boolean recent =
                    nowNanos - oldest.createdNanos < settings.retention().toNanos();
            if (recent && bytes <= settings.retainedBytes()) return;
            close(oldest);
            forget(oldest);
        }
    }

    private void forget(Slot slot) {
        if (slots.remove(slot.place) != null) bytes -= slot.bytes();
    }
}
