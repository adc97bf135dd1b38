package meridian.client.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;

/// The list of every file of a backup by hand, sealed with the bank's secret. A file that is missing, altered or not
/// on the list fails the backup by its name.
public record BackupParts(Path backup, Hash ledger, int bank) {
    /// An empty file in the index, without which no backup is of any use. It tells one that has lost its list from an
    /// earlier release's, which had none.
    static final String HAS_LIST = "LISTED";

    private static final String LIST = "backup.txt";
    private static final String FORMAT = "meridian-gateway-backup/1";
    private static final int HASH_CHARS = 2 * Hash.BYTES;
    private static final int MAX_LIST_BYTES = 64 << 20;

    /// Call it once the folder has all else.
    public void write(Hash secret) throws IOException {
        DurableFiles.write(marker(), new byte[0]);
        DurableFiles.keep(marker());
        var lines = new ArrayList<>(List.of(FORMAT));
        for (String file : files()) lines.add(hashOf(file) + "  " + file);
        lines.add(sealOf(lines, secret));
        DurableFiles.replace(backup.resolve(LIST), (String.join("\n", lines) + "\n").getBytes(UTF_8));
    }

    /// False for a backup of an earlier release.
    public boolean areListed() {
        return !Files.notExists(backup.resolve(LIST)) || !Files.notExists(marker());
    }

    /// Reads every file.
    ///
    /// @param secrets any of them may have sealed it
    public void requireAll(List<Hash> secrets) throws IOException {
        Path list = backup.resolve(LIST);
        if (Files.notExists(list)) throw new IOException(LIST + " is missing");
        if (Files.size(list) > MAX_LIST_BYTES) throw new IOException(LIST + " is damaged");
        var lines = new ArrayList<>(List.of(new String(Files.readAllBytes(list), UTF_8).split("\n", -1)));
        String seal = lines.size() > 2 && lines.removeLast().isEmpty() ? lines.removeLast() : "";
        if (secrets.stream().noneMatch(secret -> sealOf(lines, secret).equals(seal)))
            throw new IOException(LIST + " is damaged, or another bank's, or its salt secret is not here");
        if (!lines.removeFirst().equals(FORMAT)) throw new IOException(LIST + " is of a newer release");
        TreeSet<String> unlisted = files();
        for (String line : lines) {
            String file = line.substring(HASH_CHARS + 2);
            if (!unlisted.remove(file)) throw new IOException(file + " is missing");
            if (!line.startsWith(hashOf(file).toString())) throw new IOException(file + " is damaged");
        }
        if (!unlisted.isEmpty()) throw new IOException(unlisted.first() + " is no part of it");
    }

    private Path marker() {
        return backup.resolve(RocksStore.INDEX).resolve(HAS_LIST);
    }

    /// The root of a file system also has a folder of its own, which only its owner may read.
    private TreeSet<String> files() throws IOException {
        var names = new TreeSet<String>();
        for (Path part : Folders.indexFiles(backup)) {
            if (part.endsWith(LIST) || part.endsWith(FolderLock.FILE_NAME)) continue;
            for (Path file : Folders.filesUnder(part))
                names.add(backup.relativize(file).toString());
        }
        return names;
    }

    private Hash hashOf(String name) throws IOException {
        try (FileChannel file = FileChannel.open(backup.resolve(name))) {
            return new FileRange(file, 0, file.size()).hash();
        }
    }

    private String sealOf(List<String> lines, Hash secret) {
        return "seal "
                + Sha256.of(
                        "backup-parts/1",
                        out -> out.put(secret).put(ledger).u16(bank).text(String.join("\n", lines)));
    }
}
