package meridian.protocol.message;

import java.util.List;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Signature;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// How nodes hand each other certified blocks and state. Everything is pulled: one request earns at most one bounded
/// answer, so a follower that pauses costs its source nothing more.
public sealed interface FollowMessage extends Message {
    int MAX_RECORDS = 4096;
    int MAX_SNAPSHOTS = 6;

    @SuppressWarnings("ClassInitializationDeadlock") // Naming a variant does not initialize it.
    Variants<FollowMessage> VARIANTS = new Variants<FollowMessage>("follow message")
            .with(1, Probe.class, in -> new Probe(in.u64()))
            .with(2, Offer.class, Offer::read)
            .with(3, WantBlocks.class, in -> new WantBlocks(in.u64(), in.u64(), in.u64()))
            .with(4, Blocks.class, Blocks::read)
            .with(5, NoBlocks.class, in -> new NoBlocks(in.u64(), in.bool()))
            .with(6, WantManifest.class, in -> new WantManifest(in.u64()))
            .with(7, Manifest.class, Manifest::read)
            .with(8, WantChunk.class, in -> new WantChunk(in.u64(), in.u32()))
            .with(9, Chunk.class, in -> new Chunk(in.u64(), in.u32(), readBytes(in)))
            .with(10, NoSnapshot.class, in -> new NoSnapshot(in.u64()))
            .with(11, WantTrace.class, in -> new WantTrace(in.u64(), in.u64()))
            .with(12, Trace.class, in -> new Trace(in.u64(), in.u64(), in.optional(Anchor.Earlier::read)));

    @Override
    default Lane lane() {
        return Lane.DATA;
    }

    /// The size of the parts whose length the sender chooses.
    default long contentBytes() {
        return 0;
    }

    /// Asks for an [Offer].
    ///
    /// @param epoch the newest that the sender knows
    record Probe(long epoch) implements FollowMessage {
        @Override
        public void write(Writer out) {
            out.u64(epoch);
        }
    }

    /// What a node can supply.
    ///
    /// @param handovers the first of those that the prober lacks
    /// @param newest the highest certificate among its stored blocks
    record Offer(
            List<Handover> handovers,
            @Nullable Certificate<Commit> newest,
            List<SnapshotOffer> snapshots,
            @Nullable Pledge pledge)
            implements FollowMessage {
        public long height() {
            return newest == null ? 0 : newest.statement().height();
        }

        @Override
        public List<Signed<?>> statements() {
            return newest == null ? List.of() : List.copyOf(newest.signed());
        }

        @Override
        public long contentBytes() {
            return sizeOf(handovers);
        }

        static Offer read(Reader in) {
            return new Offer(
                    in.list(EpochChain.PAGE, Handover::read),
                    in.optional(Certificate::readCommit),
                    in.list(MAX_SNAPSHOTS, SnapshotOffer::read),
                    in.optional(Pledge::read));
        }

        @Override
        public void write(Writer out) {
            out.list(handovers).optional(newest).list(snapshots).optional(pledge);
        }
    }

    /// A snapshot that a node holds.
    ///
    /// @param work what executing up to `height` has cost, in operations: a hint, which the manifest later proves
    record SnapshotOffer(long height, long work) implements Writable {
        static SnapshotOffer read(Reader in) {
            return new SnapshotOffer(in.u64(), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.u64(height).u64(work);
        }
    }

    /// An archive's promise, under its identity key, to keep every block up to `height` for good.
    record Pledge(long height, Signature signature) implements Writable {
        public static Pledge read(Reader in) {
            return new Pledge(in.u64(), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u64(height).put(signature);
        }
    }

    /// Asks for [Blocks] from height `first` up to at most `last`. A request that [#follows] the chain is held
    /// until there is something to send, and replaces the sender's last such request.
    record WantBlocks(long epoch, long first, long last) implements FollowMessage {
        public static WantBlocks following(long epoch, long first) {
            return new WantBlocks(epoch, first, Long.MAX_VALUE);
        }

        public boolean follows() {
            return last == Long.MAX_VALUE;
        }

        @Override
        public void write(Writer out) {
            out.u64(epoch).u64(first).u64(last);
        }
    }

    /// Consecutive blocks with their results, exactly as the sender's block log holds them. The anchor proves the
    /// last one, and through its history all the others, so every such message can be checked on its own.
    ///
    /// @param follows whether the request did
    /// @param partial whether the sender has more, which makes this bulk traffic
    record Blocks(
            long first, boolean follows, boolean partial, List<Handover> handovers, List<Bytes> records, Anchor anchor)
            implements FollowMessage {
        /// The height of the last record.
        public long last() {
            return first + records.size() - 1;
        }

        public int sizeBytes() {
            return records.stream().mapToInt(Bytes::size).sum();
        }

        @Override
        public Lane lane() {
            return partial || !follows ? Lane.BULK : Lane.DATA;
        }

        @Override
        public List<Signed<?>> statements() {
            return List.copyOf(anchor.certificate().signed());
        }

        @Override
        public long contentBytes() {
            return sizeBytes() + sizeOf(handovers);
        }

        static Blocks read(Reader in) {
            return new Blocks(
                    in.u64(),
                    in.bool(),
                    in.bool(),
                    in.list(EpochChain.PAGE, Handover::read),
                    in.list(MAX_RECORDS, FollowMessage::readBytes),
                    Anchor.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u64(first).bool(follows).bool(partial);
            out.list(handovers).list(records).put(anchor);
        }
    }

    /// Declines a [WantBlocks].
    ///
    /// @param busy true if the sender has enough followers, and false if it lacks the block
    record NoBlocks(long first, boolean busy) implements FollowMessage {
        @Override
        public void write(Writer out) {
            out.u64(first).bool(busy);
        }
    }

    record WantManifest(long height) implements FollowMessage {
        /// Asks a peer that has no snapshot to take one. It has no answer but that peer's later offers.
        public static final WantManifest ANY = new WantManifest(0);

        @Override
        public void write(Writer out) {
            out.u64(height);
        }
    }

    /// The head of a snapshot: the state's small parts and the hash of each chunk, with the proof of their commit.
    record Manifest(Anchor anchor, Bytes content) implements FollowMessage {
        public long height() {
            return anchor.commit().height();
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }

        @Override
        public List<Signed<?>> statements() {
            return List.copyOf(anchor.certificate().signed());
        }

        @Override
        public long contentBytes() {
            return content.size();
        }

        public static Manifest read(Reader in) {
            return new Manifest(Anchor.read(in), readBytes(in));
        }

        @Override
        public void write(Writer out) {
            out.put(anchor).put(content);
        }
    }

    record WantChunk(long height, int index) implements FollowMessage {
        @Override
        public void write(Writer out) {
            out.u64(height).u32(index);
        }
    }

    record Chunk(long height, int index, Bytes content) implements FollowMessage {
        @Override
        public long contentBytes() {
            return content.size();
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }

        @Override
        public void write(Writer out) {
            out.u64(height).u32(index).put(content);
        }
    }

    /// Declines a [WantManifest] or a [WantChunk].
    record NoSnapshot(long height) implements FollowMessage {
        @Override
        public void write(Writer out) {
            out.u64(height);
        }
    }

    /// Asks which commit of `height` the commit of `laterHeight` has in its history.
    record WantTrace(long height, long laterHeight) implements FollowMessage {
        @Override
        public void write(Writer out) {
            out.u64(height).u64(laterHeight);
        }
    }

    /// Answers a [WantTrace].
    ///
    /// @param earlier missing if the sender lacks the blocks to show it
    record Trace(long height, long laterHeight, Anchor.@Nullable Earlier earlier) implements FollowMessage {
        @Override
        public void write(Writer out) {
            out.u64(height).u64(laterHeight).optional(earlier);
        }
    }

    private static long sizeOf(List<Handover> handovers) {
        return handovers.stream()
                .mapToLong(handover -> handover.encoded().length)
                .sum();
    }

    private static Bytes readBytes(Reader in) {
        return new Bytes(in.bytes(Limits.MESSAGE_BYTES));
    }
}
