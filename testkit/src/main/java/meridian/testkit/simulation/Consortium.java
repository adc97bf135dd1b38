package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Proposal;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.HeightRange;
import meridian.testkit.invariant.Chain;
import meridian.testkit.invariant.Checker;
import meridian.testkit.invariant.Promise;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.Trace;
import meridian.testkit.simulation.network.SimNetwork;

/// A running simulation, as a scenario tells it. Time passes only inside `run` and `await` methods, and every promise
/// is checked while it does, so a test tells only the plot. What it says of the ledger is the checker's view, which
/// may be a moment ahead of any one node's.
public final class Consortium {
    private final World world;
    private final List<SimNode> nodes = new ArrayList<>();
    private final List<SimBank> banks = new ArrayList<>();
    private int storyAccounts;

    Consortium(World world, int payingBanks, int sites) {
        this.world = world;
        world.founding()
                .volumes
                .forEach((name, volume) ->
                        nodes.add(new SimNode(world, name, roster().requireNode(name), nodes.size() % sites, volume)));
        for (int bank = 0; bank < payingBanks; bank++) banks.add(new SimBank(world, bank, bank % sites));
        for (int bank : world.founding().bystanders) new Bystander(world, bank, bank % sites).start();
    }

    /// Core nodes, standbys and watchers as they were founded, then any copies.
    public List<SimNode> nodes() {
        return List.copyOf(nodes);
    }

    /// The nodes that have this role now.
    public List<SimNode> nodes(Role role) {
        return roster().nodes(role).stream().map(node -> node(node.name())).toList();
    }

    public SimNode node(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /// The present committee, by seat.
    public List<SimNode> members() {
        return committee().members().stream().map(member -> node(member.name())).toList();
    }

    /// The member whose turn it is.
    public SimNode leader() {
        return members().get(checker().leaderSeat());
    }

    /// The members other than the leader, in the order in which they will open views.
    public List<SimNode> voters() {
        List<SimNode> members = members();
        return Stream.iterate(view() + 1, later -> later + 1)
                .limit(members.size())
                .map(later -> members.get(committee().leaderSeat(later)))
                .filter(member -> !member.equals(leader()))
                .toList();
    }

    /// The banks that have accounts and a gateway.
    public List<SimBank> banks() {
        return List.copyOf(banks);
    }

    public SimBank bank(int index) {
        return banks.get(index);
    }

    /// The private keys of any founding bank, also one without a gateway.
    public BankSecrets secretsOf(int bank) {
        return world.founding().secrets.get(bank);
    }

    public Keyring keyring() {
        return world.founding().keyring;
    }

    /// Makes a bank with one standby. Once the ledger has admitted it, [#welcome] sets up its machines.
    public BankDescription newBank() {
        return newBank(Role.STANDBY);
    }

    public BankDescription newBank(Role ofItsNode) {
        return world.founding()
                .foundLateBank(ofItsNode, newDice())
                .description()
                .bank();
    }

    /// Adds an admitted bank's gateway and nodes, and starts none of them.
    public SimBank welcome(BankDescription admitted) {
        int site = nodes.getLast().site();
        for (NodeDescription node : admitted.nodes()) {
            Volume volume = requireNonNull(world.founding().volumes.get(node.name()));
            nodes.add(new SimNode(world, node.name(), roster().requireNode(node.name()), site, volume));
        }
        banks.add(new SimBank(world, roster().requireBank(admitted.name()).index(), site));
        return banks.getLast();
    }

    /// The act that enacts a proposal, signed by these banks.
    public Bytes approved(Proposal proposal, List<Bank> approvers) {
        var approvals = approvers.stream()
                .map(bank -> Approval.of(proposal, bank.name(), keyring().signerOf(bank.governanceKey()), domain()))
                .toList();
        return new Act.Governance(proposal, approvals).toBytes();
    }

    /// Every node and gateway.
    public List<Host> hosts() {
        return Stream.<Host>concat(nodes.stream(), banks.stream().flatMap(bank -> bank.gateways().stream()))
                .toList();
    }

    /// Another machine with a node's identity and an image of its disk as it is now. It is not started.
    public SimNode copyOf(SimNode original) {
        var copy = new SimNode(
                world,
                original.name() + "-copy" + nodes.size(),
                original.founded(),
                original.site(),
                original.disk().copy());
        nodes.add(copy);
        return copy;
    }

    /// Kills a bank's gateways and hands its payment key to a machine that sends whatever the scenario signs. The
    /// bank leaves [#banks].
    public RogueGateway turnRogue(SimBank bank) {
        bank.gateways().forEach(Host::kill);
        banks.remove(bank);
        checker().banks().distrust(bank.index());
        var rogue = new RogueGateway(
                world, bank.index(), bank.gateway().paymentKey(), bank.gateway().site());
        rogue.start();
        return rogue;
    }

    public SimNetwork network() {
        return world.network();
    }

    public Checker checker() {
        return world.checker();
    }

    public Chain chain() {
        return world.checker().chain();
    }

    public Genesis genesis() {
        return world.founding().genesis;
    }

    public SigningDomain domain() {
        return world.founding().domain;
    }

    public Roster roster() {
        return chain().roster();
    }

    public Committee committee() {
        return roster().committee();
    }

    public long view() {
        return checker().view();
    }

    /// The highest height that a quorum has signed.
    public long height() {
        return checker().certifiedHeight();
    }

    /// The simulated time since the founding.
    public Duration now() {
        return Duration.ofNanos(world.scheduler().nowNanos());
    }

    /// Chance for a scenario's own use, drawn from the seed.
    public Dice newDice() {
        return world.dice().fork();
    }

    /// Starts whatever is down, and resumes whatever is paused.
    public void startAll() {
        hosts().forEach(Host::resume);
        hosts().forEach(Host::start);
    }

    /// Has a fresh account funded, and waits for that. Successive accounts are at different banks.
    public SimAccount accountHolding(long balance) {
        SimBank bank = banks.get(storyAccounts % banks.size());
        int number = storyAccounts++ / banks.size();
        if (number >= Founding.STORY_ACCOUNTS) throw new IllegalStateException(bank + " has no fresh account left");
        SimAccount account = bank.account(Founding.BUSY_ACCOUNTS + 1L + number);
        if (balance > 0) awaitCertificate(bank.account(0).pay(account, balance));
        return account;
    }

    /// Makes every bank send transfers at this rate each, until told to stop.
    public Traffic startTraffic(double perSecond) {
        return new Traffic(this, Traffic.Mix.TRANSFERS).start(banks, perSecond);
    }

    /// Schedules a step of the plot. It must not itself run or wait.
    public void after(Duration delay, Runnable event) {
        world.scheduler().after(delay, event);
    }

    public void runFor(Duration duration) {
        world.runUntil(duration, () -> false);
    }

    /// Runs until the condition holds or the time is up, and returns which. It is looked at after every step.
    public boolean runUntil(Duration limit, BooleanSupplier condition) {
        return world.runUntil(limit, condition);
    }

    /// Waits that share one deadline, from now.
    public Deadline within(Duration limit) {
        return new Deadline(this, now().plus(limit));
    }

    public void await(String what, BooleanSupplier condition) {
        within(World.PATIENCE).await(what, condition);
    }

    public Payment awaitCertificate(Payment payment) {
        return within(World.PATIENCE).awaitCertificate(payment);
    }

    public Committee awaitNextCommittee() {
        return within(World.PATIENCE).awaitNextCommittee();
    }

    public void awaitService() {
        within(World.PATIENCE).awaitService();
    }

    public void awaitCaughtUp(SimNode node) {
        within(World.PATIENCE).awaitCaughtUp(node);
    }

    /// Fails unless every block that is certified now is in the block log of an honest node that is up.
    public void requireEveryBlockHeld() {
        long height = height();
        boolean held = runUntil(World.PATIENCE, () -> firstMissingBlock() > height);
        Promise.CERTIFIED_IS_TRUE.require(
                held, () -> "no honest node holds block " + firstMissingBlock() + "\n" + describe());
    }

    /// The lowest height whose block no honest node that is up holds.
    public long firstMissingBlock() {
        var ranges = nodes.stream()
                .filter(node -> node.isUp() && checker().trusts(node.identityName()))
                .flatMap(node -> node.replica().follower().blocks().holdings().ranges().stream())
                .sorted(Comparator.comparingLong(HeightRange::first))
                .toList();
        long missing = 1;
        for (HeightRange range : ranges) {
            if (range.first() <= missing) missing = Math.max(missing, range.last() + 1);
        }
        return missing;
    }

    /// Puts a line in the trace.
    public void note(String fault) {
        Trace.note(world.scheduler(), () -> "fault " + fault);
    }

    /// One line for each process, for the report of a failure.
    public String describe() {
        var text = new StringBuilder(
                "at " + now().toMillis() + " ms, epoch " + committee().epoch() + ", view " + view() + " led by "
                        + leader() + ", certified height " + height() + ", members " + members());
        for (Host host : hosts()) text.append("\n  ").append(host).append(": ").append(host.describe());
        return text.toString();
    }

    /// How many events have run.
    public long steps() {
        return world.scheduler().steps();
    }
}
