package meridian.client.core;

import java.util.TreeSet;

/// The outcomes that this gateway's reads have shown. A resend must not be told that one of them is new. It errs
/// towards having shown more.
final class Shown {
    private static final int MAX_PLACES = 65_536;

    private final TreeSet<Untold.Place> places = new TreeSet<>();
    private long throughHeight;

    void add(long height, int index) {
        if (height <= throughHeight) return;
        places.add(new Untold.Place(height, index));
        if (places.size() > MAX_PLACES) addAllThrough(places.first().height());
    }

    void addAllThrough(long height) {
        throughHeight = Math.max(throughHeight, height);
        places.headSet(new Untold.Place(throughHeight + 1, 0)).clear();
    }

    boolean has(long height, int index) {
        return height <= throughHeight || places.contains(new Untold.Place(height, index));
    }

    long highest() {
        return places.isEmpty() ? throughHeight : places.last().height();
    }
}
