package meridian.testkit.simulation.search.liar;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Signed;

/// One liar's OUTCOMEs, beyond those of its replica. It seconds an honest member's at once and in either grade,
/// whatever
/// its own lock and tip are, so that as few honest signatures as possible make an early certificate.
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
    void overheard(Outcome honest) {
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
            if (sent.add(outcome)) liar.hands().after(Duration.ZERO, () -> send(outcome));
        }
    }

    private void send(Outcome outcome) {
        Signed<Outcome> signed = liar.sign(outcome);
        if (signed == null) return;
        for (Peer gateway : liar.cabal.notebook.gateways) {
            boolean leftOut = taste.likes("go to one half", 0.3) && liar.hands().isInSecondHalf(gateway);
            if (!leftOut) liar.hands().send(gateway, new Executed(signed, List.of()));
        }
    }
}
