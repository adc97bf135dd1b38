package meridian.cli.restart;

import java.io.IOException;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.consortium.OwnBank;
import meridian.protocol.act.Act;
import meridian.protocol.crypto.Signature;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Hindsight;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.replica.restart.Reports;

/// What banks check before their first vote for a plan, in whichever round that comes.
record Scrutiny(Party party, Losses losses, Rounds rounds, List<Hindsight> hindsight) {
    /// Their nodes stay stopped from the check until they abstain, so nothing can happen in between.
    void checkAndAbstain(List<OwnBank> banks, Reports reports) throws IOException, InterruptedException {
        Plan plan = rounds.plan();
        for (OwnBank bank : banks) {
            Report.Signed own = Withdrawal.reportOf(bank);
            Signature given = bank.approve(own.report(), plan.banks().roster()).signature();
            if (plan.reports().stream().anyMatch(report -> report.signature().equals(given))) continue;
            // Others may be locked on a plan that was accepted, and need this bank to finish it.
            if (!rounds.wasAccepted()) throw new CommandFailure("the plan leaves out the report of " + bank.name());
            losses.requireProved(own.report(), plan);
        }
        losses.review(plan, party.keysSince(plan).admitted(), hindsight);
        for (OwnBank bank : banks) losses.requireReached(bank, plan);
        // Even if the checks below fail, since a node may have to fetch the ledger first, or to serve it.
        try (var stopped = new StoppedNodes(party.dir.open())) {
            // The banks that are locked on an accepted plan may need this one to finish it.
            for (OwnBank bank : banks) new LostActs(bank, plan).takeNodesBack(stopped, !rounds.wasAccepted());
        }
        try (var stopped = new StoppedNodes(party.dir.open())) {
            StoppedNode best = party.stopBestNode(plan.banks().isOfGenesis())
                    .map(stopped::hold)
                    .orElse(null);
            if (best == null) requireVouchedFor("no node here holds the ledger to check the plan on", "");
            else replay(best, banks, reports);
            for (OwnBank bank : banks) {
                Report own = Withdrawal.reportOf(bank).report();
                for (Entry node : bank.nodes()) requireAsReported(stopped.stop(node), own);
            }
            for (OwnBank bank : banks)
                new Promises(bank)
                        .abstain(rounds.ballot().ceremony(), plan.order().epoch());
        }
    }

    /// A node that abstains for an earlier ballot cannot catch up.
    private void replay(StoppedNode node, List<OwnBank> banks, Reports reports) throws IOException {
        Plan plan = rounds.plan();
        boolean isStuck = node.isBehind(plan)
                && banks.stream().allMatch(bank -> new Promises(bank).voter().last() != null);
        var rehearsal = node.rehearse(plan.handovers());
        rehearsal.requireLatestRoster(plan);
        try {
            rehearsal.confirm(plan, reports);
        } catch (MalformedException e) {
            if (!isStuck) throw e;
            requireVouchedFor(
                    node.name() + " is behind the plan and fetches nothing while its bank has signed",
                    ", or enough must refuse the earlier ballot for 'meridian restart cancel'");
            return;
        }
        if (!rounds.wasAccepted()) rehearsal.requireSameDispute(plan, reports);
    }

    /// A volume may have come back since the report, and voted.
    private void requireAsReported(StoppedNode node, Report own) throws IOException {
        for (Act.Restart.Seat offer : own.offers()) {
            if (offer.node().equals(node.name())
                    && !offer.votingKey().equals(node.replica().votingKey()))
                throw new CommandFailure(node.name() + " is on another disk than it was at the report: report again");
        }
        Certificate<Commit> newest = node.replica().newestCertificate();
        if (newest != null
                && newest.statement().height() >= rounds.plan().last().height()) {
            throw new CommandFailure(node.name() + " holds a certificate of height "
                    + newest.statement().height() + ", which the plan leaves out");
        }
    }

    private void requireVouchedFor(String cause, String otherwise) {
        int needed = rounds.plan().banks().roster().committee().faults() + 1;
        if (rounds.vouchers() < needed)
            throw new CommandFailure(cause + ", so " + needed + " other banks must sign it first" + otherwise);
    }
}
