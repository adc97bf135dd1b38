package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Everyone who takes part, at one height. Immutable, so any thread may keep it. No roster can be built in which a
/// name or a key has two owners, or in which the committee and the nodes disagree.
public final class Roster implements Writable {
    public static final int MAX_BANKS = 4096;

    /// With more banks than this, most batches hold one transfer, and frames are most of what a bank costs.
    public static final int FEW_BANKS = 64;

    /// Before version 3 of the rules, when every bank governs.
    public static final int MAX_BANKS_BEFORE_THE_SWITCH = 1024;

    /// No ledger is founded with more, or grows past it under version 3 of the rules. An older one may have more.
    public static final int MAX_GOVERNORS = 64;

    public static final int MAX_NODES = 4096;

    private final List<Bank> banks;
    private final List<Bank> governors;
    private final Quotas equalShare;
    private final long allAccounts;
    private final long allHolds;
    private final List<Node> nodes;
    private final Committee committee;
    private final Parameters parameters;
    private final Map<String, Bank> banksByName;
    private final Map<String, Node> nodesByName;

    /// Shared by rosters that differ only in their committees, since every gateway of a process proves each swap.
    private final AtomicReference<@Nullable Hashed> lastHashed;

    private record Hashed(Committee committee, Hash roster) {}

    public Roster(List<Bank> banks, List<Node> nodes, Committee committee, Parameters parameters) {
        requireRoomFor(banks.size());
        require(nodes.size() <= MAX_NODES, "a ledger has at most " + MAX_NODES + " nodes");
        this.banks = List.copyOf(banks);
        this.nodes = List.copyOf(nodes);
        this.committee = committee;
        this.parameters = parameters;
        governors = banks.stream().filter(Bank::governs).toList();
        long sharing = Math.max(
                1, banks.stream().filter(bank -> bank.charter().sharesEqually()).count());
        equalShare = new Quotas(
                parameters.get(Parameter.NEW_ACCOUNTS) / sharing,
                parameters.get(Parameter.OPEN_HOLDS) / sharing,
                Quotas.USUAL_BYTES);
        allAccounts = sum(Parameter.NEW_ACCOUNTS, Quotas::accounts);
        allHolds = sum(Parameter.OPEN_HOLDS, Quotas::holds);
        banksByName = new HashMap<>();
        nodesByName = new HashMap<>();
        lastHashed = new AtomicReference<>();
        banks.forEach(this::index);
        nodes.forEach(this::index);
        requireOneOwnerForEachKey();
        requireANodeForEachSeat();
    }

    /// With a thousand banks the indexes take milliseconds to build, and every bank waits for a swap.
    private Roster(Roster same, Committee next) {
        banks = same.banks;
        governors = same.governors;
        equalShare = same.equalShare;
        allAccounts = same.allAccounts;
        allHolds = same.allHolds;
        nodes = same.nodes;
        parameters = same.parameters;
        banksByName = same.banksByName;
        nodesByName = same.nodesByName;
        lastHashed = same.lastHashed;
        committee = next;
        requireANodeForEachSeat();
    }

    private void requireANodeForEachSeat() {
        for (Member member : committee.members()) {
            Node node = node(member.name());
            require(node != null && member.equals(memberFor(node)), member.name() + " holds a seat");
        }
    }

    /// In the order of their indexes, which count from 0.
    public List<Bank> banks() {
        return banks;
    }

    /// The banks that vote and may hold nodes, suspended or not.
    public List<Bank> governors() {
        return governors;
    }

    public static void requireRoomFor(int banks) {
        require(banks <= MAX_BANKS, "a ledger has at most " + MAX_BANKS + " banks, and this would make " + banks);
    }

    public void requireFewGovernors() {
        require(
                governors.size() <= MAX_GOVERNORS,
                "at most " + MAX_GOVERNORS + " banks govern, and this would make " + governors.size()
                        + ": the others must be participants, which have no node");
    }

    public void requireQuotasToFit() {
        long accounts = Parameter.NEW_ACCOUNTS.mostProposed();
        long holds = Parameter.OPEN_HOLDS.mostProposed();
        require(
                allAccounts <= accounts && allHolds <= holds,
                "all banks' quotas can come to at most " + accounts + " accounts and " + holds
                        + " holds, or no snapshot could hold the state");
    }

    /// The quotas of a bank that has none of its own.
    public Quotas equalShare() {
        return equalShare;
    }

    public Quotas quotasOf(int bank) {
        return Objects.requireNonNullElse(bank(bank).charter().quotas(), equalShare);
    }

    /// The bytes of batches that members take from this bank in a day.
    public long bytesPerDayOf(int bank) {
        long own = hasBank(bank) ? quotasOf(bank).bytesPerDay() : Quotas.USUAL_BYTES;
        return own == Quotas.USUAL_BYTES ? parameters.get(Parameter.BANK_BYTES_PER_DAY) : own;
    }

    /// How many of this bank's sealed transfers the window lists at once, from version 5 of the rules.
    public long creditsOf(int bank) {
        long own = quotasOf(bank).credits();
        if (own != Quotas.USUAL_CREDITS) return own;
        return bank(bank).governs() ? Quotas.CREDITS_OF_A_GOVERNOR : Quotas.CREDITS_OF_A_PARTICIPANT;
    }

    /// The accounts that all banks together may open.
    public long allAccounts() {
        return allAccounts;
    }

    /// The holds that all banks together may have open.
    public long allHolds() {
        return allHolds;
    }

    public boolean hasBank(int index) {
        return index >= 0 && index < banks.size();
    }

    /// The index must be one that [#hasBank].
    public Bank bank(int index) {
        return banks.get(index);
    }

    /// For logs and messages, which may speak of a bank that this roster does not list yet.
    public String nameOfBank(int index) {
        return hasBank(index) ? bank(index).name() : "bank " + index;
    }

    public @Nullable Bank bankNamed(String name) {
        return banksByName.get(name);
    }

    /// Whether a batch that names this bank and key may be applied.
    public boolean mayPay(int bank, PublicKey key) {
        return hasBank(bank) && bank(bank).mayPay(key);
    }

    /// In the order in which they joined.
    public List<Node> nodes() {
        return nodes;
    }

    public List<Node> nodes(Role role) {
        return nodes.stream().filter(node -> roleOf(node) == role).toList();
    }

    public @Nullable Node node(String name) {
        return nodesByName.get(name);
    }

    /// A convicted member keeps its seat until a standby takes it, so ask [#isSeated] who votes.
    public Role roleOf(Node node) {
        if (node.convicted()) return Role.CONVICTED;
        if (node.isWatcher()) return Role.WATCHER;
        return isSeated(node.name()) ? Role.CORE : Role.STANDBY;
    }

    public @Nullable Role roleOf(String name) {
        Node node = node(name);
        return node == null ? null : roleOf(node);
    }

    public boolean isSeated(String name) {
        return committee.seatOf(name) != Committee.NO_SEAT;
    }

    /// Whether the node may take or keep a seat. A member that may not is replaced without any complaint.
    public boolean mayHoldSeat(Node node) {
        return !node.isWatcher() && !node.resting() && bank(node.bank()).mayHoldSeat();
    }

    /// Whether the node may take a seat now, which needs a bank that holds none.
    public boolean isCandidate(Node node) {
        return mayHoldSeat(node) && committee.members().stream().noneMatch(member -> member.bank() == node.bank());
    }

    /// Refuses an unknown name with a [MalformedException].
    public Node requireNode(String name) {
        Node node = node(name);
        if (node == null) throw new MalformedException("there is no node called " + name);
        return node;
    }

    /// Refuses an unknown name with a [MalformedException].
    public Bank requireBank(String name) {
        Bank bank = bankNamed(name);
        if (bank == null) throw new MalformedException("there is no bank called " + name);
        return bank;
    }

    public Committee committee() {
        return committee;
    }

    public Parameters parameters() {
        return parameters;
    }

    /// The node as it would sit in a committee.
    public Member memberFor(Node node) {
        PublicKey votingKey = node.votingKey();
        if (votingKey == null) throw new MalformedException(node.name() + " is a watcher and cannot hold a seat");
        return new Member(node.name(), node.bank(), bank(node.bank()).name(), votingKey);
    }

    /// Replaces the bank of that index, or adds the next one.
    public Roster with(Bank bank) {
        var changed = new ArrayList<>(banks);
        if (hasBank(bank.index())) changed.set(bank.index(), bank);
        else changed.add(bank);
        return new Roster(changed, nodes, committee, parameters);
    }

    /// Adds the next banks.
    public Roster withAll(List<Bank> added) {
        return new Roster(Stream.concat(banks.stream(), added.stream()).toList(), nodes, committee, parameters);
    }

    /// Replaces the node of that name, or adds it.
    public Roster with(Node node) {
        return with(List.of(node), committee);
    }

    /// Replaces or adds nodes, and changes the committee in the same step.
    public Roster with(List<Node> replacements, Committee next) {
        if (replacements.stream().allMatch(node -> node.equals(node(node.name())))) return new Roster(this, next);
        var changed = new LinkedHashMap<String, Node>();
        Stream.concat(nodes.stream(), replacements.stream()).forEach(node -> changed.put(node.name(), node));
        return new Roster(banks, List.copyOf(changed.values()), next, parameters);
    }

    public Roster with(Parameters changed) {
        return new Roster(banks, nodes, committee, changed);
    }

    public Roster without(Node node) {
        return new Roster(
                banks, nodes.stream().filter(other -> !other.equals(node)).toList(), committee, parameters);
    }

    /// Every key in force, of every kind.
    public Stream<PublicKey> keys() {
        return Stream.concat(
                banks.stream().flatMap(Bank::keys),
                nodes.stream()
                        .flatMap(node ->
                                Stream.concat(Stream.of(node.identityKey()), Stream.ofNullable(node.votingKey()))));
    }

    /// The hash of the whole membership state, of which the roster is one half. The state root covers it, so a
    /// roster can be proved without the other half.
    public Hash hashWith(Hash recordsHash) {
        return hashOfMembership(hash(), recordsHash);
    }

    public static Hash hashOfMembership(Hash roster, Hash records) {
        return Sha256.of("membership/1", out -> out.put(roster).put(records));
    }

    public Hash hash() {
        Hashed last = lastHashed.get();
        if (last == null || !last.committee.equals(committee)) {
            last = new Hashed(committee, Sha256.of("roster/1", this));
            lastHashed.set(last);
        }
        return last.roster;
    }

    public static Roster read(Reader in) {
        return new Roster(
                in.list(MAX_BANKS, Bank::read),
                in.list(MAX_NODES, Node::read),
                Committee.read(in),
                Parameters.read(in));
    }

    @Override
    public void write(Writer out) {
        out.list(banks).list(nodes).put(committee).put(parameters);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Roster that
                && committee.equals(that.committee)
                && banks.equals(that.banks)
                && nodes.equals(that.nodes)
                && parameters.equals(that.parameters);
    }

    @Override
    public int hashCode() {
        return Objects.hash(committee, banks, nodes, parameters);
    }

    private long sum(Parameter shared, ToLongFunction<Quotas> quota) {
        long sum = parameters.get(shared);
        for (Bank bank : banks) {
            sum += quota.applyAsLong(Objects.requireNonNullElse(bank.charter().quotas(), equalShare));
            if (bank.charter().sharesEqually()) sum -= quota.applyAsLong(equalShare);
        }
        return sum;
    }

    private void index(Bank bank) {
        require(bank.index() == banksByName.size(), "banks are out of order");
        require(banksByName.put(bank.name(), bank) == null, "two banks are called " + bank.name());
    }

    private void index(Node node) {
        require(hasBank(node.bank()), node.name() + " belongs to no bank");
        require(bank(node.bank()).governs(), "a participant has no node, and " + node.name() + " would be one");
        require(nodesByName.put(node.name(), node) == null, "two nodes are called " + node.name());
    }

    private void requireOneOwnerForEachKey() {
        var seen = new HashSet<PublicKey>();
        keys().forEach(key -> {
            if (!seen.add(key)) throw new MalformedException("the key " + key + " is already in use");
        });
    }
}
