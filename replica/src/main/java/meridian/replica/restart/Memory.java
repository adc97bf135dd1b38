package meridian.replica.restart;

import java.util.List;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a report speaks for. A bank that shows no certificate may only have lost it.
///
/// @param votingKeys those whose signing records were read whole, beside their block logs, and then destroyed
/// @param hasGateways whether the certificates of all the bank's gateways were read
public record Memory(List<PublicKey> votingKeys, boolean hasGateways) implements Writable {
    public static final Memory NONE = new Memory(List.of(), false);

    static Memory read(Reader in) {
        return new Memory(in.list(Integer.MAX_VALUE, PublicKey::read), in.bool());
    }

    @Override
    public void write(Writer out) {
        out.list(votingKeys).bool(hasGateways);
    }
}
