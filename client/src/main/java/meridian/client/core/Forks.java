package meridian.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.evidence.Charge;
import meridian.protocol.port.Receiver;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.protocol.witness.Host;
import meridian.protocol.witness.Witness;
import meridian.protocol.witness.WitnessSettings;
import org.jspecify.annotations.Nullable;

/// A gateway's part in the evidence lane, and its durable halt. It halts on proofs against f+1 members of one epoch, or
/// on two certificates that contradict each other, until a restart ceremony has replaced that committee.
final class Forks implements Host {
    private sealed interface Kept extends Writable {}

    private record Proof(Charge charge) implements Kept {
        @Override
        public void write(Writer out) {
            out.put(charge);
        }
    }

    private record Fork(Certificate<Commit> one, Certificate<Commit> other) implements Kept {
        long epoch() {
            return Math.max(one.statement().epoch(), other.statement().epoch());
        }

        @Override
        public void write(Writer out) {
            out.put(one).put(other);
        }
    }

    private static final Variants<Kept> KEPT = new Variants<Kept>("evidence")
            .with(1, Proof.class, in -> new Proof(Charge.read(in)))
            .with(2, Fork.class, in -> new Fork(Certificate.readCommit(in), Certificate.readCommit(in)));

    private final GatewayStore store;
    private final Consumer<@Nullable String> halt;
    private final List<Fork> forks = new ArrayList<>();
    private final Witness witness;
    private EpochChain epochs;
    private @Nullable String witnessHalt;

    /// `halt` hears the reason to halt, or null when there is none. With stored grounds, it hears before this
    /// returns.
    Forks(Environment environment, EpochChain epochs, Consumer<@Nullable String> halt) {
        this.store = environment.store();
        this.epochs = epochs;
        this.halt = halt;
        var charges = new ArrayList<Charge>();
        for (byte[] stored : store.evidence()) {
            switch (Reader.decode(stored, KEPT::read)) {
                case Proof(Charge charge) -> charges.add(charge);
                case Fork fork -> forks.add(fork);
            }
        }
        long session = environment.random().nextLong();
        witness = new Witness(
                environment.loop(), environment.network(), WitnessSettings.gateway(), session, epochs, charges, this);
        review();
    }

    void start() {
        witness.start();
        forks.forEach(this::show);
    }

    void certified(Certificate<Commit> certificate) {
        witness.settled(certificate.statement());
    }

    void follow(EpochChain longer) {
        epochs = longer;
        witness.follow(longer);
        forks.forEach(this::show);
        review();
    }

    void found(Certificate<Commit> one, Certificate<Commit> other) {
        var fork = new Fork(one, other);
        if (forks.stream().anyMatch(this::stands)) return;
        forks.add(fork);
        review();
        keep(fork);
        show(fork);
    }

    @Override
    public void proved(Charge charge) {
        keep(new Proof(charge));
    }

    @Override
    public void halted(@Nullable String reason) {
        witnessHalt = reason;
        review();
    }

    /// It must hear of every message and connection, on any thread.
    Receiver witness() {
        return witness;
    }

    private void review() {
        halt.accept(forks.stream()
                .filter(this::stands)
                .findFirst()
                .map(Forks::describe)
                .orElse(witnessHalt));
    }

    private boolean stands(Fork fork) {
        return epochs.handoversFrom(fork.epoch()).stream().allMatch(Handover.Certified.class::isInstance);
    }

    private static String describe(Fork fork) {
        return "the certificates of heights %d and %d contradict each other"
                .formatted(fork.one.statement().height(), fork.other.statement().height());
    }

    private void show(Fork fork) {
        witness.recalled(fork.one.statement(), fork.one);
        witness.recalled(fork.other.statement(), fork.other);
    }

    private void keep(Kept kept) {
        var out = new Writer();
        KEPT.write(out, kept);
        store.keepEvidence(out.toBytes());
    }
}
