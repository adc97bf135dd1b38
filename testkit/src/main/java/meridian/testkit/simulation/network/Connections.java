package meridian.testkit.simulation.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import meridian.protocol.committee.Peer;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Scheduler;

/// Which processes can reach each other, and when they find out. A cut stops messages at once, but the processes hear
/// of it only after a timeout, and connecting again takes a moment.
final class Connections {
    /// Stops messages from the first machine to the second.
    private record Cut(BiPredicate<String, String> blocks) {}

    private final Scheduler scheduler;
    private final Dice dice;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<Cut> cuts = new ArrayList<>();

    Connections(Scheduler scheduler, Dice dice) {
        this.scheduler = scheduler;
        this.dice = dice;
    }

    void join(Endpoint newcomer) {
        for (Endpoint other : endpoints) {
            if (!mayTalk(newcomer, other)) continue;
            scheduler.after(dice.millis(1, 100), () -> {
                // A new connection tells a peer that the old one is gone, if it has not noticed yet.
                for (Link old : List.copyOf(other.links.getOrDefault(newcomer.identity, List.of()))) {
                    if (!old.to.process.isAlive()) drop(other, old.to);
                }
                settle(newcomer, other);
            });
        }
        endpoints.add(newcomer);
    }

    void leave(Endpoint gone, boolean machineLost) {
        if (!endpoints.remove(gone)) return;
        for (Endpoint other : endpoints) {
            boolean silent = machineLost || isCut(gone, other);
            scheduler.after(silent ? drawTimeout() : dice.millis(1, 20), () -> {
                drop(other, gone);
                if (!silent && !isListening(gone.identity))
                    other.process.run(() -> other.receiver.refused(gone.identity));
            });
        }
    }

    private boolean isListening(Peer identity) {
        return endpoints.stream().anyMatch(endpoint -> endpoint.identity.equals(identity));
    }

    Interference cut(BiPredicate<String, String> blocks) {
        var cut = new Cut(blocks);
        cuts.add(cut);
        review();
        return () -> {
            if (cuts.remove(cut)) review();
        };
    }

    void healAll() {
        cuts.clear();
        review();
    }

    private void review() {
        for (Endpoint from : endpoints) {
            for (Endpoint to : endpoints) {
                if (!mayTalk(from, to)) continue;
                Link link = from.linkTo(to);
                if (link.open != isCut(from, to)) continue;
                scheduler.after(link.open ? drawTimeout() : dice.millis(1, 500), () -> settle(from, to));
                link.open = false;
            }
        }
    }

    private void settle(Endpoint one, Endpoint other) {
        if (!one.isOpen() || !other.isOpen()) return;
        Link out = one.linkTo(other);
        Link back = other.linkTo(one);
        out.open = !isCut(one, other);
        back.open = !isCut(other, one);
        announce(out, out.open && back.open);
        announce(back, out.open && back.open);
    }

    private static void drop(Endpoint survivor, Endpoint gone) {
        announce(survivor.linkTo(gone), false);
        survivor.unlink(gone);
    }

    private static void announce(Link link, boolean connected) {
        if (link.announced == connected) return;
        link.announced = connected;
        link.from.process.run(() -> {
            if (connected) link.from.receiver.connected(link.to.identity);
            else link.from.receiver.disconnected(link.to.identity);
        });
    }

    private boolean isCut(Endpoint from, Endpoint to) {
        return cuts.stream().anyMatch(cut -> cut.blocks.test(from.machine(), to.machine()));
    }

    private Duration drawTimeout() {
        return dice.millis(200, 3000);
    }

    private static boolean mayTalk(Endpoint one, Endpoint other) {
        return !one.identity.equals(other.identity)
                && (one.identity instanceof Peer.Node || other.identity instanceof Peer.Node);
    }
}
