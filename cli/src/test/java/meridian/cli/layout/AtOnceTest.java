package meridian.cli.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AtOnceTest {
    @Test
    void resultsKeepTheirOrderAndNoWorkWaitsForACarrier() throws IOException {
        List<String> names = List.of("B01", "B02", "B03");

        assertEquals(names, AtOnce.map(names, name -> Thread.currentThread().isVirtual() ? "virtual" : name));
    }

    @Test
    void theFirstFailureComesOutAsItWasThrown() {
        IOException failure = assertThrows(
                IOException.class,
                () -> AtOnce.map(List.of("B01", "B02"), name -> {
                    throw new IOException(name);
                }));

        assertEquals("B01", failure.getMessage());
    }
}
