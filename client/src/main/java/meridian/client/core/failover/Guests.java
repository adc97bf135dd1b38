package meridian.client.core.failover;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.Rival;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Fitness;
import meridian.client.core.write.Submission;
import meridian.client.core.write.Tenure;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Outcome;
import org.jspecify.annotations.Nullable;

/// The writer's ends of the lines from its bank's other gateways. Their calls are treated like its own callers', but
/// end with the life that took them: the spare then turns to whichever gateway writes next.
public final class Guests {
    private static final int MAX_GUESTS = 16;

    /// A spare probes twice a second.
    private static final long GONE_NANOS = 10_000_000_000L;

    /// Two probes have not come.
    private static final long SILENT_NANOS = 1_100_000_000;

    /// What the writer knows of ids, for its spares' readers.
    public interface Lookups {
        CompletableFuture<Lookup> lookup(UUID id, long minHeight, long deadlineNanos);

        CompletableFuture<BitSet> usedAmong(List<UUID> ids, long minHeight, long deadlineNanos);
    }

    private final Environment environment;
    private final Loop loop;
    private final Tenure tenure;
    private final Fitness fitness;
    private final Lookups reads;
    private final Map<Long, Guest> bySpare = new HashMap<>();

    public Guests(Environment environment, Tenure tenure, Fitness fitness, Lookups reads) {
        this.environment = environment;
        this.loop = environment.loop();
        this.tenure = tenure;
        this.fitness = fitness;
        this.reads = reads;
    }

    /// Takes a letter to the present life.
    public void receive(Peer.Node carrier, Letter letter) {
        Guest guest = bySpare.get(letter.spare());
        if (guest == null) {
            if (bySpare.size() >= MAX_GUESTS) return;
            guest = new Guest(letter, carrier);
            bySpare.put(letter.spare(), guest);
        }
        tenure.metAnother();
        guest.receive(carrier, letter);
    }

    public void tick() {
        long now = loop.nanoTime();

        for (Guest guest : List.copyOf(bySpare.values())) {
            if (now - guest.heardNanos > GONE_NANOS) guest.close();
        }
    }

    /// Asks each spare once, and says whether any may yet do so. Of several that open, one is applied.
    boolean askToTakeOver() {
        boolean isAnyWilling = false;
        for (Guest guest : bySpare.values()) {
            if (guest.hasDeclined || loop.nanoTime() - guest.heardNanos > SILENT_NANOS) continue;
            isAnyWilling = true;
            if (!guest.isAsked) guest.answer(Errand.TAKE_OVER);
            guest.isAsked = true;
        }
        return isAnyWilling;
    }

    /// The same just before the present life ends, and its lines with it.
    public void askToTakeOverNow() {
        if (askToTakeOver()) bySpare.values().forEach(guest -> guest.line.flush());
    }

    /// Gives each spare those of these early certificates that it has not had. The highest is first.
    public void share(List<Certificate<Outcome>> late) {
        for (Guest guest : bySpare.values()) late.reversed().forEach(guest::share);
    }

    public void lifeEnded() {
        List.copyOf(bySpare.values()).forEach(Guest::close);
    }

    private final class Guest {
        final Hash opening;
        final long spare;
        final long restartHeight;
        final long number = environment.random().nextLong() | 1;
        final Line line = new Line(loop, this::carry);
        final Set<Submission> waiting = new LinkedHashSet<>();
        final Set<Peer.Node> repliedThrough = new HashSet<>();

        Peer.Node route;
        long serial;
        long probed;
        long sharedHeight;
        long heardNanos = loop.nanoTime();
        ClientMessage.@Nullable Relay reply;
        boolean isClosed;
        boolean isAsked;
        boolean hasDeclined;

        Guest(Letter first, Peer.Node carrier) {
            opening = first.opening();
            spare = first.spare();
            restartHeight = first.restartHeight();
            route = carrier;
        }

        void receive(Peer.Node carrier, Letter letter) {
            if (letter.serial() > serial) {
                serial = letter.serial();
                heardNanos = loop.nanoTime();
                if (letter.kind() == Letter.Kind.FORWARD) route = carrier;
            }
            if (letter.line() == number) {
                for (byte[] message : line.receive(letter.frame())) {
                    Errand errand = Errand.decodeIfSound(message);
                    if (errand != null && !isClosed) run(errand);
                }
                tenure.outbox().flush();
            }
            if (letter.kind() == Letter.Kind.PROBE && !isClosed) replyToProbe(carrier, letter.serial());
        }

        /// The spare takes the member whose copy comes first as its route.
        private void replyToProbe(Peer.Node carrier, long probe) {
            if (probe > probed) {
                probed = probe;
                repliedThrough.clear();
                reply = null;
                sign(line.repeat(), letter -> {
                    reply = letter;
                    for (Peer.Node member : repliedThrough)
                        environment.network().send(member, letter);
                });
            }
            if (probe == probed && repliedThrough.add(carrier) && reply != null)
                environment.network().send(carrier, reply);
        }

        private void run(Errand errand) {
            switch (errand) {
                case Errand.Submit submit -> submit(submit, List.of());
                case Errand.SubmitUnless unless -> submit(unless.submit(), unless.rivals());
                case Errand.Find find -> {
                    var _ = reads.lookup(find.id(), find.minHeight(), loop.nanoTime() + find.timeoutNanos())
                            .whenComplete((lookup, _) -> answer(new Errand.Found(find.number(), lookup)));
                }
                case Errand.FindUsed find -> {
                    var _ = reads.usedAmong(find.ids(), find.minHeight(), loop.nanoTime() + find.timeoutNanos())
                            .whenComplete((positions, _) -> answer(new Errand.Used(find.number(), positions)));
                }
                case Errand.WereShown _ -> hasDeclined = true;
                case Errand.Submitted _, Errand.Found _, Errand.Used _, Errand.AskShown _, Errand.Late _ -> {}
            }
        }

        void share(Certificate<Outcome> late) {
            if (late.statement().height() <= sharedHeight || !line.hasRoom()) return;
            sharedHeight = late.statement().height();
            answer(new Errand.Late(0, late));
        }

        private void submit(Errand.Submit errand, List<Rival> rivals) {
            Submission submission;
            try {
                submission = Submission.of(
                                errand.operations().array(),
                                errand.turn(),
                                errand.await(),
                                loop.nanoTime(),
                                loop.nanoTime() + errand.timeoutNanos())
                        .unless(rivals);
            } catch (IllegalArgumentException _) {
                return; // A sound spare has checked the same, so nobody waits for an answer.
            }
            if (errand.answered().length() > submission.size()) return;
            errand.answered().stream().forEach(submission::skip);
            submission.cameFromSpare();
            waiting.add(submission);
            var _ = submission.future().thenAccept(answers -> {
                waiting.remove(submission);
                answer(Errand.Submitted.of(errand.number(), answers));
            });
            tenure.writes().submit(submission);
        }

        private void answer(Errand errand) {
            if (!isClosed) line.send(Errand.encode(errand));
        }

        private void carry(Line.Frame frame) {
            if (!isClosed) sign(frame, letter -> environment.network().send(route, letter));
        }

        private void sign(Line.Frame frame, Consumer<ClientMessage.Relay> then) {
            var kind = fitness.isStalled() ? Letter.Kind.STALLED : Letter.Kind.REPLY;
            tenure.sign(new Letter(kind, opening, spare, number, serial, frame, restartHeight)::signed, then);
        }

        void close() {
            isClosed = true;
            bySpare.remove(spare);
            for (Submission submission : List.copyOf(waiting))
                tenure.writes().callers().leavePending(submission, Reasons.NOT_THE_WRITER);
        }
    }
}
