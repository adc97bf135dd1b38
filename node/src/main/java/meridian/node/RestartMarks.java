package meridian.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.proof.RosterFile;
import meridian.replica.restart.Abstention;
import meridian.transport.process.DurableFiles;

/// Empty files beside a node's identity key, one for each epoch whose restart its bank has signed. No node is heard
/// without that key, so they bind it on any data folder. They stay after the restart, since an old disk may return.
public record RestartMarks(NodeSettings node) {
    /// With an epoch, the name of a file in a bank's own folder. It is all that 1.0.0 and 2.0.0 kept of a signature.
    public static final String APPROVED = "restart-of-epoch-";

    private static final String MARK = "signed-" + APPROVED;

    /// A running node sees this at its next start.
    public void add(long epoch) throws IOException {
        DurableFiles.replace(folder().resolve(MARK + epoch), new byte[0]);
    }

    public void remove(long epoch) throws IOException {
        DurableFiles.delete(folder().resolve(MARK + epoch));
    }

    public List<Long> all() {
        return epochsIn(folder(), MARK).toList();
    }

    /// The epoch for the node's [Abstention].
    long newest() {
        Path banks = node.genesis().resolveSibling("banks");
        boolean isPending = Files.exists(node.genesis().resolveSibling(RosterFile.RESTART_PENDING));
        Stream<Long> approved = isPending && Files.isDirectory(banks)
                ? entriesOf(banks).filter(Files::isDirectory).flatMap(bank -> epochsIn(bank, APPROVED))
                : Stream.empty();
        return Stream.concat(all().stream(), approved).max(Long::compare).orElse(Abstention.NONE);
    }

    private Path folder() {
        return node.identityKey().toAbsolutePath().resolveSibling(".").normalize();
    }

    private static Stream<Long> epochsIn(Path folder, String prefix) {
        return entriesOf(folder)
                .map(file -> String.valueOf(file.getFileName()))
                .filter(name -> name.matches(prefix + "[0-9]{1,18}"))
                .map(name -> Long.parseLong(name.substring(prefix.length())));
    }

    private static Stream<Path> entriesOf(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList().stream();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + folder + ": " + e.getMessage(), e);
        }
    }
}
