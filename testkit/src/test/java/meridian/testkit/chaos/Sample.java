package meridian.testkit.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.testkit.chaos.history.Event.digestOf;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Basis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Amount;
import meridian.testkit.chaos.check.Verdict;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Event.Wording;
import meridian.testkit.chaos.history.Header;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.history.Recorder;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;
import meridian.testkit.load.traffic.AccountDirectory;

/// The record of a short, sound run of one bank, for tests to doctor.
///
/// Transfers 0 to 2 apply at height 10. The quorum is gone from second 3 to 20, and 3 is refused. Then 4 applies at
/// height 20, core-1 cheats and is replaced, and 5 applies at height 30.
final class Sample {
    static final long SECOND = 1_000_000;
    static final List<String> FOUNDERS = List.of("core-1", "core-2", "core-3", "core-4");
    static final List<String> SUCCESSORS = List.of("standby-1", "core-2", "core-3", "core-4");

    record Row(long height, int index, int serial, Status status) {}

    final Plan plan;
    final List<Event> events = new ArrayList<>();
    final List<Row> rows = new ArrayList<>();
    long openingMinorUnits = 100_000_000;
    long mintedMinorUnits;
    boolean excusesStartups;
    UnaryOperator<String> onExport = line -> line;
    private final List<String> banks;
    private final long[] accounts;
    private final List<String> outsideFaults = new ArrayList<>();
    private final List<String> orderLines = new ArrayList<>();
    private boolean injectsFaults = true;

    /// Only the first of the banks pays.
    Sample(String... banks) {
        this.banks = List.of(banks);
        accounts = IntStream.range(0, 3 * banks.length)
                .mapToLong(i -> AccountId.key(i / 3, i % 3 + 1))
                .toArray();
        plan = new Plan(header(true), new AccountDirectory(accounts, banks.length));
        for (int serial = 0; serial < 3; serial++) rows.add(new Row(10, serial, serial, Status.APPLIED));
        rows.add(new Row(20, 0, 4, Status.APPLIED));
        rows.add(new Row(30, 0, 5, Status.APPLIED));
        write(1, Call.SEND, applied(0, 3, 10));
        write(10, Call.SEND, Span.open(3, 1, Status.REFUSED));
        events.add(new Event.Outage(19 * SECOND, 3 * SECOND, List.of(0)));
        events.add(new Event.Excuse(20 * SECOND, 3 * SECOND, List.of(0)));
        write(22, Call.SEND, applied(4, 1, 20));
        events.add(new Event.Cheat(23 * SECOND, "core-1"));
        events.add(new Event.Proof(24 * SECOND, "watcher-1", true, "core-1", "two_blocks"));
        events.add(new Event.Sighting(25 * SECOND, SUCCESSORS, List.of("core-1"), Map.of("core-2", tip(25, "aa"))));
        write(26, Call.SEND, applied(5, 1, 30));
        events.add(new Event.End(27 * SECOND));
        events.add(new Event.Export(28 * SECOND, "core-2", RecordFolder.TRANSFERS, "same"));
        events.add(new Event.Export(28 * SECOND, "core-3", RecordFolder.TRANSFERS, "same"));
    }

    private Header header(boolean injectsFaults) {
        var gateways = Collections.nCopies(banks.size(), List.of("gateway-1"));
        return new Header(Header.VERSION, 1, 77, 0, 0, injectsFaults, banks, gateways, "EUR", 2);
    }

    /// The second bank, which is owed no service, gets an empty page of its feed as of this height.
    void readAsAnotherBank(int second, long height) {

        events.add(new Event.Excuse(27 * SECOND, 0, List.of(1)));
        events.add(new Event.FeedPage(second * SECOND + 1, second * SECOND, 1, 1, 9, height, 0));
    }

    /// Makes it the record of a run that was not told of its outage.
    void leaveFaultsToOthers() {
        injectsFaults = false;
        events.removeIf(event -> event instanceof Event.Outage || event instanceof Event.Excuse);
        events.add(new Event.Sighting(0, FOUNDERS, List.of(), Map.of()));
    }

    /// Injecting it and healing it each take the second before the one given.
    void outsideFault(String effect, int fromSecond, int toSecond, String... processes) {
        outsideFaults.add("""
                {"what": "a test", "effect": "%s", "processes": ["%s"], \
                "beginning_ms": %d000, "begun_ms": %d000, "healing_ms": %d000, "healed_ms": %d000}\
                """.formatted(
                        effect, String.join("\", \"", processes), fromSecond - 1, fromSecond, toSecond - 1, toSecond));
    }

    static Span applied(int first, int count, long height) {
        return new Span(first, count, Status.APPLIED, "", height, 0, false, Basis.COMMIT);
    }

    static Event.Tip tip(long height, String root) {
        return new Event.Tip(height, root);
    }

    /// A call that is sent at that second and answered at once.
    void write(int second, Call call, Span answer) {
        events.add(new Event.Write(second * SECOND + 1, second * SECOND, 0, call, List.of(answer)));
    }

    void lookUp(int second, long minHeight, long asOf, Span answer) {
        events.add(new Event.Lookup(second * SECOND + 1, second * SECOND, 0, minHeight, asOf, answer));
    }

    /// A read of the first account, which is wrong by `errorMinorUnits`.
    void readBalance(int second, long height, long errorMinorUnits) {
        long balance = balancesAt(height).getOrDefault(accounts[0], 0L) + errorMinorUnits;
        events.add(new Event.BalanceRead(second * SECOND + 1, second * SECOND, 0, 0, height, accounts[0], balance));
    }

    /// A statement of these heights that lists these rows.
    void statement(long firstHeight, long lastHeight, List<Row> listed) {
        events.add(new Event.Statement(26 * SECOND, 0, "csv", firstHeight, lastHeight, digest(listed)));
    }

    /// A page of the feed, read at the end, that lists these rows.
    void feedPage(long firstHeight, long lastHeight, long asOf, List<Row> listed) {
        events.add(new Event.FeedPage(27 * SECOND, 27 * SECOND, 0, firstHeight, lastHeight, asOf, digest(listed)));
    }

    boolean movesMoney(Row row) {
        Plan.Transfer paid = plan.transfer(0, row.serial());
        return paid.from() != paid.to();
    }

    /// Each row must be alone in its block.
    private long digest(List<Row> listed) {
        long digest = 0;
        for (Row row : listed) {
            Plan.Transfer paid = plan.transfer(0, row.serial());
            if (!movesMoney(row)) continue;
            digest += digest(row, paid.from(), paid.to(), -paid.minorUnits())
                    + digest(row, paid.to(), paid.from(), paid.minorUnits());
        }
        return digest;
    }

    private long digest(Row row, long account, long other, long change) {
        long balance = balancesAt(row.height()).getOrDefault(account, 0L);
        return digestOf(row.height(), row.index(), plan.id(0, row.serial()), account, other, change, balance);
    }

    /// The first order's message with these transactions, of which `told` gets this status.
    void report(Wording told, String status, String code, String place, Wording... message) {
        events.add(new Event.Report(26 * SECOND, 0, 1, false, List.of(message), told, status, code, place));
    }

    /// Pays the first order at this height. It moves nothing, so that no balance has to follow.
    void payOrder(long height) {
        String account = plan.spell(accounts[0]);
        orderLines.add("%d,0,%s,%s,%s,0.01,applied,".formatted(height, new UUID(1, height), account, account));
    }

    void forget(int second) {
        events.removeIf(event -> event.atMicros() / SECOND == second);
    }

    /// Goes through the files, as a real run does. The closing balances follow the rows, doctored or not.
    Verdict verdict(Path dir) throws IOException {
        var folder = new RecordFolder(dir);
        folder.write(header(injectsFaults));
        if (!injectsFaults) Files.write(dir.resolve(RecordFolder.OUTSIDE_FAULTS), outsideFaults);
        try (var recorder = new Recorder(folder)) {
            events.sort(Comparator.comparingLong(Event::atMicros));
            events.forEach(event -> recorder.add(_ -> event));
        }
        Map<Long, Long> closing = balancesAt(Long.MAX_VALUE);
        closing.merge(accounts[0], mintedMinorUnits, Long::sum);
        save(folder, RecordFolder.OPENING, linesOf(balancesAt(0)));
        save(folder, RecordFolder.CLOSING, linesOf(closing));
        save(
                folder,
                RecordFolder.TRANSFERS,
                Stream.concat(rows.stream().map(this::lineOf).map(onExport), orderLines.stream())
                        .toList());
        return Verdict.on(folder, excusesStartups);
    }

    private Map<Long, Long> balancesAt(long height) {
        var balances = new TreeMap<Long, Long>();
        for (long account : accounts) balances.put(account, openingMinorUnits);
        for (Row row : rows) {
            if (row.height() > height || row.status() != Status.APPLIED) continue;
            Plan.Transfer transfer = plan.transfer(0, row.serial());
            balances.merge(transfer.from(), -transfer.minorUnits(), Long::sum);
            balances.merge(transfer.to(), transfer.minorUnits(), Long::sum);
        }
        return balances;
    }

    private List<String> linesOf(Map<Long, Long> balances) {
        return balances.entrySet().stream()
                .map(entry -> plan.spell(entry.getKey()) + "," + (entry.getValue() < 0 ? "-" : "")
                        + Amount.format(Math.abs(entry.getValue()), 2))
                .toList();
    }

    private String lineOf(Row row) {
        Plan.Transfer transfer = plan.transfer(0, row.serial());
        return "%d,%d,%s,%s,%s,%s,%s"
                .formatted(
                        row.height(),
                        row.index(),
                        transfer.id(),
                        plan.spell(transfer.from()),
                        plan.spell(transfer.to()),
                        Amount.format(transfer.minorUnits(), 2),
                        row.status() == Status.APPLIED ? "applied," : "declined,insufficient_funds");
    }

    private static void save(RecordFolder folder, String table, List<String> lines) throws IOException {
        try (OutputStream file = folder.createTable(table)) {
            file.write(("header\n" + String.join("\n", lines) + "\n").getBytes(UTF_8));
        }
    }
}
