package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Question;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

class FeedSourceTest {
    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .standbys(2)
            .watchers(0)
            .banks(7)
            .sites(4)
            .start();
    private final SimGateway payee = consortium.bank(1).gateway();
    private final Map<String, Set<SimNode>> askedBy = new HashMap<>();
    private final List<Long> credits = new ArrayList<>();
    private long paid;

    FeedSourceTest() {
        consortium.network().watch(sent -> {
            if (sent.message() instanceof ClientMessage.Query query && query.question() instanceof Question.Feed)
                askedBy.computeIfAbsent(sent.from(), _ -> new HashSet<>()).add(consortium.node(sent.to()));
        });
    }

    @Test
    void onlyAWriterThatHasEntriesAsksAMemberAndThatIsTheNearest() {
        SimGateway spare = consortium.bank(1).addSpare();
        SimGateway idle = consortium.bank(3).gateway();
        consortium.runFor(ofSeconds(2));
        for (SimGateway each : List.of(payee, spare, idle)) follow(each, 1);
        payFor(ofSeconds(2));
        askedBy.clear();

        payFor(ofSeconds(1));

        assertTrue(consortium.members().contains(onlySourceOf(payee)));
        assertEquals(payee.site(), onlySourceOf(payee).site());
        for (SimGateway each : List.of(spare, idle))
            assertFalse(sourcesOf(each).stream().anyMatch(consortium.members()::contains));
    }

    @Test
    void aMemberThatWithholdsPagesIsLeftAndNoCreditIsLost() {
        follow(payee, 1);
        payFor(ofSeconds(2));
        askedBy.clear();
        payFor(ofMillis(500));
        SimNode source = onlySourceOf(payee);

        consortium
                .network()
                .drop(sent -> sent.isFrom(source) && sent.isTo(payee) && sent.carries(ClientMessage.Reply.class));
        long paidBefore = paid;
        payFor(ofMillis(400));
        assertTrue(credits.size() > paidBefore);

        payFor(ofSeconds(3));
        consortium.runFor(ofMillis(200));
        assertEquals(LongStream.rangeClosed(1, paid).boxed().toList(), credits);
    }

    private SimNode onlySourceOf(SimGateway gateway) {
        Set<SimNode> asked = sourcesOf(gateway);
        assertEquals(1, asked.size());
        return asked.iterator().next();
    }

    private Set<SimNode> sourcesOf(SimGateway gateway) {
        return requireNonNull(askedBy.get(gateway.name()));
    }

    private void follow(SimGateway gateway, long fromHeight) {
        var _ = gateway.core().post().feed(fromHeight, 0, ofSeconds(5)).thenAccept(page -> {
            if (gateway.equals(payee))
                page.proven().entries(0).forEach(entry -> credits.add(entry.id().getLeastSignificantBits()));
            follow(gateway, page.proven().throughHeight() + 1);
        });
    }

    private void payFor(Duration span) {
        for (long i = 0; i < span.dividedBy(ofMillis(20)); i++) {
            var _ = consortium
                    .bank(2)
                    .submit(new Operation.Transfer(new UUID(1, ++paid), new AccountId(2, 0), new AccountId(1, 0), 1));
            consortium.runFor(ofMillis(20));
        }
    }
}
