package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.CopyCheck;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.WindowSummary;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.Ledger;
import org.jspecify.annotations.Nullable;

/// The [ReferenceLedger]'s window of recent credits, as one list.
public final class ReferenceWindow {
    private static final class Credit {
        final int payee;
        final UUID id;
        final int payer;
        final long amount;
        final long height;
        /// Its own block adds nothing.
        long ageMs = -1;

        Credit(Operation.Transfer transfer, long height) {
            payee = transfer.to().bank();
            id = transfer.id();
            payer = transfer.from().bank();
            amount = transfer.amount();
            this.height = height;
        }
    }

    private final List<Credit> credits = new ArrayList<>();
    private CutOver.@Nullable Fifth fifth;
    private long height;
    private long lastTimeMs;
    private long lastGone;

    /// Whether a ledger that has run the same blocks proves the same floor and counts.
    public boolean agreesWith(Ledger ledger) {
        WindowSummary window = ledger.summary().window();
        CutOver.Fifth begun = ledger.membership().fifth();
        if (window == null || begun == null) return window == null && begun == null && credits.isEmpty();
        return window.floor() == Math.max(lastGone, begun.height())
                && IntStream.range(0, ledger.banks().size())
                        .allMatch(bank -> ledger.bank(bank).credits() == countOf(bank));
    }

    private long countOf(int payer) {
        return credits.stream().filter(each -> each.payer == payer).count();
    }

    void govern(CutOver.@Nullable Fifth before, long blockHeight) {
        fifth = before;
        height = blockHeight;
    }

    /// For a transfer that is in no linked group, and would otherwise apply. It is listed unless it is declined.
    Optional<Outcome> admit(Operation.Transfer transfer, Roster roster) {
        CopyCheck check = transfer.check();
        if (fifth == null) return Optional.ofNullable(check == null ? null : Outcome.ACCEPTANCE_TOO_OLD);
        int payer = transfer.from().bank();
        List<Credit> alike = credits.stream()
                .filter(each -> each.payee == transfer.to().bank() && each.id.equals(transfer.id()))
                .toList();
        boolean isRepeat = alike.stream().anyMatch(each -> each.payer == payer);
        boolean hasRoom = countOf(payer) < quotaOf(payer, roster);
        if (check != null) {
            if (isRepeat || alike.stream().anyMatch(each -> isCopy(each.amount, transfer.amount(), check)))
                return Optional.of(Outcome.ALREADY_CREDITED);
            if (check.branch() != fifth.branch().id() || check.seen() < Math.max(lastGone, fifth.height()))
                return Optional.of(Outcome.ACCEPTANCE_TOO_OLD);
            if (!hasRoom) return Optional.of(Outcome.QUOTA_EXCEEDED);
        }
        if (transfer.reference().isLongSeal() && hasRoom && !isRepeat) credits.add(new Credit(transfer, height));
        return Optional.empty();
    }

    void endBlock(long timeMs) {
        long stepMs = Math.max(1, Math.min(250, timeMs - lastTimeMs));
        lastTimeMs = timeMs;
        for (Credit each : credits) {
            each.ageMs = each.ageMs < 0 ? 0 : each.ageMs + stepMs;
            if (each.ageMs >= 10_000) lastGone = each.height;
        }
        credits.removeIf(each -> each.ageMs >= 10_000);
    }

    private static boolean isCopy(long credited, long offered, CopyCheck check) {
        return check.match() == CopyCheck.Match.EQUAL ? credited == offered : credited >= Math.ceilDiv(offered, 2);
    }

    private static long quotaOf(int bank, Roster roster) {
        Quotas own = roster.bank(bank).charter().quotas();
        if (own != null && own.credits() > 0) return own.credits();
        return roster.bank(bank).governs() ? 165_000 : 2_200;
    }
}
