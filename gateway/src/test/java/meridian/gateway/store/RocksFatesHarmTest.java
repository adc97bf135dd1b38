package meridian.gateway.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.FateStore.Position;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import meridian.transport.Harms;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksFatesHarmTest {
    private static final int HEIGHTS = 3;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void noHarmToAnyFileHidesACreditBelowThePosition(long seed, @TempDir Path dir) throws IOException {
        Path ours = dir.resolve("ours");
        for (int height = 1; height <= HEIGHTS; height++) {
            if (height == HEIGHTS) Harms.copy(ours, dir.resolve("older"));
            write(ours, height, Map.of(new UUID(0, height), List.of(creditAt(height))));
            write(dir.resolve("foreign"), height, Map.of());
        }
        new Harms(seed, ours, List.of(dir.resolve("older"), dir.resolve("foreign")))
                .checkEach(dir.resolve("scratch"), harmed -> {
                    try {
                        assertWhole(harmed);
                    } catch (UnavailableException _) {
                        // Noticed, and the next life must find it begun anew.
                        assertWhole(harmed);
                    }
                });
    }

    private static void assertWhole(Path folder) {
        try (var store = new RocksFates(folder)) {
            for (int height = 1; height < store.position().height(); height++)
                assertEquals(List.of(creditAt(height)), store.fatesOf(new UUID(0, height)));
        }
    }

    private static void write(Path folder, int height, Map<UUID, List<Fate>> fates) {
        try (var store = new RocksFates(folder)) {
            store.write(fates, List.of(), new Position(height + 1, 0));
        }
    }

    private static Fate creditAt(int height) {
        var id = new UUID(0, height);
        return new Fate(
                1,
                id,
                Ticket.Ref.of(1, id, Reference.NONE, 5, true),
                5,
                Verdict.PAID,
                new AccountId(0, 1),
                1,
                false,
                height,
                0,
                Reference.NONE);
    }
}
