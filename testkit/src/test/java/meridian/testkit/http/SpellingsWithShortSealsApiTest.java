package meridian.testkit.http;

/// These seals have no check of their meaning, like all that earlier releases made.
class SpellingsWithShortSealsApiTest extends SpellingsApiTest {
    @Override
    int rules() {
        return 3;
    }

    @Override
    boolean showsSameness() {
        return false;
    }
}
