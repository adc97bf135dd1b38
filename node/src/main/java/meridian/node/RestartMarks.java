package meridian.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.protocol.proof.RosterFile;
import meridian.replica.restart.Abstention;
import meridian.transport.process.DurableFiles;

/// Empty files beside a node's identity key, one for each epoch whose restart its bank has signed. No node is heard
/// without that key, so they bind it on any data folder. Each has a twin beside the genesis, in case the key comes
/// back from a backup. They stay after the restart, since an old disk may return.
public record RestartMarks(NodeSettings node) {
    /// With an epoch, the name of a file in a bank's own folder. It is all that 1.0.0 and 2.0.0 kept of a signature.
    public static final String APPROVED = "restart-of-epoch-";

    private static final String MARK = "signed-" + APPROVED;

    /// A running node sees this at its next start.
    public void add(long epoch) throws IOException {
        for (Path prefix : prefixes()) DurableFiles.replace(Path.of(prefix.toString() + epoch), new byte[0]);
    }

    public void remove(long epoch) throws IOException {
        for (Path prefix : prefixes()) DurableFiles.delete(Path.of(prefix.toString() + epoch));
    }

    public List<Long> all() {
        return prefixes().stream().flatMap(RestartMarks::epochsAfter).distinct().toList();
    }

    /// The epochs of the approvals that a bank's own folder records.
    public static Stream<Long> approvedIn(Path bankFolder) {
        return epochsAfter(bankFolder.resolve(APPROVED));
    }

    /// The epoch for the node's [Abstention].
    long newest() {
        Path banks = node.genesis().resolveSibling("banks");
        boolean isPending = Files.exists(node.genesis().resolveSibling(RosterFile.RESTART_PENDING));
        Stream<Long> approved = isPending && Files.isDirectory(banks)
                ? entriesOf(banks).filter(Files::isDirectory).flatMap(RestartMarks::approvedIn)
                : Stream.empty();
        return Stream.concat(all().stream(), approved).max(Long::compare).orElse(Abstention.NONE);
    }

    private List<Path> prefixes() {
        return List.of(
                node.identityKey().resolveSibling(MARK), node.genesis().resolveSibling(node.name() + "." + MARK));
    }

    private static Stream<Long> epochsAfter(Path prefix) {
        String start = String.valueOf(prefix.getFileName());
        return entriesOf(prefix.toAbsolutePath().resolveSibling("."))
                .map(file -> String.valueOf(file.getFileName()))
                .filter(name -> name.matches(Pattern.quote(start) + "[0-9]{1,18}"))
                .map(name -> Long.parseLong(name.substring(start.length())));
    }

    private static Stream<Path> entriesOf(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList().stream();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + folder + ": " + e.getMessage(), e);
        }
    }
}
