package meridian.cli.consortium;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Survey;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// Which processes know a version of the rules. A folder can ask only its own, so each bank says what it saw when it
/// approved the switch. This guards against mistakes. The ledger itself asks only for the approvals.
///
/// @param seen whether each process of this folder is running and knows it, by bank and name
/// @param stated by bank
record Readiness(int version, Map<String, SortedMap<String, Boolean>> seen, Map<String, Statement> stated) {
    /// One bank's word.
    ///
    /// @param vouches that all its processes are ready, in place of a list
    record Statement(SortedMap<String, Boolean> processes, boolean vouches) {
        static final Statement NONE = new Statement(new TreeMap<>(), false);

        List<String> those(boolean areReady) {
            return processes.keySet().stream()
                    .filter(name -> Boolean.valueOf(areReady).equals(processes.get(name)))
                    .toList();
        }

        void addTo(ObjectNode json) {
            those(true).forEach(json.putArray("ready")::add);
            those(false).forEach(json.putArray("not_ready")::add);
            json.put("all_ready", vouches);
        }

        static Statement fromJson(JsonNode json) {
            var processes = new TreeMap<String, Boolean>();
            json.path("ready").forEach(name -> processes.put(nameIn(name), true));
            json.path("not_ready").forEach(name -> processes.put(nameIn(name), false));
            return new Statement(processes, json.path("all_ready").booleanValue(false));
        }

        /// It gets printed, and may come from a hostile bank.
        private static String nameIn(JsonNode name) {
            return name.stringValue("").replaceAll("\\p{Cc}", "?");
        }
    }

    /// Asks the folder's processes.
    static Readiness of(Cluster cluster, int version, Map<String, Statement> stated) throws IOException {
        var seen = new TreeMap<String, SortedMap<String, Boolean>>();
        try (var http = new ClusterHttp(cluster)) {
            var survey = Survey.patient(cluster, http);
            var banks = Stream.concat(cluster.nodes().stream(), cluster.gateways().stream());
            for (Entry process :
                    Stream.concat(banks, cluster.file().spares().stream()).toList()) {
                boolean knows = survey.buildOf(cluster.process(process.name()))
                        .filter(build -> build.rulesKnown() >= version)
                        .isPresent();
                seen.computeIfAbsent(process.bank(), _ -> new TreeMap<>()).put(process.name(), knows);
            }
        }
        return new Readiness(version, seen, stated);
    }

    Statement statementOf(String bank, boolean vouches) {
        return new Statement(vouches ? new TreeMap<>() : seen.getOrDefault(bank, new TreeMap<>()), vouches);
    }

    boolean isSeenReady(Entry process) {
        return seen.getOrDefault(process.bank(), new TreeMap<>()).getOrDefault(process.name(), false);
    }

    /// Fails unless a quorum of the seats is ready, and returns a warning for each kind of process that is not.
    List<String> check(Roster roster) {
        List<String> seats = unready(roster, Role.CORE);
        int size = roster.committee().size();
        int needed = size - roster.committee().faults();
        if (size - seats.size() < needed) {
            throw new CommandFailure("only " + (size - seats.size()) + " of the " + size
                    + " seats are ready for version "
                    + version + " of the rules, and the ledger would stop with fewer than " + needed + ". Not ready: "
                    + String.join(", ", seats) + ". Their banks must upgrade them, and then approve again");
        }
        var warnings = new ArrayList<String>();
        warn(warnings, "seats", seats);
        warn(warnings, "standbys", unready(roster, Role.STANDBY));
        warn(warnings, "watchers", unready(roster, Role.WATCHER));
        warn(
                warnings,
                "gateways",
                roster.banks().stream()
                        .flatMap(bank -> unreadyGateways(bank, roster))
                        .distinct()
                        .toList());
        return warnings;
    }

    private void warn(List<String> warnings, String kind, List<String> names) {
        if (names.isEmpty()) return;
        warnings.add("These " + kind + " are left behind at the switch unless they are upgraded: "
                + String.join(", ", names));
    }

    private List<String> unready(Roster roster, Role role) {
        var names = new ArrayList<String>();
        for (Node node : roster.nodes()) {
            if (roster.roleOf(node) != role) continue;
            String bank = roster.bank(node.bank()).name();
            Boolean isReady = knownOf(bank).get(node.name());
            if (isReady == null && !statementBy(bank).vouches) names.add(node.name() + " (no word from " + bank + ")");
            if (Boolean.FALSE.equals(isReady)) names.add(node.name());
        }
        return names;
    }

    /// The roster lists no gateway, so these are the processes that are no node of it.
    private Stream<String> unreadyGateways(Bank bank, Roster roster) {
        var known = knownOf(bank.name());
        known.keySet().removeIf(name -> roster.node(name) != null);
        if (known.isEmpty() && !statementBy(bank.name()).vouches)
            return Stream.of("those of " + bank.name() + " (no word)");
        return new Statement(known, false).those(false).stream();
    }

    /// What is seen now overrules what was stated.
    private SortedMap<String, Boolean> knownOf(String bank) {
        var known = new TreeMap<>(statementBy(bank).processes);
        known.putAll(seen.getOrDefault(bank, new TreeMap<>()));
        return known;
    }

    private Statement statementBy(String bank) {
        return stated.getOrDefault(bank, Statement.NONE);
    }
}
