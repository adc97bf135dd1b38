package meridian.testkit.simulation.census;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CostTableTest {
    static List<CostTable.Column> columns() {
        return CostTable.COLUMNS;
    }

    @ParameterizedTest
    @MethodSource("columns")
    void codeCostsWhatTheTableSays(CostTable.Column column) throws IOException {
        assertEquals(
                List.of(),
                CostTable.differences(Files.readAllLines(Path.of("census.csv")), column, column.measure()),
                "if that is meant, run ./meridian simulate census --write-table testkit/census.csv");
    }

    @Test
    void figureThatHasMovedOrIsNotListedIsNamed() {
        var table = List.of("measure,30_banks_7_members", "syncs,100", "frames,200");
        var column = new CostTable.Column(30, 7);
        assertEquals(List.of(), CostTable.differences(table, column, Map.of("syncs", 102.0)));
        assertEquals(
                List.of("frames is 220, and the table has 200.0"),
                CostTable.differences(table, column, Map.of("frames", 220.0)));
        assertEquals(
                1, CostTable.differences(table, column, Map.of("checks", 1.0)).size());
    }

    @Test
    void sameSetupGivesTheSameFigures() {
        var setup = Setup.of("--banks 5 --members 4 --rate 500 --warm-ms 0 --window-ms 400 --fail site");
        assertEquals(new Census(setup).run(), new Census(setup).run());
    }
}
