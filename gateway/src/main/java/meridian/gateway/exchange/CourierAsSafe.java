package meridian.gateway.exchange;

import java.util.concurrent.CompletableFuture;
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
        return courier.hasRoomFor(payee);
    }

    @Override
    public void save(Decision.Accepted transfer, Seal seal, byte[] xml, Runnable goOn) {
        courier.save(transfer, seal, null, xml, goOn);
    }

    @Override
    public void tell(Settlement paid, Hash content, int payee, byte[] xml, Consumer<Boolean> isSafe) {
        var first = new CompletableFuture<Boolean>();
        var _ = first.thenAccept(isSafe);
        courier.tell(paid, content, payee, null, xml, () -> first.complete(true), first::complete);
    }
}
