package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;

/// A name short of its day and of its *qualifier*, which is the agent or the `InstrId`.
///
/// @param given the qualifiers that the transaction has, the best first
/// @param blanks what stands for none
public record NameStem(BiFunction<String, String, UUID> withQualifierAndDay, List<String> given, List<String> blanks) {
    /// Before a qualifier that a transaction has beside a better one, so that only a copy which has lost that finds it.
    /// No text begins like it.
    private static final String LESSER = "\n";

    /// As a transaction has it that has both a UETR and a `TxId`. Any other adds the position of its [Naming].
    public long name(String qualifier, String day) {
        return Seal.shortName(withQualifierAndDay.apply(qualifier, day));
    }

    /// The first is that of its id, even if that is a blank. The least of all is to have none.
    List<String> left() {
        List<String> stated = stated();
        var all = new ArrayList<String>(stated.size() + 2);
        all.add(given.getFirst());
        for (String each : stated) {
            if (!each.equals(given.getFirst())) all.add(LESSER + each);
        }
        if (!stated.isEmpty()) all.add(LESSER);
        return all;
    }

    /// The best of an original that had no more than this one.
    public List<String> sameOrLess() {
        List<String> all = stated();
        all.addAll(blanks);
        return all;
    }

    List<String> sought() {
        List<String> all = sameOrLess();
        all.add(all.size() == blanks.size() ? LESSER : LESSER + all.getFirst());
        return all;
    }

    private List<String> stated() {
        var stated = new ArrayList<String>(given.size() + blanks.size() + 1);
        for (String each : given) {
            if (!blanks.contains(each)) stated.add(each);
        }
        return stated;
    }
}
