package meridian.testkit.simulation.census;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/// The checked-in costs: one column for each size of consortium, and one row for each figure.
final class CostTable {
    record Column(int banks, int members) {
        /// A light load and a short window, so that a test can afford them.
        Map<String, Double> measure() {
            String sites = members > 7 ? "national" : "reference";
            return new Census(Setup.of("--banks " + banks + " --members " + members + " --sites " + sites
                            + " --rate 2000 --window-ms 500 --warm-ms 200"))
                    .run();
        }

        String name() {
            return banks + "_banks_" + members + "_members";
        }
    }

    static final List<Column> COLUMNS =
            List.of(new Column(30, 7), new Column(30, 13), new Column(1000, 7), new Column(1000, 13));

    /// Any change to the code draws the run's chances anew, which moves a figure by less than this share.
    private static final double CHANCE = 0.05;

    /// The ends of a short run's waits move by more than that.
    private static final List<String> LEFT_OUT = List.of("wait_worst_p99_ms", "wait_longest_ms");

    private CostTable() {}

    /// Runs every column, and returns the lines of a CSV file.
    static List<String> measure() {
        var rows = new LinkedHashMap<String, String>();
        COLUMNS.forEach(column -> rows.merge("measure", "," + column.name(), String::concat));
        for (Map<String, Double> figures : COLUMNS.stream().map(Column::measure).toList()) {
            figures.forEach((name, value) -> rows.merge(name, "," + format(value), String::concat));
        }
        LEFT_OUT.forEach(rows::remove);
        return rows.entrySet().stream()
                .map(row -> row.getKey() + row.getValue())
                .toList();
    }

    /// Names each figure that is off. A gain counts too, or a later loss could hide behind it.
    static List<String> differences(List<String> table, Column column, Map<String, Double> measured) {
        int place = List.of(table.getFirst().split(",", -1)).indexOf(column.name());
        var listed = new LinkedHashMap<String, Double>();
        for (String line : table.subList(1, table.size())) {
            String[] cells = line.split(",", -1);
            listed.put(cells[0], Double.valueOf(cells[place]));
        }
        var differences = new ArrayList<String>();
        measured.forEach((name, value) -> {
            Double expected = listed.get(name);
            if (LEFT_OUT.contains(name)) return;
            if (expected == null || Math.abs(Double.parseDouble(format(value)) - expected) > CHANCE * expected)
                differences.add(name + " is " + format(value) + ", and the table has " + expected);
        });
        return differences;
    }

    static String format(double value) {
        return String.format(Locale.ROOT, value < 100 ? "%.2f" : "%.0f", value);
    }
}
