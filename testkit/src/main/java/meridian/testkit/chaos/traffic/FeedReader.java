package meridian.testkit.chaos.traffic;

import static meridian.testkit.chaos.history.Promise.FEED_WHOLE;
import static meridian.testkit.chaos.traffic.Teller.text;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.traffic.Api.Reply;
import tools.jackson.databind.JsonNode;

/// Reads one bank's feed of debits and credits, and records each page.
final class FeedReader {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final int OLD_PAGES = 4;

    private static final Comparator<JsonNode> FEED_ORDER = Comparator.<JsonNode>comparingLong(
                    entry -> entry.path("height").asLong())
            .thenComparingInt(entry -> entry.path("index").asInt())
            .thenComparing(entry -> text(entry, "side").equals("payee"));

    private final Teller teller;
    private final long firstHeight;

    /// @param firstHeight where the record begins
    FeedReader(Teller teller, long firstHeight) {
        this.teller = teller;
        this.firstHeight = firstHeight;
    }

    /// When the traffic has ended, it reads pages from anywhere in the run, from nodes that have been through it all.
    void read(Crew crew, boolean follows, SplittableRandom dice) throws InterruptedException {
        for (long height = firstHeight; crew.isWorking(); Thread.sleep(PAUSE)) {
            if (follows) height = readPage(height);
        }
        long end = Math.max(firstHeight, teller.newestHeight().get()) + 1;
        for (int page = 0; page < OLD_PAGES; page++) readPage(dice.nextLong(firstHeight, end));
    }

    /// Returns where to go on.
    private long readPage(long fromHeight) {
        long sentMicros = teller.recorder().nowMicros();
        Reply reply = teller.api().get("/v1/feed", "from_height=" + fromHeight + "&");
        if (reply.code() != 200) return fromHeight;
        JsonNode page = reply.body();
        long nextHeight = page.path("next_height").asLong();
        long asOf = page.path("as_of").asLong();
        List<JsonNode> transfers = page.path("entries")
                .valueStream()
                .filter(entry -> text(entry, "event").equals("transfer"))
                .toList();
        boolean isInOrder = nextHeight >= fromHeight
                && transfers.equals(transfers.stream().sorted(FEED_ORDER).toList());
        String what = "the feed of bank " + teller.bank() + " from " + fromHeight;
        teller.recorder().expect(FEED_WHOLE, what, "in order", isInOrder ? "in order" : "out of order");
        long digest = digestOf(transfers);
        teller.recorder()
                .add(at -> new Event.FeedPage(at, sentMicros, teller.bank(), fromHeight, nextHeight - 1, asOf, digest));
        return nextHeight;
    }

    private long digestOf(List<JsonNode> transfers) {
        var postings = new Postings(Spellings.of(teller.genesis()));
        for (JsonNode entry : transfers) {
            postings.add(new Postings.Entry(
                    text(entry, "event"),
                    entry.path("height").asLong(),
                    entry.path("index").asInt(),
                    UUID.fromString(text(entry, "id")),
                    text(entry, "account"),
                    text(entry, "counterparty"),
                    postings.amount(text(entry, "change")),
                    postings.amount(text(entry, "balance"))));
        }
        return postings.digest();
    }
}
