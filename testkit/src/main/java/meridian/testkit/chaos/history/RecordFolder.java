package meridian.testkit.chaos.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import meridian.cli.CommandFailure;
import meridian.cli.csv.Spellings;
import meridian.protocol.operation.Amount;
import meridian.testkit.load.check.Balances;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/// All that a run leaves: its header, its events, and one node's exports from before and after.
public record RecordFolder(Path dir) {
    public static final String OPENING = "opening";
    public static final String CLOSING = "closing";
    public static final String TRANSFERS = "transfers";
    public static final String OUTSIDE_FAULTS = "faults.jsonl";

    static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build();

    private static final int BUFFER_BYTES = 1 << 16;
    private static final int ROWS_PER_TASK = 4096;

    public void write(Header header) {
        JSON.writeValue(dir.resolve("header.json"), header);
    }

    public Header header() throws IOException {
        var header = JSON.readTree(Files.readAllBytes(dir.resolve("header.json")));
        if (header.path("version").asInt(0) != Header.VERSION) {
            throw new CommandFailure(dir + " has a record of another version; check it with the build that made it");
        }
        return JSON.treeToValue(header, Header.class);
    }

    Path eventsFile() {
        return dir.resolve("events.jsonl");
    }

    /// In the order of their `atMicros`.
    public void readEvents(Consumer<Event> reader) throws IOException {
        try (var lines = Files.lines(eventsFile())) {
            lines.forEach(line -> reader.accept(JSON.readValue(line, Event.class)));
        }
    }

    /// Empty unless whoever injected faults from outside has listed them.
    public List<OutsideFault> outsideFaults() throws IOException {
        Path file = dir.resolve(OUTSIDE_FAULTS);
        if (!Files.exists(file)) return List.of();
        try (var lines = Files.lines(file)) {
            return lines.map(line -> JSON.readValue(line, OutsideFault.class)).toList();
        } catch (JacksonException e) {
            throw new CommandFailure(file + " is malformed: " + e.getOriginalMessage(), e);
        }
    }

    public OutputStream createTable(String table) throws IOException {
        return new GZIPOutputStream(Files.newOutputStream(fileOf(table)), BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
    }

    /// A node's CSV has no quoting, so its rows are simply split. They are parsed on all cores, and read in order.
    public <R> void readRows(String table, Function<String[], R> parser, Consumer<R> reader) throws IOException {
        try (var file = Files.newInputStream(fileOf(table));
                var text = new BufferedReader(
                        new InputStreamReader(new GZIPInputStream(file, BUFFER_BYTES), UTF_8), BUFFER_BYTES)) {
            text.lines()
                    .skip(1)
                    .gather(Gatherers.windowFixed(ROWS_PER_TASK))
                    .gather(Gatherers.mapConcurrent(
                            2 * Runtime.getRuntime().availableProcessors(),
                            rows -> rows.stream()
                                    .map(row -> parser.apply(row.split(",", -1)))
                                    .toList()))
                    .forEachOrdered(rows -> rows.forEach(reader));
        }
    }

    /// The balances of the accounts that the plan uses. A negative one is read as such, for the checker to find.
    public Balances balances(String table, Spellings spellings) throws IOException {
        var keys = LongStream.builder();
        var amounts = LongStream.builder();
        readRows(table, cells -> cells, cells -> {
            long key = spellings.account(cells[0]).key();
            if (Plan.isScripted(key)) return;
            keys.add(key);
            amounts.add(signed(cells[1], spellings.decimals()));
        });
        return Balances.of(
                0,
                keys.build().toArray(),
                amounts.build().toArray(),
                spellings.banks().size());
    }

    public static long signed(String amount, int decimals) {
        return amount.startsWith("-")
                ? -Amount.parseBalance(amount.substring(1), decimals)
                : Amount.parseBalance(amount, decimals);
    }

    private Path fileOf(String table) {
        return dir.resolve(table + ".csv.gz");
    }
}
