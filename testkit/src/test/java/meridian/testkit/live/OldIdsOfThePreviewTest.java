package meridian.testkit.live;

import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import org.junit.jupiter.params.provider.Arguments;

class OldIdsOfThePreviewTest extends OldIdsTest {
    /// The archive, with the payee's balance in it.
    static List<Arguments> releases() {
        return List.of(arguments("6.0.0-preview", "100010.62"));
    }
}
