package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.operation.BankOperations;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Writer;

/// Rebuilds feed entries and their proofs from a stored block and its results.
public final class BlockFeeds {
    private final BlockResults results;
    private final Merkle tree;

    private BlockFeeds(BlockResults results, Merkle tree) {
        this.results = results;
        this.tree = tree;
    }

    /// Lists and hashes every bank's entries.
    ///
    /// @throws MalformedException unless they match the results' summary
    public static BlockFeeds of(Block block, BlockResults results) {
        return of(block.batches(), results);
    }

    /// The same from the block's batches alone.
    public static BlockFeeds of(List<? extends BankOperations> batches, BlockResults results) {
        return of(sections(batches, results), results);
    }

    /// The same from its [#sections].
    public static BlockFeeds of(SortedMap<Integer, FeedSection> sections, BlockResults results) {
        List<FeedResults.Extended> extended = results.feeds().extended();
        List<Integer> banks = extended.stream().map(FeedResults.Extended::bank).toList();
        require(banks.equals(List.copyOf(sections.keySet())), "the feeds do not match their entries");
        var heads = new ArrayList<Hash>();
        for (var feed : extended) {
            heads.add(Objects.requireNonNull(sections.get(feed.bank()))
                    .extend(feed.bank(), feed.before())
                    .hash());
        }
        var tree = Merkle.of(heads);
        require(results.summary().feeds().equals(new TreeRoot(heads.size(), tree.root())), "the feeds do not match");
        return new BlockFeeds(results, tree);
    }

    /// The entries of every bank that has any, without hashing.
    public static SortedMap<Integer, FeedSection> sections(
            List<? extends BankOperations> batches, BlockResults results) {
        var entries = new HashMap<Integer, Writer>();
        list(
                batches,
                results,
                (bank, bytes, length) ->
                        entries.computeIfAbsent(bank, _ -> new Writer()).raw(bytes, 0, length));
        var sections = new TreeMap<Integer, FeedSection>();
        entries.forEach(
                (bank, packed) -> sections.put(bank, new FeedSection(results.height(), new Bytes(packed.toBytes()))));
        return sections;
    }

    /// One bank's entries, without hashing. Empty unless [FeedResults#positionOf] finds the bank.
    public static FeedSection section(List<? extends BankOperations> batches, BlockResults results, int bank) {
        var packed = new Writer();
        list(batches, results, new FeedEntries.Sink() {
            @Override
            public void entry(int owner, byte[] bytes, int length) {
                packed.raw(bytes, 0, length);
            }

            @Override
            public boolean wants(int owner) {
                return owner == bank;
            }
        });
        return new FeedSection(results.height(), new Bytes(packed.toBytes()));
    }

    /// Ends a page at this block, in which the bank must have entries.
    public FeedPage.End endFor(int bank) {
        int position = results.feeds().positionOf(bank);
        if (position < 0) throw new IllegalArgumentException("the block has no entries for bank " + bank);
        return new FeedPage.InBlock(TreePath.in(tree, position), results.summary());
    }

    public static void list(List<? extends BankOperations> batches, BlockResults results, FeedEntries.Sink sink) {
        int banks = results.summary().bankNames().leaves();
        FeedEntries.list(batches, results.batches(), results.feeds().effects(), banks, sink);
    }
}
