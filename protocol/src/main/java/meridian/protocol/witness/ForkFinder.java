package meridian.protocol.witness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Committee;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.proof.Handover;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Tally;
import org.jspecify.annotations.Nullable;

/// Looks among a slot's COMMITs for a certificate that contradicts the result there, or the end of its epoch. It counts
/// the signatures of proved cheats too, which nothing else looks at any more.
record ForkFinder(Dossiers dossiers, Charges charges, Senders senders, Errands errands, Host host) {
    void inspect(Slot slot, Committee committee, long nowNanos) {
        Certificate<Commit> end =
                charges.epochs().endOf(committee.epoch()) instanceof Handover.Certified(var ending) ? ending : null;
        if (slot.rivalCertificate == null
                && slot.waiting.stream().noneMatch(entry -> isRival(entry.signed(), slot, end))) return;

        Map<Commit, List<Slot.Waiting>> claims = claimsIn(slot);
        claims.forEach((claim, backers) -> {
            if (slot.rivalCertificate == null && isRival(backers.getFirst().signed(), slot, end)) {
                slot.rivalCertificate = certify(claim, backers, committee, nowNanos);
            }
        });
        Certificate<Commit> rival = slot.rivalCertificate;
        if (rival == null) return;
        Commit result = slot.result;
        boolean contradictsResult = result != null && !result.equals(rival.statement());
        if (result != null && contradictsResult && slot.ownResult) host.contradicted(rival, result);
        if (end != null && LedgerFork.separates(end.statement(), rival.statement())) {
            charges.expose(new LedgerFork(end, rival));
        } else if (result != null && contradictsResult) {
            Certificate<Commit> own = certify(result, claims.getOrDefault(result, List.of()), committee, nowNanos);
            if (own != null) charges.expose(new LedgerFork(own, rival));
            else if (slot.mayRecallCertificate()) errands.recall(this, result.height());
        } else {
            slot.rivalCertificate = null; // The host has since taken it for its own result.
        }
    }

    private static boolean isRival(Signed<?> signed, Slot slot, @Nullable Certificate<Commit> end) {
        return signed.statement() instanceof Commit commit
                && ((slot.result != null && !slot.agrees(commit))
                        || (end != null && LedgerFork.separates(end.statement(), commit)));
    }

    private static Map<Commit, List<Slot.Waiting>> claimsIn(Slot slot) {
        var claims = new LinkedHashMap<Commit, List<Slot.Waiting>>();
        for (Slot.Waiting entry : slot.entries()) {
            if (entry.signed().statement() instanceof Commit commit) {
                claims.computeIfAbsent(commit, _ -> new ArrayList<>()).add(entry);
            }
        }
        return claims;
    }

    private @Nullable Certificate<Commit> certify(
            Commit claim, List<Slot.Waiting> inSlot, Committee committee, long nowNanos) {
        var backers = new ArrayList<Slot.Waiting>();
        for (Dossier dossier : dossiers.of(committee, nowNanos)) {
            Signed<?> stray = dossier.find(claim);
            if (stray != null) backers.add(new Slot.Waiting(stray, null, true));
        }
        backers.addAll(inSlot);
        if (backers.stream().map(entry -> entry.signed().seat()).distinct().count() < committee.quorum()) return null;
        var tally = new Tally<Commit>(charges.epochs().domain(), committee);
        for (Slot.Waiting entry : backers) {
            Signed<?> signed = entry.signed();
            senders.charging(entry.from(), () -> {
                if (tally.certificate() == null && (entry.checked() || charges.isGenuine(signed))) {
                    tally.addTrusted(new Signed<>(claim, signed.seat(), signed.signature()));
                }
            });
        }
        return tally.certificate();
    }
}
