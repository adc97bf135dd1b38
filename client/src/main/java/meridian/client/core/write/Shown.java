package meridian.client.core.write;

import java.util.BitSet;
import java.util.List;
import java.util.TreeSet;

/// The outcomes that this gateway's reads have shown, or that it has given while it did not write.
/// A resend must not be told that one of them is new. It errs
/// towards having shown more.
public final class Shown {
    private static final int MAX_PLACES = 65_536;

    private final TreeSet<Untold.Place> places = new TreeSet<>();
    private long throughHeight;

    public void add(long height, int index) {
        if (height <= throughHeight) return;
        places.add(new Untold.Place(height, index));
        if (places.size() > MAX_PLACES) addAllThrough(places.first().height());
    }

    public void addAllThrough(long height) {
        throughHeight = Math.max(throughHeight, height);
        places.headSet(new Untold.Place(throughHeight + 1, 0)).clear();
    }

    boolean has(long height, int index) {
        return height <= throughHeight || places.contains(new Untold.Place(height, index));
    }

    /// By their positions in the list.
    public BitSet among(List<Untold.Place> asked) {
        var shown = new BitSet();
        for (int i = 0; i < asked.size(); i++)
            shown.set(i, has(asked.get(i).height(), asked.get(i).index()));
        return shown;
    }
}
