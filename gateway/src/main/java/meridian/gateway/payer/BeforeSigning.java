package meridian.gateway.payer;

import meridian.gateway.iso.Decision;
import meridian.gateway.iso.Seal;

/// Does what must precede a return's transfer. It is called on a shard, and must not block.
@FunctionalInterface
public interface BeforeSigning {
    /// It is to run `goOn` once, on any thread.
    void run(Decision.Accepted transfer, Seal seal, Runnable goOn);
}
