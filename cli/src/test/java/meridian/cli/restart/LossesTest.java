package meridian.cli.restart;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import meridian.cli.CommandFailure;
import meridian.protocol.crypto.Hash;
import meridian.replica.restart.Dropped;
import org.junit.jupiter.api.Test;

class LossesTest {
    @Test
    void aDisputedBlockIsNotVoidedUnaskedWhileABankThatMayHoldItsCertificateHasNotReported() {
        var disputed = List.of(new Dropped(Dropped.Reason.DISPUTED, 7, Hash.ZERO, List.of("Alder", "Birch")));
        var losses = new Losses();
        losses.review(disputed, List.of("Alder", "Birch"));
        var refusal = assertThrows(CommandFailure.class, () -> losses.review(disputed, List.of("Alder")));
        assertTrue(String.valueOf(refusal.getMessage()).contains("Birch may hold a certificate"));
        losses.accepted = true;
        losses.review(disputed, List.of("Alder"));
    }
}
