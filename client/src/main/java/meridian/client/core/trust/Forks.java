package meridian.client.core.trust;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.protocol.witness.CaseFile;
import meridian.protocol.witness.Host;
import meridian.protocol.witness.Term;
import meridian.protocol.witness.Witness;
import meridian.protocol.witness.WitnessPool;
import meridian.protocol.witness.WitnessSettings;
import org.jspecify.annotations.Nullable;

/// A gateway's part in the evidence lane, and the store of what halts it.
public final class Forks implements Host {
    private sealed interface Kept extends Writable {}

    private record Proof(Charge charge) implements Kept {
        @Override
        public void write(Writer out) {
            out.put(charge);
        }
    }

    private record Forked(LedgerFork fork) implements Kept {
        @Override
        public void write(Writer out) {
            out.put(fork);
        }
    }

    /// An early certificate that a restart ceremony left out. It halts nothing, but is the bank's proof of its answers.
    private record Voided(Certificate<Outcome> certificate) implements Kept {
        @Override
        public void write(Writer out) {
            out.put(certificate);
        }
    }

    /// A proved cheat, and an epoch in which it no longer held its seat. A gateway stores no handovers, and would
    /// otherwise
    /// judge
    /// its proofs by the founding committee at each start.
    private record Replaced(PublicKey cheat, long epoch) implements Kept {
        @Override
        public void write(Writer out) {
            out.put(cheat).u64(epoch);
        }
    }

    private static final Variants<Kept> KEPT = new Variants<Kept>("evidence")
            .with(1, Proof.class, in -> new Proof(Charge.read(in)))
            .with(2, Forked.class, in -> new Forked(LedgerFork.read(in)))
            .with(4, Voided.class, in -> new Voided(Certificate.readOutcome(in)))
            .with(7, Replaced.class, in -> new Replaced(PublicKey.read(in), in.u64()));

    private final Environment environment;
    private final GatewayStore store;
    private final Consumer<@Nullable String> halt;
    private Term term;
    private volatile WitnessPool.Share share;

    /// The cheats whose leaving is not stored yet.
    private final List<Charge> seated = new ArrayList<>();

    private Committee committee;

    /// `halt` hears the reason to halt, or null when there is none. With stored grounds, it hears before this
    /// returns.
    public Forks(Environment environment, EpochChain epochs, Consumer<@Nullable String> halt) {
        this.store = environment.store();
        this.halt = halt;
        this.environment = environment;
        committee = epochs.current();
        term = new Term(environment.loop());
        share = newWitness(epochs);
    }

    /// A restart has replaced committees that the witness knew, so a new one starts from the stored evidence.
    public void beginAgain(EpochChain epochs) {
        term.end();
        share.leave();
        term = new Term(environment.loop());
        committee = epochs.current();
        seated.clear();
        halt.accept(null);
        share = newWitness(epochs);
        share.own().start();
    }

    private WitnessPool.Share newWitness(EpochChain epochs) {
        var charges = new ArrayList<Charge>();
        var forks = new ArrayList<LedgerFork>();
        var replaced = new HashMap<PublicKey, Long>();
        for (byte[] stored : store.evidence()) {
            switch (Reader.decode(stored, KEPT::read)) {
                case Proof(Charge charge) -> charges.add(charge);
                case Forked(LedgerFork fork) -> forks.add(fork);
                case Replaced(PublicKey cheat, long epoch) -> replaced.merge(cheat, epoch, Math::max);
                case Voided _ -> {}
            }
        }
        charges.stream()
                .filter(charge -> !replaced.containsKey(charge.culprit().votingKey()))
                .forEach(seated::add);
        long session = environment.random().nextLong();
        var own = new Witness(
                term,
                environment.network(),
                WitnessSettings.gateway(),
                session,
                epochs,
                new CaseFile(charges, forks, replaced),
                this);
        return environment.witnesses().join(own, environment.network(), environment.minutes(), session, epochs);
    }

    public void start() {
        share.own().start();
    }

    public void settled(Commit result) {
        share.settled(result);
    }

    public void unsettled(Certificate<Outcome> certificate) {
        share.own().unsettled(certificate);
    }

    public void keepVoided(Certificate<Outcome> certificate) {
        keep(new Voided(certificate));
    }

    public void follow(EpochChain longer) {
        share.follow(longer);
        committee = longer.current();
        noteReplacedCheats();
    }

    private void noteReplacedCheats() {
        for (Charge charge : List.copyOf(seated)) {
            PublicKey cheat = charge.culprit().votingKey();
            if (charge.proof().epoch() >= committee.epoch()
                    || committee.members().stream()
                            .anyMatch(member -> member.votingKey().equals(cheat))) continue;
            seated.remove(charge);
            keep(new Replaced(cheat, committee.epoch()));
        }
    }

    /// Halts before it returns.
    public void found(Certificate<Commit> one, Certificate<Commit> other) {
        share.own().found(new LedgerFork(one, other));
    }

    /// Halts before it returns.
    public void found(Certificate<Outcome> early, Anchor ledger) {
        share.own().found(LedgerFork.of(early, ledger));
    }

    @Override
    public void forked(LedgerFork fork) {
        keep(new Forked(fork));
    }

    @Override
    public void proved(Charge charge) {
        keep(new Proof(charge));
        share.proved(charge.proof());
        seated.add(charge);
        noteReplacedCheats();
    }

    @Override
    public void halted(@Nullable String reason) {
        halt.accept(reason);
    }

    /// It must hear of every message and connection, on any thread.
    public WitnessPool.Share witness() {
        return share;
    }

    private void keep(Kept kept) {
        var out = new Writer();
        KEPT.write(out, kept);
        store.keepEvidence(out.toBytes());
    }
}
