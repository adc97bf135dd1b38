package meridian.protocol.act;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.function.Function;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a member has seen for itself and execution cannot, under its identity key. The ledger acts on the word of
/// f+1, since one of them is honest.
public interface Word extends Signable {
    String node();

    long epoch();

    /// Not yet known to be valid.
    record Signed<W extends Word>(W statement, Signature signature) implements Writable {
        public static <W extends Word> Signed<W> by(Signer identity, W word, SigningDomain domain) {
            return new Signed<>(word, domain.sign(identity, word));
        }

        /// Whether a member of this epoch has signed it.
        public boolean holds(Roster roster, SigningDomain domain) {
            return statement.epoch() == roster.committee().epoch()
                    && roster.isSeated(statement.node())
                    && domain.verify(roster.requireNode(statement.node()).identityKey(), statement, signature);
        }

        public static <W extends Word> Signed<W> read(Reader in, Function<Reader, W> statement) {
            return new Signed<>(statement.apply(in), Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(statement).put(signature);
        }
    }

    static <W extends Word> List<Signed<W>> readAll(Reader in, Function<Reader, W> statement) {
        return in.list(Committee.MAX_SIZE, each -> Signed.read(each, statement));
    }

    static <W extends Word> void requireEnough(List<Signed<W>> words, Roster roster, SigningDomain domain) {
        int needed = roster.committee().faults() + 1;
        long authors = words.stream()
                .map(signed -> signed.statement().node())
                .distinct()
                .count();
        require(words.size() == needed && authors == needed, "it takes the word of f+1 members");
        require(words.stream().allMatch(signed -> signed.holds(roster, domain)), "a member's word is stale or forged");
    }
}
