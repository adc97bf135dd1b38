package meridian.replica.follower;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.message.FollowMessage;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.Manifest;
import meridian.replica.ledger.Parallel;
import meridian.replica.ledger.Snapshot;
import meridian.replica.ledger.StateAssembler;
import meridian.replica.port.Disk;
import meridian.replica.storage.SnapshotFile;
import org.jspecify.annotations.Nullable;

/// The state that an audit has reached, as a snapshot in a folder of the auditor's own. A certificate shows that
/// it is whole and of this ledger. That it was audited rests on who can write to the folder.
public final class Checkpoint {
    public static final String NAME = "audited";

    private static final String DRAFT = "audited.new";

    private final Disk disk;

    public Checkpoint(Disk disk) {
        this.disk = disk;
    }

    /// Null before the first audit.
    ///
    /// @throws MalformedException if it is damaged, or not of this history
    public @Nullable Ledger load(EpochChain epochs, Parallel parallel) {
        if (!disk.list().contains(NAME)) return null;
        try (Disk.File opened = disk.open(NAME)) {
            SnapshotFile file = SnapshotFile.open(opened);
            Anchor anchor = file.manifest().anchor();
            epochs.verify(anchor.certificate());
            Manifest manifest =
                    Reader.decode(file.manifest().content().array(), in -> Manifest.read(in, epochs.domain()));
            require(anchor.isLinked() && anchor.commit().equals(manifest.commit()), "its certificate is another's");
            var assembler = new StateAssembler(manifest);
            var isRight = new boolean[manifest.chunkCount()];
            parallel.run(
                    isRight.length,
                    i -> isRight[i] = file.chunk(i)
                            .filter(bytes -> assembler.accept(i, bytes))
                            .isPresent());
            for (boolean right : isRight) require(right, "a part of it is missing or damaged");
            return assembler.finish(parallel);
        }
    }

    /// Replaces the last one in one step.
    public void save(Ledger ledger, Anchor anchor) {
        saveWithin(Long.MAX_VALUE, ledger, anchor);
    }

    /// The same, unless the state is larger than the room.
    void saveWithin(long roomBytes, Ledger ledger, Anchor anchor) {
        try (Snapshot snapshot = ledger.snapshot()) {
            Manifest manifest = snapshot.manifest();
            if (manifest.stateBytes() > roomBytes) return;
            var head = new FollowMessage.Manifest(anchor, new Bytes(manifest.encoded()));
            try (SnapshotFile file = SnapshotFile.create(disk.open(DRAFT), head)) {
                for (int i = 0; i < manifest.chunkCount(); i++) file.add(i, snapshot.takeChunk(i));
                file.sync();
            }
        }
        disk.rename(DRAFT, NAME);
        disk.sync();
    }

    /// Unchecked, and 0 if none can be read.
    long height() {
        if (!disk.list().contains(NAME)) return 0;
        try (Disk.File opened = disk.open(NAME)) {
            return SnapshotFile.open(opened).height();
        } catch (MalformedException _) {
            return 0;
        }
    }

    void delete() {
        disk.delete(DRAFT);
        disk.delete(NAME);
    }
}
