package meridian.replica.storage;

import java.util.ArrayList;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.wire.Reader;
import meridian.replica.port.Disk;

/// Every handover between committees. One that is damaged is learnt again from peers. Where a restart has overruled
/// one, a later record names another end for its epoch. Confined to one loop.
public final class EpochLog {
    private static final int SEGMENT_BYTES = 1 << 20;

    private final RepairableFolder folder;
    private final RecordLog log;
    private EpochChain chain;

    /// Follows the stored handovers from `founding` for as long as none is missing.
    public EpochLog(Disk disk, EpochChain founding, RandomGenerator random) {
        folder = new RepairableFolder(disk, "epochs");
        log = RecordLog.open(folder, SEGMENT_BYTES, random);
        var byEpoch = new TreeMap<Long, Handover>();
        log.replayIntact(log.start(), log.end(), (_, record) -> {
            Handover handover = Reader.decode(record, Handover::read);
            long epoch = handover.last().epoch();
            Handover earlier = byEpoch.put(epoch, handover);
            if (earlier != null && !earlier.last().equals(handover.last()))
                byEpoch.tailMap(epoch, false).clear();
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

    RepairableFolder folder() {
        return folder;
    }

    public EpochChain chain() {
        return chain;
    }

    /// Stores, durably, what `better` adds or overrules.
    public void extend(EpochChain better) {
        if (!better.supersedes(chain)) return;
        better.handoversFrom(better.lastSharedEpoch(chain)).forEach(handover -> log.append(handover.encoded()));
        log.sync();
        chain = better;
    }
}
