package meridian.protocol.witness;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// The proofs held, one for each seat and epoch, the forks shown, and the halt that they bring. It also keeps the
/// committees, since every check needs them.
final class Charges {
    private final Host host;
    private final Senders senders;
    private final Consumer<Misbehaviour> spread;
    private final NavigableMap<Long, Map<Integer, Charge>> byEpoch = new TreeMap<>();
    private final List<LedgerFork> forks = new ArrayList<>();
    private EpochChain epochs;
    private Map<PublicKey, Long> replaced = Map.of();
    private @Nullable String haltReason;

    Charges(EpochChain epochs, Host host, Senders senders, Consumer<Misbehaviour> spread) {
        this.epochs = epochs;
        this.host = host;
        this.senders = senders;
        this.spread = spread;
    }

    EpochChain epochs() {
        return epochs;
    }

    void follow(EpochChain longer) {
        if (longer.epoch() <= epochs.epoch()) return;
        epochs = longer;
        forks.removeIf(this::isOfAVoidedCommittee);
        reviewHalt();
    }

    void restore(CaseFile stored) {
        replaced = stored.replaced();
        stored.charges().forEach(this::keep);
        forks.addAll(stored.forks());
        forks.removeIf(this::isOfAVoidedCommittee);
        reviewHalt();
    }

    boolean isGenuine(Signed<?> signed) {
        Committee committee = epochs.committeeOf(signed.statement().epoch());
        return committee != null && senders.checked(signed.isValid(epochs.domain(), committee));
    }

    boolean isGenuine(Certificate<?> certificate) {
        Committee committee = epochs.committeeOf(certificate.statement().epoch());
        return committee != null && senders.checked(certificate.isValid(epochs.domain(), committee));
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
        if (committee == null || !senders.checked(proof.isValid(epochs.domain(), committee))) return false;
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

    /// Checks what a peer says is a fork.
    void hear(LedgerFork fork) {
        boolean known = Math.max(
                        fork.one().statement().epoch(), fork.other().statement().epoch())
                <= epochs.epoch();
        if (known && isNews(fork) && senders.checked(fork.isValid(epochs))) expose(fork);
    }

    /// Takes a fork whose signatures hold.
    void expose(LedgerFork fork) {
        if (!isNews(fork)) return;
        forks.add(fork);
        reviewHalt();
        host.forked(fork);
        accuseSigners(fork);
    }

    void accuseSigners(LedgerFork fork) {
        fork.offences().forEach(this::press);
    }

    /// Later committees that a forked one vouched for are no better than it, so only a ceremony settles a fork.
    @Nullable
    LedgerFork standingFork() {
        return forks.stream()
                .filter(fork -> !epochs.wasRestartedSince(fork.epoch()))
                .findFirst()
                .orElse(null);
    }

    /// The last results of past epochs that had enough cheats to fork, newest first.
    Stream<Commit> doubtfulEnds() {
        return byEpoch.descendingMap().entrySet().stream()
                .filter(entry -> entry.getKey() < epochs.epoch() && !epochs.wasRestartedSince(entry.getKey()))
                .filter(entry -> entry.getValue().size()
                        > requireNonNull(epochs.committeeOf(entry.getKey())).faults())
                .map(entry -> requireNonNull(epochs.endOf(entry.getKey())).last());
    }

    /// Release 5.0.0 could store a fork whose early certificate was of a committee that a ceremony had voided. That
    /// shows once the committee in its place is known. The branches of a true fork share its earliest committee.
    private boolean isOfAVoidedCommittee(LedgerFork fork) {
        Committee committee = epochs.committeeOf(fork.epoch());
        return fork.one().statement() instanceof Outcome early
                && early.epoch() == fork.epoch()
                && !epochs.restarts().isEmpty()
                && committee != null
                && !fork.one().isValid(epochs.domain(), committee);
    }

    private boolean isNews(LedgerFork fork) {
        return standingFork() == null && !epochs.wasRestartedSince(fork.epoch());
    }

    private void keep(Charge charge) {
        byEpoch.computeIfAbsent(charge.proof().epoch(), _ -> new TreeMap<>())
                .put(charge.proof().seat(), charge);
        spread.accept(charge.proof());
    }

    private void reviewHalt() {
        LedgerFork fork = standingFork();
        String reason = fork != null ? fork.describe() : tooManyInOffice();
        if (Objects.equals(reason, haltReason)) return;
        haltReason = reason;
        host.halted(reason);
    }

    /// A cheat that has been replaced no longer counts.
    private @Nullable String tooManyInOffice() {
        Committee committee = epochs.current();
        List<Member> cheats = committee.members().stream()
                .filter(member ->
                        isCharged(member) && replaced.getOrDefault(member.votingKey(), 0L) <= committee.epoch())
                .toList();
        if (cheats.size() <= committee.faults()) return null;
        String names = cheats.stream()
                .map(cheat -> cheat.name() + " of " + cheat.bankName())
                .collect(Collectors.joining(", "));
        return "%s members of epoch %s are proved to have cheated (%s), and the ledger tolerates %s"
                .formatted(cheats.size(), committee.epoch(), names, committee.faults());
    }

    private boolean isCharged(Member member) {
        return byEpoch.values().stream()
                .flatMap(seats -> seats.values().stream())
                .anyMatch(charge -> charge.culprit().votingKey().equals(member.votingKey()));
    }
}
