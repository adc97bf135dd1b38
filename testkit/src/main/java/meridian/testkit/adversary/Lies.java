package meridian.testkit.adversary;

import java.util.function.Predicate;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;

/// False versions of true things. Each depends only on the truth, so accomplices tell the same lie.
public final class Lies {
    private Lies() {}

    static Hash other(Hash hash) {
        return Sha256.of("lie/1", hash);
    }

    static Vote forAnotherBlock(Vote vote) {
        return new Vote(vote.kind(), vote.epoch(), vote.view(), vote.height(), other(vote.block()), vote.lineage());
    }

    /// The outcomes stay as they were, so a gateway finds nothing wrong with it.
    public static Commit withAnotherState(Commit commit) {
        return new Commit(
                commit.epoch(),
                commit.height(),
                commit.timeMillis(),
                commit.block(),
                commit.resultsRoot(),
                other(commit.stateRoot()),
                commit.historyRoot(),
                commit.nextCommittee());
    }

    static Signed<Commit> withAnotherState(Signed<Commit> own, Hands hands) {
        return hands.sign(own, withAnotherState(own.statement()));
    }

    /// Changes the last byte, which lies in the content of every format and not in a length.
    static Bytes damaged(Bytes bytes) {
        byte[] copy = bytes.array().clone();
        if (copy.length > 0) copy[copy.length - 1] ^= 1;
        return new Bytes(copy);
    }

    /// The message with each chosen COMMIT falsified.
    static Executed withAnotherState(Executed executed, Predicate<Commit> isChosen, Hands hands) {
        return new Executed(executed.pushes().stream()
                .map(push -> push.signed().statement() instanceof Commit commit && isChosen.test(commit)
                        ? Executed.Push.of(withAnotherState(push.signed().as(Commit.class), hands), push.batches())
                        : push)
                .toList());
    }
}
