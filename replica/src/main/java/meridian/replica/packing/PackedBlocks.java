package meridian.replica.packing;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import meridian.protocol.chain.Batch;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.replica.storage.OpenBlock;
import meridian.replica.storage.StoredBlock;

/// A *frame*: the records of consecutive heights, packed so that they need nothing outside it.
///
/// Packing hashes nothing. It assumes that the hashes which it leaves out are those that the ledger's rules give,
/// and then unpacks its own work to see. Records that do not come back byte for byte are kept as they are.
public final class PackedBlocks {
    private static final int VERBATIM = 0;
    private static final int PACKED = 1;
    private static final int ANY = Integer.MAX_VALUE;

    private record Writing(Lane lane, BitWriter out) {}

    private record Reading(Lane lane, BitReader in) {
        Reading(int bank, byte[] bits) {
            this(new Lane(bank), new BitReader(bits));
        }
    }

    private PackedBlocks() {}

    public static byte[] pack(List<byte[]> records) {
        try {
            byte[] frame = packUnchecked(records);
            if (Arrays.deepEquals(unpack(frame).toArray(), records.toArray())) return frame;
        } catch (RuntimeException _) {
            // Such as a disputed block, which is stored although it breaks the rules.
        }
        return new Writer().u8(VERBATIM).list(records, Writer::bytes).toBytes();
    }

    /// Whether the frame holds its records in less than their own form.
    public static boolean isPacked(byte[] frame) {
        return frame[0] == PACKED;
    }

    /// The records of a frame, which the caller has checked against its hash.
    public static List<byte[]> unpack(byte[] frame) {
        var in = new Reader(frame);
        if (isVerbatim(in)) return in.list(ANY, record -> record.bytes(ANY));
        long first = in.u64();
        int count = in.u32();
        var spine = new Spine(in.u32());
        var orderBits = new BitReader(in.bytes(ANY));
        var spineBits = new BitReader(in.bytes(ANY));
        var lanes = new HashMap<Integer, Reading>();
        while (in.remaining() > 0) {
            int bank = in.u16();
            lanes.put(bank, new Reading(bank, in.bytes(ANY)));
        }
        var order = new Order();
        var records = new ArrayList<byte[]>();
        for (long height = first; height < first + count; height++) {
            records.add(spine.read(spineBits, readBatches(order.read(orderBits), height, lanes))
                    .encoded());
        }
        return records;
    }

    /// One bank's batches in a frame, in order. No other bank's are unpacked.
    public static List<Link> batchesOf(int bank, byte[] frame) {
        return batchesOf(each -> each == bank, frame);
    }

    /// The same for any number of banks, in one pass.
    public static List<Link> batchesOf(IntPredicate banks, byte[] frame) {
        var in = new Reader(frame);
        if (isVerbatim(in)) {
            return unpack(frame).stream()
                    .flatMap(record -> new OpenBlock(record).batchesOf(banks).stream())
                    .toList();
        }
        long first = in.u64();
        int count = in.u32();
        in.u32();
        var orderBits = new BitReader(in.bytes(ANY));
        in.skip(in.u32());
        var lanes = new HashMap<Integer, Reading>();
        while (in.remaining() > 0) {
            int bank = in.u16();
            if (banks.test(bank)) lanes.put(bank, new Reading(bank, in.bytes(ANY)));
            else in.skip(in.u32());
        }
        if (lanes.isEmpty()) return List.of();
        var order = new Order();
        var links = new ArrayList<Link>();
        for (long height = first; height < first + count; height++) {
            readBatches(order.read(orderBits), height, lanes).forEach(read -> links.add(read.link()));
        }
        return links;
    }

    private static boolean isVerbatim(Reader in) {
        int form = in.u8();
        require(form == VERBATIM || form == PACKED, "unknown form of packed blocks");
        return form == VERBATIM;
    }

    /// Those of a block's batches that lie in these lanes.
    private static List<Lane.Read> readBatches(List<Slot> slots, long height, Map<Integer, Reading> lanes) {
        var reads = new ArrayList<Lane.Read>();
        int firstIndex = 0;
        for (Slot slot : slots) {
            Reading reading = lanes.get(slot.bank());
            if (reading != null) reads.add(reading.lane().read(reading.in(), slot, height, firstIndex));
            firstIndex += slot.outcomeCount();
        }
        return reads;
    }

    private static byte[] packUnchecked(List<byte[]> records) {
        int recordBytes = records.stream().mapToInt(record -> record.length).sum();
        var order = new Order();
        var spine = new Spine(recordBytes);
        var orderBits = new BitWriter();
        var spineBits = new BitWriter();
        var lanes = new TreeMap<Integer, Writing>();
        for (byte[] record : records) {
            StoredBlock.Fields stored = StoredBlock.fieldsIn(record);
            var slots = new ArrayList<Slot>();
            for (Batch.Fields batch : stored.batches()) {
                BlockResults.OfBatch result = stored.results().batches().get(slots.size());
                slots.add(new Slot(batch.bank(), batch.count(), result.verdict()));
                Writing writing =
                        lanes.computeIfAbsent(batch.bank(), bank -> new Writing(new Lane(bank), new BitWriter()));
                writing.lane().write(writing.out(), batch, result);
            }
            order.write(orderBits, slots);
            spine.write(spineBits, stored);
        }
        var out = new Writer(recordBytes / 2 + 64).u8(PACKED);
        out.u64(StoredBlock.heightIn(records.getFirst())).u32(records.size()).u32(recordBytes);
        out.bytes(orderBits.toBytes()).bytes(spineBits.toBytes());
        lanes.forEach((bank, writing) -> out.u16(bank).bytes(writing.out().toBytes()));
        return out.toBytes();
    }
}
