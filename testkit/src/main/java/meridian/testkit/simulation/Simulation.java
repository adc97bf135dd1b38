package meridian.testkit.simulation;

import java.util.function.Function;
import java.util.function.UnaryOperator;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameter;
import meridian.testkit.invariant.Checker;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Scheduler;
import meridian.testkit.simulation.network.SimNetwork;

/// The plan of a simulated consortium. By default it has four core nodes in one site, and two banks with a gateway.
///
/// ```java
/// var consortium = Simulation.withSeed(7).cores(7).standbys(2).start();
/// var alice = consortium.accountHolding(100);
/// var bob = consortium.accountHolding(0);
/// consortium.leader().cutPower();
/// consortium.awaitCertificate(alice.pay(bob, 60));
/// assertEquals(60, bob.certifiedBalance());
/// ```
public final class Simulation {
    private final long seed;
    private int rulesVersion = Genesis.LATEST_RULES;
    private int cores = 4;
    private int standbys;
    private int watchers;
    private int banks = 2;
    private int bystanders;
    private int idleAccounts;
    private int sites = 1;
    private Function<String, Location> locations = _ -> Location.UNKNOWN;
    private Tuning tuning = Tuning.SMALL;

    private Simulation(long seed) {
        this.seed = seed;
    }

    public static Simulation withSeed(long seed) {
        return new Simulation(seed);
    }

    /// The version that the ledger is founded on.
    public Simulation rules(int version) {
        rulesVersion = version;
        return this;
    }

    /// Any 3f+1.
    public Simulation cores(int count) {
        cores = count;
        return this;
    }

    public Simulation standbys(int count) {
        standbys = count;
        return this;
    }

    public Simulation watchers(int count) {
        watchers = count;
        return this;
    }

    /// How many banks have accounts and a gateway.
    public Simulation banks(int count) {
        banks = count;
        return this;
    }

    /// Further banks with no accounts, each with a [Bystander] for a gateway. They are participants if the rules allow.
    public Simulation bystanders(int count) {
        bystanders = count;
        return this;
    }

    /// Further accounts that no traffic uses, which make the state large beside what changes in it.
    public Simulation idleAccounts(int count) {
        idleAccounts = count;
        return this;
    }

    /// Spreads the machines over sites that are 10 ms apart each way, unless the weather says otherwise.
    public Simulation sites(int count) {
        sites = count;
        return this;
    }

    /// Where the roster says that each node is, by its name. The network knows nothing of it.
    public Simulation located(Function<String, Location> byName) {
        locations = byName;
        return this;
    }

    public Simulation tuned(UnaryOperator<Tuning> change) {
        tuning = change.apply(tuning);
        return this;
    }

    public Simulation parameter(Parameter parameter, long value) {
        return tuned(before -> before.with(before.parameters().with(parameter, value)));
    }

    /// Founds the ledger and starts nothing.
    public Consortium found() {
        var dice = new Dice(seed);
        var scheduler = new Scheduler();
        var founding = new Founding(
                rulesVersion,
                cores,
                standbys,
                watchers,
                banks,
                bystanders,
                idleAccounts,
                tuning.parameters(),
                locations,
                dice.fork());
        var network = new SimNetwork(scheduler, dice.fork());
        Checker checker = founding.newChecker();
        network.tap(checker);
        return new Consortium(new World(scheduler, dice, network, checker, founding, tuning), banks, sites);
    }

    /// Starts every process, and runs until every gateway takes writes.
    public Consortium start() {
        Consortium consortium = found();
        consortium.startAll();
        consortium.awaitService();
        return consortium;
    }
}
