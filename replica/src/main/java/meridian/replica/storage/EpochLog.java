package meridian.replica.storage;

import java.util.ArrayList;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.wire.Reader;
import meridian.replica.port.Disk;

/// Every handover between committees. None is ever dropped; one that is damaged is learnt again from peers.
/// Confined to one loop.
public final class EpochLog {
    private static final int SEGMENT_BYTES = 1 << 20;

    private final RecordLog log;
    private EpochChain chain;

    /// Follows the stored handovers from `founding` for as long as none is missing.
    public EpochLog(Disk disk, EpochChain founding, RandomGenerator random) {
        log = RecordLog.open(disk.folder("epochs"), SEGMENT_BYTES, random);
        var byEpoch = new TreeMap<Long, Handover>();
        log.replayIntact(log.start(), log.end(), (_, record) -> {
            Handover handover = Reader.decode(record, Handover::read);
            byEpoch.put(handover.last().epoch(), handover);
        });
        var unbroken = new ArrayList<Handover>();
        for (long epoch = founding.epoch(); byEpoch.containsKey(epoch); epoch++) unbroken.add(byEpoch.get(epoch));
        chain = founding.extend(unbroken);
    }

    /// The stored handovers of a node that has not opened its block store yet.
    public static EpochChain read(Disk disk, EpochChain founding, RandomGenerator random) {
        var stored = new EpochLog(disk, founding, random);
        stored.log.close();
        return stored.chain;
    }

    public EpochChain chain() {
        return chain;
    }

    /// Stores, durably, what `longer` adds.
    public void extend(EpochChain longer) {
        if (longer.epoch() <= chain.epoch()) return;
        longer.handoversFrom(chain.epoch()).forEach(handover -> log.append(handover.encoded()));
        log.sync();
        chain = longer;
    }
}
