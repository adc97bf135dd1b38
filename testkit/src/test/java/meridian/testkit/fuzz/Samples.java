package meridian.testkit.fuzz;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Role;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;

/// Real input for the parsers, from one eventful simulation: a cheat is replaced, a standby is fenced and fetches the
/// state, and a gateway rebuilds its index.
public final class Samples {
    private static final int OF_EACH_KIND = 12;

    static final Map<String, List<Message>> MESSAGES = new TreeMap<>();
    public static final Consortium CONSORTIUM = play();

    private Samples() {}

    public static ClientMessage.Reply replyWith(Class<? extends Finding> type) {
        return (ClientMessage.Reply)
                requireNonNull(MESSAGES.get(type.getName())).getLast();
    }

    static <M extends Message> List<M> messages(Class<M> type) {
        return MESSAGES.values().stream()
                .flatMap(List::stream)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static Consortium play() {
        var consortium = Simulation.withSeed(1)
                .standbys(2)
                .watchers(1)
                .tuned(tuning -> tuning.with(tuning.follower().withSizes(1000, 1, 16 << 10)))
                .found();
        var dice = consortium.newDice();
        consortium.network().tap((_, message) -> {
            Object kind = message instanceof ClientMessage.Reply reply ? reply.finding() : message;
            List<Message> kept = MESSAGES.computeIfAbsent(kind.getClass().getName(), _ -> new ArrayList<>());
            if (kept.size() < OF_EACH_KIND) kept.add(message);
            else if (dice.chance(0.05)) kept.set(dice.nextInt(OF_EACH_KIND), message);
        });
        consortium.startAll();
        var traffic = new Traffic(consortium, Traffic.Mix.EVERYTHING).start(consortium.banks(), 60);
        consortium.runFor(ofSeconds(2));
        consortium.leader().corrupt(new Equivocator());
        consortium.awaitNextCommittee();
        SimNode standby = consortium.nodes(Role.STANDBY).getFirst();
        standby.wipe();
        standby.loseOpeningBalances();
        standby.start();
        consortium.bank(0).gateway().wipe();
        consortium.bank(0).gateway().start();
        consortium.await("its fresh key", standby::holdsKeyInForce);
        consortium.runFor(ofSeconds(1));
        traffic.stop();
        return consortium;
    }
}
