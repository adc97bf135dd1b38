package meridian.transport.loop;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/// Which of a [SocketThread]'s loops stay on it. The lightest do, as many as keep it mostly free.
final class Lodging {
    private static final double LEAVE_ABOVE = 0.5;

    /// Lower, so that a loop near the limit does not move at every review.
    private static final double RETURN_BELOW = 0.35;

    /// Handing a lighter loop's work to another thread costs about as much as doing it.
    private static final double LIGHT = 0.05;

    /// @param load the part of the time that it has lately spent in tasks
    record Lodger(double load, boolean isAway) {}

    private Lodging() {}

    static List<Boolean> whoIsAway(List<Lodger> lodgers) {
        var away = new ArrayList<>(lodgers.stream().map(Lodger::isAway).toList());
        List<Integer> lightestFirst = IntStream.range(0, lodgers.size())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> lodgers.get(index).load))
                .toList();
        double load = 0;
        for (int index : lightestFirst) {
            Lodger lodger = lodgers.get(index);
            load += lodger.load;
            away.set(
                    index,
                    lodgers.size() > 1 && lodger.load > LIGHT && load > (lodger.isAway ? RETURN_BELOW : LEAVE_ABOVE));
        }
        return away;
    }
}
