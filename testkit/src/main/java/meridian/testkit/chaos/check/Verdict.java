package meridian.testkit.chaos.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.cli.csv.Spellings;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Header;
import meridian.testkit.chaos.history.OutsideFault;
import meridian.testkit.chaos.history.Plan;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.RecordFolder;
import meridian.testkit.load.check.Balances;

/// The promises that a record shows to be broken, and a report in words.
public record Verdict(Set<Promise> broken, List<String> report) {
    /// Reads the events, then the ledger, then the events again, so that none of them has to fit in memory.
    ///
    /// @param excusesStartups whether service is owed only once restarted processes listen
    public static Verdict on(RecordFolder folder, boolean excusesStartups) throws IOException {
        Header header = folder.header();
        var spellings = new Spellings(header.currency(), header.decimals(), header.banks());
        Balances opening = folder.balances(RecordFolder.OPENING, spellings);
        var plan = new Plan(header, opening.accounts());
        var findings = new Findings(header.startEpochMillis());
        var sent = new Sent(header.banks().size());
        List<OutsideFault> listed = folder.outsideFaults();
        var outside = new OutsideFaults(header, listed);
        var service = new Service(header, header.injectsFaults() || !listed.isEmpty(), sent, findings);
        if (excusesStartups) service.allowSlowRefusals();
        var listings = new Listings(header.banks().size());
        var reports = new Reports(header);
        var nodes = new Nodes(findings);
        var fates = new MessageFates(header, findings);
        folder.readEvents(event -> {
            sent.accept(event);
            service.learn(event);
            if (excusesStartups && event instanceof Event.Startup startup) service.excuse(startup);
            listings.learn(event);
            reports.learn(event);
            nodes.accept(event);
            outside.learn(event);
            fates.learn(event);
        });
        nodes.finish();
        outside.consequences().forEach(service::learn);

        var ledger = new Replay(plan, spellings, opening, sent, listings, reports, findings);
        folder.readRows(RecordFolder.TRANSFERS, ledger::parse, ledger::accept);
        ledger.finish(folder.balances(RecordFolder.CLOSING, spellings));
        listings.check(findings);
        reports.check(findings);

        var answers = new Answers(plan, sent, ledger, findings);
        folder.readEvents(event -> {
            answers.accept(event);
            service.accept(event);
        });

        fates.check(service);
        var report = new ArrayList<>(service.lines());
        report.addAll(nodes.lines());
        report.add("Seed " + header.seed() + ": " + ledger.rows() + " transfers and cancels on the ledger");
        report.add(answers.line());
        report.addAll(findings.lines());
        return new Verdict(findings.broken(), report);
    }
}
