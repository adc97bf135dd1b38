package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.MONEY_KEPT;
import static meridian.testkit.invariant.Promise.ONE_ORDER;
import static meridian.testkit.invariant.Promise.RIGHT_RESULTS;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import meridian.protocol.act.Act;
import meridian.protocol.act.Enactment;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.RulesStamp;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Ledger;
import meridian.replica.membership.MembershipState;
import meridian.testkit.ledger.ReferenceLedger;

/// The one order, as far as any honest member has committed to it. Each block is run through the [ReferenceLedger] and
/// through a ledger of the checker's own. That ledger has the state root that the members sign, so what is found in it
/// holds for every node with that root.
public final class Chain {
    /// The accounts that a block names are compared at once, and all the others this often.
    private static final int FULL_COMPARISON_BLOCKS = 64;

    private record Head(long batches, Hash last, Hash opening) {}

    private final SigningDomain domain;
    private final Ledger ledger;
    private final ReferenceLedger model;
    /// The banks that have not opened since a switch to version 3 or later, or since a restart under version 5.
    private final Set<Integer> closed = new HashSet<>();

    private int rulesVersion;
    private long branch;
    private BiConsumer<Integer, Placement> placed;
    private final List<Commit> commits = new ArrayList<>();
    private final List<Block> blocks = new ArrayList<>();
    private final List<Roster> rosters = new ArrayList<>();
    private final Map<Integer, Head> heads = new HashMap<>();
    private final Map<AccountId, TreeMap<Long, Optional<AccountState>>> history = new HashMap<>();
    private final Map<Kind, Long> applied = new EnumMap<>(Kind.class);
    private final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);
    private final List<Enactment.Deed> deeds = new ArrayList<>();
    private Runnable rosterChanged = () -> {};
    private long sumOfBalances;
    private long operations;

    /// @param placed hears of each operation that is executed, with its bank
    Chain(SigningDomain domain, Ledger ledger, Map<AccountId, Long> opening, BiConsumer<Integer, Placement> placed) {
        this.domain = domain;
        this.ledger = ledger;
        this.rulesVersion = membership().rules().at(0);
        this.branch = rulesVersion >= 5 ? CurrentBranch.FOUNDING.id() : BatchHeader.NO_BRANCH;
        this.model = new ReferenceLedger(opening, roster(), membership().rules().at(1), domain);
        this.placed = placed;
        commits.add(ledger.commit());
        rosters.add(roster());
        compareState(opening.keySet());
    }

    /// Whether the newest commit covers the balances.
    public boolean isRooted() {
        return ledger.isRooted();
    }

    public long height() {
        return ledger.height();
    }

    public Commit commitAt(long height) {
        return commits.get(Math.toIntExact(height));
    }

    public Block blockAt(long height) {
        return blocks.get(Math.toIntExact(height - 1));
    }

    public Roster roster() {
        return ledger.roster();
    }

    /// As the block of that height left it.
    public Roster rosterAt(long height) {
        return rosters.get(Math.toIntExact(height));
    }

    public MembershipState membership() {
        return ledger.membership();
    }

    public ChainHead headOf(int bank) {
        return ledger.bank(bank).head();
    }

    /// The business day that is open.
    public long day() {
        return model.day();
    }

    public long operations() {
        return operations;
    }

    /// How many operations of this kind have taken effect.
    public long applied(Kind kind) {
        return applied.getOrDefault(kind, 0L);
    }

    public long count(Outcome outcome) {
        return outcomeCounts.getOrDefault(outcome, 0L);
    }

    /// Every act that has taken effect. The ledger itself lists only the latest.
    public List<Enactment.Deed> deeds() {
        return List.copyOf(deeds);
    }

    /// The listener runs within the step that shows the change, so it must only schedule what is to follow.
    public void onRosterChange(Runnable listener) {
        rosterChanged = listener;
    }

    /// Adds one that hears of each operation and its bank, as that is executed.
    void onPlacement(BiConsumer<Integer, Placement> listener) {
        placed = placed.andThen(listener);
    }

    public Optional<AccountState> accountAt(AccountId account, long height) {
        var states = history.get(account);
        var state = states == null ? null : states.floorEntry(height);
        return state == null ? Optional.empty() : state.getValue();
    }

    /// The bank's balances that are not zero.
    Map<AccountId, Long> balancesOf(int bank, long height) {
        var balances = new HashMap<AccountId, Long>();
        for (AccountId account : history.keySet()) {
            long balance = account.bank() == bank ? balanceOf(accountAt(account, height)) : 0;
            if (balance != 0) balances.put(account, balance);
        }
        return balances;
    }

    void extend(Block block) {
        ONE_ORDER.require(
                block.height() == height() + 1
                        && block.header().parent().equals(ledger.commit().block())
                        && block.header().epoch() == roster().committee().epoch(),
                () -> block + " has an honest COMMIT, but does not follow " + ledger.commit());
        model.govern(membership(), block.height());
        var named = new TreeSet<AccountId>();
        var expected = new ArrayList<Outcome>();
        for (Batch batch : block.batches()) {
            RIGHT_RESULTS.require(batch.isSigned(domain), () -> block + " holds the forged " + batch);
            if (takesEffect(batch))
                apply(batch, block, expected).forEach(operation -> named.addAll(accountsOf(operation)));
        }
        model.endBlock(block.header().timeMillis()).forEach(expired -> named.add(expired.from()));
        Roster before = roster();
        ExecutedBlock executed = ledger.execute(block);
        commits.add(executed.commit());
        rosters.add(roster());
        blocks.add(block);
        operations += expected.size();
        List<Outcome> actual = outcomesOf(executed);
        RIGHT_RESULTS.require(actual.equals(expected), () -> block + " gave " + actual + ", not " + expected);
        compareState(named);
        int version = membership().rules().at(block.height());
        boolean branches =
                version >= 5 && (version > rulesVersion || block.header().view() == Act.Restart.VIEW);
        if (branches || (version > rulesVersion && version >= 3)) closed.addAll(heads.keySet());
        if (branches) branch = block.hash().a();
        RulesStamp stamp = executed.results().summary().stamp();
        RIGHT_RESULTS.require(
                Objects.equals(stamp, version >= 5 ? new RulesStamp(version, branch) : null),
                () -> block + " has " + stamp);
        rulesVersion = version;
        if (!block.header().acts().isEmpty()) noteActs(before);
    }

    private void noteActs(Roster before) {
        List<Enactment.Deed> done = membership().enactments().stream()
                .filter(enactment -> enactment.at().height() == height())
                .map(Enactment::deed)
                .toList();
        deeds.addAll(done);
        Swaps.check(before, done);
        rosterChanged.run();
    }

    private boolean takesEffect(Batch batch) {
        if (!roster().mayPay(batch.bank(), batch.header().key())) return false;
        Head head = heads.getOrDefault(batch.bank(), new Head(0, Hash.ZERO, Hash.ZERO));
        boolean opens = batch.header().sequence() == 0;
        boolean follows = batch.header().predecessor().equals(opens ? head.opening : head.last)
                && (opens || (head.batches > 0 && batch.header().sequence() == head.batches + 1));
        if (rulesVersion >= 3 && (opens ? batch.header().isEarlierOpening() : closed.contains(batch.bank())))
            return false;
        if (rulesVersion >= 4 && batch.header().opensBeside(branch)) return false;
        if (follows) closed.remove(batch.bank());
        if (follows)
            heads.put(batch.bank(), new Head(head.batches + 1, batch.hash(), opens ? batch.hash() : head.opening));
        return follows;
    }

    private List<Operation> apply(Batch batch, Block block, List<Outcome> soFar) {
        List<Operation> unpacked = Operations.unpack(batch.bank(), batch.operations());
        List<Outcome> outcomes =
                model.apply(batch.bank(), unpacked, block.header().timeMillis());
        for (int i = 0; i < unpacked.size(); i++) {
            placed.accept(batch.bank(), new Placement(unpacked.get(i), outcomes.get(i), block.height(), soFar.size()));
            soFar.add(outcomes.get(i));
            outcomeCounts.merge(outcomes.get(i), 1L, Long::sum);
            if (outcomes.get(i) == Outcome.APPLIED)
                applied.merge(unpacked.get(i).kind(), 1L, Long::sum);
        }
        return unpacked;
    }

    private static List<AccountId> accountsOf(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> List.of(transfer.from(), transfer.to());
            case Operation.Hold hold -> List.of(hold.from(), hold.to());
            case Operation.HoldDecision decision -> List.of(decision.from(), decision.to());
            case Operation.AccountChange change -> List.of(change.account());
            case Operation.Funding funding -> List.of(funding.account());
            case Operation.Cancel _, Operation.CloseDay _ -> List.of();
        };
    }

    private static List<Outcome> outcomesOf(ExecutedBlock executed) {
        var outcomes = new ArrayList<Outcome>();
        for (var batch : executed.results().batches()) {
            for (int i = 0; i < batch.outcomes().size(); i++)
                outcomes.add(batch.outcomes().get(i));
        }
        return outcomes;
    }

    private void compareState(Set<AccountId> named) {
        named.forEach(this::compare);
        if (height() % FULL_COMPARISON_BLOCKS == 0)
            List.copyOf(history.keySet()).forEach(this::compare);
        var summary = ledger.summary();
        MONEY_KEPT.require(
                summary.supply() == sumOfBalances && model.supply() == sumOfBalances,
                () -> "the balances at height " + height() + " add up to " + sumOfBalances + ", not "
                        + summary.supply());
        RIGHT_RESULTS.require(model.window().agreesWith(ledger), () -> "the window is " + summary.window());
        RIGHT_RESULTS.require(
                summary.day() == model.day(), () -> "the day is " + summary.day() + ", not " + model.day());
    }

    private void compare(AccountId account) {
        Optional<AccountState> actual = ledger.proveAccount(account).state();
        actual.ifPresent(state -> MONEY_KEPT.require(
                state.held() >= 0 && state.balance() >= state.held(), () -> account + " is " + state));
        RIGHT_RESULTS.require(
                actual.equals(model.state(account)),
                () -> account + " is " + actual + " at height " + height() + ", not " + model.state(account));
        sumOfBalances += balanceOf(actual) - balanceOf(accountAt(account, height()));
        history.computeIfAbsent(account, _ -> new TreeMap<>()).put(height(), actual);
    }

    private static long balanceOf(Optional<AccountState> state) {
        return state.map(AccountState::balance).orElse(0L);
    }
}
