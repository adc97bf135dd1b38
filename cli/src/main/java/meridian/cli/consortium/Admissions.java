package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;

/// Admits many banks by one file, which holds as few acts as they fit in.
final class Admissions {
    private static final String SUFFIX = ".bank.json";

    private Admissions() {}

    /// The descriptions in these files and folders, with their signatures checked.
    static List<SignedDescription> read(List<Path> paths) throws IOException {
        var files = new ArrayList<Path>();
        for (Path path : paths) files.addAll(Files.isDirectory(path) ? descriptionsIn(path) : List.of(path));
        if (files.size() > Roster.MAX_BANKS)
            throw new CommandFailure(
                    "a ledger has at most " + Roster.MAX_BANKS + " banks, and these are " + files.size());
        return PublicFiles.readAll(files, json -> {
            SignedDescription signed = SignedDescription.fromJson(json);
            var _ = signed.verified(Ed25519.SCHEME);
            return signed;
        });
    }

    private static List<Path> descriptionsIn(Path folder) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            List<Path> files = all.filter(file -> file.toString().endsWith(SUFFIX)
                            && !file.getFileName().toString().startsWith("."))
                    .sorted()
                    .toList();
            if (files.isEmpty()) throw new CommandFailure(folder + " holds no file whose name ends in " + SUFFIX);
            return files;
        }
    }

    /// Refuses a list that the ledger would, which might otherwise show only after some of its acts. Banks that an
    /// earlier run has admitted are passed over.
    static void review(List<BankDescription> banks, Roster roster) {
        var all = new ArrayList<>(roster.banks());
        for (BankDescription bank : banks) {
            if (isAdmitted(bank, roster)) continue;
            bank.requireOwnNames(all);
            all.add(bank.toBank(all.size()).with(bank.charter().ofNewcomerTo(roster)));
        }
        Roster grown = roster.withAll(all.subList(roster.banks().size(), all.size()));
        if (grown.governors().size() > roster.governors().size()) grown.requireFewGovernors();
        grown.requireQuotasToFit();
    }

    /// Run again, it finishes the job.
    static void enact(Cluster cluster, List<Motion> copies) throws IOException, InterruptedException {
        Roster roster = OwnNodes.stateOf(cluster).roster();
        var domain = cluster.genesis().domain(Ed25519.SCHEME);
        review(copies.getFirst().banks(), roster);
        List<Act.Governance> acts = copies.getFirst().proposals().stream()
                .map(part -> Motion.actOf(copies, part, roster, domain))
                .toList();
        for (Act.Governance act : acts) {
            Change change = act.proposal().change();
            if (change instanceof Change.AdmitBanks(var banks)
                    && banks.stream().allMatch(bank -> isAdmitted(bank, roster)))
                Terminal.out().println("in force: " + change.describe());
            else OwnNodes.enact(cluster, act);
        }
    }

    /// It may have replaced some of its keys since.
    static boolean isAdmitted(BankDescription bank, Roster roster) {
        Bank listed = roster.bankNamed(bank.name());
        return listed != null
                && listed.keys().anyMatch(bank.toBank(listed.index()).keys().toList()::contains);
    }
}
