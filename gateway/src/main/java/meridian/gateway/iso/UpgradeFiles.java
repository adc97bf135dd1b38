package meridian.gateway.iso;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.gateway.iso.Inheritance.Listing;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.SecretFiles;
import meridian.transport.process.StartupException;

/// Where one bank's data folder keeps its [UpgradeNote].
///
/// A note says that the bank had these agents and no others, so no later directory may get into it. Only a draft is
/// ever added to. A spare may first be started long after the upgrade, so its own counts only on an operator's word.
public record UpgradeFiles(Path folder) {
    private static final String INDEX = "index";
    private static final String NOTE = "upgraded";
    private static final String DRAFT = "upgrading";
    private static final String OF_A_SPARE = "upgraded-as-spare";

    /// Call it before the folder is opened, which hides who wrote it. This release marks a folder before it makes an
    /// index there. An operator asks for a new note by an empty file.
    ///
    /// @param directory is asked only at the upgrade, and may take its time
    public void prepare(boolean isSpare, Supplier<Directory> directory) {
        try {
            if (has(NOTE)) {
                if (Files.size(folder.resolve(NOTE)) == 0) addTo(NOTE, directory.get());
            } else if (has(INDEX) && !has(FolderLock.FORMAT)) {
                addTo(isSpare && !has(DRAFT) ? OF_A_SPARE : DRAFT, directory.get());
            }
        } catch (IOException e) {
            throw unusable(e);
        }
    }

    /// Call it once the folder is open, when no earlier release can run on it again.
    public Inheritance inheritance() {
        Path note = folder.resolve(NOTE);
        try {
            if (has(DRAFT) && !has(NOTE)) DurableFiles.move(folder.resolve(DRAFT), note);
            if (has(NOTE)) {
                return new Inheritance(
                        note,
                        UpgradeNote.read(note),
                        note + " is damaged; empty it, and restart with the directory of the upgrade");
            }
        } catch (IOException e) {
            throw unusable(e);
        }
        if (!has(OF_A_SPARE)) return Inheritance.NONE;
        return new Inheritance(
                note,
                null,
                "the bank has yet to mark its agents, which a spare leaves to its other gateway. If that is gone, copy"
                        + " its file to " + note + " and restart. Only if this one was first started with the directory"
                        + " of the upgrade, " + OF_A_SPARE + " beside it will do for that file");
    }

    /// Gives the folder of a new gateway of the same bank the note, if there is one.
    public void passOnTo(Path other) throws IOException {
        if (!has(NOTE) || Files.size(folder.resolve(NOTE)) == 0) return;
        SecretFiles.createFolder(other);
        DurableFiles.replace(other.resolve(NOTE), Files.readAllBytes(folder.resolve(NOTE)));
    }

    /// A start may have failed after its draft, and the earlier release may have run again since.
    private void addTo(String name, Directory directory) throws IOException {
        Path file = folder.resolve(name);
        UpgradeNote before = has(name) ? UpgradeNote.read(file) : null;
        Stream<Listing> earlier = before == null ? Stream.empty() : before.rows().stream();
        new UpgradeNote(
                        Stream.concat(earlier, directory.listings().stream())
                                .distinct()
                                .toList(),
                        UpgradeNote.UNCOUNTED)
                .keepIn(file);
    }

    private boolean has(String name) {
        return Files.exists(folder.resolve(name));
    }

    private StartupException unusable(IOException cause) {
        return new StartupException("bad_data_folder", "cannot use " + folder + ": " + cause);
    }
}
