package meridian.testkit.live;

import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import org.junit.jupiter.params.provider.Arguments;

class OldIdsOfEarlyReleasesTest extends OldIdsTest {
    /// Each archive, with the payee's balance in it.
    static List<Arguments> releases() {
        return List.of(arguments("1.0.0-messages", "100020.83"), arguments("2.0.0-messages", "100020.83"));
    }
}
