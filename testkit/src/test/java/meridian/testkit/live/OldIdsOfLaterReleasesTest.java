package meridian.testkit.live;

import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import org.junit.jupiter.params.provider.Arguments;

class OldIdsOfLaterReleasesTest extends OldIdsTest {
    /// Each archive, with the payee's balance in it.
    static List<Arguments> releases() {
        return List.of(
                arguments("3.0.0", "100018.58"), arguments("4.0.0", "100010.62"), arguments("5.0.0", "100010.62"));
    }
}
