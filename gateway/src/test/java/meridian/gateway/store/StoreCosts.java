package meridian.gateway.store;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// Prints what a bank's store costs for each payment that it receives by message: a look-up of the new id, the credit,
/// its name and its parties, in pages of 150. Its arguments are a new folder and a number of payments. With a third, a
/// horizon has that many payments.
final class StoreCosts {
    static final int PAGE = 150;
    private static final int REPORTS = 10;

    private final CreditRows rows;
    private long lookUpNanos;
    private long creditNanos;
    private long gistNanos;
    private long trimNanos;

    private StoreCosts(CreditRows rows) {
        this.rows = rows;
    }

    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        int pagesOfAReport = Integer.parseInt(arguments[1]) / PAGE / REPORTS;
        double count = (double) pagesOfAReport * PAGE;
        System.out.println("payments,look_up_us,credit_us,parties_us,other_threads_us,longest_trim_ms,bytes,mb");
        try (var store = new TableFolder(folder)) {
            for (int report = 0; report < REPORTS; report++) {
                var costs = new StoreCosts(new CreditRows(store.open()));
                long otherNanos = processNanos() - threadNanos();
                SplittableRandom ids = new SplittableRandom(report + 2);
                for (int page = 0; page < pagesOfAReport; page++) {
                    long height = (long) report * pagesOfAReport + page + 1;
                    costs.receive(ids, height);
                    if (arguments.length > 2) costs.trim(height, Long.parseLong(arguments[2]) / PAGE);
                }
                store.open().save();
                otherNanos = processNanos() - threadNanos() - otherNanos;
                System.out.printf(
                        "%.0f,%.1f,%.1f,%.1f,%.1f,%d,%.0f,%d%n",
                        count * (report + 1),
                        costs.lookUpNanos / count / 1000,
                        costs.creditNanos / count / 1000,
                        costs.gistNanos / count / 1000,
                        otherNanos / count / 1000,
                        costs.trimNanos / 1_000_000,
                        tableBytesIn(folder) / count / (report + 1),
                        tableBytesIn(folder) >> 20);
            }
        }
    }

    /// Made-up payments of one block.
    record Page(List<Fate> credits, Map<GistKey, Gist> gists) {
        static Page at(SplittableRandom dice, long height) {
            var page = new Page(new ArrayList<>(), new HashMap<>());
            String messageId = hex(dice);
            for (int index = 0; index < PAGE; index++) {
                Fate credit = creditAt(dice, height, index);
                page.credits.add(credit);
                page.gists.put(GistKey.of(credit), gistOf(dice, credit, messageId));
            }
            return page;
        }
    }

    private void receive(SplittableRandom dice, long height) {
        var page = Page.at(dice, height);
        List<Fate> credits = page.credits;
        long startNanos = threadNanos();
        if (rows.fatesOf(credits.stream().map(Fate::id).toList()).stream().anyMatch(known -> !known.isEmpty()))
            throw new AssertionError("a new id is known");
        long lookedNanos = threadNanos();
        var changes = new TableChanges();
        credits.forEach(credit -> rows.addName(dice.nextLong(), credit, changes));
        var _ = rows.add(credits, changes);
        rows.tables().write(changes);
        long creditedNanos = threadNanos();
        rows.keepGists(page.gists);
        gistNanos += threadNanos() - creditedNanos;
        creditNanos += creditedNanos - lookedNanos;
        lookUpNanos += lookedNanos - startNanos;
    }

    /// Heights stand for times.
    private void trim(long height, long horizon) {
        if (height % (horizon / 2) != 0) return;
        long startNanos = System.nanoTime();
        rows.divide(rows.volumes()
                .followedBy(new Volumes.Volume(height + 1, height))
                .trimmedTo(height - horizon, false));
        if (rows.volumes().first() > 0) rows.reclaim();
        trimNanos = Math.max(trimNanos, System.nanoTime() - startNanos);
    }

    private static Fate creditAt(SplittableRandom dice, long height, int index) {
        var id = new UUID(dice.nextLong(), dice.nextLong());
        int payer = dice.nextInt(30);
        var bytes = new byte[SealNames.NAMES_AT + 2 * Long.BYTES];
        dice.nextBytes(bytes);
        ByteBuffer.wrap(bytes).put(SealNames.NAMED_AND_ACCEPTED).put((byte) 0).putInt(payer);
        bytes[Reference.MAX_BYTES] = SealNames.countByte(2);
        Reference seal = Reference.of(bytes);
        long amount = dice.nextLong(1, 1_000_000);
        var to = new AccountId(3, dice.nextInt(1_000_000));
        var ref = Ticket.Ref.of(payer, id, seal, amount, true);
        return new Fate(payer, id, ref, amount, Verdict.PAID, to, dice.nextInt(1_000_000), true, height, index, seal);
    }

    private static Gist gistOf(SplittableRandom dice, Fate credit, String messageId) {
        var payer = new Agent("BANKDE%02dXXX".formatted(credit.payer()), "", "");
        return new Gist(
                "pacs.008.001.08",
                List.of(messageId),
                new References("", hex(dice), hex(dice), credit.id().toString()),
                payer,
                new Gist.Party(payer, dice.nextLong(), List.of()),
                new Gist.Party(new Agent("BANKDE03XXX", "", ""), dice.nextLong(), List.of()));
    }

    private static String hex(SplittableRandom dice) {
        return HexFormat.of().toHexDigits(dice.nextLong()) + HexFormat.of().toHexDigits(dice.nextLong());
    }

    private static long tableBytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long processNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }
}
