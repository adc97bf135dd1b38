package meridian.client.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import meridian.client.ActRefusedException;
import meridian.client.UnavailableException;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Certificates;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.ClientMessage.ActJudged;

/// Offers the bank's own acts to the members, until f+1 say that one has taken effect or a quorum refuses it. Fewer
/// refusals prove nothing, since they may be those of liars and of members that lag.
final class OwnActs {
    private static final Duration PAUSE = Duration.ofMillis(250);

    private record Offer(
            ClientMessage.OwnAct message,
            Hash proposal,
            long deadlineNanos,
            Map<String, ActJudged> verdicts,
            CompletableFuture<Hash> done) {}

    private final Environment environment;
    private final Certificates certificates;
    private final List<Offer> open = new ArrayList<>();

    OwnActs(Environment environment, Certificates certificates) {
        this.environment = environment;
        this.certificates = certificates;
    }

    CompletableFuture<Hash> offer(ClientMessage.OwnAct message, Hash proposal, long deadlineNanos) {
        var offer = new Offer(message, proposal, deadlineNanos, new HashMap<>(), new CompletableFuture<>());
        open.add(offer);
        repeat(offer);
        return offer.done;
    }

    void judged(Peer.Node from, ActJudged verdict) {
        for (Offer offer : List.copyOf(open)) {
            if (!offer.proposal.equals(verdict.proposal())) continue;
            offer.verdicts.put(from.name(), verdict);
            settle(offer);
        }
    }

    private void settle(Offer offer) {
        Committee committee = certificates.epochs().current();
        List<ActJudged> verdicts = committee.members().stream()
                .map(member -> offer.verdicts.get(member.name()))
                .filter(Objects::nonNull)
                .toList();
        List<String> refusals = verdicts.stream()
                .map(ActJudged::refusal)
                .filter(reason -> !reason.isEmpty())
                .toList();
        if (verdicts.stream().filter(ActJudged::hasTakenEffect).count() > committee.faults()) {
            offer.done.complete(offer.proposal);
        } else if (refusals.size() > 2 * committee.faults()) {
            String commonest = Collections.max(
                    refusals, Comparator.comparingInt(reason -> Collections.frequency(refusals, reason)));
            offer.done.completeExceptionally(new ActRefusedException(commonest.replaceAll("\\P{Print}", "?")));
        }
    }

    private void repeat(Offer offer) {
        long leftNanos = offer.deadlineNanos - environment.loop().nanoTime();
        if (leftNanos <= 0)
            offer.done.completeExceptionally(
                    new UnavailableException("the act was not seen to take effect, and still may"));
        if (offer.done.isDone()) {
            open.remove(offer);
            return;
        }
        for (var member : certificates.epochs().current().members())
            environment.network().send(new Peer.Node(member.name()), offer.message);
        environment.loop().after(Math.min(leftNanos, PAUSE.toNanos()), () -> repeat(offer));
    }
}
