package meridian.gateway.iso;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import meridian.gateway.json.Invalid;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.roster.Roster;

/// A directory's `bic` and `member` rows, in the terms of the register of agents.
public final class DirectoryAgents {
    private DirectoryAgents() {}

    /// The bank's name for each agent, in the order of the rows. It is empty where the changes beside the file remove
    /// the agent. Neither file need exist.
    ///
    /// @throws Invalid naming the row that is wrong, or whose bank the roster lacks
    public static Map<AgentKey, Optional<String>> read(Path file, Roster roster) {
        return of(Directory.read(file, roster));
    }

    /// The same for a directory that has been read.
    public static Map<AgentKey, Optional<String>> of(Directory directory) {
        var banks = new LinkedHashMap<AgentKey, Optional<String>>();
        for (DirectoryRows.Agent row : directory.agentRows()) {
            if (!row.key().isWellFormed()) {
                throw new Invalid(
                        409, "bad_directory", "row " + row.row() + ": " + row.key() + " is too long, or no plain text");
            }
            banks.put(row.key(), Optional.of(row.bank()).filter(bank -> !bank.isEmpty()));
        }
        return banks;
    }
}
