package meridian.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import meridian.transport.process.DurableFiles;

/// Files beside a node's identity key, one for each epoch whose restart its bank has signed. No node is heard without
/// that key, so they bind it on any data folder. Each has a twin beside the genesis, in case the key comes back from a
/// backup. They stay after the restart, since an old disk may return. Each holds its ledger's hash.
public record RestartMarks(NodeSettings node, Hash ledger) {
    private static final String MARK = "signed-" + RestartApprovals.PREFIX;

    /// A running node sees this at its next start.
    public void add(long epoch) throws IOException {
        for (Path prefix : prefixes()) DurableFiles.replace(fileOf(prefix, epoch), ledger.encoded());
    }

    public void remove(long epoch) throws IOException {
        for (Path prefix : prefixes()) DurableFiles.delete(fileOf(prefix, epoch));
    }

    public List<Long> all() {
        return prefixes().stream()
                .flatMap(prefix -> epochsAfter(prefix).filter(epoch -> !isOfAnotherLedger(fileOf(prefix, epoch))))
                .distinct()
                .toList();
    }

    /// One that names no ledger binds the node in any.
    private boolean isOfAnotherLedger(Path mark) {
        try {
            byte[] named = Files.readAllBytes(mark);
            return named.length == ledger.encoded().length && !Hash.of(named).equals(ledger);
        } catch (IOException unreadable) {
            return false;
        }
    }

    private List<Path> prefixes() {
        return List.of(
                node.identityKey().resolveSibling(MARK), node.genesis().resolveSibling(node.name() + "." + MARK));
    }

    private static Path fileOf(Path prefix, long epoch) {
        return Path.of(prefix.toString() + epoch);
    }

    static Stream<Long> epochsAfter(Path prefix) {
        String start = String.valueOf(prefix.getFileName());
        return entriesOf(prefix.toAbsolutePath().resolveSibling("."))
                .map(file -> String.valueOf(file.getFileName()))
                .filter(name -> name.matches(Pattern.quote(start) + "[0-9]{1,18}"))
                .map(name -> Long.parseLong(name.substring(start.length())));
    }

    static Stream<Path> entriesOf(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList().stream();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + folder + ": " + e.getMessage(), e);
        }
    }
}
