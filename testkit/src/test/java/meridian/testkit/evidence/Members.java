package meridian.testkit.evidence;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.History;
import meridian.protocol.proof.HistoryProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;

/// A committee of seven whose keys sign whatever a test asks, and a true chain of results.
final class Members {
    static final SigningDomain DOMAIN = new SigningDomain(new Hash(1, 0, 0, 0), Ed25519.SCHEME);
    private static final List<Signer> KEYS = IntStream.range(0, 8)
            .mapToObj(i -> Ed25519.SCHEME.signer(Arrays.copyOf(new byte[] {(byte) i}, 32)))
            .toList();
    static final Committee COMMITTEE =
            new Committee(1, 1, IntStream.range(0, 7).mapToObj(Members::member).toList());
    static final EpochChain GENESIS = EpochChain.of(DOMAIN, COMMITTEE);

    private static final List<Commit> CHAIN = chain(200);

    private Members() {}

    static Member member(int index) {
        return new Member(
                "core-" + (index + 1),
                index,
                "B0" + (index + 1),
                KEYS.get(index).key());
    }

    static <S extends Statement> Signed<S> signed(S statement, int seat) {
        return new Signed<>(statement, seat, DOMAIN.sign(KEYS.get(seat), statement));
    }

    /// A statement in the seat's name, signed by an outsider.
    static <S extends Statement> Signed<S> forged(S statement, int seat) {
        return new Signed<>(statement, seat, signed(statement, 7).signature());
    }

    static <S extends Statement> Certificate<S> certificate(S statement, int... seats) {
        return new Certificate<>(
                statement,
                IntStream.of(seats)
                        .mapToObj(seat -> new Certificate.SeatSignature(
                                seat, signed(statement, seat).signature()))
                        .toList());
    }

    static Commit result(long height) {
        return CHAIN.get((int) height);
    }

    static Commit falseResult(long height) {
        Commit real = result(height);
        return new Commit(1, height, 0, real.block(), Hash.ZERO, new Hash(6, 6, 6, 0), real.historyRoot(), null);
    }

    /// The true result of the height, but as the last of the epoch, with the eighth key taking the last seat.
    static Commit ending(long height) {
        Commit real = result(height);
        Committee next = COMMITTEE.next(List.of(member(6).name()), List.of(member(7)), 0, height + 1);
        return new Commit(1, height, 0, real.block(), Hash.ZERO, Hash.ZERO, real.historyRoot(), next);
    }

    static Vote vote(Vote.Kind kind, long view, long height) {
        return new Vote(kind, 1, view, height, result(height).block());
    }

    static Vote rivalVote(Vote.Kind kind, long view, long height) {
        return new Vote(kind, 1, view, height, new Hash(6, 6, 6, height));
    }

    static Outcome outcome(Outcome.Grade grade, long view, Commit result) {
        return new Outcome(grade, view, Hash.ZERO, result);
    }

    /// The result of the block that [#rivalVote] is for.
    static Commit rivalResult(long height) {
        return resultOf(new Hash(6, 6, 6, height), height);
    }

    static Commit resultOf(Hash block, long height) {
        return new Commit(1, height, 0, block, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }

    static Misbehaviour.Divergence pathOf(long height, long laterHeight) {
        return Misbehaviour.Divergence.of(recorded(height, laterHeight));
    }

    static Anchor.Earlier recorded(long height, long laterHeight) {
        List<Hash> leaves =
                CHAIN.subList(0, (int) laterHeight).stream().map(History::leaf).toList();
        return new Anchor.Earlier(
                result(height), new HistoryProof(Merkle.of(leaves).path((int) height)));
    }

    private static List<Commit> chain(int length) {
        var chain = new ArrayList<Commit>();
        History history = History.EMPTY;
        for (int height = 0; height < length; height++) {
            var block = new Hash(0, 0, 1, height);
            chain.add(new Commit(1, height, 0, block, Hash.ZERO, Hash.ZERO, history.root(), null));
            history = history.with(chain.getLast());
        }
        return chain;
    }
}
