package meridian.gateway.exchange;

import java.util.function.Consumer;
import meridian.gateway.courier.Courier;
import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Seal;
import meridian.gateway.iso.Settlement;
import meridian.gateway.payer.Safekeeping;
import meridian.protocol.crypto.Hash;

/// Has the courier keep the payer's pacs.009.
record CourierAsSafe(Courier courier) implements Safekeeping {
    @Override
    public boolean hasRoomFor(int payee) {
        return courier.hasRoomForPaid(payee);
    }

    @Override
    public void save(Decision.Accepted transfer, Seal seal, byte[] xml, Runnable goOn) {
        var _ = courier.before(transfer, seal, null, xml).thenRun(goOn);
    }

    @Override
    public void tell(Settlement paid, Hash content, int payee, byte[] xml, Consumer<Boolean> isSafe) {
        Courier.Telling telling = courier.tellOf(paid, content, payee, null, xml);
        var _ = telling.kept()
                .runAfterEither(
                        telling.over(), () -> isSafe.accept(telling.kept().isDone()));
    }
}
