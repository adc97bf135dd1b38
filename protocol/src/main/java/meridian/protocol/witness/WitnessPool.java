package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.EvidenceMessage;
import meridian.protocol.message.EvidenceMessage.Acknowledge;
import meridian.protocol.message.EvidenceMessage.Dispute;
import meridian.protocol.message.EvidenceMessage.Report;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;

/// Keeps the statements that the gateways of a process are sent, on a loop that no payment waits for. All are sent
/// nearly the same, so those that believe in the same committees share one [CommonWitness].
///
/// Each gateway still has a witness of its own, which reports its results, holds its proofs and halts it.
/// Thread-safe.
public final class WitnessPool {
    private final Loop loop;
    private final SignatureScheme scheme;
    private final List<CommonWitness> commons = new ArrayList<>();

    public WitnessPool(Loop loop, SignatureScheme scheme) {
        this.loop = loop;
        this.scheme = scheme;
    }

    /// Takes a gateway's own witness, with what that was made from.
    public Share join(Witness own, Network network, MinuteStore minutes, long session, EpochChain epochs) {
        return new Share(new CommonWitness.Party(own, network, minutes), session, epochs);
    }

    private synchronized CommonWitness place(CommonWitness.Party party, long session, EpochChain epochs) {
        for (CommonWitness common : commons) {
            if (common.takes(party, epochs)) return common;
        }
        commons.add(new CommonWitness(loop, scheme, ~session + epochs.epoch(), party, epochs));
        return commons.getLast();
    }

    private synchronized void remove(CommonWitness.Party party, CommonWitness from) {
        if (from.endsWithout(party)) commons.remove(from);
    }

    /// One gateway's way to both of its witnesses.
    public final class Share {
        private final CommonWitness.Party party;
        private final long session;
        private volatile CommonWitness common;
        private boolean hasLeft;

        private Share(CommonWitness.Party party, long session, EpochChain epochs) {
            this.party = party;
            this.session = session;
            common = place(party, session, epochs);
        }

        public Witness own() {
            return party.own();
        }

        /// See [Witness#admit].
        public boolean admit(Peer from, Message message) {
            CommonWitness keeper = common;
            if (!keeper.keeps(from, message.statements(), party))
                return !(message instanceof EvidenceMessage) && !party.own().isMember(from);
            switch (message) {
                case Acknowledge receipt when keeper.isMeant(receipt) -> keeper.witness.receive(from, receipt);
                case Report(var upTo, var _, var proofs, var results) ->
                    party.own().receive(from, new Report(upTo, List.of(), proofs, results));
                case Dispute _ -> {}
                case EvidenceMessage _ -> party.own().receive(from, message);
                default -> {}
            }
            return true;
        }

        /// The gateway believes this result.
        public void settled(Commit result) {
            party.own().settled(result);
            common.settled(result);
        }

        /// The gateway's own witness has this proof.
        public void proved(Misbehaviour proof) {
            common.witness.accuse(proof);
        }

        /// After a fork, its neighbours may have followed other committees. It then parts from them.
        public synchronized void follow(EpochChain longer) {
            party.own().followCommittees(longer);
            if (hasLeft) return;
            if (!common.takes(party, longer)) {
                remove(party, common);
                common = place(party, session, longer);
            }
            common.witness.keepHandover(longer);
        }

        public void connected(Peer peer) {
            party.own().connected(peer);
            common.witness.connected(peer);
        }

        public void disconnected(Peer peer) {
            party.own().disconnected(peer);
        }

        public synchronized void leave() {
            hasLeft = true;
            remove(party, common);
        }
    }
}
