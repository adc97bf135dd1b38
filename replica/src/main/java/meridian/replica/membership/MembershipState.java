package meridian.replica.membership;

import java.util.List;
import java.util.Optional;
import meridian.protocol.act.Act;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Proposal;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.CurrentBranch;
import meridian.protocol.agent.CutOver;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.proof.BankState;
import meridian.protocol.proof.RulesStamp;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.DayCalendar;
import meridian.protocol.roster.Roster;
import meridian.protocol.roster.SeatOrder;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// The part of the ledger's state that acts change. Immutable, and the same on every node at one height.
public final class MembershipState implements Writable {
    private final SigningDomain domain;
    private final Roster roster;
    private final MembershipRecords records;
    private final @Nullable AgentRecords agents;
    private final Hash otherRecordsHash;
    private final Hash recordsHash;
    private final Hash rosterHash;
    private final Hash hash;

    /// @param agents null exactly as long as the rules lack the new forms
    MembershipState(SigningDomain domain, Roster roster, MembershipRecords records, @Nullable AgentRecords agents) {
        this.domain = domain;
        this.roster = roster;
        this.records = records;
        this.agents = agents;
        this.otherRecordsHash = Sha256.of("membership-records/1", records);
        this.recordsHash = agents == null ? otherRecordsHash : agents.hashWith(otherRecordsHash);
        this.rosterHash = roster.hash();
        this.hash = Roster.hashOfMembership(rosterHash, recordsHash);
    }

    public static MembershipState of(Genesis genesis, SignatureScheme scheme) {
        var records = MembershipRecords.founding(genesis);
        AgentRecords agents = records.rules().hasNewForms()
                ? new AgentRecords(CutOver.foundedOn(genesis.rulesVersion()), AgentRegister.founding(genesis.roster()))
                : null;
        return new MembershipState(genesis.domain(scheme), genesis.roster(), records, agents);
    }

    /// Whether the ledger has switched to the [NewForms]. It turns true with the last block of an epoch.
    public boolean hasNewForms() {
        return agents != null;
    }

    /// The same for the [FourthRules].
    public boolean hasFourthRules() {
        return rules().hasFourthRules();
    }

    /// The gate: whether the ledger has switched to the [FifthRules]. Until then a node sends and stores only what the
    /// release before can read. It turns true with the last block of an epoch.
    public boolean hasFifthRules() {
        return rules().hasFifthRules();
    }

    /// Null until the state [#hasFifthRules].
    public CutOver.@Nullable Fifth fifth() {
        return agents == null ? null : agents.cutOver().fifth();
    }

    /// What an opening must name.
    public long branch() {
        CutOver.Fifth fifth = fifth();
        return fifth == null ? BatchHeader.NO_BRANCH : fifth.branch().id();
    }

    /// For the results of the block that has led to this state. Null until the state [#hasFifthRules].
    public @Nullable RulesStamp stamp() {
        return hasFifthRules() ? new RulesStamp(rules().before(), branch()) : null;
    }

    /// Whether the block at this height, on this state, is the first with the forms of version 3, 4 or 5.
    public boolean switchesAt(long height) {
        int version = rules().at(height);
        return (!hasNewForms() && NewForms.holdUnder(version))
                || (!hasFourthRules() && FourthRules.holdUnder(version))
                || (!hasFifthRules() && FifthRules.holdUnder(version));
    }

    /// Whether a batch's key is in force, and it is no opening of a gateway that a switch has shut out, nor one of
    /// another branch.
    public boolean admits(Batch batch) {
        return roster.mayPay(batch.bank(), batch.header().key())
                && !(hasNewForms() && batch.header().isEarlierOpening())
                && !(hasFourthRules() && batch.header().opensBeside(branch()));
    }

    /// Where a bank's next batch must apply. The switch closes every chain, since the state cannot tell which release
    /// has opened it. So does a restart from version 5 on, since voided batches may follow the head.
    public ChainHead headOf(BankState bank) {
        return agents != null && bank.lastResultHeight() <= agents.cutOver().latestHeight()
                ? bank.head().closed()
                : bank.head();
    }

    /// The lowest height at which the act may be ordered. One in a new form waits for a switch that is still to come,
    /// so that the register of agents can take effect in the switch's own block.
    public long firstHeightFor(Bytes act) {
        boolean isPending = !hasNewForms() && NewForms.holdUnder(rules().version());
        return isPending && KnownActs.isNewForm(act) ? rules().fromHeight() : 0;
    }

    /// Null until the state [#hasNewForms].
    public @Nullable AgentRecords agents() {
        return agents;
    }

    /// The state after a block's acts, which is this very instance if none took effect. An act that is refused
    /// changes nothing. The block ends its epoch if the committee's epoch grows.
    ///
    /// @throws RulesVersion.UnknownException if this build cannot execute that height
    public MembershipState apply(BlockHeader block) {
        records.rules().requireKnownAt(block.height());
        boolean switches = switchesAt(block.height());
        MembershipState state = switches ? switched(new Moment(block.height(), block.timeMillis())) : this;
        for (Bytes act : block.acts()) state = state.afterOrUnchanged(act, block, block.version());
        if (switches || block.view() == Act.Restart.VIEW) state = state.onBranchOf(block);
        return switches || block.followsVersionOne() ? state.withEpochEndedBy(block) : state;
    }

    /// Dates the day that is open after a block, if that block's acts have begun or ended a schedule.
    public MembershipState onDay(long openDay, long timeMillis) {
        DayCalendar ordered = roster.parameters().calendar();
        if (ordered.isSettled()) return this;
        Roster dated = roster.with(roster.parameters().with(ordered.on(openDay, timeMillis, hasFourthRules())));
        return new MembershipState(domain, dated, records, agents);
    }

    /// The switch happens in the first block that an earlier release refuses to execute, and not in the one before. So
    /// whatever that release has signed, this one would have signed too.
    private MembershipState switched(Moment now) {
        RulesVersion rules = rules().begunAt(now.height());
        var begun = new MembershipRecords(
                records.answerable(),
                rules.hasFourthRules() && !hasFourthRules()
                        ? RetiredKeys.withListed(records.allowances(), enactments(), roster)
                        : records.allowances(),
                records.executed(),
                rules,
                enactments());
        var here = new CutOver(now.height(), now.timeMillis());
        CutOver all = agents == null ? here : agents.cutOver();
        if (rules.hasFourthRules() && !hasFourthRules()) all = all.withFourth(here);
        if (rules.hasFifthRules())
            all = all.withFifth(new CutOver.Fifth(now.height(), now.timeMillis(), CurrentBranch.FOUNDING));
        AgentRegister register = agents == null ? AgentRegister.founding(roster) : agents.register();
        return new MembershipState(domain, roster, begun, new AgentRecords(all, register));
    }

    private MembershipState onBranchOf(BlockHeader block) {
        CutOver.Fifth fifth = fifth();
        if (agents == null || fifth == null) return this;
        CutOver next = agents.cutOver().withFifth(fifth.on(CurrentBranch.begunBy(block.height(), block.hash())));
        return new MembershipState(domain, roster, records, new AgentRecords(next, agents.register()));
    }

    /// A block of release 1.0.0 that was under way at an upgrade to 2.0.0 was run by the latter, which read more acts.
    /// This gives that result, or null for a block of any other kind.
    public @Nullable MembershipState applyAsSecondRelease(BlockHeader block) {
        if (block.version() > 1 || block.acts().isEmpty() || NewForms.holdUnder(rules().at(block.height())))
            return null;
        MembershipState state = this;
        for (Bytes act : block.acts()) state = state.afterOrUnchanged(act, block, 2);
        return state;
    }

    private MembershipState withEpochEndedBy(BlockHeader block) {
        Committee committee = roster.committee();
        if (committee.epoch() > block.epoch()) return this;
        Roster next = roster.with(List.of(), committee.renewed(proposerOf(block), block.height() + 1));
        return new MembershipState(domain, hasNewForms() ? new SeatOrder(next).acrossSites() : next, records, agents);
    }

    private int proposerOf(BlockHeader block) {
        return block.version() == 1
                ? roster.committee().leaderSeat(block.view())
                : block.descent().proposer();
    }

    /// Why a block at that moment, or at the [#firstHeightFor] the act, would refuse it. Nothing if it would take
    /// effect.
    public Optional<String> refusalOf(Bytes act, Moment now) {
        Moment atSwitch = new Moment(firstHeightFor(act), now.timeMillis());
        if (atSwitch.height() > 0) return switched(atSwitch).refusalOf(act, atSwitch);
        try {
            var _ = judged(draft(now, 1, 0), act, BlockHeader.LATEST_VERSION);
            return Optional.empty();
        } catch (MalformedException refusal) {
            return Optional.of(String.valueOf(refusal.getMessage()));
        }
    }

    /// Whether a block at that moment would enact the act. It does all that execution will, and so has the JVM link
    /// that code beforehand: a process seldom sees two acts, and every bank waits while one ends an epoch.
    boolean wouldEnact(Bytes act, Moment now) {
        Moment atSwitch = new Moment(firstHeightFor(act), now.timeMillis());
        if (atSwitch.height() > 0) return switched(atSwitch).wouldEnact(act, atSwitch);
        MembershipState after = afterOrUnchanged(act, draft(now, 1, 0), BlockHeader.LATEST_VERSION);
        return !after.roster.equals(roster) || !after.hash.equals(hash);
    }

    Standstills standstills() {
        return new Standstills(records.allowances());
    }

    /// For how long ledger time has stood still since the genesis, by the members' word.
    public long waitedMillis() {
        return standstills().totalMillis();
    }

    boolean needsNotice(Act.NewVotingKey.Request request, long run, Moment now) {
        return SeatRules.needsNotice(roster, records.allowances(), request, run, now);
    }

    /// The size that the banks have ordered for the committee, or else the one that it has.
    public int orderedSeats() {
        return SizeRules.ordered(roster, records.allowances());
    }

    LostSeats lostSeats(Moment now) {
        return new LostSeats(enactments(), roster.parameters(), standstills(), now);
    }

    public SigningDomain domain() {
        return domain;
    }

    EpochAllowance epochAllowance(Moment now) {
        return new EpochAllowance(records.allowances(), roster, now.ticks());
    }

    /// Whether the bank has ended so many epochs that it gets no seat, and no new key for the one that it has.
    public boolean hasUsedUpItsEpochs(Bank bank, Moment now) {
        return epochAllowance(now).isUsedUp(bank);
    }

    /// Whether the bank once had this key, and may not have it again.
    public boolean hasRetired(String bank, PublicKey key) {
        return RetiredKeys.has(records.allowances(), roster.requireBank(bank).index(), key);
    }

    /// Whether this proposal has taken effect, as far as that is remembered: until it expires.
    boolean hasExecuted(Proposal proposal) {
        return GovernanceRules.isAmong(records.executed(), proposal);
    }

    public Roster roster() {
        return roster;
    }

    public RulesVersion rules() {
        return records.rules();
    }

    /// Whether a block at this height, on this state, needs treasury keys of over a third of the banks for funding.
    public boolean guardsMoneyAt(long height) {
        return SafeguardRules.guardsMoney(rules().at(height), records.allowances());
    }

    /// The latest acts that took effect, oldest first.
    public List<Enactment> enactments() {
        return records.enactments();
    }

    /// What the state root covers.
    public Hash hash() {
        return hash;
    }

    /// With the roster, this gives [#hash]: see [Roster#hashWith].
    public Hash recordsHash() {
        return recordsHash;
    }

    public Hash rosterHash() {
        return rosterHash;
    }

    /// With the [#agents], this gives [#recordsHash].
    public Hash otherRecordsHash() {
        return otherRecordsHash;
    }

    public static MembershipState read(Reader in, SigningDomain domain) {
        Roster roster = Roster.read(in);
        var records = MembershipRecords.read(in);
        return new MembershipState(
                domain, roster, records, records.rules().hasNewForms() ? AgentRecords.read(in) : null);
    }

    @Override
    public void write(Writer out) {
        out.put(roster).put(records);
        if (agents != null) out.put(agents);
    }

    private MembershipState afterOrUnchanged(Bytes act, BlockHeader block, int headerVersion) {
        var now = new Moment(block.height(), block.timeMillis());
        return afterOrUnchanged(act, draft(now, block.view(), proposerOf(block)), headerVersion);
    }

    private MembershipState afterOrUnchanged(Bytes act, Draft draft, int headerVersion) {
        try {
            return draft.enact(judged(draft, act, headerVersion));
        } catch (MalformedException _) {
            return this;
        }
    }

    private Draft draft(Moment now, long view, int proposer) {
        return new Draft(domain, roster, records, agents, now, view, proposer);
    }

    /// Refills, notices and reprieves change no roster, and are left out of the list of acts.
    private Enactment.@Nullable Deed judged(Draft draft, Bytes bytes, int headerVersion) {
        Act act = Act.fromBytes(bytes);
        if (!hasNewForms()) KnownActs.requireKnown(act, headerVersion, rules().at(draft.now.height()));
        return switch (act) {
            case Act.Resize resize -> SizeRules.resize(draft, resize);
            case Act.OfAttestedSeats change ->
                change.seats().keepsSize() ? SwapRules.swap(draft, change) : SizeRules.resizeAsAttested(draft, change);
            case Act.NewVotingKey key -> SeatRules.newVotingKey(draft, key.request(), key.request(), key.signature());
            case Act.DatedVotingKey key -> SeatRules.datedVotingKey(draft, key);
            case Act.Conviction conviction -> SeatRules.convict(draft, conviction);
            case Act.Governance governance -> GovernanceRules.govern(draft, governance, headerVersion);
            case Act.Restart restart -> SeatRules.restart(draft, restart);
            case Act.Safeguard safeguard -> SafeguardRules.safeguard(draft, safeguard);
            case Act.Standstill standstill -> {
                draft.allowances = standstills().refilled(standstill, roster, draft.now, domain);
                yield null;
            }
            case Act.Reprieve reprieve -> {
                SeatRules.reprieve(draft, reprieve);
                yield null;
            }
        };
    }
}
