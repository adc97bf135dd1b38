package meridian.testkit.simulation.search;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import meridian.client.GatewayState;
import meridian.protocol.committee.Committee;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Role;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.Payment;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.network.Interference;
import meridian.testkit.simulation.network.Weather;

/// The end of a run's faults: first only a bare quorum is well and must serve, then everyone honest must catch up.
final class Recovery {
    static final Duration PROMISED = Duration.ofSeconds(10);

    /// One lucky block between failing views is not service.
    private static final int ROUNDS_OF_SERVICE = 3;

    private static final Duration CATCH_UP = Duration.ofSeconds(30);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final Stage stage;
    private final Consortium consortium;
    private final List<SimNode> healed = new ArrayList<>();
    private final Map<SimNode, Interference> cuts = new HashMap<>();

    Recovery(Stage stage) {
        this.stage = stage;
        this.consortium = stage.consortium;
    }

    /// Wrong clocks stay wrong, liars may carry on, and the other nodes stay down, slow or half cut off. Returns the
    /// longest wait for service.
    Duration withBareQuorum() {
        stage.end();
        consortium.network().heal();
        consortium
                .network()
                .setWeather(
                        Weather.CALM.withDelay(consortium.network().weather().betweenSites(), Weather.CALM.jitter()));
        consortium.banks().forEach(bank -> revive(bank.gateway()));
        requireNoWriterStandsDownAlone();
        healQuorum();
        consortium.nodes().stream().filter(node -> !healed.contains(node)).forEach(this::takeOut);
        Duration slowest = Duration.ZERO;
        for (int round = 0; round < ROUNDS_OF_SERVICE; round++)
            slowest = Collections.max(List.of(slowest, serveEveryBank()));
        return slowest;
    }

    private Duration serveEveryBank() {
        List<Payment> probes = consortium.banks().stream()
                .map(bank -> bank.account(0).pay(bank.account(7), 1))
                .collect(Collectors.toCollection(ArrayList::new));
        Duration began = consortium.now();
        while (!consortium.runUntil(RETRY_PAUSE, () -> probes.stream().allMatch(Payment::isCertified))) {
            probes.removeIf(
                    probe -> consortium.roster().bank(probe.bank().index()).suspended());
            // A swap that was under way needs a quorum of the new committee, which has only now returned.
            if (healQuorum()) began = consortium.now();
            Promise.PROGRESS.require(
                    consortium.now().minus(began).compareTo(PROMISED) < 0,
                    () -> "no service 10 s after " + healed + " were healed\n" + consortium.describe());

            probes.stream()
                    .filter(probe -> probe.isAnswered() && !probe.isCertified())
                    .forEach(Payment::retry);
        }
        return consortium.now().minus(began);
    }

    /// Liars fall silent, and every other node must reach the top, get a usable key, and sign if it is seated.
    /// Then every bank must be served, also one that was suspended.
    void withEveryone() {
        List<SimNode> honest =
                consortium.nodes().stream().filter(this::isHonest).toList();
        consortium.nodes().stream().filter(node -> !isHonest(node)).forEach(Host::kill);
        honest.forEach(this::heal);
        consortium.banks().forEach(bank -> bank.gateways().forEach(Recovery::revive));
        stage.upkeep.reinstateAll();
        var deadline = consortium.within(CATCH_UP);
        honest.forEach(deadline::awaitCaughtUp);
        deadline.await(
                "every bank to be reinstated",
                () -> consortium.roster().banks().stream().noneMatch(Bank::suspended));
        for (SimNode node : honest) {
            if (consortium.roster().roleOf(node.name()) == Role.WATCHER) continue;
            deadline.await(node + " to hold a voting key that is in force", node::holdsKeyInForce);
            long height = consortium.height();
            deadline.await(
                    node + " to sign results",
                    () -> consortium.checker().committedHeightOf(node.name()) > height
                            || !consortium.roster().isSeated(node.name()));
        }
        serveEveryBank();
    }

    /// Every node is up after a restart ceremony, so all must reach the top, and every bank must be served.
    void afterRestart() {
        healed.addAll(consortium.nodes());
        var deadline = consortium.within(CATCH_UP);
        consortium.nodes().stream().filter(Host::isUp).forEach(deadline::awaitCaughtUp);
        serveEveryBank();
        consortium.nodes().stream().filter(Host::isUp).forEach(deadline::awaitCaughtUp);
    }

    private boolean healQuorum() {
        int before = healed.size();
        Committee committee = consortium.committee();
        healQuorumOf(committee);
        // Until the new epoch has certified a block, the old committee may be the only holder of its ending.
        if (committee.epoch() > 1 && consortium.height() < committee.firstHeight())
            healQuorumOf(committeeBefore(committee));
        return healed.size() > before;
    }

    private Committee committeeBefore(Committee committee) {
        for (long height = committee.firstHeight() - 2; height > 0; height--) {
            var commit = consortium.chain().commitAt(height);
            if (commit.endsEpoch()) return requireNonNull(commit.nextCommittee());
        }
        return consortium.genesis().roster().committee();
    }

    private void healQuorumOf(Committee committee) {
        List<SimNode> members = committee.members().stream()
                .map(member -> consortium.node(member.name()))
                .toList();
        int missing = committee.quorum()
                - (int) members.stream().filter(healed::contains).count();
        var candidates = members.stream()
                .filter(node -> stage.isReliable(node) && !healed.contains(node))
                .toList();
        for (SimNode node : stage.dice.some(Math.max(0, missing), candidates)) {
            heal(node);
            healed.add(node);
        }
    }

    private void takeOut(SimNode node) {
        if (!isHonest(node) && stage.dice.nextBoolean()) return;
        List<SimNode> one = List.of(node);
        List<SimNode> some = stage.dice.some(1 + stage.dice.nextInt(healed.size()), healed);
        switch (stage.dice.nextInt(7)) {
            case 0 -> node.kill();
            case 1 -> node.cutPower();
            case 2 -> node.pause();
            case 3 -> node.starve(stage.dice.millis(1, 20));
            case 4 -> lasting(node, consortium.network().cutOneWay(some, one));
            case 5 -> lasting(node, consortium.network().cutOneWay(one, some));
            default -> lasting(node, consortium.network().cutOneWay(consortium.hosts(), one));
        }
    }

    private void lasting(SimNode node, Interference cut) {
        consortium.note(node + " stays partly cut off");
        cuts.put(node, cut);
    }

    private void heal(SimNode node) {
        Interference cut = cuts.remove(node);
        if (cut != null) cut.end();
        if (node.disk().isFaulty()) node.cutPower();
        node.disk().repair();
        revive(node);
    }

    /// A bank's other gateway stays as the faults left it, and no operator helps.
    private void requireNoWriterStandsDownAlone() {
        for (SimBank bank : consortium.banks()) {
            Promise.PROGRESS.require(
                    bank.gateways().size() > 1 || bank.gateway().core().status().state() != GatewayState.SUPERSEDED,
                    () -> bank.gateway() + " stood down though it has no rival");
        }
        consortium.after(RETRY_PAUSE, this::requireNoWriterStandsDownAlone);
    }

    private boolean isHonest(SimNode node) {
        return consortium.checker().trusts(node.identityName());
    }

    private static void revive(Host host) {
        host.restoreSpeed();
        host.resume();
        host.start();
    }
}
