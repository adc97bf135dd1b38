package meridian.protocol.proof;

import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a commit's results root is the hash of.
///
/// @param batches the tree with a [BatchResult] for each of the block's batches
/// @param feeds the tree with the new head of each bank's feed that the block extended
/// @param bankNames the [#namesOf] the roster, so that a proof can name a bank that the genesis does not know
public record ResultsSummary(TreeRoot batches, TreeRoot feeds, TreeRoot bankNames) implements Writable {
    public Hash root() {
        return Sha256.of("results/1", this);
    }

    public static TreeRoot namesOf(List<String> banks) {
        return new TreeRoot(banks.size(), Sha256.of("bank-names/1", out -> out.list(banks, Writer::text)));
    }

    public static ResultsSummary read(Reader in) {
        var summary = new ResultsSummary(TreeRoot.read(in), TreeRoot.read(in), TreeRoot.read(in));
        MalformedException.require(summary.bankNames.leaves() <= Roster.MAX_BANKS, "there are too many banks");
        return summary;
    }

    @Override
    public void write(Writer out) {
        out.put(batches).put(feeds).put(bankNames);
    }
}
