package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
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
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/// The rules for acts that change who votes, other than by attestations: fresh voting keys, convictions and restarts.
final class SeatRules {
    /// For any node. A member's new key also ends the epoch, and so draws on its bank's [EpochAllowance].
    private static final int KEY_BURST = 4;

    private static final long KEY_REFILL_TICKS = 30_000;

    private static final long NOTICE_TICKS = 30_000;

    private SeatRules() {}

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
        if (draft.roster.isSeated(node.name())) draft.reseat(List.of(node.name()), List.of(node.withVotingKey(fresh)));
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
        SizeRules.callOff(draft);
        return new Enactment.Restarted(nodes.stream().map(Node::name).toList());
    }
}
