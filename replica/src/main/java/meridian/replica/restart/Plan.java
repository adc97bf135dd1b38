package meridian.replica.restart;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What the banks are asked to sign, with all that they need in order to check it.
///
/// @param handovers lead from the genesis to the committee that is lost
/// @param dropped what it leaves out that may have been certified
/// @param ending the roster with which the ledger goes on. Plans of versions 1 and 2 lack it
public record Plan(
        List<Handover> handovers,
        ProvenRoster banks,
        List<Report.Signed> reports,
        Restart.Order order,
        List<Dropped> dropped,
        Finding.@Nullable Members ending)
        implements Writable {
    /// The result of the restart's own block.
    public Commit last() {
        return order.ends().getLast();
    }

    public List<Member> members() {
        return requireNonNull(last().nextCommittee()).members();
    }

    /// See [Ballot#ceremony]. Refuses unless its handovers are valid.
    public long ceremony(EpochChain founding) {
        return founding.extend(handovers).epochAfterRestarts();
    }

    public Ballot ballot(long number, EpochChain founding) {
        return new Ballot(ceremony(founding), number, Sha256.of("restart-plan/1", this));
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
        require(
                ending == null
                        ? verified.all().stream().allMatch(report -> report.version() < 3)
                        : ending.roster()
                                        .hashWith(ending.records())
                                        .equals(ending.summary().membership())
                                && ending.summary().isIn(last()),
                "the plan lacks the roster with which it ends");
        return verified;
    }

    public static Plan read(Reader in) {
        Plan plan = readVersion2(in);
        return new Plan(
                plan.handovers, plan.banks, plan.reports, plan.order, plan.dropped, in.optional(Finding.Members::read));
    }

    public static Plan readVersion2(Reader in) {
        List<Block> blocks = in.list(Integer.MAX_VALUE, Block::read);
        List<Dropped> dropped = in.list(Integer.MAX_VALUE, Dropped::read);
        return read(in, report -> Report.Signed.read(report, tail -> readTail(tail, blocks)), dropped);
    }

    /// In version 1 each report has its own copy of its blocks.
    public static Plan readVersion1(Reader in) {
        return read(in, Report.Signed::read, List.of());
    }

    /// The members' tails are much the same, and each may be tens of megabytes. So every block is written once,
    /// and the reports give its position. Blocks are told apart by their bytes, since those are what a report
    /// signs.
    @Override
    public void write(Writer out) {
        var positions = new LinkedHashMap<Bytes, Integer>();
        var brief = new Writer().u32(reports.size());
        for (Report.Signed signed : reports) {
            signed.report()
                    .write(
                            brief,
                            (tail, block) -> tail.u32(
                                    positions.computeIfAbsent(new Bytes(block.encoded()), _ -> positions.size())));
            brief.put(signed.signature());
        }
        out.list(positions.keySet(), (table, block) -> table.raw(block.array()));
        out.list(dropped)
                .list(handovers)
                .put(banks)
                .raw(brief.toBytes())
                .put(order)
                .optional(ending);
    }

    private static Plan read(Reader in, Function<Reader, Report.Signed> report, List<Dropped> dropped) {
        return new Plan(
                in.list(EpochChain.MAX_HANDOVERS, Handover::read),
                ProvenRoster.read(in),
                in.list(Roster.MAX_BANKS, report),
                Restart.Order.read(in),
                dropped,
                null);
    }

    /// A tail that repeated a block could make a small file into a report of any size.
    private static List<Block> readTail(Reader in, List<Block> blocks) {
        List<Integer> positions = in.list(blocks.size(), position -> position.count(blocks.size() - 1));
        require(Set.copyOf(positions).size() == positions.size(), "a report holds a block twice");
        return positions.stream().map(blocks::get).toList();
    }
}
