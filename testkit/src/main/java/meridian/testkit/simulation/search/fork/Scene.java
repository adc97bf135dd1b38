package meridian.testkit.simulation.search.fork;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import meridian.protocol.message.Message;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Interference;
import meridian.testkit.simulation.network.Named;

/// Who takes part in a fork.
///
/// @param liars the leader is among them
/// @param low is served first, by the side that stays lower
record Scene(
        Consortium consortium,
        List<SimNode> liars,
        List<SimNode> honest,
        Customer low,
        Customer high,
        Overheard overheard) {
    private static final Duration STEP_LIMIT = Duration.ofSeconds(20);

    List<Puppet> takeOverLiars() {
        var puppets = new ArrayList<Puppet>();
        for (SimNode liar : liars) {
            puppets.add(new Puppet(overheard.voteOf(liar)));
            liar.corrupt(puppets.getLast());
        }
        return puppets;
    }

    /// The liars take all that they know with them.
    void end() {
        low.stop();
        high.stop();
        liars.forEach(Host::kill);
    }

    /// Whether every block that has been proposed is certified.
    boolean isPaused() {
        return consortium.height() == overheard.newest().height();
    }

    void await(String what, BooleanSupplier condition) {
        consortium.within(STEP_LIMIT).await(what, condition);
    }

    /// Lets only these machines talk, and only to each other.
    Interference confine(Collection<? extends Named> side, Predicate<Message> withheld) {
        Set<String> inside = side.stream().map(Named::name).collect(Collectors.toSet());
        return consortium
                .network()
                .drop(envelope -> !inside.contains(envelope.from())
                        || !inside.contains(envelope.to())
                        || withheld.test(envelope.message()));
    }
}
