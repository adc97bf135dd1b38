package meridian.testkit.chaos.traffic;

import static meridian.testkit.chaos.history.Promise.STATEMENTS_WHOLE;
import static meridian.testkit.chaos.traffic.Teller.text;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import meridian.cli.csv.Spellings;
import meridian.protocol.json.Json;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.chaos.traffic.Api.Reply;
import tools.jackson.databind.JsonNode;

/// Closes one business day after another while the traffic goes on, and records every bank's statement of each.
/// The banks take turns to fetch theirs as camt.053 too.
final class Bookkeeper {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(500);

    /// The ledger may have no proof of a day's date, so one is given.
    private static final String AS_MESSAGE = "format=camt.053&date=2030-01-01&";

    private final List<Teller> tellers;
    private final Spellings spellings;
    private boolean isFirstDay = true;

    Bookkeeper(List<Teller> tellers) {
        this.tellers = tellers;
        spellings = Spellings.of(tellers.getFirst().genesis());
    }

    /// The first day began before the record did, so its statements cannot be checked.
    void closeDay() throws InterruptedException {
        long day = openDay();
        for (int turn = 0; openDay() == day; turn++) {
            var vote = Json.object().put("kind", "close_day").put("day", day);
            vote.put("id", UUID.randomUUID().toString());
            tellers.get(turn % tellers.size()).api().operate(List.of(vote));
        }
        if (!isFirstDay) audit(day);
        isFirstDay = false;
    }

    private long openDay() throws InterruptedException {
        return fetch(tellers.getFirst(), "/v1/ledger", "").body().path("day").asLong();
    }

    private void audit(long day) throws InterruptedException {
        long net = 0;
        for (Teller teller : tellers) {
            JsonNode positions =
                    fetch(teller, "/v1/days/" + day + "/positions", "").body();
            net += RecordFolder.signed(text(positions, "net"), spellings.decimals());
            long first = positions.path("first_height").asLong();
            long last = positions.path("last_height").asLong();
            String path = "/v1/days/" + day + "/statement";
            List<String> rows = fetch(teller, path, "").text().lines().skip(1).toList();
            long digest = digestOfRows(rows);
            teller.recorder().add(at -> new Event.Statement(at, teller.bank(), "csv", first, last, digest));
            if (rows.isEmpty() || teller.bank() != day % tellers.size()) continue;
            long ofMessage =
                    digestOfMessage(teller, fetch(teller, path, AS_MESSAGE).text());
            teller.recorder().add(at -> new Event.Statement(at, teller.bank(), "camt.053", first, last, ofMessage));
        }
        tellers.getFirst().recorder().expect(STATEMENTS_WHOLE, "the net positions of day " + day, "0", "" + net);
    }

    /// Reads `account,event,height,index,id,counterparty,change,balance,reference`.
    private long digestOfRows(List<String> rows) {
        var postings = new Postings(spellings);
        for (String line : rows) {
            String[] row = line.split(",", -1);
            if (!row[1].equals("transfer")) continue;
            postings.add(new Postings.Entry(
                    row[1],
                    Long.parseLong(row[2]),
                    Integer.parseInt(row[3]),
                    UUID.fromString(row[4]),
                    row[0],
                    row[5],
                    postings.amount(row[6]),
                    postings.amount(row[7])));
        }
        return postings.digest();
    }

    private long digestOfMessage(Teller teller, String message) {
        var postings = new Postings(spellings);
        List<String> unbalanced = Camt.read(message, postings);
        teller.recorder()
                .expect(STATEMENTS_WHOLE, "the accounts whose camt.053 does not add up", "[]", "" + unbalanced);
        return postings.digest();
    }

    private static Reply fetch(Teller teller, String path, String query) throws InterruptedException {
        while (true) {
            Reply reply = teller.api().get(path, query);
            if (reply.code() == 200) return reply;
            Thread.sleep(RETRY_PAUSE);
        }
    }
}
