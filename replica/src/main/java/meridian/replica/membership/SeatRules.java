package meridian.replica.membership;

import static java.util.stream.Collectors.partitioningBy;
import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Plea;
import meridian.protocol.act.Word;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The rules for acts that change who votes: swaps, fresh voting keys, convictions and restarts.
final class SeatRules {
    /// For any node. A member's new key also ends the epoch, and so draws on its bank's [EpochAllowance].
    private static final int KEY_BURST = 4;

    private static final long KEY_REFILL_TICKS = 30_000;

    private static final long NOTICE_TICKS = 30_000;

    private SeatRules() {}

    /// A standby of a bank with no seat takes one if (1) it and 2f other members of the new committee freshly attest
    /// that they are ready, and (2) the leaving member may no longer hold a seat, or enough others complain of it.
    static Enactment.Deed swap(Draft draft, Act.Swap offered) {
        Roster roster = draft.roster;
        Node leaving = roster.requireNode(offered.leaving());
        Node joining = roster.requireNode(offered.joining());
        require(roster.isSeated(leaving.name()), leaving.name() + " holds no seat");
        require(
                roster.isCandidate(joining),
                joining.name() + " is not a standby of a bank in good standing with no seat");
        require(
                draft.epochAllowance().allows(new Move(leaving.name(), joining.name())),
                "the bank of " + joining.name() + " has ended too many epochs to take a seat");
        requireSupport(draft, offered);
        Act.Swap swap = withValidAttestations(draft, offered);
        Complaint complaint = roster.mayHoldSeat(leaving) ? upheldComplaint(draft, swap) : null;
        if (complaint == null || complaint.reason() != Complaint.Reason.CROWDED)
            draft.chargeEpochTo(roster.bank(leaving.bank()));
        draft.reseat(leaving.name(), joining);
        return new Enactment.Swapped(leaving.name(), joining.name(), complaint);
    }

    /// A block that was only proposed can outlast any outage, and the process that asked. So a member's key takes
    /// two acts, and the first changes no key. That one is not listed.
    static Enactment.@Nullable Deed datedVotingKey(Draft draft, Act.DatedVotingKey act) {
        Act.DatedVotingKey.Dated dated = act.dated();
        Act.NewVotingKey.Request request = dated.request();
        long ageTicks = draft.standstills().ageTicks(dated.executed(), draft.now);
        require(ageTicks <= Attestation.FRESH_TICKS, "the request for a new key is stale");
        boolean needsNotice = needsNotice(draft.roster, draft.allowances, request, dated.run(), draft.now);
        require(dated.isNotice() == needsNotice, needsNotice ? "the key has had no notice" : "the key needs no notice");
        if (!needsNotice) return newVotingKey(draft, request, dated, act.signature());
        draft.spend("key notices of " + request.node(), 2 * KEY_BURST, KEY_REFILL_TICKS / 2);
        var _ = newVotingKey(draft.copy(), request, dated, act.signature());
        long nowTicks = draft.now.ticks();
        draft.allowances = draft.allowances.with(noticeOf(request, dated.run()), nowTicks + NOTICE_TICKS, nowTicks);
        return null;
    }

    static boolean needsNotice(
            Roster roster, Deadlines allowances, Act.NewVotingKey.Request request, long run, Moment now) {
        return roster.isSeated(request.node()) && !allowances.isAhead(noticeOf(request, run), now.ticks());
    }

    private static String noticeOf(Act.NewVotingKey.Request request, long run) {
        return "notice of " + request.fresh().key() + " in " + run;
    }

    /// @param signed the request, with its date if it has one
    static Enactment.Deed newVotingKey(
            Draft draft, Act.NewVotingKey.Request request, Signable signed, Signature signature) {
        Node node = draft.roster.requireNode(request.node());
        require(request.replaced().equals(node.votingKey()), "the key that it replaces is not in force");
        require(!request.replaced().equals(request.fresh().key()), "the key is not new");
        Bank bank = draft.roster.bank(node.bank());
        require(!bank.barred(), "the bank of " + node.name() + " is barred");
        require(!(bank.suspended() && draft.hasVersion2()), "the bank of " + node.name() + " is suspended");
        if (draft.roster.isSeated(node.name())) {
            require(
                    !draft.epochAllowance().holdsBack(bank),
                    "the bank of " + node.name() + " has ended too many epochs");
            draft.chargeEpochTo(bank);
        }
        draft.spend("voting keys of " + node.name(), KEY_BURST, KEY_REFILL_TICKS);
        require(draft.domain.verify(node.identityKey(), signed, signature), "it is not signed by " + node.name());
        PublicKey fresh = request.fresh().verified(node.name(), draft.domain);
        if (draft.roster.isSeated(node.name())) draft.reseat(node.name(), node.withVotingKey(fresh));
        else draft.roster = draft.roster.with(node.withVotingKey(fresh));
        return new Enactment.Rekeyed(node.name(), fresh);
    }

    static void reprieve(Draft draft, Act.Reprieve act) {
        Bank bank = draft.roster.requireBank(act.bank());
        require(draft.epochAllowance().holdsBack(bank), bank.name() + " needs no reprieve");
        require(
                act.pleas().stream()
                        .allMatch(signed -> isFor(signed.statement(), bank.name(), draft.standstills(), draft.now)),
                "a plea is stale, or for another bank");
        Word.requireEnough(act.pleas(), draft.roster, draft.domain);
        draft.allowances = draft.epochAllowance().reprieving(bank);
    }

    static boolean isFor(Plea plea, String bank, Standstills standstills, Moment now) {
        return plea.banks().contains(bank) && standstills.ageTicks(plea.executed(), now) <= Attestation.FRESH_TICKS;
    }

    /// A key that has held a seat answers for what it signed, once. Its node keeps a seat until a swap takes it,
    /// so the quorum never shrinks.
    static Enactment.Deed convict(Draft draft, Act.Conviction act) {
        Member culprit = draft.answerable.stream()
                .filter(member -> member.votingKey().equals(act.culprit()))
                .findFirst()
                .orElseThrow(() -> new MalformedException("that key never held a seat, or its case is closed"));
        for (Signed<?> signed : List.of(act.proof().first(), act.proof().second())) {
            require(
                    draft.domain.verify(act.culprit(), signed.statement(), signed.signature()),
                    "the proof is not signed by that key for this ledger");
        }
        draft.answerable = draft.answerable.stream()
                .filter(member -> !member.equals(culprit))
                .toList();
        Bank bank = draft.roster.bank(culprit.bank());
        draft.roster = draft.roster.with(bank.withStanding(bank.suspended(), true));
        Node node = draft.roster.node(culprit.name());
        if (node != null && node.bank() == bank.index()) draft.roster = draft.roster.with(node.withConvicted(true));
        return new Enactment.Convicted(culprit.name(), act.culprit());
    }

    static Enactment.Deed restart(Draft draft, Act.Restart act) {
        require(draft.view == Act.Restart.VIEW, "only a restart ceremony can replace the whole committee");
        Roster roster = draft.roster;
        var nodes = new ArrayList<Node>();
        for (Act.Restart.Seat seat : act.seats()) {
            // Only the ledger can end a rest, so the bank's offer of the node does it here.
            Node node = roster.requireNode(seat.node()).withResting(false);
            require(roster.mayHoldSeat(node), node.name() + " may not hold a seat");
            require(
                    draft.domain.scheme().isValidKey(seat.votingKey())
                            && !seat.votingKey().equals(node.votingKey()),
                    node.name() + " needs a new voting key");
            nodes.add(node.withVotingKey(seat.votingKey()));
        }
        var members = nodes.stream().map(roster::memberFor).toList();
        draft.seat(nodes, new Committee(roster.committee().epoch() + 1, draft.now.height() + 1, members));
        return new Enactment.Restarted(nodes.stream().map(Node::name).toList());
    }

    /// A liar can void its own attestation at any moment, by changing its identity key. So from version 2 one that does
    /// not hold is left out, and the swap stands if the others suffice.
    private static Act.Swap withValidAttestations(Draft draft, Act.Swap swap) {
        var byValidity = swap.attestations().stream()
                .collect(partitioningBy(signed -> signed.holds(
                        draft.roster,
                        draft.standstills().seenFrom(signed.statement().executed(), draft.now),
                        draft.domain)));
        List<Attestation.Signed> invalid = byValidity.getOrDefault(false, List.of());
        if (invalid.isEmpty()) return swap;
        String refusal = "the attestation of " + invalid.getFirst().statement().node() + " is stale or forged";
        require(draft.hasVersion2(), refusal);
        var rest = new Act.Swap(swap.leaving(), swap.joining(), byValidity.getOrDefault(true, List.of()));
        try {
            requireSupport(draft, rest);
        } catch (MalformedException e) {
            throw new MalformedException(refusal + ", and without it " + e.getMessage());
        }
        return rest;
    }

    /// Takes the attestations at their word, and so checks no signature.
    private static void requireSupport(Draft draft, Act.Swap swap) {
        requireReadyQuorum(draft.roster, swap);
        if (draft.roster.mayHoldSeat(draft.roster.requireNode(swap.leaving()))) {
            var _ = upheldReason(draft, swap);
        }
    }

    private static void requireReadyQuorum(Roster roster, Act.Swap swap) {
        var ready = new TreeSet<String>();
        for (Attestation.Signed signed : swap.attestations()) {
            String node = signed.statement().node();
            boolean stays = roster.isSeated(node) && !node.equals(swap.leaving());
            require(stays || node.equals(swap.joining()), node + " would not be in the new committee");
            require(ready.add(node), node + " attests twice");
        }
        require(ready.contains(swap.joining()), swap.joining() + " has not said that it is ready");
        require(ready.size() >= roster.committee().quorum(), "fewer than 2f+1 of the new committee are ready");
    }

    private static Complaint upheldComplaint(Draft draft, Act.Swap swap) {
        Committee committee = draft.roster.committee();
        Complaint.Reason reason = upheldReason(draft, swap);
        Parameters parameters = draft.roster.parameters();
        long swapTicks = parameters.get(Parameter.SILENCE_MILLIS) / 2;
        switch (reason) {
            case SILENT, ABSENT, CONTRADICTING -> draft.spend("swaps", committee.faults() + 1, swapTicks);
            case SLOW -> draft.spend("swaps for slowness", 1, parameters.get(Parameter.SLOWNESS_MILLIS));
            case CROWDED -> {
                requireRelief(draft, new Move(swap.leaving(), swap.joining()));
                draft.spend("swaps for crowding", 1, swapTicks);
            }
        }
        return new Complaint(swap.leaving(), reason);
    }

    /// Version 2 needs 2f complaints, and version 1 one more. 2f members must attest beside the standby, so liars
    /// whose attestations are not needed cannot keep a dead member seated by withholding complaints.
    ///
    /// The reason is the (f+1)th most severe. An honest member gave one as severe, so liars cannot make slowness
    /// urgent.
    private static Complaint.Reason upheldReason(Draft draft, Act.Swap swap) {
        Roster roster = draft.roster;
        Committee committee = roster.committee();
        int needed = draft.hasVersion2() ? Math.max(1, 2 * committee.faults()) : committee.quorum();
        List<Complaint.Reason> reasons = swap.attestations().stream()
                .map(Attestation.Signed::statement)
                .filter(attestation -> roster.isSeated(attestation.node()))
                .flatMap(attestation -> attestation.complaintAbout(swap.leaving()).stream())
                .sorted()
                .limit(needed)
                .toList();
        require(reasons.size() == needed, "fewer than " + needed + " members complain of " + swap.leaving());
        return reasons.getLast() == Complaint.Reason.CROWDED ? reasons.getLast() : reasons.get(committee.faults());
    }

    /// A complaint names no standby, so a lying leader could otherwise use it to seat any.
    private static void requireRelief(Draft draft, Move move) {
        require(new Seating(draft.roster).isEasedBy(move), "the seats would be no better spread");
        require(!draft.lostSeats().isOnProbation(move.joining()), move.joining() + " lost a seat too recently");
    }
}
