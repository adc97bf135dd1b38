package meridian.replica.audit;

import java.util.List;
import java.util.Optional;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Parallel;
import meridian.replica.storage.StoredBlock;

/// Replays a stored history from the genesis, trusting nothing in it: every certificate and batch signature is
/// checked, every block executed, and every root compared.
public final class Auditor {
    private final Ledger ledger;
    private final EpochChain epochs;
    private final Parallel parallel;
    private long soundHeight;
    private long certifiedHeight;

    /// @param opened the ledger at height 0, or at a certified height that an earlier audit reached
    /// @param epochs the committees, already followed from the genesis
    public Auditor(Ledger opened, EpochChain epochs, Parallel parallel) {
        this.ledger = opened;
        this.epochs = epochs;
        this.parallel = parallel;
        this.soundHeight = opened.height();
        this.certifiedHeight = soundHeight;
    }

    private sealed interface Reading {
        record Sound(StoredBlock stored) implements Reading {}

        record Unsound(Alarm alarm) implements Reading {}
    }

    /// Checks the records of the next heights, and returns the first fault. After a fault the auditor is spent.
    public Optional<Alarm> check(List<byte[]> records) {
        long first = soundHeight + 1;
        var readings = new Reading[records.size()];
        parallel.run(records.size(), i -> readings[i] = read(first + i, records.get(i)));
        for (Reading reading : readings) {
            Optional<Alarm> alarm = switch (reading) {
                case Reading.Unsound(Alarm found) -> Optional.of(found);
                case Reading.Sound(StoredBlock stored) -> replay(stored);
            };
            if (alarm.isPresent()) return alarm;
        }
        return Optional.empty();
    }

    /// The last height up to which nothing is wrong.
    public long soundHeight() {
        return soundHeight;
    }

    /// The last of those heights that a certificate vouches for.
    public long certifiedHeight() {
        return certifiedHeight;
    }

    /// The checks that need no state.
    private Reading read(long height, byte[] record) {
        try {
            StoredBlock stored = StoredBlock.decode(record).withProvenResults();
            MalformedException.require(stored.height() == height, "its record holds another height");
            if (stored.certificate() != null) epochs.verify(stored.certificate());
            return Faults.ofSignatures(stored.block(), epochs.domain())
                    .<Reading>map(fault -> new Reading.Unsound(alarm(stored, fault)))
                    .orElse(new Reading.Sound(stored));
        } catch (MalformedException e) {
            return new Reading.Unsound(new Alarm(height, String.valueOf(e.getMessage()), List.of()));
        }
    }

    private Optional<Alarm> replay(StoredBlock stored) {
        BlockHeader header = stored.block().header();
        if (!header.parent().equals(ledger.commit().block())) {
            return Optional.of(alarm(stored, "it does not follow the block before it"));
        }
        if (header.epoch() != ledger.roster().committee().epoch()) {
            return Optional.of(alarm(stored, "its committee was not in office"));
        }
        Commit own = ledger.audit(stored.block(), stored.commit()).commit();
        if (!own.equals(stored.commit())) return Optional.of(alarm(stored, Faults.ofResult(own, stored.commit())));
        soundHeight = stored.height();
        if (stored.certificate() != null) certifiedHeight = soundHeight;
        return Optional.empty();
    }

    private Alarm alarm(StoredBlock stored, String fault) {
        return Alarm.of(stored.height(), fault, stored.certificate(), epochs);
    }
}
