package meridian.cli.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Vigil;
import meridian.cli.csv.CsvOutput;
import meridian.gateway.sdk.InboxMessage;
import meridian.gateway.sdk.Messages;
import meridian.protocol.json.Json;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;
import org.jspecify.annotations.Nullable;

/// Reads a bank's inbox from all its gateways at once. A message is on the disk before it is answered or acknowledged.
final class InboxReader {
    static final List<String> COLUMNS = List.of(
            "type", "ref", "from", "id", "amount", "account", "status", "code", "reason", "deadline", "original_id");

    /// Short, since a poll that is abandoned would hold a message back from the next reader.
    private static final Duration POLL = Duration.ofMillis(250);

    private static final int REMEMBERED = 100_000;

    private final Path folder;
    private final @Nullable Function<String, byte[]> verdict;
    private final @Nullable Duration wait;
    private final boolean acknowledges;
    private final long startNanos = System.nanoTime();
    private final CsvOutput out = table();

    // Guarded by this object's monitor.
    private final SequencedSet<String> seen = new LinkedHashSet<>();
    private final Set<String> answered = new LinkedHashSet<>();
    private final Set<Messages> denying = new HashSet<>();
    private boolean hasTaken;
    private boolean wasServed;
    private @Nullable RuntimeException outage;
    private boolean hasFailed;

    /// @param verdict gives the pacs.002 for an offer's `ref`, or is null if offers are left to others
    /// @param wait for the first message, or null to go on for ever
    /// @param acknowledges false for a look, after which the bank's own system still gets every message
    InboxReader(
            Path folder, @Nullable Function<String, byte[]> verdict, @Nullable Duration wait, boolean acknowledges) {
        this.acknowledges = acknowledges;
        this.folder = folder;
        this.verdict = verdict;
        this.wait = wait;
    }

    static CsvOutput table() {
        return new CsvOutput(Terminal.out(), COLUMNS.toArray(String[]::new));
    }

    static void print(CsvOutput table, InboxMessage message) {
        table.row(COLUMNS.stream().map(message::text).toArray());
    }

    void read(List<Messages> gateways) throws InterruptedException {
        try (var threads = Executors.newCachedThreadPool()) {
            for (Future<Boolean> reader : threads.invokeAll(gateways.stream()
                    .<Callable<Boolean>>map(gateway -> () -> follow(gateway, gateways.size()))
                    .toList())) {
                if (reader.state() == Future.State.FAILED)
                    throw new CommandFailure(Causes.describe(reader.exceptionNow()), reader.exceptionNow());
            }
        }
        finish();
    }

    private synchronized void finish() {
        if (!wasServed && outage != null) throw outage;
        if (!answered.isEmpty()) {
            throw new CommandFailure("no outcome yet for " + String.join(", ", answered)
                    + "; ask for it with 'message outcome' and the offer's file");
        }
    }

    private boolean follow(Messages gateway, int gateways) throws InterruptedException {
        try {
            long ack = 0;
            boolean isDown = false;
            var size = new PageSize();
            do {
                try {
                    Messages.Page page = gateway.inbox(ack, wait == null ? size.next() : PageSize.MOST, POLL);
                    long gotNanos = System.nanoTime();
                    ack = take(gateway, page);
                    size.took(page.messages().size(), Duration.ofNanos(System.nanoTime() - gotNanos));
                    isDown = false;
                } catch (ClusterHttp.Unanswered | ClusterHttp.NotNow | Vigil.Silent | ClusterHttp.Denied e) {
                    if (e instanceof ClusterHttp.Denied && deniedBy(gateway) == gateways) throw e;
                    if (!isDown) noteOutage(e);
                    isDown = true;
                    Thread.sleep(POLL);
                }
            } while (!isOver());
            // This acknowledges the last page. What it brings comes again.
            if (acknowledges && !isDown)
                gateway.inbox(ack, Duration.ZERO).messages().forEach(this::keep);
            return true;
        } catch (RuntimeException e) {
            fail();
            throw e;
        }
    }

    private long take(Messages gateway, Messages.Page page) throws InterruptedException {
        served(gateway);
        for (InboxMessage message : page.messages()) {
            keep(message);
            if (verdict == null || !message.isOffer()) continue;
            answering(message);
            try {
                var _ = gateway.sendOnce(verdict.apply(message.ref()), POLL);
            } catch (ClusterHttp.Absent e) {
                Terminal.note(Causes.describe(e));
            }
        }
        return acknowledges ? page.ack() : 0;
    }

    private synchronized void keep(InboxMessage message) {
        // A letter that could not be read comes in an outcome, which an ordinary one must not replace.
        String name = nameOf(message.ref(), message.json().has("letter") ? "unreadable" : message.type());
        if (message.isOutcome()) answered.remove(message.ref());
        if (seen.contains(name)) return;
        store(folder.resolve(name + ".xml"), message.xml().getBytes(UTF_8));
        store(folder.resolve(name + ".json"), Json.toBytes(message.json()));
        // Only now, or the other gateway's copy would be acknowledged after a failed write.
        seen.add(name);
        if (seen.size() > REMEMBERED) seen.removeFirst();
        print(out, message);
        Terminal.out().flush();
        hasTaken |= verdict == null;
    }

    /// A repeat must not harm the copy that was acknowledged, and a new file's name must outlive a power loss too.
    private static void store(Path file, byte[] content) {
        try {
            DurableFiles.replaceAmongOthers(file, content, SecretFiles.ownerOnly());
        } catch (IOException e) {
            throw new CommandFailure(file + " could not be written whole: " + Causes.describe(e), e);
        }
    }

    private static String nameOf(String ref, String type) {
        if (Stream.of(ref, type).allMatch(part -> part.matches("\\w[\\w.]*"))) return ref + "." + type;
        throw new CommandFailure("the gateway gave a message that no file can be named for");
    }

    private synchronized void answering(InboxMessage offer) {
        hasTaken = true;
        if (!seen.contains(nameOf(offer.ref(), "pacs.002"))) answered.add(offer.ref());
    }

    private synchronized boolean isOver() {
        if (hasFailed || wait == null) return hasFailed;
        return (hasTaken && answered.isEmpty()) || System.nanoTime() - startNanos >= wait.toNanos();
    }

    private synchronized void noteOutage(RuntimeException cause) {
        outage = cause;
        Terminal.note(Causes.describe(cause) + "; waiting");
    }

    /// Counts those that deny the token. One may just have yet to load a new one.
    private synchronized int deniedBy(Messages gateway) {
        denying.add(gateway);
        return denying.size();
    }

    private synchronized void served(Messages gateway) {
        denying.remove(gateway);
        wasServed = true;
    }

    private synchronized void fail() {
        hasFailed = true;
    }
}
