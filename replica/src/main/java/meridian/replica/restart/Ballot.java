package meridian.replica.restart;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signable;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// One attempt to choose a plan. A higher number supersedes a lower one. See [Voter] for the rules.
///
/// @param ceremony the epoch that the last restart began, or the founding one. One plan is chosen for each
/// @param plan the hash of all of it, with its roster and reports
public record Ballot(long ceremony, long number, Hash plan) implements Writable {
    private record Word(String purpose, Ballot ballot) implements Signable {
        @Override
        public void write(Writer out) {
            out.put(ballot);
        }
    }

    /// What a bank signs in the first round.
    public Signable acceptance() {
        return new Word("restart-acceptance/1", this);
    }

    /// What it signs in the second, once the consortium has accepted.
    public Signable confirmation() {
        return new Word("restart-confirmation/1", this);
    }

    public Ballot numbered(long other) {
        return new Ballot(ceremony, other, plan);
    }

    static Ballot read(Reader in) {
        return new Ballot(in.u64(), in.u64(), Hash.read(in));
    }

    @Override
    public void write(Writer out) {
        out.u64(ceremony).u64(number).put(plan);
    }
}
