package meridian.protocol.vote;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Ends a view: a quorum's NULLIFY votes, with the notarization of the highest lock among them.
///
/// @param notarization absent when no lock is above the epoch's base
public record Nullification(
        List<Signed<Nullify>> votes, @Nullable Certificate<Vote> notarization) implements Writable {
    public Nullification {
        votes = List.copyOf(votes);
        MalformedException.require(!votes.isEmpty(), "a nullification has votes");
    }

    public long epoch() {
        return votes.getFirst().statement().epoch();
    }

    public long view() {
        return votes.getFirst().statement().view();
    }

    /// The next view must keep the notarized block of this rank.
    public Rank highestLock() {
        return votes.stream()
                .map(vote -> vote.statement().lock())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    public List<Signed<?>> statements() {
        var all = new ArrayList<Signed<?>>(votes);
        if (notarization != null) all.addAll(notarization.signed());
        return all;
    }

    public boolean isValid(SigningDomain domain, Committee committee) {
        return votes.stream().allMatch(vote -> vote.statement().view() == view())
                && Quorum.isSignedBy(votes, domain, committee)
                && provesLock(new Nullify(epoch(), view(), highestLock()), notarization, domain, committee);
    }

    /// Whether the lock that a NULLIFY claims exists. Without this a liar could demand a block that nobody can extend.
    public static boolean provesLock(
            Nullify nullify, @Nullable Certificate<Vote> notarization, SigningDomain domain, Committee committee) {
        if (notarization == null) return nullify.lock().equals(Rank.base(committee));
        Vote vote = notarization.statement();
        return vote.kind() == Vote.Kind.NOTARIZE
                && vote.rank().equals(nullify.lock())
                && vote.view() <= nullify.view()
                && notarization.isValid(domain, committee);
    }

    public static Nullification read(Reader in) {
        return new Nullification(
                in.list(Committee.MAX_SIZE, vote -> Signed.read(vote, Nullify::read)),
                in.optional(Certificate::readVote));
    }

    @Override
    public void write(Writer out) {
        out.list(votes).optional(notarization);
    }
}
