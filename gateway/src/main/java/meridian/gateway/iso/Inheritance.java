package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Releases before 3.0.0 made no [Claims], and paid at whichever bank the directory gave. So at the upgrade each bank
/// puts its directory's agents on the ledger, once: a [Mark] for each identifier that has stood for it, and a cancelled
/// id for each that has stood for another bank, which may never run a gateway again. Both defeat a claim.
/// They come from its [UpgradeNote], however late that is. Until then, it is one of the others' [LateBanks].
public final class Inheritance {
    /// Of a gateway that no earlier release has run.
    public static final Inheritance NONE = new Inheritance(null, null);

    private static final System.Logger LOG = System.getLogger(Inheritance.class.getName());
    private static final String INDEX = "index";
    private static final String NOTE = "upgraded";
    private static final UUID RECORDED = Mark.inherited(Agent.withBic("")).id("recorded");
    private static final String HERE = "here";
    private static final String ELSEWHERE = "elsewhere";

    private final @Nullable Path file;

    /// Null too if the file is damaged.
    private volatile @Nullable UpgradeNote note;

    /// An identifier, and a bank that it has stood for.
    record Listing(Agent identifier, String bank) {}

    private Inheritance(@Nullable Path file, @Nullable UpgradeNote note) {
        this.file = file;
        this.note = note;
    }

    /// Call it before the bank's data folder is opened, which hides who wrote it. This release marks a folder
    /// before it makes an index there. An operator asks for a new note by an empty file.
    ///
    /// @param directory is asked only at the upgrade, and may take its time
    public static Inheritance in(Path folder, Supplier<Directory> directory) {
        Path file = folder.resolve(NOTE);
        try {
            boolean isOld = Files.exists(folder.resolve(INDEX)) && !Files.exists(folder.resolve(FolderLock.FORMAT));
            if (!isOld && !Files.exists(file)) return NONE;
            UpgradeNote note = Files.exists(file) ? UpgradeNote.read(file) : null;
            if (isOld || Files.size(file) == 0) {
                // A start may have failed after its note, and the earlier release may have run again since.
                Stream<Listing> earlier = note == null ? Stream.empty() : note.rows().stream();
                note = new UpgradeNote(
                        Stream.concat(earlier, directory.get().listings().stream())
                                .distinct()
                                .toList(),
                        UpgradeNote.UNCOUNTED);
                note.keepIn(file);
            }
            return new Inheritance(file, note);
        } catch (IOException e) {
            throw new StartupException("bad_data_folder", "cannot use " + folder + ": " + e);
        }
    }

    boolean lacksRoster() {
        UpgradeNote known = note;
        return known != null && known.bankCount() == UpgradeNote.UNCOUNTED;
    }

    /// The banks that had joined by the upgrade. The gateway's own roster may lack one, so the first that is confirmed
    /// settles it. That takes no write to the ledger.
    synchronized List<Bank> banksAtUpgrade(Roster confirmed) {
        UpgradeNote known = requireNonNull(note);
        if (lacksRoster()) {
            known = new UpgradeNote(known.rows(), confirmed.banks().size());
            note = known;
            try {
                known.keepIn(requireNonNull(file));
            } catch (IOException e) {
                LOG.log(Level.WARNING, "cannot count the banks in " + file + ": " + e);
            }
        }
        return confirmed.banks().stream().limit(known.bankCount()).toList();
    }

    /// False while the bank may open no more accounts, or its note is damaged.
    CompletableFuture<Boolean> recorded(LedgerCalls ledger) {
        if (file == null) return completedFuture(true);
        return ledger.knownAmong(List.of(RECORDED)).thenCompose(used -> {
            if (used.contains(RECORDED)) return completedFuture(true);
            UpgradeNote known = note;
            if (known != null) return ledger.confirmedRoster().thenCompose(roster -> record(known, roster, ledger));
            LOG.log(Level.ERROR, file + " is damaged; empty it, and restart with the directory of the upgrade");
            return completedFuture(false);
        });
    }

    /// A bank's name is its member id with no row. Only a founder's needs no mark, since the genesis fixes it.
    private static List<Listing> withBanks(List<Listing> rows, List<Bank> banks, LedgerCalls ledger) {
        var listings = new ArrayList<>(rows);
        for (Bank bank : banks) {
            if (bank.bic() != null) listings.add(new Listing(Agent.withBic(bank.bic()), bank.name()));
            if (!ledger.founders().hasBank(bank.index()))
                listings.add(new Listing(Agent.withMemberId(bank.name()), bank.name()));
        }
        return listings;
    }

    private CompletableFuture<Boolean> record(UpgradeNote known, Roster roster, LedgerCalls ledger) {
        List<Bank> banks = banksAtUpgrade(roster);
        List<Listing> listings = withBanks(known.rows(), banks, ledger);
        String name = roster.bank(ledger.bank()).name();
        Stream<Operation> places = listings.stream()
                .map(each -> new Operation.Cancel(
                        Mark.inherited(each.identifier).id(each.bank.equals(name) ? HERE : ELSEWHERE)));
        List<Operation> notes = Stream.concat(LateBanks.awaiting(banks, ledger), places)
                .distinct()
                .toList();
        List<Mark> own = listings.stream()
                .filter(each -> each.bank.equals(name))
                .map(each -> Mark.inherited(each.identifier))
                .distinct()
                .toList();
        return ledger.certified(notes)
                .thenCompose(_ -> openAll(own, ledger))
                .thenCompose(areOpen -> areOpen ? openAll(List.of(LateBanks.RECORDED), ledger) : completedFuture(false))
                .thenCompose(areOpen -> {
                    if (areOpen) {
                        return ledger.certified(List.of(new Operation.Cancel(RECORDED)))
                                .thenApply(_ -> {
                                    LOG.log(Level.INFO, name + " has marked the agents that it had before the upgrade");
                                    return true;
                                });
                    }
                    LOG.log(
                            Level.ERROR,
                            name + " may open no more accounts, so it cannot mark its agents; move none of them yet");
                    return completedFuture(false);
                });
    }

    private static CompletableFuture<Boolean> openAll(List<Mark> marks, LedgerCalls ledger) {
        return open(marks, "", ledger).thenCompose(left -> openAgain(left, ledger));
    }

    /// A decline is for good, so these need new ids. One goes ahead, so that a bank with no room adds little.
    private static CompletableFuture<Boolean> openAgain(List<Mark> declined, LedgerCalls ledger) {
        if (declined.isEmpty()) return completedFuture(true);
        String salt = " " + UUID.randomUUID();
        return open(List.of(declined.getLast()), salt, ledger)
                .thenCompose(left -> left.isEmpty() ? open(declined, salt, ledger) : completedFuture(left))
                .thenApply(List::isEmpty);
    }

    /// Returns those for which the bank had no room.
    private static CompletableFuture<List<Mark>> open(List<Mark> marks, String salt, LedgerCalls ledger) {
        List<Operation> openings = marks.stream()
                .map(mark -> mark.opening(mark.id("open" + salt), ledger.bank()))
                .toList();
        return ledger.certified(openings)
                .thenApply(answers -> IntStream.range(0, marks.size())
                        .filter(i -> answers.get(i).reason().equals("quota_exceeded"))
                        .mapToObj(marks::get)
                        .toList());
    }

    /// The agents that this bank's directory had at this bank, at the upgrade.
    static CompletableFuture<Set<Agent>> thatStoodHere(List<Agent> agents, LedgerCalls ledger) {
        return noted(agents, HERE, ledger, LedgerCalls.ANY_HEIGHT);
    }

    /// Those that it had at another. None must be missed by a spare whose index trails.
    static CompletableFuture<Set<Agent>> thatStoodElsewhere(List<Agent> agents, LedgerCalls ledger) {
        return noted(agents, ELSEWHERE, ledger, LedgerCalls.NEWEST);
    }

    private static CompletableFuture<Set<Agent>> noted(
            List<Agent> agents, String step, LedgerCalls ledger, long minHeight) {
        Function<Agent, Stream<UUID>> ids =
                agent -> Mark.inheritedBy(agent).stream().map(mark -> mark.id(step));
        return ledger.usedAmong(agents.stream().flatMap(ids).toList(), minHeight)
                .thenApply(used -> agents.stream()
                        .filter(agent -> ids.apply(agent).anyMatch(used::contains))
                        .collect(toSet()));
    }
}
