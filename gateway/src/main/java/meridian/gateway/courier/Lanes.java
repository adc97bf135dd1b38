package meridian.gateway.courier;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import meridian.gateway.letter.Room;

/// The order of a [Courier]'s errands to each bank. The oldest are being repeated, as far as they fit in memory, and
/// the others wait.
final class Lanes {
    private static final class Lane {
        final SequencedSet<Errand> waiting = new LinkedHashSet<>();
        int repeated;
    }

    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final Room inMemory;
    private final Consumer<Errand> repeat;

    /// @param repeat is given each errand when its turn has come
    Lanes(Room inMemory, Consumer<Errand> repeat) {
        this.inMemory = inMemory;
        this.repeat = repeat;
    }

    void add(Errand errand) {
        laneTo(errand.item.bank()).waiting.add(errand);
        advance(errand.item.bank());
    }

    boolean isWaiting(Errand errand) {
        return laneTo(errand.item.bank()).waiting.contains(errand);
    }

    /// Says whether that has made room, so that its lane should [#advance].
    boolean remove(Errand errand) {
        int bank = errand.item.bank();
        if (laneTo(bank).waiting.remove(errand)) return false;
        laneTo(bank).repeated--;
        inMemory.charge(bank, -errand.item.weight());
        return true;
    }

    void advance(int bank) {
        Lane lane = laneTo(bank);
        while (!lane.waiting.isEmpty()
                && (lane.repeated == 0
                        || inMemory.admits(bank, lane.waiting.getFirst().item.weight()))) {
            Errand next = lane.waiting.removeFirst();
            lane.repeated++;
            inMemory.charge(bank, next.item.weight());
            repeat.accept(next);
        }
    }

    private Lane laneTo(int bank) {
        return lanes.computeIfAbsent(bank, _ -> new Lane());
    }
}
