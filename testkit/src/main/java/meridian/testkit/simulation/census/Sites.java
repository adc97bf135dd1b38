package meridian.testkit.simulation.census;

import java.time.Duration;

/// The distances of a deployment. Members and banks are dealt out to the sites in turn.
enum Sites {
    REFERENCE,
    NATIONAL;

    private static final int[][] NATIONAL_ROUND_TRIP_MILLIS = {{}, {12}, {25, 30}, {55, 50, 30}, {65, 64, 40, 25}};

    int count() {
        return this == NATIONAL ? NATIONAL_ROUND_TRIP_MILLIS.length : 4;
    }

    Duration oneWay(int from, int to) {
        int roundTrip = this == NATIONAL ? NATIONAL_ROUND_TRIP_MILLIS[Math.max(from, to)][Math.min(from, to)] : 20;
        return Duration.ofMillis(roundTrip).dividedBy(2);
    }
}
