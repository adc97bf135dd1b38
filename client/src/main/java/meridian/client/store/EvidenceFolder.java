package meridian.client.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.protocol.crypto.Sha256;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.StartupException;

/// Two files for each piece of evidence, named by its hash. Unlike the index it cannot be rebuilt, and it may hold a
/// halt, so damage to both is the operator's to judge.
record EvidenceFolder(Path folder) {
    private static final String SUFFIX = ".evidence";

    List<byte[]> read() throws IOException {
        var all = new ArrayList<byte[]>();
        for (Path file : Folders.list(folder)) {
            if (!file.toString().endsWith(SUFFIX)) continue;
            byte[] bytes = Files.readAllBytes(file);
            if (!file.equals(fileFor(bytes)) && Files.exists(copyOf(file))) bytes = Files.readAllBytes(copyOf(file));
            if (!file.equals(fileFor(bytes))) throw new StartupException("damaged_evidence", file + " is damaged");
            all.add(bytes);
        }
        return all;
    }

    /// The same, for the folder's one user.
    List<byte[]> readAndMend() throws IOException {
        List<byte[]> all = read();
        for (byte[] bytes : all) {
            Path file = fileFor(bytes);
            if (!Files.exists(copyOf(file)) || Files.mismatch(file, copyOf(file)) >= 0) add(bytes);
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
        return file.resolveSibling(file.getFileName() + ".copy");
    }

    private Path fileFor(byte[] bytes) {
        return folder.resolve(Sha256.of("gateway-evidence/1", out -> out.raw(bytes)) + SUFFIX);
    }
}
