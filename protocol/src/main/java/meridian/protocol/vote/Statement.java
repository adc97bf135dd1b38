package meridian.protocol.vote;

import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Signable;
import meridian.protocol.wire.Variants;

/// Something that a member signs with its voting key, in one epoch.
public sealed interface Statement extends Signable permits Vote, Nullify, Result {
    /// For places where any kind of statement may stand.
    Variants<Statement> VARIANTS = new Variants<Statement>("statement")
            .with(1, Vote.class, Vote::read)
            .with(2, Nullify.class, Nullify::read)
            .with(3, Commit.class, Commit::read)
            .with(4, Outcome.class, Outcome::read);

    long epoch();

    /// The version of its format, which its purpose ends in.
    int version();

    /// How many members must sign it to make a certificate.
    int signersNeeded(Committee committee);
}
