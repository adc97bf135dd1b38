package meridian.protocol.witness;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import meridian.protocol.committee.Committee;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// The proofs held, one for each seat and epoch, and the halt that too many of them bring. It also keeps the
/// committees, since every check needs them.
final class Charges {
    private final Host host;
    private final Consumer<Misbehaviour> spread;
    private final Map<Long, Map<Integer, Charge>> byEpoch = new TreeMap<>();
    private EpochChain epochs;
    private @Nullable String haltReason;

    Charges(EpochChain epochs, Host host, Consumer<Misbehaviour> spread) {
        this.epochs = epochs;
        this.host = host;
        this.spread = spread;
    }

    EpochChain epochs() {
        return epochs;
    }

    void follow(EpochChain longer) {
        if (longer.epoch() <= epochs.epoch()) return;
        epochs = longer;
        reviewHalt();
    }

    void restore(List<Charge> stored) {
        stored.forEach(this::keep);
        reviewHalt();
    }

    boolean isGenuine(Signed<?> signed) {
        Committee committee = epochs.committeeOf(signed.statement().epoch());
        return committee != null && signed.isValid(epochs.domain(), committee);
    }

    /// Whether the signer is already proved a cheat in that epoch, so that nothing more it signs is of interest.
    boolean covers(Signed<?> signed) {
        Map<Integer, Charge> seats = byEpoch.get(signed.statement().epoch());
        return seats != null && seats.containsKey(signed.seat());
    }

    /// Checks a proof, and returns whether its culprit now stands charged.
    boolean press(Misbehaviour proof) {
        if (covers(proof.first())) return true;
        Committee committee = epochs.committeeOf(proof.epoch());
        if (committee == null || !proof.isValid(epochs.domain(), committee)) return false;
        var charge = new Charge(proof, committee);
        keep(charge);
        host.proved(charge);
        reviewHalt();
        return true;
    }

    /// Presses every offence that the statement makes with one of the others, until one holds.
    void compare(Signed<?> signed, List<? extends Signed<?>> others) {
        for (Signed<?> other : others) {
            Misbehaviour conflict = Misbehaviour.of(other, signed);
            if (conflict != null && press(conflict)) return;
        }
    }

    private void keep(Charge charge) {
        byEpoch.computeIfAbsent(charge.proof().epoch(), _ -> new TreeMap<>())
                .put(charge.proof().seat(), charge);
        spread.accept(charge.proof());
    }

    private void reviewHalt() {
        String reason = byEpoch.values().stream()
                .map(seats -> List.copyOf(seats.values()))
                .filter(this::halts)
                .findFirst()
                .map(Charges::explain)
                .orElse(null);
        if (Objects.equals(reason, haltReason)) return;
        haltReason = reason;
        host.halted(reason);
    }

    /// Later committees that the corrupt one vouched for are no better than it, so only a ceremony ends the halt.
    private boolean halts(List<Charge> ofOneEpoch) {
        Committee committee = ofOneEpoch.getFirst().committee();
        return ofOneEpoch.size() > committee.faults() && !epochs.wasRestartedSince(committee.epoch());
    }

    private static String explain(List<Charge> ofOneEpoch) {
        Committee committee = ofOneEpoch.getFirst().committee();
        String culprits = ofOneEpoch.stream()
                .map(charge ->
                        charge.culprit().name() + " of " + charge.culprit().bankName())
                .collect(Collectors.joining(", "));
        return "%s members of epoch %s are proved to have cheated (%s), and the ledger tolerates %s"
                .formatted(ofOneEpoch.size(), committee.epoch(), culprits, committee.faults());
    }
}
