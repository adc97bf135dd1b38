package meridian.testkit.simulation.search.liar;

import static meridian.protocol.operation.Outcome.INSUFFICIENT_FUNDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Bytes;

/// One liar's OUTCOMEs, beyond those of its replica. It seconds an honest member's at once and in either grade,
/// whatever its own lock and tip are, so that as few honest signatures as possible make an early certificate. The
/// results that it sends along are false.
final class Outcomes {
    private enum Grades {
        SAME,
        LOCKED,
        VOTED,
        BOTH
    }

    private final Composer liar;
    private final Taste taste;
    private final Set<Outcome> sent = new HashSet<>();

    Outcomes(Composer liar, Taste taste) {
        this.liar = liar;
        this.taste = taste;
    }

    /// Execution is deterministic, so a liar needs no member to tell it a result.
    void overheard(Outcome honest, List<BatchProof> results) {
        if (!taste.likes("are seconded", 0.5)) return;
        List<Outcome.Grade> grades = switch (taste.pick("grades", List.of(Grades.values()))) {
            case SAME -> List.of(honest.grade());
            case LOCKED -> List.of(Outcome.Grade.LOCKED);
            case VOTED -> List.of(Outcome.Grade.VOTED);
            case BOTH -> List.of(Outcome.Grade.values());
        };
        long view = honest.view() + (taste.hasQuirk("name the next view", 0.1) ? 1 : 0);
        for (Outcome.Grade grade : grades) {
            var outcome = new Outcome(grade, view, honest.lineage(), honest.commit());
            if (sent.add(outcome)) liar.hands().after(Duration.ZERO, () -> send(outcome, results));
        }
    }

    private void send(Outcome outcome, List<BatchProof> results) {
        Signed<Outcome> signed = liar.sign(outcome);
        if (signed == null) return;
        List<BatchProof> lies =
                results.stream().limit(1).map(Outcomes::allDeclined).toList();
        for (Peer gateway : liar.cabal.notebook.gateways) {
            boolean leftOut = taste.likes("go to one half", 0.3) && liar.hands().isInSecondHalf(gateway);
            if (!leftOut) liar.hands().send(gateway, new Executed(signed, lies));
        }
    }

    private static BatchProof allDeclined(BatchProof real) {
        byte[] codes = new byte[real.outcomes().size()];
        Arrays.fill(codes, INSUFFICIENT_FUNDS.code());
        return new BatchProof(real.proof(), new meridian.protocol.proof.Outcomes(new Bytes(codes)));
    }
}
