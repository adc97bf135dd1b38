package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import meridian.protocol.roster.Roster;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Drills;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;

/// The ways in which the unreliable nodes turn hostile.
final class Liars {
    private Liars() {}

    static void drill(Stage stage) {
        String bank = stage.dice.pick(stage.consortium.banks()).toString();
        // An adversary knows only the founding roster.
        Roster founding = stage.consortium.genesis().roster();
        String member = stage.dice.pick(stage.consortium.members().stream()
                .map(SimNode::name)
                .filter(name -> founding.node(name) != null)
                .toList());
        String drill = stage.dice.pick(List.of(
                "equivocate",
                "equivocate",
                "fork " + (stage.consortium.height() + 5),
                "slow " + stage.dice.scale(1, 500),
                "censor " + bank,
                "isolate",
                "whisper " + member,
                "whisper-gateway " + bank,
                "false-commit",
                "skip",
                "whisper-skip " + member,
                "slander " + member,
                "replay-proof",
                "foreign-proof",
                "overstay",
                "conceal",
                "withhold",
                "wrong-data",
                "trickle " + stage.dice.scale(10, 2000),
                "wrong-result " + (stage.consortium.height() + 5),
                "accuse"));
        corrupt(stage, () -> requireNonNull(Drills.parse(List.of(drill.split(" ")), stage.consortium.roster())));
    }

    static void tamper(Stage stage) {
        corrupt(stage, () -> new Tamperer(stage.dice.fork()));
    }

    static void stuff(Stage stage) {
        corrupt(stage, () -> new Stuffer(stage.dice.fork()));
    }

    static void idle(Stage stage) {
        corrupt(stage, () -> new Idler(stage.dice));
    }

    /// Two correct replicas with one key and one disk image, each shown to another part of the consortium. Between
    /// them they equivocate and forget in ways that nobody had to think of.
    static void twin(Stage stage) {
        Consortium consortium = stage.consortium;
        SimNode original = stage.anyUnreliable();
        original.distrust();
        original.kill();
        SimNode twin = consortium.nodes().stream()
                .filter(node -> !node.equals(original) && node.identityName().equals(original.identityName()))
                .findFirst()
                .orElseGet(() -> consortium.copyOf(original));
        twin.distrust();
        twin.restore(original.disk());
        original.start();
        twin.start();
        stage.after(stage.dice.millis(1, 500), () -> {
            var side = new ArrayList<Host>(stage.someHosts());
            side.remove(original);
            side.add(twin);
            stage.forAWhile(consortium.network().isolate(side));
        });
    }

    private static void corrupt(Stage stage, Supplier<Adversary> adversary) {
        SimNode node = stage.anyUnreliable();
        node.corruptForGood(adversary);
        if (stage.dice.nextBoolean()) stage.later(node::reform);
    }
}
