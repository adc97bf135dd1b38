package meridian.gateway.payee;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.inbox.Tray;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.gateway.letter.Unreadable;
import meridian.gateway.presence.Presence;
import meridian.gateway.record.PaymentLog;
import meridian.gateway.shard.Shards;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditPage;
import meridian.gateway.store.Fate;
import meridian.gateway.store.Spool;
import meridian.gateway.tally.MessageTally;
import meridian.protocol.flow.Budget;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;
/// One gateway's part as the payee of payments by message. Each [OfferShard] reads and decides the offers of its
/// ids, and the [PayeeHub] has what spans them. Unless a method says otherwise, any thread may call it.

public final class Receiving {
    /// A gateway that has just begun to listen gets the open offers within this time.
    private static final long WARMING_NANOS = 2_000_000_000;

    /// Any other gets an offer within this time of the gateway that has handed it out.
    private static final long COPY_NANOS = 2 * Post.HEAD_START.toNanos();

    /// An offer to this bank that has no outcome yet.
    public record OpenOffer(int payer, long amount) {}

    private final Loop loop;
    private final CreditIndex credits;
    private final PayeeHub hub;
    private final long warmNanos;

    /// Makes one that does nothing until [#start].
    ///
    /// @param loop the hub's, which the post and the tray belong to
    /// @param translator by the present directory and register. It may throw an `UnavailableException`
    public Receiving(
            Gateway gateway,
            Loop loop,
            Shards shards,
            Post post,
            Tray tray,
            CreditIndex credits,
            Supplier<Translator> translator,
            Unreadable unreadable,
            Budget.Share heap,
            MessageTally tally,
            Supplier<Presence> presence,
            PaymentLog log) {
        this.loop = loop;
        this.credits = credits;
        hub = new PayeeHub(
                gateway, loop, shards, post, tray, credits, translator, unreadable, heap, tally, presence, log);
        warmNanos = loop.nanoTime() + WARMING_NANOS;
    }

    public void start() {
        credits.follow(new CreditIndex.Follower() {
            @Override
            public void begins(long fromHeight, Spool.@Nullable Mark mark) {
                hub.send(new PayeeEvent.Begun(fromHeight, mark));
            }

            @Override
            public void page(CreditPage page) {
                hub.shareOut(page);
            }

            @Override
            public void creditedAfterAll(Fate credit) {
                hub.send(new PayeeEvent.CreditedAfterAll(credit));
            }
        });
    }

    public void offered(Line line, Note.Offer letter) {
        hub.send(new PayeeEvent.Offered(line, letter));
    }

    public void hinted(int payer, Note.Unpaid hint) {
        hub.send(new PayeeEvent.Hinted(payer, hint));
    }

    /// A letter that only the bank's other gateways send. Any other sender's is ignored.
    public void fromTwin(Line line, Note letter) {
        hub.send(new PayeeEvent.FromTwin(line, letter));
    }

    /// Takes the verdicts of the bank's system, and completes with where each one's payment stands. That waits
    /// until they are [known to count][TwinVerdicts].
    public CompletableFuture<List<Pacs002.Entry>> judge(List<SystemVerdict> said, Duration timeout) {
        long endNanos = loop.nanoTime() + Math.min(timeout.toNanos(), arrivalNanos());
        var report = new PayeeEvent.Report(
                new Hearing(said), endNanos, loop.nanoTime() + timeout.toNanos(), new CompletableFuture<>());
        hub.send(report);
        return report.answer();
    }

    /// Completes with nothing while the offer may yet be paid, be it by a copy with a later deadline.
    public CompletableFuture<Optional<Delivery.Ended>> outcomeOf(Ticket ticket) {
        var question = new PayeeEvent.Asked(ticket, new CompletableFuture<>());
        hub.send(question);
        return question.answer();
    }

    /// How long an offer may still take to come here, if the bank's system has it from another gateway.
    public long arrivalNanos() {
        return Math.max(COPY_NANOS, warmNanos - loop.nanoTime());
    }

    /// Call it on the hub's loop. Once an offer has left this list with an outcome, the store has that.
    public List<OpenOffer> openUnder(UUID id) {
        return hub.listings().openUnder(id).stream()
                .map(each -> new OpenOffer(each.terms.payer(), each.terms.amount()))
                .toList();
    }

    /// The last call, on the hub's loop. It completes once the inbox's mark is on disk.
    public CompletableFuture<?> end() {
        return hub.outcomes().saveMark();
    }
}
