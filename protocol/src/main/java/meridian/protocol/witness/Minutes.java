package meridian.protocol.witness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.committee.Peer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.port.Loop;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Has the host store what nodes have just sent, since it takes a second to tell the strays and pass them on, and the
/// host may stop before that. The next life takes them up. Any thread may call all but [#review].
final class Minutes {
    /// After service has resumed, and in time for a proof.
    static final Duration REVIEW_PERIOD = Duration.ofSeconds(10);

    private static final int REVIEWS = 6;
    private static final int MEMBERS_PER_SECOND = 4096;
    private static final int OTHERS_PER_SECOND = 64;

    private record Settled(Commit result, long view) implements Writable {
        static Settled read(Reader in) {
            return new Settled(Commit.read(in), in.u64());
        }

        @Override
        public void write(Writer out) {
            out.put(result).u64(view);
        }
    }

    /// @param agreeing with the results of their life, which a restart ceremony may since have voided
    record Earlier(List<Signed<?>> agreeing, List<Signed<?>> unjudged) {
        /// Any thread may call it.
        static Earlier from(List<byte[]> pages) {
            var slots = new HashMap<Place, Slot>();
            var statements = new ArrayList<Signed<?>>();
            for (byte[] page : pages) {
                var in = new Reader(page);
                for (Settled settled : in.list(page.length, Settled::read)) {
                    Slot slot = slots.computeIfAbsent(Place.of(settled.result()), place -> new Slot(place, 0));
                    slot.result = settled.result();
                    slot.view = settled.view();
                }
                statements.addAll(Packing.unpack(in.raw(in.remaining())));
            }
            var earlier = new Earlier(new ArrayList<>(), new ArrayList<>());
            for (Signed<?> signed : statements) {
                Slot slot = slots.get(Place.of(signed.statement()));
                (slot != null && slot.agrees(signed.statement()) ? earlier.agreeing : earlier.unjudged).add(signed);
            }
            return earlier;
        }
    }

    private final Host host;
    private final Senders senders;
    private final Intake intake;
    private final Inbox inbox;
    private final Loop loop;
    private final Map<Peer.Node, TokenBucket> allowances = new HashMap<>();
    private final List<Signed<?>> statements = new ArrayList<>();
    private final List<Settled> results = new ArrayList<>();
    private @Nullable Long notedNanos;
    private final List<Signed<?>> agreeing = new ArrayList<>();
    private volatile boolean isInTouch;
    private boolean hasAsked;
    private long reviews;

    Minutes(Loop loop, Host host, Senders senders, Intake intake, Inbox inbox) {
        this.loop = loop;
        this.host = host;
        this.senders = senders;
        this.intake = intake;
        this.inbox = inbox;
    }

    synchronized void note(Peer.Node from, List<Signed<?>> sent) {
        if (sent.isEmpty() || !host.keepsMinutes()) return;
        long nowNanos = loop.nanoTime();
        TokenBucket allowance = allowances.computeIfAbsent(
                from,
                _ -> new TokenBucket(
                        () -> senders.isMember(from) ? MEMBERS_PER_SECOND : OTHERS_PER_SECOND,
                        Duration.ofSeconds(1),
                        nowNanos));
        if (!allowance.tryTake(Senders.bytesOf(sent) / Senders.STATEMENT_BYTES, nowNanos)) return;
        statements.addAll(sent);
        notedNanos = nowNanos;
    }

    /// Writes these again, since the host keeps only the last seconds. Call it every second.
    synchronized void renew(List<Signed<?>> owed) {
        if (owed.isEmpty() || !host.keepsMinutes()) return;
        statements.addAll(owed);
        hand();
    }

    /// A result is of use only beside statements.
    synchronized void settled(Commit result, long view) {
        isInTouch = true;
        if (notedNanos != null && loop.nanoTime() - notedNanos < REVIEW_PERIOD.toNanos())
            results.add(new Settled(result, view));
    }

    synchronized void hand() {
        if (statements.isEmpty() && results.isEmpty()) return;
        host.keepMinutes(
                new Writer().list(results).raw(Packing.pack(statements)).toBytes());
        statements.clear();
        results.clear();
    }

    /// Peers show a new life their strays again. What had agreed is only compared with those, and never passed on.
    /// A review counts only if the host has had a new result since the last, and so was not cut off.
    void review() {
        if (!hasAsked) host.withEarlierMinutes(this::takeUp);
        hasAsked = true;
        if (isInTouch && ++reviews > REVIEWS) agreeing.clear();
        isInTouch = false;
        agreeing.forEach(intake::compareWithStrays);
    }

    private void takeUp(List<byte[]> pages) {
        Earlier earlier = Earlier.from(pages);
        inbox.add(() -> {
            earlier.unjudged().forEach(signed -> intake.file(signed, null, loop.nanoTime()));
            agreeing.addAll(earlier.agreeing());
            earlier.agreeing().forEach(intake::compareWithStrays);
        });
    }
}
