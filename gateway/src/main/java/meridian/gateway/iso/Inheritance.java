package meridian.gateway.iso;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Releases before 3.0.0 made no [Claims], and paid at whichever bank the directory gave. So at the upgrade each bank
/// puts its directory's agents on the ledger, once: a [Mark] for each identifier that has stood for it, and a cancelled
/// id for each that has stood for another bank, which may never run a gateway again. Both defeat a claim.
/// Until a bank has done so, it is one of the others' [LateBanks].
public final class Inheritance {
    /// Of a gateway that no earlier release has run.
    public static final Inheritance NONE = new Inheritance(null);

    private static final System.Logger LOG = System.getLogger(Inheritance.class.getName());
    private static final String INDEX = "index";
    private static final String NOTE = "upgraded";
    private static final UUID RECORDED = Mark.inherited(Agent.withBic("")).id("recorded");
    private static final String HERE = "here";
    private static final String ELSEWHERE = "elsewhere";

    private final @Nullable Function<Roster, List<Listing>> listings;

    /// An identifier, and a bank that it has stood for.
    record Listing(Agent identifier, String bank) {}

    private Inheritance(@Nullable Function<Roster, List<Listing>> listings) {
        this.listings = listings;
    }

    /// Call it before the bank's data folder is opened, which hides who wrote it. This release marks a folder
    /// before it makes an index there.
    public static Inheritance in(Path folder, DirectoryFile directory) {
        Path note = folder.resolve(NOTE);
        try {
            if (Files.exists(folder.resolve(INDEX)) && !Files.exists(folder.resolve(FolderLock.FORMAT)))
                DurableFiles.replace(note, new byte[0]);
        } catch (IOException e) {
            throw new StartupException("bad_data_folder", "cannot use " + folder + ": " + e);
        }
        return Files.exists(note)
                ? new Inheritance(roster -> directory.atStart().under(roster).listings())
                : NONE;
    }

    /// False while the bank may open no more accounts.
    CompletableFuture<Boolean> recorded(LedgerCalls ledger) {
        Function<Roster, List<Listing>> source = listings;
        if (source == null) return completedFuture(true);
        return ledger.knownAmong(List.of(RECORDED))
                .thenCompose(used -> used.contains(RECORDED)
                        ? completedFuture(true)
                        : ledger.confirmedRoster()
                                .thenCompose(roster ->
                                        record(withJoined(source.apply(roster), roster, ledger), roster, ledger)));
    }

    /// A bank's name is its member id with no row. Only a founder's needs no mark, since the genesis fixes it.
    private static List<Listing> withJoined(List<Listing> listings, Roster roster, LedgerCalls ledger) {
        Stream<Listing> names = roster.banks().stream()
                .filter(bank -> !ledger.founders().hasBank(bank.index()))
                .map(bank -> new Listing(Agent.withMemberId(bank.name()), bank.name()));
        return Stream.concat(listings.stream(), names).toList();
    }

    private static CompletableFuture<Boolean> record(List<Listing> listings, Roster roster, LedgerCalls ledger) {
        String name = roster.bank(ledger.bank()).name();
        Stream<Operation> places = listings.stream()
                .map(each -> new Operation.Cancel(
                        Mark.inherited(each.identifier).id(each.bank.equals(name) ? HERE : ELSEWHERE)));
        List<Operation> notes = Stream.concat(LateBanks.awaiting(roster, ledger), places)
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
