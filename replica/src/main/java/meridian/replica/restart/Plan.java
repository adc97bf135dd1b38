package meridian.replica.restart;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.committee.Member;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the banks are asked to sign, with all that they need in order to check it.
///
/// @param handovers lead from the genesis to the committee that is lost
public record Plan(List<Handover> handovers, ProvenRoster banks, List<Report.Signed> reports, Restart.Order order)
        implements Writable {
    /// The result of the restart's own block.
    public Commit last() {
        return order.ends().getLast();
    }

    public List<Member> members() {
        return requireNonNull(last().nextCommittee()).members();
    }

    /// The checks that need no copy of the ledger: the banks are the certified ones, enough of them have reported,
    /// nothing that they reported is left out, and every seat has the key that its own bank offered.
    public Reports check(EpochChain founding) {
        EpochChain chain = founding.extend(handovers);
        Roster roster = banks.verified(chain);
        require(
                chain.epoch() == order.epoch() && roster.committee().epoch() == order.epoch(),
                "the plan names the banks of another epoch");
        var verified =
                new Reports(reports, roster, banks.certificate().statement().timeMillis(), chain.domain());
        for (Report report : verified.all()) {
            long height = report.heightSince(last().epoch());
            require(
                    height < last().height(),
                    "the plan leaves out height " + height + ", which " + report.bank() + " holds");
        }
        var seats = members().stream()
                .map(member -> new Act.Restart.Seat(member.name(), member.votingKey()))
                .toList();
        require(
                verified.seating(members().stream().map(Member::name).toList())
                        .seats()
                        .equals(seats),
                "a seat has a key that its bank did not offer");
        return verified;
    }

    public static Plan read(Reader in) {
        return new Plan(
                in.list(EpochChain.MAX_HANDOVERS, Handover::read),
                ProvenRoster.read(in),
                in.list(Roster.MAX_BANKS, Report.Signed::read),
                Restart.Order.read(in));
    }

    @Override
    public void write(Writer out) {
        out.list(handovers).put(banks).list(reports).put(order);
    }
}
