package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.crypto.Hash;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// A roster with the path from it to a certified state root. Height 0 has no signatures, and the genesis vouches for
/// its
/// banks.
///
/// @param recordsHash the other half of the membership state
public record ProvenRoster(Roster roster, Hash recordsHash, StateSummary state, Certificate<Commit> certificate)
        implements Writable {
    /// The roster in force after the certificate's height.
    ///
    /// @throws MalformedException if the chain does not vouch for it
    public Roster verified(EpochChain chain) {
        if (isOfGenesis()) {
            require(chain.wasFoundedBy(roster), "the roster is not that of the genesis");
            return roster;
        }
        require(
                roster.hashWith(recordsHash).equals(state.membership()) && state.isIn(chain.verify(certificate)),
                "the roster is not the certified one");
        return roster;
    }

    public boolean isOfGenesis() {
        return certificate.statement().height() == 0;
    }

    public static ProvenRoster read(Reader in) {
        return new ProvenRoster(Roster.read(in), Hash.read(in), StateSummary.read(in), Certificate.readCommit(in));
    }

    @Override
    public void write(Writer out) {
        out.put(roster).put(recordsHash).put(state).put(certificate);
    }
}
