package meridian.testkit.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.BeforeAll;

/// These seals have no check of their meaning, like all that earlier releases made.
class SpellingsWithShortSealsApiTest extends SpellingsApiTest {
    @Override
    int rules() {
        return 3;
    }

    @BeforeAll
    void switchRules() throws Exception {
        ledger.switchRules();
    }

    @Override
    void payFirst(Way way, String xml, String from, String to) throws Exception {
        boolean isAccepted = way != Way.UNASKED && way != Way.TRANSLATED;
        assertTrue(payWithAShortSeal(xml, from, to, isAccepted).isApplied(), xml);
    }

    @Override
    boolean showsSameness() {
        return false;
    }
}
