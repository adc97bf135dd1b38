package meridian.protocol.proof;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What a commit's results root is the hash of.
///
/// @param batches the tree with a [BatchResult] for each of the block's batches
/// @param feeds the tree with the new head of each bank's feed that the block extended
/// @param bankNames the [#namesOf] the roster, so that a proof can name a bank that the genesis does not know
/// @param stamp null before version 5 of the rules
public record ResultsSummary(
        TreeRoot batches,
        TreeRoot feeds,
        TreeRoot bankNames,
        @Nullable RulesStamp stamp) implements Writable {
    /// A bit of the written number of banks.
    private static final int STAMP_FOLLOWS = 1 << 30;

    /// The end of a summary, which seldom differs from one block to the next.
    public record Tail(TreeRoot bankNames, @Nullable RulesStamp stamp) implements Writable {
        public static Tail read(Reader in) {
            TreeRoot marked = TreeRoot.read(in);
            var names = new TreeRoot(marked.leaves() & ~STAMP_FOLLOWS, marked.hash());
            MalformedException.require(names.leaves() <= Roster.MAX_BANKS, "there are too many banks");
            return new Tail(names, names.equals(marked) ? null : RulesStamp.read(in));
        }

        @Override
        public void write(Writer out) {
            if (stamp == null) out.put(bankNames);
            else
                out.put(new TreeRoot(bankNames.leaves() | STAMP_FOLLOWS, bankNames.hash()))
                        .put(stamp);
        }
    }

    /// Before version 5 of the rules.
    public ResultsSummary(TreeRoot batches, TreeRoot feeds, TreeRoot bankNames) {
        this(batches, feeds, bankNames, null);
    }

    public static ResultsSummary of(TreeRoot batches, TreeRoot feeds, Tail tail) {
        return new ResultsSummary(batches, feeds, tail.bankNames, tail.stamp);
    }

    public Tail tail() {
        return new Tail(bankNames, stamp);
    }

    public Hash root() {
        return Sha256.of("results/1", this);
    }

    public static TreeRoot namesOf(List<String> banks) {
        return new TreeRoot(banks.size(), Sha256.of("bank-names/1", out -> out.list(banks, Writer::text)));
    }

    public static ResultsSummary read(Reader in) {
        return of(TreeRoot.read(in), TreeRoot.read(in), Tail.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(batches).put(feeds).put(tail());
    }
}
