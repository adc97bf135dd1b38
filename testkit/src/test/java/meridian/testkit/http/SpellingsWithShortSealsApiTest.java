package meridian.testkit.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/// These seals have no check of their meaning, like all that earlier releases made.
class SpellingsWithShortSealsApiTest extends SpellingsApiTest {
    @Override
    int rules() {
        return 3;
    }

    /// A short seal counts only for a minute after the switch, which all cases together can outlast.
    @BeforeEach
    void switchANewLedger(@TempDir Path dir) throws Exception {
        stop();
        start(dir);
        giveTwoBanksADefaultAccount();
        ledger.switchRules();
    }

    @AfterEach
    void stopBeforeItsFolderGoes() {
        stop();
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
