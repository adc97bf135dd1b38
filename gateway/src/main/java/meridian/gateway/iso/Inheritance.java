package meridian.gateway.iso;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.core.Gateway;
import meridian.protocol.operation.Operation;
import meridian.protocol.roster.Roster;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.FolderLock;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// Releases before 3.0.0 made no [Claim], and paid at whichever bank the directory gave. So at the upgrade each bank
/// puts its directory's agents on the ledger, once: a [Mark] for each identifier that has stood for it, and a cancelled
/// id for each that has stood for another bank, which may never run a gateway again. Both defeat a claim.
public final class Inheritance {
    /// Of a gateway that no earlier release has run.
    public static final Inheritance NONE = new Inheritance(null);

    private static final System.Logger LOG = System.getLogger(Inheritance.class.getName());
    private static final String NOTE = "upgraded";
    private static final UUID RECORDED = Mark.inherited(Agent.withBic("")).id("recorded");
    private static final int OPERATIONS_AT_ONCE = 4096;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long LOOK_AGAIN_MS = 500;

    private final @Nullable Function<Roster, List<Listing>> listings;

    /// An identifier, and a bank that it has stood for.
    record Listing(Agent identifier, String bank) {}

    /// @param isLost whether this bank's own directory had the agent at another
    /// @param marks those that other banks have if theirs had it at them
    record Rivals(boolean isLost, List<Mark> marks) {}

    private Inheritance(@Nullable Function<Roster, List<Listing>> listings) {
        this.listings = listings;
    }

    /// Call it before the bank's data folder is opened, which hides who wrote it.
    public static Inheritance in(Path folder, DirectoryFile directory) {
        Path note = folder.resolve(NOTE);
        try {
            if (Files.exists(folder.resolve(FolderLock.FILE_NAME)) && !Files.exists(folder.resolve(FolderLock.FORMAT)))
                DurableFiles.replace(note, new byte[0]);
        } catch (IOException e) {
            throw new StartupException("bad_data_folder", "cannot use " + folder + ": " + e);
        }
        return Files.exists(note)
                ? new Inheritance(roster -> directory.atStart().under(roster).listings())
                : NONE;
    }

    /// Records it as soon as this gateway is the bank's writer, since other banks rely on it.
    public void recordSoon(Gateway gateway) {
        GatewayState state = gateway.status().state();
        if (listings == null || state == GatewayState.STOPPED || state == GatewayState.HALTED) return;
        Runnable later = () -> CompletableFuture.delayedExecutor(LOOK_AGAIN_MS, TimeUnit.MILLISECONDS)
                .execute(() -> recordSoon(gateway));
        if (state != GatewayState.WRITING) {
            later.run();
            return;
        }
        var ledger = new LedgerCalls(gateway, System::nanoTime, Thread::startVirtualThread, Await.COMMIT, PATIENCE);
        var _ = recorded(ledger).whenComplete((_, failure) -> {
            if (failure != null) later.run();
        });
    }

    CompletableFuture<Void> recorded(LedgerCalls ledger) {
        Function<Roster, List<Listing>> source = listings;
        if (source == null) return CompletableFuture.allOf();
        return ledger.usedAmong(List.of(RECORDED), LedgerCalls.ANY_HEIGHT)
                .thenCompose(used -> used.isEmpty()
                        ? ledger.confirmedRoster().thenCompose(roster -> record(source.apply(roster), roster, ledger))
                        : CompletableFuture.allOf());
    }

    private static CompletableFuture<Void> record(List<Listing> listings, Roster roster, LedgerCalls ledger) {
        String name = roster.bank(ledger.bank()).name();
        var operations = new ArrayList<Operation>();
        for (Listing each : listings) {
            Mark mark = Mark.inherited(each.identifier);
            operations.add(
                    each.bank.equals(name)
                            ? mark.opening(mark.id("open"), ledger.bank())
                            : new Operation.Cancel(mark.id("elsewhere")));
        }
        CompletableFuture<Void> done = CompletableFuture.allOf();
        for (List<Operation> some : operations.stream()
                .distinct()
                .gather(Gatherers.windowFixed(OPERATIONS_AT_ONCE))
                .toList()) {
            done = done.thenCompose(_ -> ledger.certified(some)).thenAccept(answers -> {
                if (answers.stream().anyMatch(each -> each.reason().equals("quota_exceeded")))
                    LOG.log(
                            Level.ERROR,
                            name + " may open no more accounts, so it cannot mark all its debtors' agents");
            });
        }
        return done.thenCompose(_ -> ledger.certified(List.of(new Operation.Cancel(RECORDED))))
                .thenAccept(_ -> {});
    }

    /// A branch that had no row of its own stood for its head office's bank. A spare's index may trail the record.
    static CompletableFuture<Rivals> rivalsOf(Agent agent, LedgerCalls ledger) {
        UUID ownBranch = Mark.inherited(Agent.withBic(agent.bic())).id("open");
        return ledger.usedAmong(List.of(ownBranch), LedgerCalls.NEWEST).thenCompose(listed -> {
            var identifiers = new ArrayList<>(agent.identifiers());
            if (listed.isEmpty() && !agent.bic().isEmpty()) identifiers.add(agent.headOffice());
            List<Mark> marks =
                    identifiers.stream().distinct().map(Mark::inherited).toList();
            List<UUID> elsewhere =
                    marks.stream().map(mark -> mark.id("elsewhere")).toList();
            return ledger.usedAmong(elsewhere, LedgerCalls.NEWEST)
                    .thenApply(used -> new Rivals(!used.isEmpty(), marks));
        });
    }
}
