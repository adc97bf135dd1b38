package meridian.gateway.iso;

import java.util.List;
import java.util.regex.Pattern;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;

/// Tells a `bic` or `member` row that has strayed above a directory's header from a title that begins with that word.
record AgentLines(Roster roster) {
    private static final Pattern HEADING =
            Pattern.compile("(bic|member|iban|account|bank|id|code|list)s?|directory", Pattern.CASE_INSENSITIVE);

    /// A line that names a bank is a row, whatever else is wrong with it. The roster may be old, so any other line is
    /// one too if it would be sound for a bank that has joined since, unless it only says what the table holds.
    ///
    /// @param cells the type, the identifier, the target and any others
    boolean isRow(List<String> cells) {
        boolean isBic = cells.getFirst().equalsIgnoreCase("bic");
        if (!isBic && !cells.getFirst().equalsIgnoreCase("member")) return false;
        if (cells.stream().skip(1).anyMatch(this::isBank)) return true;
        return (!isBic || Identifiers.isBic(cells.get(1)))
                && Names.isBank(cells.get(2))
                && cells.subList(1, 3).stream().noneMatch(HEADING.asMatchPredicate());
    }

    private boolean isBank(String cell) {
        return roster.banks().stream().anyMatch(bank -> bank.name().equalsIgnoreCase(cell));
    }
}
