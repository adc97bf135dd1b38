package meridian.replica.signing;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Outcome.Grade;
import meridian.protocol.vote.Rank;
import meridian.protocol.vote.Signed;

/// Works out which blocks a new held lock or tip lets one seat sign OUTCOMEs for.
final class Warrants {
    private final Contents contents;
    private final Function<Outcome, Signed<Outcome>> signer;
    private final Consumer<Warrant> holder;
    private final Map<Grade, Rank> issued = new EnumMap<>(Grade.class);

    Warrants(Contents contents, Function<Outcome, Signed<Outcome>> signer, Consumer<Warrant> holder) {
        this.contents = contents;
        this.signer = signer;
        this.holder = holder;
    }

    /// Covers the block and its ancestors in its view, down to those that were covered before or are not above `floor`.
    /// An ancestor must be one by both of a header's accounts, as in [OneChain].
    ///
    /// @return hands the warrants over, lowest first
    Runnable upTo(Grade grade, Hash top, long floor) {
        var warrants = new ArrayList<Warrant>();
        BlockHeader highest = contents.whole(top);
        if (highest == null) return () -> {};
        Rank before = issued.put(grade, highest.rank());
        long covered = before != null && before.view() == highest.view() ? Math.max(floor, before.height()) : floor;
        for (BlockHeader block = highest; block.height() > covered; ) {
            warrants.add(new Warrant(grade, block, signer));
            BlockHeader parent = block.height() - 1 > covered ? contents.whole(block.parent()) : null;
            if (parent == null || parent.version() == 1 || !ChainEnd.at(parent).isContinuedBy(block)) break;
            block = parent;
        }
        List<Warrant> lowestFirst = warrants.reversed();
        return () -> lowestFirst.forEach(holder);
    }
}
