package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Releases before 3.0.0 made no [Claims], and paid at whichever bank the directory gave. So at the upgrade each bank
/// puts its directory's agents on the ledger, once: a [Mark] for each identifier that has stood for it, and one of its
/// [Notes] for each that has stood for another bank, which may never run a gateway again. Both defeat a claim.
/// They come from its [UpgradeNote], however late that is. Until then, it is one of the others' [LateBanks].
public final class Inheritance {
    /// Of a gateway that no earlier release has run.
    public static final Inheritance NONE = new Inheritance(null, null, "");

    /// What a bank notes last.
    static final UUID RECORDED = Mark.inherited(Agent.withBic("")).id("recorded");

    private static final System.Logger LOG = System.getLogger(Inheritance.class.getName());
    private static final String HERE = "here";
    private static final String ELSEWHERE = "elsewhere";

    private final @Nullable Path file;
    private final String ifNoNote;
    private volatile @Nullable UpgradeNote note;
    private CompletableFuture<Boolean> recording = completedFuture(false);

    /// An identifier, and a bank that it has stood for.
    record Listing(Agent identifier, String bank) {}

    /// @param ifNoNote what the operator is told while the bank cannot mark its agents for lack of a note
    Inheritance(@Nullable Path file, @Nullable UpgradeNote note, String ifNoNote) {
        this.file = file;
        this.note = note;
        this.ifNoNote = ifNoNote;
    }

    boolean hasNote() {
        return note != null;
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

    /// False while the bank may open no more accounts, or this gateway lacks its note.
    CompletableFuture<Boolean> recorded(LedgerCalls ledger) {
        return file == null ? completedFuture(true) : ledger.awaiting(this::recording);
    }

    /// All who ask share one attempt, since it may take hundreds of thousands of operations.
    private synchronized CompletableFuture<Boolean> recording(LedgerCalls ledger) {
        if (recording.isDone()) recording = recordUnlessDone(ledger);
        return recording;
    }

    private CompletableFuture<Boolean> recordUnlessDone(LedgerCalls ledger) {
        return ledger.notes().knownAmong(List.of(RECORDED)).thenCompose(made -> {
            if (made.contains(RECORDED)) return completedFuture(true);
            UpgradeNote known = note;
            if (known != null) return ledger.confirmedRoster().thenCompose(roster -> record(known, roster, ledger));
            LOG.log(Level.ERROR, ifNoNote);
            return completedFuture(false);
        });
    }

    /// A bank's name is its member id with no row. Only a founder's needs no mark, since the genesis fixes it.
    private static List<Listing> withBanks(List<Listing> rows, List<Bank> banks, LedgerCalls ledger) {
        var listings = new ArrayList<>(rows);
        for (Bank bank : banks) {
            if (bank.bic() != null) listings.add(new Listing(Agent.withBic(bank.bic()), bank.name()));
            if (!ledger.isFounder(bank)) listings.add(new Listing(Agent.withMemberId(bank.name()), bank.name()));
        }
        return listings;
    }

    private CompletableFuture<Boolean> record(UpgradeNote known, Roster roster, LedgerCalls ledger) {
        List<Bank> banks = banksAtUpgrade(roster);
        List<Listing> listings = withBanks(known.rows(), banks, ledger);
        String name = roster.bank(ledger.bank()).name();
        Stream<UUID> places = listings.stream()
                .map(each -> Mark.inherited(each.identifier).id(each.bank.equals(name) ? HERE : ELSEWHERE));
        List<UUID> notes = Stream.concat(LateBanks.awaiting(banks, ledger), places)
                .distinct()
                .toList();
        Stream<Mark> agents =
                listings.stream().filter(each -> each.bank.equals(name)).map(each -> Mark.inherited(each.identifier));
        List<Mark> own = Stream.concat(LateBanks.joinedAmong(banks, ledger), agents)
                .distinct()
                .toList();
        return ledger.notes()
                .make(notes)
                .thenCompose(_ -> openAll(own, ledger))
                .thenCompose(areOpen -> areOpen ? openAll(List.of(LateBanks.RECORDED), ledger) : completedFuture(false))
                .thenCompose(areOpen -> {
                    if (areOpen) {
                        return ledger.notes().make(List.of(RECORDED)).thenApply(_ -> {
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

    /// Returns those for which the bank had no room, or whose id was taken.
    private static CompletableFuture<List<Mark>> open(List<Mark> marks, String salt, LedgerCalls ledger) {
        List<Operation> openings = marks.stream()
                .map(mark -> mark.opening(mark.id("open" + salt), ledger.bank()))
                .toList();
        return ledger.certified(openings)
                .thenApply(answers -> IntStream.range(0, marks.size())
                        .filter(i -> Mark.failedToOpen(answers.get(i)))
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
        return ledger.notes()
                .among(agents.stream().flatMap(ids).toList(), minHeight)
                .thenApply(used -> agents.stream()
                        .filter(agent -> ids.apply(agent).anyMatch(used::contains))
                        .collect(toSet()));
    }
}
