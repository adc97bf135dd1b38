package meridian.client.core.write;

import static java.util.Comparator.reverseOrder;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// The only place where an answer becomes `refused`. A writer knows every id until another gateway takes over, and no
/// earlier news rules that out. So it polls the members after it has turned a call away, and each names the last
/// opening that it has executed.
///
/// A quorum that names this life's includes an honest signer of every certificate, and proves the ids unused. An outage
/// leaves too few for that. A writer that seems alone then says `refused` with no such claim, once enough members to
/// include a signer know no better. Otherwise the answer stays `unknown`.
///
/// `expired` needs that quorum too, and is `pending` without it.
public final class Refusals {
    /// Members answer from their network's threads, also in an overload.
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private static final long POLL_GAP_NANOS = 5_000_000;

    /// @param poll the first that is sent after the question
    private record Unproven(Submission submission, long poll, long untilNanos) {}

    private final Loop loop;
    private final Certificates certificates;
    private final Floor floor;

    private final Nodes nodes;
    private final Callers callers;
    private final BooleanSupplier seemsAlone;
    private final ArrayDeque<Unproven> unproven = new ArrayDeque<>();

    /// For each member, the last poll of this epoch to which it named this life's opening, and another one.
    private final Map<String, Long> confirmed = new HashMap<>();

    private final Map<String, Long> denied = new HashMap<>();
    private long epoch;
    private long polledNanos;
    private boolean isPollPlanned;

    Refusals(
            Environment environment,
            Certificates certificates,
            Floor floor,
            Nodes nodes,
            Callers callers,
            BooleanSupplier seemsAlone) {
        this.seemsAlone = seemsAlone;

        this.loop = environment.loop();
        this.certificates = certificates;
        this.floor = floor;

        this.nodes = nodes;
        this.callers = callers;
        polledNanos = loop.nanoTime() - POLL_GAP_NANOS;
    }

    /// Whether it is worth a caller's wait to ask.
    boolean canBeProven() {
        return nodes.membersInTouch() >= needed();
    }

    /// Takes a call that [awaits a proof][Submission#awaitsProof].
    void prove(Submission submission) {
        unproven.add(new Unproven(submission, floor.lastPoll() + 1, loop.nanoTime() + PATIENCE_NANOS));
        planPoll();
    }

    public void reported(Peer.Node from, ClientMessage.Polled report, @Nullable Hash opening) {
        if (unproven.isEmpty() || !floor.counts(from, report)) return;
        if (epoch != report.epoch()) forgetReports();
        epoch = report.epoch();
        (report.opening().equals(opening) ? confirmed : denied).merge(from.name(), report.number(), Math::max);
        int needed = needed();
        long deniedPoll = lastAnsweredBy(needed < quorum() ? 1 : blocking(), denied);
        long confirmedPoll = lastAnsweredBy(needed, confirmed);
        while (!unproven.isEmpty() && unproven.element().poll <= Math.max(deniedPoll, confirmedPoll)) {
            if (unproven.element().poll > deniedPoll)
                unproven.element().submission.refuse(needed == quorum());
            endFirst();
        }
    }

    void tick() {
        while (!unproven.isEmpty() && unproven.element().untilNanos - loop.nanoTime() <= 0) endFirst();
        if (!unproven.isEmpty()) planPoll();
    }

    void lifeEnded() {
        forgetReports();
        while (!unproven.isEmpty()) endFirst();
    }

    private void forgetReports() {
        confirmed.clear();
        denied.clear();
    }

    private int needed() {
        return seemsAlone.getAsBoolean() && nodes.membersInTouch() < quorum() ? blocking() : quorum();
    }

    private int quorum() {
        return certificates.epochs().current().quorum();
    }

    /// So many members include one of every quorum.
    private int blocking() {
        Committee committee = certificates.epochs().current();
        return committee.size() - committee.quorum() + 1;
    }

    private static long lastAnsweredBy(int members, Map<String, Long> polls) {
        return polls.values().stream()
                .sorted(reverseOrder())
                .skip(members - 1L)
                .findFirst()
                .orElse(0L);
    }

    /// In order, so that a spare hears of an earlier copy before a later one is refused.
    private void endFirst() {
        Submission submission = unproven.remove().submission;
        if (submission.future().isDone()) return;
        submission.proofEnded();
        callers.update(submission);
    }

    private void planPoll() {
        if (isPollPlanned) return;
        isPollPlanned = true;
        loop.after(Math.max(0, polledNanos + POLL_GAP_NANOS - loop.nanoTime()), () -> {
            isPollPlanned = false;
            polledNanos = loop.nanoTime();
            floor.poll();
        });
    }
}
