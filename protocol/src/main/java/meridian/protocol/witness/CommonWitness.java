package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.message.EvidenceMessage.Acknowledge;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// A witness for several gateways. It files once what they were all sent, borrows their connections for its strays,
/// and hands what it proves to each one's own witness, which checks it again. Thread-safe.
final class CommonWitness implements Host {
    /// A gateway that has heard from a node within this time is as good a way to it as any.
    private static final long WAY_NANOS = 100_000_000;

    record Party(Witness own, Network network, MinuteStore minutes) {}

    private record Way(Party party, long heardNanos) {}

    /// A repeat counts only from the same sender, since a witness passes over what some senders show it.
    private record Shown(Peer from, Signed<?> signed) {}

    final Witness witness;
    private final Term term;
    private final SignatureScheme scheme;
    private final long session;
    private final Repeats<Shown> statements = new Repeats<>();
    private final Repeats<Commit> results = new Repeats<>();
    private final Map<Peer, Way> ways = new ConcurrentHashMap<>();

    // Guarded by this.
    private final SequencedSet<Party> parties = new LinkedHashSet<>();
    private final List<Misbehaviour> proofs = new ArrayList<>();
    private final List<LedgerFork> forks = new ArrayList<>();
    private EpochChain epochs;
    private @Nullable Consumer<List<byte[]>> minutesReader;

    CommonWitness(Loop loop, SignatureScheme scheme, long session, Party first, EpochChain epochs) {
        this.scheme = scheme;
        this.session = session;
        this.epochs = epochs.checkingWith(scheme);
        parties.add(first);
        term = new Term(loop);
        witness = new Witness(
                term,
                this::send,
                WitnessSettings.common(),
                session,
                this.epochs,
                new CaseFile(List.of(), List.of()),
                this);
        witness.start();
    }

    /// Serves the party from now on, unless its committees differ. It may be new, or have reached a later epoch.
    synchronized boolean takes(Party party, EpochChain its) {
        boolean agrees = its.domain().ledger().equals(epochs.domain().ledger())
                && its.lastSharedEpoch(epochs) == Math.min(its.epoch(), epochs.epoch())
                && sameCommittee(its, its.lastSharedEpoch(epochs));
        if (!agrees) return false;
        if (its.epoch() > epochs.epoch()) {
            epochs = its.checkingWith(scheme);
            witness.follow(epochs);
        }
        if (parties.add(party) && minutesReader != null) party.minutes.withEarlier(minutesReader);
        // One that is behind would halt for cheats and forks that a later epoch has left behind.
        if (its.epoch() == epochs.epoch()) {
            proofs.forEach(party.own::accuse);
            forks.forEach(party.own::hear);
        }
        return true;
    }

    /// A restart may keep an epoch's end, and name another committee after it.
    private boolean sameCommittee(EpochChain other, long epoch) {
        return Objects.equals(other.committeeOf(epoch), epochs.committeeOf(epoch));
    }

    /// Says whether that was the last party.
    synchronized boolean endsWithout(Party party) {
        parties.remove(party);
        ways.values().removeIf(way -> way.party.equals(party));
        if (parties.isEmpty()) term.end();
        return parties.isEmpty();
    }

    /// Says whether the sender had room for those statements that are news.
    boolean keeps(Peer from, List<Signed<?>> shown, Party receiver) {
        long nowNanos = term.nanoTime();
        Way way = ways.get(from);
        if (way == null || nowNanos - way.heardNanos > WAY_NANOS) ways.put(from, new Way(receiver, nowNanos));
        if (shown.isEmpty()) return true;
        var news = new ArrayList<Signed<?>>(0);
        for (Signed<?> signed : shown) {
            if (!statements.has(hashOf(from, signed), new Shown(from, signed), nowNanos)) news.add(signed);
        }
        if (!news.isEmpty() && !witness.offer(from, news)) return false;
        for (Signed<?> signed : news) statements.add(hashOf(from, signed), new Shown(from, signed), nowNanos);
        return true;
    }

    void settled(Commit result) {
        long nowNanos = term.nanoTime();
        int hash = Long.hashCode(result.height());
        if (results.has(hash, result, nowNanos)) return;
        witness.settled(result);
        results.add(hash, result, nowNanos);
    }

    boolean isMeant(Acknowledge receipt) {
        return receipt.upTo().session() == session;
    }

    @Override
    public synchronized void proved(Charge charge) {
        proofs.add(charge.proof());
        parties.forEach(party -> party.own.accuse(charge.proof()));
    }

    @Override
    public synchronized void forked(LedgerFork fork) {
        forks.add(fork);
        parties.forEach(party -> party.own.hear(fork));
    }

    @Override
    public boolean keepsMinutes() {
        return true;
    }

    @Override
    public synchronized void keepMinutes(byte[] page) {
        if (!parties.isEmpty()) parties.getFirst().minutes.keep(page);
    }

    /// Any party may have been the first in an earlier life, also one that has yet to join.
    @Override
    public synchronized void withEarlierMinutes(Consumer<List<byte[]>> reader) {
        minutesReader = reader;
        parties.forEach(party -> party.minutes.withEarlier(reader));
    }

    /// Each party's own witness decides that.
    @Override
    public void halted(@Nullable String reason) {}

    private synchronized void send(Peer to, Message message) {
        Way way = ways.get(to);
        if (way != null && parties.contains(way.party)) way.party.network.send(to, message);
        else if (!parties.isEmpty()) parties.getLast().network.send(to, message);
    }

    private static int hashOf(Peer from, Signed<?> signed) {
        return 31 * signed.signature().hashCode() + from.hashCode();
    }
}
