package meridian.replica.archive;

import static meridian.protocol.wire.MalformedException.require;

import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.HeightRange;
import meridian.replica.storage.Topics;

/// The frames of a sealed segment, in the order of their heights, and the [Extracts] that follow them.
record FrameTable(List<Frame> frames, List<Extract> extracts) implements Writable {
    private static final int VERSION = 1;

    /// A stretch of the segment that is checked by itself.
    sealed interface Part {
        long offset();

        int bytes();

        Hash hash();
    }

    record Extract(int bank, long offset, int bytes, Hash hash) implements Part, Writable {
        static Extract read(Reader in) {
            return new Extract(in.u16(), in.u64(), in.u32(), Hash.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u16(bank).u64(offset).u32(bytes).put(hash);
        }
    }

    record Frame(HeightRange heights, long offset, int bytes, Hash hash, Topics topics) implements Part, Writable {
        static Frame read(Reader in) {
            return new Frame(new HeightRange(in.u64(), in.u64()), in.u64(), in.u32(), Hash.read(in), Topics.read(in));
        }

        @Override
        public void write(Writer out) {
            out.u64(heights.first()).u64(heights.last()).u64(offset).u32(bytes);
            out.put(hash).put(topics);
        }
    }

    static Hash hashOf(byte[] frameOrTable) {
        return hashOf(frameOrTable, 0, frameOrTable.length);
    }

    static Hash hashOf(byte[] bytes, int offset, int length) {
        MessageDigest digest = Sha256.digest();
        digest.update(bytes, offset, length);
        return Hash.of(digest.digest());
    }

    /// The frames from the one that holds this height on.
    List<Frame> from(long height) {
        int index = 0;
        while (index < frames.size() && frames.get(index).heights().last() < height) index++;
        return frames.subList(index, frames.size());
    }

    Optional<Extract> extractOf(int bank) {
        return extracts.stream().filter(extract -> extract.bank() == bank).findFirst();
    }

    /// In the order in which they lie.
    List<Part> parts() {
        return Stream.<Part>concat(frames.stream(), extracts.stream()).toList();
    }

    static FrameTable read(Reader in) {
        require(in.u8() == VERSION, "unknown version of a sealed segment");
        return new FrameTable(in.list(Integer.MAX_VALUE, Frame::read), in.list(Integer.MAX_VALUE, Extract::read));
    }

    @Override
    public void write(Writer out) {
        out.u8(VERSION).list(frames).list(extracts);
    }
}
