package meridian.protocol.act;

import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A member's word, under its identity key: "Since this block, ledger time has stood still for this long by my
/// monotonic clock, beyond what its blocks count for."
public record Wait(String node, long epoch, Moment since, int millis) implements Signable {
    /// Not yet known to be valid.
    public record Signed(Wait statement, Signature signature) implements Writable {
        /// Whether it is as fresh as an [Attestation] must be, and signed by a member of this epoch.
        public boolean holds(Roster roster, Moment now, SigningDomain domain) {
            return statement.epoch == roster.committee().epoch()
                    && roster.isSeated(statement.node)
                    && statement.since.ticks() <= now.ticks()
                    && now.ticks() - statement.since.ticks() <= Attestation.FRESH_TICKS
                    && domain.verify(roster.requireNode(statement.node).identityKey(), statement, signature);
        }

        public static Signed read(Reader in) {
            return new Signed(new Wait(Names.read(in), in.u64(), Moment.read(in), in.u32()), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(statement).put(signature);
        }
    }

    @Override
    public String purpose() {
        return "wait/1";
    }

    @Override
    public void write(Writer out) {
        out.text(node).u64(epoch).put(since).u32(millis);
    }
}
