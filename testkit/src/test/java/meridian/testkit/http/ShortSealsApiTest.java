package meridian.testkit.http;

import static java.util.UUID.randomUUID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.UUID;
import org.junit.jupiter.api.Test;

/// The same before the switch to version 4 of the rules.
class ShortSealsApiTest extends SealsApiTest {
    @Override
    int rules() {
        return 3;
    }

    /// Release 4.0.0 left no name in the seal of a UETR with no `TxId`.
    @Test
    void aCopyThatHasLostItsUetrIsFoundInTheFeed() throws Exception {
        UUID id = randomUUID();
        String receipt = "/v1/transfers/" + pay(randomUUID(), "B03-8", "B02-8", "8") + "/receipt";
        String keyId = ledger.asBank("B03", receipt, null).field("reference").substring(4, 12);
        transfer(id, 6, "0801" + keyId + "5a".repeat(26));
        assertEquals("PDNG possible_duplicate", sendUnasked("B03", withoutUetr(withBothNames(id, "T-6", 6, "1"))));
        assertEquals("ACSC", sendUnasked("B03", withoutUetr(withBothNames(id, "T-7", 7, "1"))));
    }
}
