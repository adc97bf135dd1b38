package meridian.protocol.agent;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the ledger's state holds about agents, from version 3 of the rules.
public record AgentRecords(CutOver cutOver, AgentRegister register) implements Writable {
    /// The hash of all that the membership state holds beside the roster, so that these can be proved without the rest.
    public Hash hashWith(Hash otherRecords) {
        return NewForms.marked(Sha256.of(
                "membership-records/2",
                out -> out.put(otherRecords).put(cutOver).put(register.hash())));
    }

    public AgentRecords with(AgentRegister grown) {
        return new AgentRecords(cutOver, grown);
    }

    public static AgentRecords read(Reader in) {
        return new AgentRecords(CutOver.read(in), AgentRegister.read(in));
    }

    @Override
    public void write(Writer out) {
        out.put(cutOver).put(register);
    }
}
