package meridian.protocol.vote;

import meridian.protocol.crypto.Signable;
import meridian.protocol.wire.Variants;

/// Something that a member signs with its voting key, in one epoch.
public sealed interface Statement extends Signable permits Vote, Nullify, Commit {
    /// For places where any kind of statement may stand.
    Variants<Statement> VARIANTS = new Variants<Statement>("statement")
            .with(1, Vote.class, Vote::read)
            .with(2, Nullify.class, Nullify::read)
            .with(3, Commit.class, Commit::read);

    long epoch();

    /// The version of its format, which its purpose ends in.
    int version();
}
