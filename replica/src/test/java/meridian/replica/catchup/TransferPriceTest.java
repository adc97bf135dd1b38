package meridian.replica.catchup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class TransferPriceTest {
    @Test
    void afterATransferReplayGetsAsLongAsThatTookAndItsGainIsThePrice() {
        var price = new TransferPrice();
        price.fetched(100, 5000, 6, 10);

        price.look(40, 2000, 10);
        price.look(100, 5000, 12);
        price.look(150, 7000, 19);
        assertTrue(price.isBeingMeasured());

        price.look(160, 7500, 20);
        assertFalse(price.isBeingMeasured());
        assertEquals(2500, price.work());
    }

    @Test
    void timeInWhichTheOldStateStillReplaysIsNotCounted() {
        var price = new TransferPrice();
        price.fetched(100, 5000, 6, 10);

        price.look(40, 2000, 90);
        price.look(100, 5000, 92);
        price.look(150, 7000, 99);
        assertTrue(price.isBeingMeasured());

        price.look(160, 7500, 100);
        assertFalse(price.isBeingMeasured());
    }
}
