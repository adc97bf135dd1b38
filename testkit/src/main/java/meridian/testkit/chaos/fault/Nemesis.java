package meridian.testkit.chaos.fault;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.ProcessKind;
import meridian.cli.cluster.Survey;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Gateways;
import meridian.testkit.chaos.history.Recorder;

/// Plays episodes of faults, drawn from a seed. Each starts from a cluster whose members have all caught up, which
/// keeps the run within the fault model: never more than f members that lie or have lost their disks.
public final class Nemesis {
    private static final int FLURRY_STEPS = 60;
    private static final int DUEL_ROUNDS = 6;

    /// At the end, for the promises that hold only with no fault.
    private static final int CALM_MILLIS = 20_000;

    private final Cluster cluster;
    private final List<String> banks;
    private final Lookout lookout;
    private final Recorder recorder;
    private final Levers levers;
    private final Office office;
    private final List<Gateways> gateways;
    private final Rivals rivals;
    private Random dice = new Random(0);

    /// In a drawn order, and half of the time with the leader first.
    private List<Entry> members = List.of();

    private List<Entry> followers = List.of();
    private long standbys;
    private int f;

    public Nemesis(
            Cluster cluster,
            ClusterHttp http,
            List<String> banks,
            List<Gateways> gateways,
            Lookout lookout,
            Recorder recorder) {
        this.cluster = cluster;
        this.banks = banks;
        this.lookout = lookout;
        this.recorder = recorder;
        levers = new Levers(cluster, gateways, recorder);
        this.gateways = gateways;
        office = new Office(cluster, recorder);
        rivals = new Rivals(cluster, http, levers, recorder);
    }

    /// Goes through all the episodes in a drawn order, again and again, and leaves the cluster healed.
    public void run(long seed, List<Episode> episodes, long untilMicros) throws IOException, InterruptedException {
        var order = new Random(seed);
        var deck = new ArrayList<Episode>();
        try {
            while (recover() && recorder.nowMicros() < untilMicros) {
                if (deck.isEmpty()) deck.addAll(episodes);
                Episode episode = deck.remove(order.nextInt(deck.size()));
                // Dice of its own, so that the timing of one episode does not change the draws of the next.
                dice = new Random(order.nextLong());
                cast(lookout.look());
                recorder.note("== " + episode);
                play(episode);
            }
            recorder.note("== no faults");
            Thread.sleep(CALM_MILLIS);
        } finally {
            levers.healAll();
        }
    }

    private void play(Episode episode) throws IOException, InterruptedException {
        switch (episode) {
            case MINORITY -> harmMinority();
            case NO_QUORUM -> loseQuorum();
            case BLACKOUT -> killEverything();
            case DISKS -> loseDisks();
            case GATEWAY -> harmGateway();
            case FLURRY -> flurry();
            case BROKEN_SWAP -> breakSwap();
            case CHEAT -> cheat();
            case TAKEOVER -> takeOver();
            case GOVERNANCE -> govern();
            case FAILOVER -> failOver();
            case DUEL -> duel();
            case STRANDED -> strandEarlyAnswers();
        }
    }

    private void harmMinority() throws IOException, InterruptedException {
        for (Entry member : members.subList(0, f)) {
            if (dice.nextBoolean()) stop(member);
            else levers.drill(member, oneOf("slow " + dice.nextInt(20, 900), "censor " + bank(), "withhold", "flood"));
            sleep(0, 1500);
        }
        for (Entry follower : some(followers, 2)) stop(follower);
        sleep(2000, 12_000);
    }

    /// Only a bare quorum comes back at first, and has to serve alone for longer than it is allowed to take.
    private void loseQuorum() throws IOException, InterruptedException {
        List<Entry> victims = members.subList(0, dice.nextInt(f + 1, members.size() + 1));
        long fromMicros = recorder.nowMicros();
        for (Entry victim : victims) stop(victim);
        long stoppedMicros = recorder.nowMicros();
        sleep(7000, 10_000);
        List<String> committee = lookout.look().committee();
        long stopped = victims.stream()
                .filter(victim -> committee.contains(victim.name()))
                .count();
        if (stopped > f) recorder.add(at -> new Event.Outage(at, stoppedMicros, banksOf(_ -> true)));
        returnQuorum(fromMicros, some(victims, victims.size() - f));
        sleep(11_000, 12_000);
    }

    private void killEverything() throws IOException, InterruptedException {
        long fromMicros = recorder.nowMicros();
        levers.kill(cluster.processes());
        for (Entry process : cluster.processes()) levers.keepCopy(process);
        returnQuorum(
                fromMicros,
                Stream.concat(members.stream(), cluster.gatewayProcesses().stream())
                        .toList());
    }

    /// A blackout while banks hold early answers whose blocks are final nowhere, which a plain one seldom meets.
    /// Of f members meanwhile, one equivocates if it can be replaced, and the rest lose their disks.
    private void strandEarlyAnswers() throws IOException, InterruptedException {
        List<Entry> faulty = members.subList(0, f);
        List<Entry> cheats = faulty.subList(0, standbys > 0 ? 1 : 0);
        long fromMicros = recorder.nowMicros();
        for (Entry member : members.subList(f, 2 * f)) levers.drill(member, "stonewall");
        for (Entry cheat : cheats) {
            recorder.add(at -> new Event.Cheat(at, cheat.name()));
            levers.drill(cheat, "equivocate");
        }
        levers.drill(members.get(2 * f), "stonewall");
        for (Entry cheat : cheats) lookout.awaitProved(cheat);
        sleep(300, 1000);
        recorder.note(
                "the last COMMIT certificate is of height " + lookout.look().height());
        levers.kill(cluster.processes());
        for (Entry member : faulty.subList(cheats.size(), f)) levers.wipe(member);
        // Standbys too, since the cheat's seat may be passing to one.
        returnQuorum(
                fromMicros,
                cluster.processes().stream()
                        .filter(process -> process.kind() != ProcessKind.WATCHER)
                        .toList());
        levers.healAll();
        for (Entry cheat : cheats) lookout.awaitCaught(cheat);
    }

    /// Members and gateways stop and go on again several times a second, so that quorums come and go mid-step.
    private void flurry() throws IOException, InterruptedException {
        long fromMicros = recorder.nowMicros();
        var stopped = new ArrayList<Entry>();
        for (int step = 0; step < FLURRY_STEPS; step++) {
            if (stopped.size() > dice.nextInt(2 * f))
                levers.heal(List.of(stopped.remove(dice.nextInt(stopped.size()))));
            boolean isGateway = dice.nextInt(8) == 0;
            Entry victim =
                    some(isGateway ? cluster.gatewayProcesses() : members, 1).getFirst();
            if (stopped.contains(victim)) continue;
            stopped.add(victim);
            if (isGateway || dice.nextBoolean()) levers.pause(victim);
            else levers.drill(victim, "isolate");
            sleep(20, 500);
        }
        levers.healAll();
        excuse(fromMicros, _ -> true);
    }

    /// Kills every possible member at about the moment when a silent one is replaced, which stays down.
    private void breakSwap() throws IOException, InterruptedException {
        Entry silent = members.getFirst();
        levers.kill(List.of(silent));
        if (dice.nextBoolean()) levers.wipe(silent);
        sleep(5900, 7000);
        List<Entry> others = cluster.nodes().stream()
                .filter(node -> node.kind() != ProcessKind.WATCHER && !node.equals(silent))
                .toList();
        long fromMicros = recorder.nowMicros();
        levers.kill(others);
        returnQuorum(fromMicros, others);
        sleep(11_000, 12_000);
    }

    private void loseDisks() throws IOException, InterruptedException {
        var victims = new ArrayList<>(members.subList(0, dice.nextInt(1, f + 1)));
        victims.addAll(some(followers, 1));
        for (Entry source :
                some(followers.stream().filter(Predicate.not(victims::contains)).toList(), 1)) {
            levers.drill(source, oneOf("wrong-data", "trickle 400"));
        }
        spoil(victims);
        levers.heal(victims);
        sleep(3000, 6000);
    }

    /// Kills them, and leaves each with an empty disk or an old one.
    private void spoil(List<Entry> victims) throws IOException, InterruptedException {
        List<Entry> rolledBack =
                victims.stream().filter(_ -> dice.nextBoolean()).toList();
        if (!rolledBack.stream().allMatch(levers::hasCopy)) {
            levers.kill(rolledBack);
            for (Entry victim : rolledBack) levers.keepCopy(victim);
            levers.heal(rolledBack);
            sleep(4000, 7000);
        }
        levers.kill(victims);
        for (Entry victim : victims) {
            if (rolledBack.contains(victim)) levers.restoreCopy(victim);
            else levers.wipe(victim);
        }
    }

    /// A member is stopped just before, often the leader, so that the gateway has batches under way.
    private void harmGateway() throws IOException, InterruptedException {
        Entry gateway = some(cluster.gatewayProcesses(), 1).getFirst();
        long fromMicros = recorder.nowMicros();
        stop(members.getFirst());
        int choice = dice.nextInt(4);
        if (choice == 0) levers.pause(gateway);
        else if (choice == 1) levers.kill(List.of(gateway));
        else spoil(List.of(gateway));
        sleep(0, 6000);
        levers.heal(List.of(gateway));
        // No time is promised for fetching the chain again.
        if (choice > 1) levers.awaitServing(gateway);
        excuse(fromMicros, entry -> entry.name().equals(gateway.name()));
        sleep(2000, 4000);
    }

    private void cheat() throws IOException, InterruptedException {
        if (standbys == 0) {
            harmMinority();
            return;
        }
        Entry cheat = members.getFirst();
        String help = f > 1 ? oneOf("conceal", "accuse") : "";
        // Nobody can prove what only an accomplice has seen, so the one witness is an honest member.
        String witness = " " + members.getLast();
        String offence = oneOf(
                "equivocate",
                "whisper" + witness,
                "whisper-gateway " + bank(),
                "false-commit",
                "whisper-skip" + witness,
                "smokescreen" + witness);
        if (!help.isEmpty()) levers.drill(members.get(1), help);
        recorder.add(at -> new Event.Cheat(at, cheat.name()));
        levers.drill(cheat, offence);
        lookout.awaitCaught(cheat);
    }

    /// The old writer is dead, paused or still running when a spare takes over. Later it takes the bank back.
    private void takeOver() throws IOException, InterruptedException {
        List<Entry> pair = pair();
        Entry writer = pair.getFirst();
        Entry process = cluster.process(writer.name());
        long fromMicros = recorder.nowMicros();
        stop(members.getFirst());
        int choice = dice.nextInt(3);
        if (choice == 0) levers.pause(process);
        if (choice == 1) levers.kill(List.of(process));
        office.takeOver(pair.getLast());
        sleep(2000, 5000);
        levers.heal(List.of(process));
        if (choice < 2) excuse(fromMicros, entry -> entry.name().equals(writer.name()));
        sleep(1000, 3000);
        office.takeOver(writer);
    }

    /// Each of a bank's two gateways in turn is dead or frozen for longer than the bank may wait, and nobody helps.
    private void failOver() throws IOException, InterruptedException {
        for (Entry gateway : some(pair(), 2)) {
            long fromMicros = recorder.nowMicros();
            boolean isPaused = dice.nextBoolean();
            if (isPaused) levers.pause(gateway);
            else levers.kill(List.of(gateway));
            sleep(11_000, 12_000);
            levers.heal(List.of(gateway));
            excuse(fromMicros, entry -> entry.name().equals(gateway.name()));
            levers.awaitServing(gateway);
        }
    }

    /// Every second round has no quorum. Before each, both gateways reach for the bank at once.
    private void duel() throws IOException, InterruptedException {
        List<Entry> pair = pair();
        for (int round = 0; round < DUEL_ROUNDS; round++) {
            pair.forEach(rivals::askToTakeOver);
            sleep(500, 1500);
            long fromMicros = recorder.nowMicros();
            int paused = round % 2 == 1 ? f + 1 : dice.nextInt(f + 1);
            rivals.duel(pair.getFirst(), pair.getLast(), members.subList(0, paused), paused <= f, dice);
            excuse(
                    fromMicros,
                    entry -> paused > f || entry.name().equals(pair.getFirst().name()));
        }
    }

    /// The gateways of a bank that has two. If none has, one is given a spare.
    private List<Entry> pair() throws IOException {
        List<Gateways> paired =
                gateways.stream().filter(own -> own.all().size() > 1).toList();
        if (!paired.isEmpty()) return some(paired, 1).getFirst().all();
        String bank = bank();
        Gateways own = gateways.get(banks.indexOf(bank));
        own.add(office.addSpare(bank));
        return own.all();
    }

    /// None of this excuses a gap in service.
    private void govern() throws IOException, InterruptedException {
        stop(members.getLast());
        office.rotateKey(bank(), oneOf("payment", "gateway", "governance"));
        office.passProposal(some(banks, banks.size()), dice.nextLong(20_000_000, 30_000_000));
        if (recover() && standbys > 0)
            office.handOver(cluster.node(lookout.look().leader()));
    }

    private void stop(Entry node) throws IOException, InterruptedException {
        switch (dice.nextInt(3)) {
            case 0 -> levers.kill(List.of(node));
            case 1 -> levers.pause(node);
            default -> levers.drill(node, "isolate");
        }
    }

    /// Heals everything, and says whether the cluster came to rest.
    private boolean recover() throws IOException, InterruptedException {
        levers.takeRollCall();
        levers.healAll();
        boolean isCalm = lookout.awaitCalm();
        Thread.sleep(2000);
        return isCalm;
    }

    private void cast(Survey survey) {
        var seated = new ArrayList<>(
                some(survey.committee().stream().map(cluster::node).toList(), Integer.MAX_VALUE));
        if (dice.nextBoolean()) Collections.swap(seated, 0, seated.indexOf(cluster.node(survey.leader())));
        members = seated;
        f = (members.size() - 1) / 3;
        followers = cluster.nodes().stream()
                .filter(Predicate.not(members::contains))
                .toList();
        standbys = followers.stream()
                .filter(node -> survey.roleOf(node).equals("standby"))
                .count();
    }

    /// Service is owed from the command that starts them, so their start-up counts.
    private void returnQuorum(long lostMicros, List<Entry> returning) throws IOException, InterruptedException {
        long commandedMicros = recorder.nowMicros();
        excuse(lostMicros, _ -> true);
        boolean startsAny = returning.stream().anyMatch(levers::isKilled);
        levers.heal(returning);
        if (startsAny) recorder.add(at -> new Event.Startup(at, commandedMicros));
    }

    private void excuse(long fromMicros, Predicate<Entry> harmed) {
        List<Integer> excused = banksOf(harmed);
        recorder.add(at -> new Event.Excuse(at, fromMicros, excused));
    }

    /// A bank that has another gateway left is not among them.
    private List<Integer> banksOf(Predicate<Entry> harmed) {
        return gateways.stream()
                .filter(own -> own.all().stream().allMatch(harmed))
                .map(Gateways::bank)
                .toList();
    }

    private <T> List<T> some(List<T> entries, int atMost) {
        var shuffled = new ArrayList<>(entries);
        Collections.shuffle(shuffled, dice);
        return shuffled.subList(0, Math.min(atMost, shuffled.size()));
    }

    private String oneOf(String... choices) {
        return choices[dice.nextInt(choices.length)];
    }

    private String bank() {
        return banks.get(dice.nextInt(banks.size()));
    }

    private void sleep(int minMillis, int maxMillis) throws InterruptedException {
        Thread.sleep(dice.nextInt(minMillis, maxMillis));
    }
}
