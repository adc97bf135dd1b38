package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.committee.Committee;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;

/// The rules by which standbys take the seats of members.
final class SwapRules {
    private static final String SWAPS = "swaps";
    private static final String SWAPS_FOR_SLOWNESS = "swaps for slowness";
    private static final String SWAPS_FOR_CROWDING = "swaps for crowding";

    private SwapRules() {}

    /// Those who stay are then a quorum, so nobody has to wait for a newcomer.
    static int mostAtOnce(Committee committee) {
        return Math.max(1, committee.faults());
    }

    /// A standby of a bank with no seat takes one if (1) the change is [Attested], and (2) the leaving member may no
    /// longer hold a seat, or enough of those who stay complain of it. Each of several swaps is judged, charged and
    /// listed as if it were alone.
    static Enactment.Deed swap(Draft draft, Act.OfAttestedSeats act) {
        Roster roster = draft.roster;
        List<Node> joining = Attested.newcomers(roster, act.seats());
        List<Move> moves = Move.listOf(act.seats());
        int most = mostAtOnce(roster.committee());
        require(!moves.isEmpty() && moves.size() <= most, "one act makes from 1 to " + most + " swaps");
        for (Move move : moves) {
            require(
                    draft.epochAllowance().allows(move),
                    "the bank of " + move.joining() + " has ended too many epochs to take a seat");
        }
        List<String> accused = act.seats().leaving().stream()
                .filter(name -> roster.mayHoldSeat(roster.requireNode(name)))
                .toList();
        List<Attestation> valid = Attested.by(draft, act, said -> {
            for (String name : accused) {
                var _ = upheldReason(draft, name, said);
            }
        });
        var deeds = new ArrayList<Enactment.Deed>();
        for (Move move : moves) {
            Complaint complaint = accused.contains(move.leaving()) ? upheldComplaint(draft, move, valid) : null;
            if (complaint != null && complaint.reason() == Complaint.Reason.CROWDED)
                require(moves.size() == 1, "a swap for crowding comes alone");
            else
                draft.chargeEpochTo(
                        roster.bank(roster.requireNode(move.leaving()).bank()));
            deeds.add(new Enactment.Swapped(move.leaving(), move.joining(), complaint));
        }
        draft.reseat(act.seats().leaving(), joining);
        Enactment.Deed last = deeds.removeLast();
        deeds.forEach(draft::list);
        return last;
    }

    private static Complaint upheldComplaint(Draft draft, Move move, List<Attestation> attestations) {
        Committee committee = draft.roster.committee();
        Complaint.Reason reason = upheldReason(draft, move.leaving(), attestations);
        Parameters parameters = draft.roster.parameters();
        long swapTicks = parameters.get(Parameter.SILENCE_MILLIS) / 2;
        switch (reason) {
            case SILENT, ABSENT, CONTRADICTING -> draft.spend(SWAPS, committee.faults() + 1, swapTicks);
            case SLOW -> {
                int burst = FifthRules.holdUnder(draft.rules.at(draft.now.height())) ? committee.faults() + 1 : 1;
                draft.spend(SWAPS_FOR_SLOWNESS, burst, parameters.get(Parameter.SLOWNESS_MILLIS));
            }
            case CROWDED -> {
                requireRelief(draft, move);
                draft.spend(SWAPS_FOR_CROWDING, 1, swapTicks);
            }
        }
        return new Complaint(move.leaving(), reason);
    }

    /// An allowance is kept as the time that it takes to refill. When its parameter changes, that time changes in
    /// proportion, so that it still stands for as many swaps.
    static void rescaleAllowances(Draft draft, Parameters before) {
        rescale(draft, SWAPS, Parameter.SILENCE_MILLIS, before);
        rescale(draft, SWAPS_FOR_CROWDING, Parameter.SILENCE_MILLIS, before);
        rescale(draft, SWAPS_FOR_SLOWNESS, Parameter.SLOWNESS_MILLIS, before);
    }

    private static void rescale(Draft draft, String allowance, Parameter period, Parameters before) {
        long was = before.get(period);
        long is = draft.roster.parameters().get(period);
        long now = draft.now.ticks();
        long owed = draft.allowances.fullAt(allowance, now) - now;
        if (is != was && owed > 0) draft.allowances = draft.allowances.with(allowance, now + owed * is / was, now);
    }

    /// Version 2 needs 2f complaints, and version 1 one more. 2f members must attest beside the standby, so liars
    /// whose attestations are not needed cannot keep a dead member seated by withholding complaints.
    ///
    /// The reason is the (f+1)th most severe. An honest member gave one as severe, so liars cannot make slowness
    /// urgent.
    private static Complaint.Reason upheldReason(Draft draft, String leaving, List<Attestation> attestations) {
        Roster roster = draft.roster;
        Committee committee = roster.committee();
        int needed = draft.hasVersion2() ? Math.max(1, 2 * committee.faults()) : committee.quorum();
        List<Complaint.Reason> reasons = attestations.stream()
                .filter(attestation -> roster.isSeated(attestation.node()))
                .flatMap(attestation -> attestation.complaintAbout(leaving).stream())
                .sorted()
                .limit(needed)
                .toList();
        require(reasons.size() == needed, "fewer than " + needed + " members complain of " + leaving);
        return reasons.getLast() == Complaint.Reason.CROWDED ? reasons.getLast() : reasons.get(committee.faults());
    }

    /// A complaint names no standby, so a lying leader could otherwise use it to seat any.
    private static void requireRelief(Draft draft, Move move) {
        require(new Seating(draft.roster).isEasedBy(move), "the seats would be no better spread");
        require(!draft.lostSeats().isOnProbation(move.joining()), move.joining() + " lost a seat too recently");
    }
}
