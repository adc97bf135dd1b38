package meridian.replica.ledger;

import static meridian.protocol.wire.MalformedException.require;

import java.util.Arrays;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.History;
import meridian.protocol.proof.StateSummary;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.ledger.rules.Banks;
import meridian.replica.ledger.rules.Table;
import meridian.replica.ledger.tree.Chunking;
import meridian.replica.membership.MembershipState;

/// The small part of the state at one height, and the hash of every chunk of the rest. One that was [#read] agrees
/// with its [#commit] in every byte, so it is as trustworthy as that commit.
///
/// @param history the commits below this height
/// @param chunkLevel a chunk has up to `4^chunkLevel` records. Nodes that use one level have equal chunks
/// @param chunkRoots those of each [Table] in turn
public record Manifest(
        Commit commit,
        History history,
        StateSummary summary,
        List<BankState> banks,
        MembershipState membership,
        int chunkLevel,
        List<Hash> chunkRoots)
        implements Writable {
    public static final int DEFAULT_CHUNK_LEVEL = Chunking.MAX_LEVEL;
    public static final int MAX_CHUNKS = 200_000;

    private static final int VERSION = 1;

    /// A chunk's table, and its position among that table's chunks.
    public record Place(Table table, int chunk) {}

    public long height() {
        return commit.height();
    }

    public int chunkCount() {
        return chunkRoots.size();
    }

    public int chunkBytes(int index) {
        Place place = placeOf(index);
        return chunking(place.table()).bytesIn(place.chunk());
    }

    /// The size of all chunks together.
    public long stateBytes() {
        return Arrays.stream(Table.values())
                .mapToLong(table ->
                        (long) table.recordBytes() * table.rootIn(summary).leaves())
                .sum();
    }

    /// Whether these are the bytes of the chunk with this index. It keeps nothing, and may run on any thread.
    public boolean isChunk(int index, byte[] bytes) {
        return fits(index, bytes)
                && chunking(placeOf(index).table()).chunkRoot(bytes).equals(chunkRoots.get(index));
    }

    /// Reads a manifest and checks it against its own commit, which the caller must then check.
    ///
    /// @throws MalformedException naming the part that disagrees
    public static Manifest read(Reader in, SigningDomain domain) {
        require(in.u8() == VERSION, "unknown version of a snapshot");
        var manifest = new Manifest(
                Commit.read(in),
                History.read(in),
                StateSummary.read(in),
                in.list(Roster.MAX_BANKS, BankState::read),
                MembershipState.read(in, domain),
                in.u8(),
                in.list(MAX_CHUNKS, Hash::read));
        manifest.requireSmallStateMatches();
        manifest.requireChunkRootsMatch();
        return manifest;
    }

    @Override
    public void write(Writer out) {
        out.u8(VERSION).put(commit).put(history).put(summary).list(banks).put(membership);
        out.u8(chunkLevel).list(chunkRoots);
    }

    Manifest withChunkRoots(List<Hash> roots) {
        return new Manifest(commit, history, summary, banks, membership, chunkLevel, roots);
    }

    boolean fits(int index, byte[] bytes) {
        return index >= 0 && index < chunkCount() && bytes.length == chunkBytes(index);
    }

    public Chunking chunking(Table table) {
        return new Chunking(table.recordBytes(), table.rootIn(summary).leaves(), chunkLevel);
    }

    public int firstChunkOf(Table table) {
        return Arrays.stream(Table.values(), 0, table.ordinal())
                .mapToInt(earlier -> chunking(earlier).chunks())
                .sum();
    }

    public Place placeOf(int index) {
        int chunk = index;
        for (Table table : Table.values()) {
            int chunks = chunking(table).chunks();
            if (chunk >= 0 && chunk < chunks) return new Place(table, chunk);
            chunk -= chunks;
        }
        throw new IndexOutOfBoundsException("no chunk " + index);
    }

    private void requireSmallStateMatches() {
        require(summary.isIn(commit), "a snapshot does not match its state root");
        require(
                history.size() == commit.height() && history.root().equals(commit.historyRoot()),
                "a snapshot does not match its history root");
        var bankTree = new TreeRoot(banks.size(), new Banks(banks).tree().root());
        require(bankTree.equals(summary.banks()), "a snapshot's banks do not match its state root");
        require(membership.hash().equals(summary.membership()), "a snapshot's roster does not match its state root");
    }

    private void requireChunkRootsMatch() {
        require(chunkLevel <= Chunking.MAX_LEVEL, "a snapshot's chunks are too large");
        int first = 0;
        for (Table table : Table.values()) {
            Chunking chunking = chunking(table);
            require(chunking.chunks() <= chunkCount() - first, "a snapshot lists too few chunks");
            Hash root = chunking.root(chunkRoots.subList(first, first + chunking.chunks()));
            require(root.equals(table.rootIn(summary).hash()), "a snapshot's chunks do not match its state root");
            first += chunking.chunks();
        }
        require(first == chunkCount(), "a snapshot lists too many chunks");
    }
}
