package meridian.client.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tally;

/// Builds certificates from the COMMITs that members push, and releases the results that came with them. Any 2f+1
/// members will do, and one honest copy of the results.
final class Assembler {
    /// A height with no certificate by now is recovered by asking.
    private static final long PATIENCE_NANOS = 1_000_000_000;

    /// For each member, so that a liar fills only its own share. An honest one never holds more than a window.
    private static final long HELD_BYTES = 2L * Limits.WINDOW_BYTES;

    private static final int PROOF_BYTES = 768;

    private record Position(long epoch, long height) {
        static Position of(Commit commit) {
            return new Position(commit.epoch(), commit.height());
        }
    }

    private record Push(String member, Executed.Push message, long bytes) {}

    private record Round(long openedNanos, Tally<Commit> tally, List<Push> pushes) {}

    private final Loop loop;
    private final Certificates certificates;
    private final BiConsumer<Certificate<Commit>, List<BatchProof>> results;
    private final Map<Position, Round> rounds = new LinkedHashMap<>();
    private final Map<String, Long> heldBytes = new HashMap<>();

    /// `results` gets a valid certificate, and proofs that a member claims are in it.
    Assembler(Loop loop, Certificates certificates, BiConsumer<Certificate<Commit>, List<BatchProof>> results) {
        this.loop = loop;
        this.certificates = certificates;
        this.results = results;
    }

    boolean awaits(Commit commit) {
        return rounds.containsKey(Position.of(commit));
    }

    void pushed(String sender, Executed.Push message) {
        if (!(message.signed().statement() instanceof Commit)) return;
        Signed<Commit> signed = message.signed().as(Commit.class);
        Commit commit = signed.statement();
        Committee committee = certificates.epochs().committeeOf(commit.epoch());
        if (committee == null || committee.seatOf(sender) != signed.seat() || !isInOffice(commit, committee)) return;
        var known = certificates.at(commit.height());
        if (known != null) release(known, message);
        else count(sender, message, committee);
    }

    /// Settles a height, however its certificate was come by.
    void certified(Certificate<Commit> certificate) {
        Round round = rounds.remove(Position.of(certificate.statement()));
        if (round == null) return;
        for (Push push : round.pushes) {
            forget(push);
            release(certificate, push.message);
        }
    }

    void expire() {
        for (var open = rounds.values().iterator(); open.hasNext(); ) {
            Round round = open.next();
            if (loop.nanoTime() - round.openedNanos < PATIENCE_NANOS) return;
            open.remove();
            round.pushes.forEach(this::forget);
        }
    }

    private boolean isInOffice(Commit commit, Committee committee) {
        return certificates.epochs().committeeAt(commit.height()).epoch() == committee.epoch()
                && commit.height() >= committee.firstHeight();
    }

    private void count(String sender, Executed.Push message, Committee committee) {
        long bytes = PROOF_BYTES;
        for (BatchProof proof : message.batches())
            bytes += PROOF_BYTES + proof.outcomes().size();
        if (heldBytes.getOrDefault(sender, 0L) + bytes > HELD_BYTES) return;
        heldBytes.merge(sender, bytes, Long::sum);
        Round round = rounds.computeIfAbsent(
                Position.of(message.signed().statement().commit()),
                _ -> new Round(
                        loop.nanoTime(), new Tally<>(certificates.epochs().domain(), committee), new ArrayList<>()));
        round.pushes.add(new Push(sender, message, bytes));
        var certificate = round.tally.add(message.signed().as(Commit.class));
        if (certificate != null) certificates.add(certificate);
    }

    private void release(Certificate<Commit> certificate, Executed.Push message) {
        if (message.signed().statement().commit().equals(certificate.statement()))
            results.accept(certificate, message.batches());
    }

    private void forget(Push push) {
        heldBytes.computeIfPresent(push.member, (_, held) -> held == push.bytes ? null : held - push.bytes);
    }
}
