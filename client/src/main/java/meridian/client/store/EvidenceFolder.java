package meridian.client.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import meridian.protocol.crypto.Sha256;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.StartupException;

/// Two files for each piece of evidence, named by its hash. Unlike the index it cannot be rebuilt, and it may hold a
/// halt, so damage to both is the operator's to judge.
record EvidenceFolder(Path folder) {
    private static final String SUFFIX = ".evidence";
    private static final String COPY = ".copy";

    List<byte[]> read() throws IOException {
        var named = new TreeSet<Path>();
        for (Path file : Folders.list(folder)) {
            String name = file.getFileName().toString();
            if (name.endsWith(SUFFIX) || name.endsWith(SUFFIX + COPY))
                named.add(folder.resolve(name.substring(0, name.lastIndexOf(SUFFIX)) + SUFFIX));
        }
        var all = new ArrayList<byte[]>();
        for (Path file : named) {
            byte[] bytes = DiskFaults.read(file);
            if (!file.equals(fileFor(bytes))) bytes = DiskFaults.read(copyOf(file));
            if (!file.equals(fileFor(bytes))) throw new StartupException("damaged_evidence", file + " is damaged");
            all.add(bytes);
        }
        return all;
    }

    /// The same, for the folder's one user.
    List<byte[]> readAndMend() throws IOException {
        List<byte[]> all = read();
        for (byte[] bytes : all) {
            for (Path file : List.of(fileFor(bytes), copyOf(fileFor(bytes)))) {
                if (!Arrays.equals(bytes, DiskFaults.read(file))) DurableFiles.replace(file, bytes);
            }
        }
        return all;
    }

    void add(byte[] bytes) throws IOException {
        DurableFiles.createFolder(folder);
        DurableFiles.replace(fileFor(bytes), bytes);
        DurableFiles.replace(copyOf(fileFor(bytes)), bytes);
        DurableFiles.keep(folder);
    }

    private static Path copyOf(Path file) {
        return file.resolveSibling(file.getFileName() + COPY);
    }

    private Path fileFor(byte[] bytes) {
        return folder.resolve(Sha256.of("gateway-evidence/1", out -> out.raw(bytes)) + SUFFIX);
    }
}
