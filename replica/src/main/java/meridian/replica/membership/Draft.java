package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Moment;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.roster.SeatOrder;
import org.jspecify.annotations.Nullable;

/// The state while one act is being judged. A refusal is thrown, and the draft is dropped with whatever it holds.
final class Draft {
    final SigningDomain domain;
    final Moment now;
    final long view;
    private final int proposer;
    Roster roster;
    List<Member> answerable;
    Deadlines allowances;
    Deadlines executed;
    RulesVersion rules;
    /// Null until the state has the new forms.
    @Nullable
    AgentRecords agents;

    private List<Enactment> enactments;

    Draft(
            SigningDomain domain,
            Roster roster,
            MembershipRecords records,
            @Nullable AgentRecords agents,
            Moment now,
            long view,
            int proposer) {
        this.agents = agents;
        this.proposer = proposer;
        this.domain = domain;
        this.now = now;
        this.view = view;
        this.roster = roster;
        this.answerable = records.answerable();
        this.allowances = records.allowances();
        this.executed = records.executed();
        this.rules = records.rules();
        this.enactments = records.enactments();
    }

    /// For trying a rule without its effect.
    Draft copy() {
        var records = new MembershipRecords(answerable, allowances, executed, rules, enactments);
        return new Draft(domain, roster, records, agents, now, view, proposer);
    }

    void spend(String allowance, int burst, long refillTicks) {
        allowances = allowances.spend(allowance, burst, refillTicks, now.ticks());
    }

    /// Whether version 2 of the rules, or a later one, holds at this block.
    boolean hasVersion2() {
        return rules.at(now.height()) >= 2;
    }

    boolean hasVersion4() {
        return FourthRules.holdUnder(rules.at(now.height()));
    }

    boolean hasVersion5() {
        return FifthRules.holdUnder(rules.at(now.height()));
    }

    /// Nothing is charged under version 1, so there it is never used up.
    EpochAllowance epochAllowance() {
        return new EpochAllowance(allowances, roster, now.ticks());
    }

    void chargeEpochTo(Bank bank) {
        if (hasVersion2()) allowances = epochAllowance().chargedTo(bank);
    }

    LostSeats lostSeats() {
        return new LostSeats(enactments, roster.parameters(), standstills(), now);
    }

    Standstills standstills() {
        return new Standstills(allowances);
    }

    /// Gives seats to other nodes, or one to the same node with another key, which ends the epoch at this block.
    void reseat(List<String> leaving, List<Node> joining) {
        Committee committee = roster.committee();
        require(committee.firstHeight() <= now.height(), "this block has already ended the epoch");
        List<Member> members = joining.stream().map(roster::memberFor).toList();
        seat(joining, committee.next(leaving, members, proposer, now.height() + 1));
        if (NewForms.holdUnder(rules.at(now.height()))) roster = new SeatOrder(roster).acrossSites();
    }

    /// Only the keys of `changed` become answerable, so the case of a convicted member that still sits stays
    /// closed.
    void seat(List<Node> changed, Committee next) {
        roster = roster.with(changed, next);
        List<Member> seated = changed.stream().map(roster::memberFor).toList();
        // Version 2 forgets the oldest keys, so one that sits again must count as new.
        var earlier = answerable.stream().filter(member -> !(hasVersion2() && seated.contains(member)));
        answerable = Stream.concat(earlier, seated.stream()).distinct().toList();
    }

    /// An act of several deeds lists all but its last with this.
    void list(Enactment.Deed deed) {
        enactments = Stream.concat(enactments.stream(), Stream.of(new Enactment(now, deed)))
                .skip(Math.max(0, enactments.size() + 1 - MembershipRecords.MAX_ENACTMENTS))
                .toList();
    }

    MembershipState enact(Enactment.@Nullable Deed deed) {
        if (deed == null)
            return new MembershipState(
                    domain, roster, new MembershipRecords(answerable, allowances, executed, rules, enactments), agents);
        list(deed);
        var records = new MembershipRecords(answerable, allowances, executed, rules, enactments);
        return new MembershipState(
                domain, roster, hasVersion2() ? records.bounded(roster.committee()) : records, agents);
    }
}
