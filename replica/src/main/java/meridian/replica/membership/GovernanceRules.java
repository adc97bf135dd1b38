package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// The rules for what banks approve: who must approve it, and what it does to the roster.
final class GovernanceRules {
    private static final int OWN_ACT_BURST = 32;
    private static final long OWN_ACT_REFILL_TICKS = 60_000;

    /// An executed proposal is remembered for up to a day, so the banks' own acts are rationed by the day too: this
    /// many among all governors, within the bounds below for each. A participant has the fewest.
    private static final int OWN_ACTS_A_DAY = 8192;

    private static final int FEWEST_OWN_ACTS_A_DAY = 8;
    private static final int MOST_OWN_ACTS_A_DAY = 64;

    /// What a participant may do once all of them have filled their room: enough to replace two keys. It comes back too
    /// slowly for more than these to be remembered at a time.
    private static final int ASSURED_ACTS = 4;

    private static final long ASSURED_REFILL_TICKS = 2 * Proposal.MAX_LIFE_OF_OWN_ACT.toMillis();

    private static final String ASSURED_OF = "late acts of ";
    private static final String BURST_OF = "acts of ";
    private static final String RATION_OF = "daily acts of ";
    private static final String OWN_NAMES_MARK = "own names";

    private GovernanceRules() {}

    static Enactment.Deed govern(Draft draft, Act.Governance act, int headerVersion) {
        Proposal proposal = act.proposal();
        require(!isAmong(draft.executed, proposal), "the proposal has already taken effect");
        require(proposal.expiresMillis() >= draft.now.timeMillis(), "the proposal has expired");
        Duration maxLife = authorise(draft, act);
        require(
                proposal.expiresMillis() - draft.now.timeMillis() <= maxLife.toMillis(),
                "the proposal must expire within " + maxLife.toHours() + " hours");
        String id = draft.hasVersion4()
                ? shortIdOf(proposal.hash())
                : proposal.hash().toString();
        draft.executed = draft.executed.with(id, proposal.expiresMillis(), draft.now.timeMillis());
        if (draft.hasVersion2()) requireRoom(draft, act);
        if (proposal.change() instanceof Change.OfDescription described) checkNames(draft, described, headerVersion);
        Roster before = draft.roster;
        draft.roster = changed(draft, proposal.change());
        if (draft.hasVersion4()) {
            RetiredKeys.follow(draft, before, draft.roster);
            SwapRules.rescaleAllowances(draft, before.parameters());
        }
        return new Enactment.Governed(proposal, act.approvals().size());
    }

    static boolean isAmong(Deadlines executed, Proposal proposal) {
        Hash hash = proposal.hash();
        return executed.has(hash.toString()) || executed.has(shortIdOf(hash));
    }

    /// Half of the hash, so that the participants' assured acts make the largest state no larger.
    private static String shortIdOf(Hash proposal) {
        return proposal.toString().substring(0, Hash.BYTES);
    }

    /// Earlier releases made no such check, and their blocks must replay as they ran. But none of those comes after a
    /// block that has made it, so from then on an old header is no way round it.
    private static void checkNames(Draft draft, Change.OfDescription described, int headerVersion) {
        if (headerVersion < 3 && draft.agents == null && !draft.allowances.has(OWN_NAMES_MARK)) return;
        described.bank().requireOwnNames(draft.roster);
        draft.allowances = draft.allowances.with(OWN_NAMES_MARK, Long.MAX_VALUE, draft.now.ticks());
    }

    /// A full allowance and a day's refill make two days' ration. Participants may fill half of that, which leaves 64
    /// governors all of theirs. The room above it is the consortium's.
    /// From version 4 on, each participant has a little room of its own as well.
    private static void requireRoom(Draft draft, Act.Governance act) {
        Roster roster = draft.roster;
        int held = draft.executed.byName().size();
        String first = act.approvals().getFirst().bank();
        int room = isOwn(act) ? 2 * OWN_ACTS_A_DAY : MembershipRecords.MAX_EXECUTED;
        if (draft.hasVersion4())
            room += ASSURED_ACTS * (roster.banks().size() - roster.governors().size());
        if (isOwn(act) && !roster.requireBank(first).governs() && held > OWN_ACTS_A_DAY) {
            if (draft.hasVersion4()) draft.spend(ASSURED_OF + first, ASSURED_ACTS, ASSURED_REFILL_TICKS);
            else room = OWN_ACTS_A_DAY;
        }
        require(held <= room, "too many proposals have yet to expire: try again later");
    }

    private static boolean isOwn(Act.Governance act) {
        return act.proposal().change() instanceof Change.Own && act.approvals().size() == 1;
    }

    /// Returns how long a proposal with this authority may live.
    private static Duration authorise(Draft draft, Act.Governance act) {
        if (isOwn(act) && act.proposal().change() instanceof Change.Own own) {
            String owner = own.owner(draft.roster);
            Approval approval = act.approvals().getFirst();
            require(approval.bank().equals(owner), "only " + owner + " can do that alone");
            approval.checkSigned(act.proposal(), draft.roster, draft.domain);
            draft.spend(BURST_OF + owner, OWN_ACT_BURST, OWN_ACT_REFILL_TICKS);
            boolean governs = draft.roster.requireBank(owner).governs();
            // A participant's small ration must never keep a stolen key in force. It can revoke only what it has added.
            if (draft.hasVersion2() && (governs || !(own instanceof Change.RevokeKey))) {
                int ration = !governs
                        ? FEWEST_OWN_ACTS_A_DAY
                        : Math.clamp(
                                OWN_ACTS_A_DAY / draft.roster.governors().size(),
                                FEWEST_OWN_ACTS_A_DAY,
                                MOST_OWN_ACTS_A_DAY);
                draft.spend(RATION_OF + owner, ration, Proposal.MAX_LIFE_OF_OWN_ACT.toMillis() / ration);
            }
            return Proposal.MAX_LIFE_OF_OWN_ACT;
        }
        // No majority may give itself a key that spends another bank's money under the name of a rotation.
        require(
                !(act.proposal().change() instanceof Change.AddKey),
                "a bank's new key takes that bank's approval and no other");
        Approval.requireConsortium(act.proposal(), act.approvals(), draft.roster, draft.domain);
        return Proposal.MAX_LIFE;
    }

    private static Roster changed(Draft draft, Change change) {
        Roster roster = draft.roster;
        return switch (change) {
            case Change.AdmitBank(var bank) -> AdmissionRules.admitted(draft, List.of(bank));
            case Change.AdmitBanks(var banks) -> {
                Roster grown = AdmissionRules.admitted(draft, banks);
                for (int i = 0; i < banks.size(); i++)
                    banks.get(i)
                            .requireOwnNames(
                                    grown.banks().subList(0, roster.banks().size() + i));
                yield grown;
            }
            case Change.SetClass(var bank, var governs) ->
                AdmissionRules.withClass(draft, roster.requireBank(bank), governs);
            case Change.SetQuotas(var bank, var quotas) ->
                AdmissionRules.withQuotas(draft, roster.requireBank(bank), quotas);
            case Change.ReadmitBank(var bank) -> {
                // Whoever had its old keys may have used these up.
                if (NewForms.holdUnder(draft.rules.at(draft.now.height())))
                    draft.allowances = draft.allowances
                            .without(BURST_OF + bank.name())
                            .without(RATION_OF + bank.name())
                            .without(ASSURED_OF + bank.name());
                yield AdmissionRules.readmitted(draft, bank);
            }
            case Change.SuspendBank(var name, var suspended) -> suspended(draft, roster.requireBank(name), suspended);
            case Change.AddNode(var bank, var node) ->
                AdmissionRules.withNodes(
                        draft, roster, List.of(node), roster.requireBank(bank).index());
            case Change.RemoveNode(var node) -> roster.without(roster.requireNode(node));
            case Change.SetParameter(var parameter, var value) ->
                AdmissionRules.bounded(draft, roster.with(roster.parameters().with(parameter, value)));
            case Change.ScheduleDays(var closing) ->
                roster.with(
                        roster.parameters().with(roster.parameters().calendar().with(closing)));
            case Change.Resize(var seats) -> {
                SizeRules.order(draft, seats);
                yield roster;
            }
            case Change.SwitchRules rules -> {
                draft.rules = draft.rules.switched(rules, draft.now.height());
                yield roster;
            }
            case Change.AddKey(var bank, var kind, var key) -> {
                // Builds that know only version 1 refused this act, and history must replay as they ran it.
                require(
                        kind != Change.KeyKind.TREASURY
                                || SafeguardRules.guardsMoney(draft.rules.version(), draft.allowances),
                        "treasury keys wait until the members have made the safeguard, in their first blocks");
                yield roster.with(withKey(roster.requireBank(bank), kind, key.verified(bank, draft.domain)));
            }
            case Change.RevokeKey(var bank, var key) -> roster.with(withoutKey(roster.requireBank(bank), key));
            case Change.ReplaceNodeKey(var node, var key) ->
                roster.with(roster.requireNode(node).withIdentityKey(key.verified(node, draft.domain)));
            case Change.MoveNode(var node, var address) ->
                roster.with(roster.requireNode(node).withAddress(address));
            case Change.RestNode(var node, var resting) ->
                roster.with(roster.requireNode(node).withResting(resting));
            case Change.LocateNode(var node, var location) ->
                roster.with(roster.requireNode(node).withLocation(location));
            case Change.RegisterAgents agents -> {
                AgentRules.register(draft, agents);
                yield roster;
            }
        };
    }

    /// Reinstating a bank also restores an allowance of epochs that it has used up, suspended or not.
    private static Roster suspended(Draft draft, Bank bank, boolean suspended) {
        Roster roster = draft.roster;
        if (!suspended && draft.epochAllowance().isUsedUp(bank)) {
            draft.allowances = draft.epochAllowance().restoredTo(bank);
            if (!bank.suspended()) return roster;
        }
        require(
                bank.suspended() != suspended,
                bank.name() + (suspended ? " is already suspended" : " is not suspended"));
        return AdmissionRules.bounded(draft, roster.with(bank.withStanding(suspended, bank.barred())));
    }

    private static Bank withKey(Bank bank, Change.KeyKind kind, PublicKey key) {
        return switch (kind) {
            case PAYMENT -> bank.withKeys(plus(bank.paymentKeys(), key), bank.gatewayKeys(), bank.governanceKey());
            case GATEWAY -> bank.withKeys(bank.paymentKeys(), plus(bank.gatewayKeys(), key), bank.governanceKey());
            case GOVERNANCE -> bank.withKeys(bank.paymentKeys(), bank.gatewayKeys(), key);
            case TREASURY -> bank.withTreasuryKey(key);
        };
    }

    private static Bank withoutKey(Bank bank, PublicKey key) {
        if (key.equals(bank.treasuryKey())) return bank.withTreasuryKey(null);
        Bank changed =
                bank.withKeys(minus(bank.paymentKeys(), key), minus(bank.gatewayKeys(), key), bank.governanceKey());
        require(!changed.equals(bank), "that is no payment, gateway or treasury key of " + bank.name());
        return changed;
    }

    private static List<PublicKey> plus(List<PublicKey> keys, PublicKey key) {
        return Stream.concat(keys.stream(), Stream.of(key)).toList();
    }

    private static List<PublicKey> minus(List<PublicKey> keys, PublicKey key) {
        return keys.stream().filter(other -> !other.equals(key)).toList();
    }
}
