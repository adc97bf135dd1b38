package meridian.client.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import meridian.transport.process.DurableFiles;

/// A snapshot has its name only while it is whole, since another process may [take][#take] it at any moment. Only one
/// thread makes or removes those of one name.
public final class Snapshots {
    /// Of the ids, in a bank's data folder.
    public static final String IDS = "snapshot";

    /// Of the store. That is in clear, so it is no part of the snapshot of the ids.
    public static final String STORE = "snapshot-store";

    private Snapshots() {}

    /// Where the next one is made. Nothing is there.
    public static Path draftOf(Path snapshot) throws IOException {
        Path draft = snapshot.resolveSibling(snapshot.getFileName() + ".new");
        DurableFiles.deleteTree(draft);
        return draft;
    }

    /// Puts the draft in place of the last one.
    public static void publish(Path draft, Path snapshot) throws IOException {
        Path last = retire(snapshot);
        DurableFiles.move(draft, snapshot);
        DurableFiles.deleteTree(last);
    }

    public static void remove(Path snapshot) throws IOException {
        DurableFiles.deleteTree(retire(snapshot));
    }

    /// Moves it to where its gateway leaves it alone. False if there is none, since somebody else was quicker.
    public static boolean take(Path snapshot, Path place) throws IOException {
        try {
            Files.move(snapshot, place, ATOMIC_MOVE);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static Path retire(Path snapshot) throws IOException {
        Path last = snapshot.resolveSibling(snapshot.getFileName() + ".old");
        DurableFiles.deleteTree(last);
        var _ = take(snapshot, last);
        return last;
    }
}
