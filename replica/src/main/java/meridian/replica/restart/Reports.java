package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;

/// The verified reports of one ceremony, and what follows from them.
public final class Reports {
    /// Banks report after the ledger stopped, give or take their clocks.
    public static final long CLOCK_SLACK_MILLIS = 60_000;

    /// How far apart the reports of one ceremony may be, where the ledger cannot date them.
    private static final Duration GATHERING = Duration.ofDays(1);

    static final String AFTER_A_FORK =
            ": agree on one branch, and have the banks on the other report with --abandon-branch";

    private static final String UNSOUND = " is one that no honest member would have voted for";

    private final List<Report> reports;
    private final Roster roster;
    private final SigningDomain domain;

    /// Refuses unless more than two thirds of the governors have reported, each once and since the ledger stopped.
    public Reports(List<Report.Signed> signed, Roster roster, long stoppedMillis, SigningDomain domain) {
        this.reports = verified(signed, roster, domain);
        this.roster = roster;
        this.domain = domain;
        long earliestMillis = earliestMillis(stoppedMillis);
        for (Report report : reports) {
            require(
                    report.timeMillis() >= earliestMillis,
                    "the report of " + report.bank() + " is older than the ledger's last block");
        }
    }

    static List<Report> verified(List<Report.Signed> signed, Roster roster, SigningDomain domain) {
        var reports =
                signed.stream().map(report -> report.verified(roster, domain)).toList();
        int needed = Approval.needed(roster);
        require(reports.stream().map(Report::bank).distinct().count() == reports.size(), "a bank reports twice");
        long counted = ofGovernors(reports, roster).count();
        List<String> missing = roster.governors().stream()
                .filter(bank -> !bank.suspended())
                .map(Bank::name)
                .filter(bank -> reports.stream().map(Report::bank).noneMatch(bank::equals))
                .toList();
        require(
                counted >= needed,
                "too few reports: " + counted + " of the " + needed
                        + " needed. These banks count as governors, and have" + " not reported: "
                        + String.join(", ", missing));
        return reports;
    }

    private static Stream<Report> ofGovernors(List<Report> reports, Roster roster) {
        return reports.stream()
                .filter(report -> roster.requireBank(report.bank()).governs())
                .filter(report -> !roster.requireBank(report.bank()).suspended());
    }

    /// Ledger time may be ahead of the banks' clocks. A report that holds a certificate from the ledger's end then
    /// has an earlier date than that, and the reports are measured against each other. No bank signs a plan without
    /// its own present report, so all but f of the number needed are honest and present, whatever the others say.
    private long earliestMillis(long stoppedMillis) {
        long byLedger = stoppedMillis - CLOCK_SLACK_MILLIS;
        long present = ofGovernors(reports, roster)
                .map(Report::timeMillis)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(Math.max(0, Approval.needed(roster) - roster.committee().faults() - 1));
        boolean isAhead = present < byLedger && reports.stream().anyMatch(report -> holdsTheEnd(report, byLedger));
        return isAhead ? present - GATHERING.toMillis() : byLedger;
    }

    private boolean holdsTheEnd(Report report, long leastMillis) {
        Certificate<Commit> certificate = report.certificate();
        if (certificate == null) return false;
        Commit last = certificate.statement();
        return last.timeMillis() >= leastMillis
                && last.epoch() + (last.endsEpoch() ? 1 : 0)
                        >= roster.committee().epoch();
    }

    public List<Report> all() {
        return reports;
    }

    /// The blocks that follow `base`, with which its next committee's part of the ledger ends. Any above the end
    /// of that epoch are void.
    Branches.Choice after(Commit base, Committee committee, long clockMillis) {
        long nowMillis = Math.max(clockMillis, base.timeMillis());
        List<Block> tail = tailAfter(base, committee, nowMillis);
        Branches.Choice proved = new Branches(reports, base, committee, domain).choose();
        long timeMillis = base.timeMillis();
        for (int i = 0; i < proved.kept().size(); i++) {
            Block block = proved.kept().get(i);
            if (i >= tail.size()) {
                require(
                        isSound(block, committee, timeMillis, nowMillis),
                        "block " + block.height() + " from " + sourceOf(block) + UNSOUND);
            } else if (!tail.get(i).equals(block)) {
                require(
                        tail.get(i).header().epoch() > committee.epoch(),
                        sourceOf(tail.get(i)) + " calls block " + block.height() + " final with no proof, and "
                                + sourceOf(block) + " has proof of another: leave out the first report");
                return new Branches.Choice(tail, List.of());
            }
            timeMillis = block.header().timeMillis();
        }
        return tail.size() > proved.kept().size() ? new Branches.Choice(tail, proved.disputed()) : proved;
    }

    private String sourceOf(Block block) {
        return reports.stream()
                .filter(report -> report.blocks().anyMatch(block::equals))
                .findFirst()
                .orElseThrow()
                .bank();
    }

    /// The longest tail, which must contain every other. It needs no proof that it was finalized, of which release
    /// 1.0.0 stored none. An invented one that extends all that is proved is only a block of batches that their
    /// banks did sign, which is no more than a leader may propose.
    private List<Block> tailAfter(Commit base, Committee committee, long nowMillis) {
        long epoch = base.endsEpoch() ? base.epoch() + 1 : base.epoch();
        var chain = new TreeMap<Long, Block>();
        var source = new HashMap<Long, String>();
        for (Report report : reports) {
            for (Block block : report.tail()) {
                if (block.height() <= base.height() || block.header().epoch() < epoch) continue;
                Block known = chain.putIfAbsent(block.height(), block);
                source.putIfAbsent(block.height(), report.bank());
                require(
                        known == null
                                || known.header().epoch() == block.header().epoch(),
                        "the reports reach into an epoch that this node has not begun: let this node catch up");
                require(
                        known == null || known.equals(block),
                        source.get(block.height()) + " and " + report.bank() + " hold different blocks at height "
                                + block.height() + AFTER_A_FORK);
            }
        }
        Hash parent = base.block();
        long height = base.height();
        long timeMillis = base.timeMillis();
        for (Block block : chain.values()) {
            String from = "block " + block.height() + " from " + source.get(block.height());
            require(
                    block.height() == height + 1,
                    "no report holds block " + (height + 1) + ", which comes before " + from
                            + ": let this node catch up, or leave out that report");
            require(block.header().parent().equals(parent), from + " is on another branch than this node");
            require(isSound(block, committee, timeMillis, nowMillis), from + UNSOUND);
            parent = block.hash();
            height = block.height();
            timeMillis = block.header().timeMillis();
        }
        return List.copyOf(chain.values());
    }

    /// One offered node for each of as many banks as there are seats now: those that have the ledger first, and
    /// among them the present members. Resting nodes come last.
    ///
    /// @param latest the roster after the tail
    /// @param excluded the indexes of banks that get no seat
    public List<String> defaultMembers(Roster latest, Set<Integer> excluded) {
        var banks = new HashSet<>(excluded);
        return reports.stream()
                .sorted(Comparator.comparing((Report report) -> report.certificate() == null)
                        .thenComparing(
                                report -> report.offers().stream().noneMatch(offer -> latest.isSeated(offer.node()))))
                .flatMap(report -> report.offers().stream())
                .flatMap(offer -> Stream.ofNullable(latest.node(offer.node())))
                .sorted(Comparator.comparing(Node::resting))
                .filter(node -> latest.mayHoldSeat(node.withResting(false)) && banks.add(node.bank()))
                .limit(latest.committee().size())
                .map(Node::name)
                .toList();
    }

    /// The act that seats these nodes, each with the key that its own bank reported.
    public Act.Restart seating(List<String> members) {
        require(
                members.size() % 3 == 1,
                "a committee has 3f+1 members, and the reports offer " + members + ": name fewer with --member");
        return new Act.Restart(members.stream().map(this::offerOf).toList());
    }

    private Act.Restart.Seat offerOf(String node) {
        return reports.stream()
                .flatMap(report -> report.offers().stream())
                .filter(offer -> offer.node().equals(node))
                .findFirst()
                .orElseThrow(() -> new MalformedException("no report offers " + node));
    }

    /// The seats in a block of a later epoch are judged once that has begun, which is before the block is executed.
    private boolean isSound(Block block, Committee committee, long parentMillis, long nowMillis) {
        BlockHeader header = block.header();
        boolean namesSeats = header.version() == 1
                || header.epoch() > committee.epoch()
                || Math.max(header.descent().proposer(), header.descent().successor()) < committee.size();
        return namesSeats
                && header.view() != Act.Restart.VIEW
                && header.timeMillis() >= parentMillis
                && header.timeMillis() <= Math.max(parentMillis, nowMillis + CLOCK_SLACK_MILLIS)
                && block.batches().stream().allMatch(batch -> batch.isSigned(domain));
    }
}
