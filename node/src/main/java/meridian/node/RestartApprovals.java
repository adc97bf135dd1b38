package meridian.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.node.platform.FileDisk;
import meridian.node.platform.ThreadPlatform;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.replica.restart.Report;
import meridian.replica.storage.BlockStore;
import meridian.replica.storage.StorageSettings;
import org.jspecify.annotations.Nullable;

/// The files in a bank's own folder that record the restarts which it has approved. They are all that 1.0.0 and 2.0.0
/// kept of a signature, so they stand in for [RestartMarks] while such a ceremony is pending.
public record RestartApprovals(Path bankFolder) {
    /// The name of the bank's present report, in the same folder.
    public static final String REPORT = "restart.report";

    static final String PREFIX = "restart-of-epoch-";

    public Path fileOf(long epoch) {
        return bankFolder.resolve(PREFIX + epoch);
    }

    public Stream<Long> epochs() {
        return RestartMarks.epochsAfter(bankFolder.resolve(PREFIX));
    }

    /// The epochs for which a node that is about to start must abstain. Those releases let a signer's nodes go on with
    /// the old committee, and one that has done so is not taken out of a ledger that may need it.
    static Stream<Long> binding(NodeSettings node, Genesis genesis) {
        Path banks = node.genesis().resolveSibling("banks");
        if (!Files.exists(node.genesis().resolveSibling(RosterFile.RESTART_PENDING)) || !Files.isDirectory(banks))
            return Stream.empty();
        List<RestartApprovals> signers = RestartMarks.entriesOf(banks)
                .filter(Files::isDirectory)
                .map(RestartApprovals::new)
                .filter(bank -> bank.epochs().findAny().isPresent())
                .toList();
        if (signers.isEmpty()) return Stream.empty();
        Commit newest = newestOf(node, genesis);
        return signers.stream()
                .flatMap(bank -> bank.epochs().filter(epoch -> newest == null || !bank.hasGoneOn(newest, epoch)));
    }

    private boolean hasGoneOn(Commit newest, long epoch) {
        if (newest.epoch() > epoch) return true;
        try {
            return Reader.decode(Files.readAllBytes(bankFolder.resolve(REPORT)), Report.Signed::read)
                    .report()
                    .isOutrunBy(newest);
        } catch (IOException | MalformedException nothingShowsIt) {
            return false;
        }
    }

    private static @Nullable Commit newestOf(NodeSettings node, Genesis genesis) {
        FileDisk disk = FileDisk.at(node.data());
        try (var platform = new ThreadPlatform((_, _) -> {}, disk, _ -> {})) {
            var store = new BlockStore(platform, StorageSettings.defaults(), _ -> {});
            store.open(EpochChain.of(genesis, Ed25519.SCHEME));
            Certificate<Commit> newest = store.holdings().newest();
            return newest == null ? null : newest.statement();
        } finally {
            disk.files().closeAll();
        }
    }
}
