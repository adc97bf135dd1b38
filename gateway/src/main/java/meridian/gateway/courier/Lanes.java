package meridian.gateway.courier;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import meridian.gateway.letter.Room;

/// The order of a [Courier]'s messages to each bank. The oldest are being repeated, as far as they fit in memory, and
/// the others wait.
final class Lanes {
    private static final class Lane {
        final SequencedSet<Consignment> waiting = new LinkedHashSet<>();
        int repeated;
    }

    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final Room inMemory;
    private final Consumer<Consignment> repeat;

    /// @param repeat is given each consignment when its turn has come
    Lanes(Room inMemory, Consumer<Consignment> repeat) {
        this.inMemory = inMemory;
        this.repeat = repeat;
    }

    void add(Consignment consignment) {
        laneTo(consignment.item().bank()).waiting.add(consignment);
        advance(consignment.item().bank());
    }

    /// Its lane should [#advance] afterwards.
    void remove(Consignment consignment) {
        int bank = consignment.item().bank();
        if (laneTo(bank).waiting.remove(consignment)) return;
        laneTo(bank).repeated--;
        inMemory.charge(bank, -consignment.item().weight());
    }

    void advance(int bank) {
        Lane lane = laneTo(bank);
        while (!lane.waiting.isEmpty()
                && (lane.repeated == 0
                        || inMemory.admits(bank, lane.waiting.getFirst().item().weight()))) {
            Consignment next = lane.waiting.removeFirst();
            lane.repeated++;
            inMemory.charge(bank, next.item().weight());
            repeat.accept(next);
        }
    }

    private Lane laneTo(int bank) {
        return lanes.computeIfAbsent(bank, _ -> new Lane());
    }
}
