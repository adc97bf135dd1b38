package meridian.cli.evidence;

import static meridian.protocol.wire.MalformedException.require;

import java.nio.file.Path;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.node.platform.FileDisk;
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

/// The state that an audit has reached, as a snapshot in a folder of the auditor's own. A certificate shows that
/// it is whole and of this ledger. That it was audited rests on who can write to the folder.
final class AuditCheckpoint {
    private static final String NAME = "audited";
    private static final String DRAFT = "audited.new";

    private final Path folder;
    private final Disk disk;

    AuditCheckpoint(Path folder) {
        this.folder = folder;
        this.disk = FileDisk.at(folder);
    }

    /// Empty before the first audit.
    Optional<Ledger> load(EpochChain epochs, Parallel parallel) {
        if (!disk.list().contains(NAME)) return Optional.empty();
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
            return Optional.of(assembler.finish(parallel));
        } catch (MalformedException e) {
            throw new CommandFailure(folder.resolve(NAME) + " is damaged, or not of this history: " + e.getMessage()
                    + "; remove it to audit from the genesis");
        }
    }

    /// Replaces the last one in one step.
    void save(Ledger ledger, Anchor anchor) {
        try (Snapshot snapshot = ledger.snapshot();
                SnapshotFile file = SnapshotFile.create(
                        disk.open(DRAFT),
                        new FollowMessage.Manifest(
                                anchor, new Bytes(snapshot.manifest().encoded())))) {
            for (int i = 0; i < snapshot.manifest().chunkCount(); i++) file.add(i, snapshot.takeChunk(i));
            file.sync();
        }
        disk.rename(DRAFT, NAME);
        disk.sync();
    }
}
