package meridian.testkit.adversary;

import java.time.Duration;
import java.util.Optional;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;

/// What an adversary can do with the node that it has taken over.
public interface Hands {
    String name();

    /// As of the genesis.
    Roster roster();

    SigningDomain domain();

    void send(Peer to, Message message);

    /// Signs anything, with the key and seat of a statement that this node really signed.
    default <S extends Statement> Signed<S> sign(Signed<?> own, S statement) {
        return sign(domain(), own, statement);
    }

    /// Signs any header, with the key of a statement that this node really signed.
    default Proposal propose(Signed<?> own, BlockHeader header) {
        return new Proposal(header, sign(own, header.vote(Vote.Kind.PROPOSE)).signature());
    }

    /// Signs anything, for any ledger.
    <S extends Statement> Signed<S> sign(SigningDomain ledger, Signed<?> own, S statement);

    /// Also runs if the adversary has been switched off by then.
    void after(Duration delay, Runnable task);

    /// Runs until the adversary is switched off.
    void every(Duration pause, Runnable task);

    /// Splits everyone in two by bank, the same way on every node, so that accomplices need not talk.
    default boolean isInSecondHalf(Peer peer) {
        int bank = switch (peer) {
            case Peer.Node(String name) ->
                Optional.ofNullable(roster().node(name)).map(Node::bank).orElse(0);
            case Peer.Gateway gateway -> gateway.bank();
        };
        return bank % 2 == 1;
    }
}
