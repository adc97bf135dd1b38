package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import meridian.client.UnavailableException;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The [Directory] that a process uses. It is read again only on request: a file that was caught half written could
/// name `B07-12` where `B07-123` is meant.
public final class DirectoryFile {
    private static final System.Logger LOG = System.getLogger(DirectoryFile.class.getName());

    private final DirectoryIndex main;
    private final DirectoryIndex changes;
    private final AtomicReference<@Nullable Directory> current = new AtomicReference<>();
    private final Map<Integer, AccountIbans> ibans = new ConcurrentHashMap<>();
    private volatile String whyNone = "the directory is being indexed";

    private DirectoryFile(Path file, Path spareFolder) {
        main = new DirectoryIndex(file, false, spareFolder);
        changes = new DirectoryIndex(file.resolveSibling(Directory.CHANGES), true, spareFolder);
    }

    /// Returns at once, and builds a missing index meanwhile, so that other payments need not wait for it. A process
    /// starts from a roster that may be older than the file, so a bank that it lacks is no mistake yet. Nor does a
    /// column too many keep its banks from paying.
    ///
    /// @param spareFolder for an index, if the file's own folder cannot be written
    /// @throws Invalid naming the row that is wrong
    public static DirectoryFile open(Path file, Path spareFolder, Roster atStart) {
        var opened = new DirectoryFile(file, spareFolder);
        Consumer<String> warn = doubt -> LOG.log(Level.WARNING, doubt);
        if (opened.load(atStart, warn, DirectoryIndex::rowsAtHand) != null) return opened;
        LOG.log(Level.INFO, "indexing " + file + "; pacs.008 gets 503 until that is done");
        Thread.ofPlatform().name("directory").daemon().start(() -> {
            try {
                opened.loadUnlessReloaded(atStart, warn);
                LOG.log(Level.INFO, "indexed " + file);
            } catch (Invalid refusal) {
                opened.whyNone = refusal.reason() + ": " + refusal.explanation();
                LOG.log(Level.ERROR, opened.whyNone);
            }
        });
        return opened;
    }

    /// Takes rows of banks that the roster lacks.
    static Directory readUnchecked(Path file, Roster roster) {
        return requireNonNull(forCommand(file).load(roster, _ -> {}, DirectoryIndex::rows));
    }

    /// One user may have several ledgers, so each directory has a spare folder of its own.
    static DirectoryFile forCommand(Path file) {
        String own = "" + UUID.nameUUIDFromBytes(("" + file.toAbsolutePath().normalize()).getBytes(UTF_8));
        return new DirectoryFile(file, Path.of(System.getProperty("user.home"), ".cache", "meridian", own));
    }

    /// Throws [UnavailableException] until the files have been read.
    public Directory under(Roster roster) {
        Directory directory = current.updateAndGet(known -> known == null ? null : known.under(roster));
        if (directory == null) throw new UnavailableException(whyNone);
        return directory;
    }

    /// The account's IBAN, or empty if it has none or several. A bank's first call after a reload reads the files.
    public String ibanOf(AccountId account, Roster roster, AccountIbans.TemporaryFiles temporary) throws IOException {
        return ibans.computeIfAbsent(account.bank(), bank -> new AccountIbans(List.of(main, changes), bank))
                .of(account.number(), under(roster), roster, temporary);
    }

    /// Waits until the files have been read.
    ///
    /// @throws Invalid naming the row that is wrong
    public Directory whenRead(Roster roster) {
        loadUnlessReloaded(roster, _ -> {});
        return under(roster);
    }

    /// Reads only what has changed of the large files. If it throws, the earlier table stays in use.
    public synchronized Directory reload(Roster roster) {
        load(
                roster,
                doubt -> {
                    throw new MalformedException(doubt);
                },
                DirectoryIndex::rows);
        return under(roster);
    }

    /// A reload may have come first, and the files may be half written by now.
    private synchronized void loadUnlessReloaded(Roster roster, Consumer<String> doubts) {
        if (current.get() == null) load(roster, doubts, DirectoryIndex::rows);
    }

    private interface Source {
        @Nullable
        DirectoryRows rowsOf(DirectoryIndex file, Roster roster) throws IOException;
    }

    private synchronized @Nullable Directory load(Roster roster, Consumer<String> doubts, Source source) {
        try {
            DirectoryRows rows = source.rowsOf(main, roster);
            DirectoryRows changed = source.rowsOf(changes, roster);
            if (rows == null || changed == null) return null;
            Directory inUse = current.get();
            MalformedException.require(
                    inUse == null || inUse.size() == 0 || !rows.equals(DirectoryRows.NONE),
                    main.file() + " is missing; to empty the directory, leave its header");
            rows.check(main.file().toString(), changed, roster, doubts);
            changed.check(changes.file().toString(), DirectoryRows.NONE, roster, doubts);
            var directory = new Directory(rows, changed, roster);
            current.set(directory);
            return directory;
        } catch (MalformedException e) {
            throw new Invalid(409, "bad_directory", String.valueOf(e.getMessage()));
        } catch (IOException | UncheckedIOException e) {
            throw new Invalid(409, "bad_directory", "cannot read " + main.file() + " and its changes: " + e);
        }
    }
}
