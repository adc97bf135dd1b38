package meridian.protocol.witness;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// A [Dossier] for each seat of the newest epochs in which anything was seen.
final class Dossiers {
    private static final int MAX_EPOCHS = 16;

    private final int straysPerSecond;
    private final NavigableMap<Long, List<Dossier>> byEpoch = new TreeMap<>();

    Dossiers(int straysPerSecond) {
        this.straysPerSecond = straysPerSecond;
    }

    /// By seat.
    List<Dossier> of(Committee committee, long nowNanos) {
        return byEpoch.computeIfAbsent(
                committee.epoch(),
                _ -> Stream.generate(() -> new Dossier(straysPerSecond, nowNanos))
                        .limit(committee.size())
                        .toList());
    }

    @Nullable
    Dossier find(Signed<?> signed) {
        List<Dossier> seats = byEpoch.get(signed.statement().epoch());
        return seats == null || signed.seat() >= seats.size() ? null : seats.get(signed.seat());
    }

    List<Dossier> in(long epoch) {
        return byEpoch.getOrDefault(epoch, List.of());
    }

    List<Dossier> all() {
        return byEpoch.values().stream().flatMap(List::stream).toList();
    }

    void expire() {
        while (byEpoch.size() > MAX_EPOCHS) byEpoch.pollFirstEntry();
    }
}
