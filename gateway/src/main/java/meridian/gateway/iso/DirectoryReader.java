package meridian.gateway.iso;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.iso.DirectoryRows.Agent;
import meridian.gateway.iso.DirectoryRows.Named;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;

/// Reads the directory's CSV, or that of its changes, into [DirectoryRows].
final class DirectoryReader {
    static final String TWO_MEANINGS = "the identifier already stands for something else";

    private static final Columns COLUMNS = Columns.needing("type", "identifier", "target");
    private static final int MAX_BANKS = 10_000;

    private final AccountSlots accounts;

    /// Among changes the last row for an identifier counts, so that they can simply be appended.
    private final boolean isChanges;

    private final List<Named> banks = new ArrayList<>();
    private final Map<String, Integer> bankPositions = new HashMap<>();
    private final Map<String, Agent> agents = new LinkedHashMap<>();
    private final List<Agent> overridden = new ArrayList<>();
    private long accountCount;

    private DirectoryReader(AccountSlots accounts, boolean isChanges) {
        this.accounts = accounts;
        this.isChanges = isChanges;
    }

    /// @param accounts empty, with room for [#mostRowsIn] the file
    /// @throws meridian.protocol.wire.MalformedException naming the row that is wrong
    static DirectoryRows read(Path file, boolean isChanges, AccountSlots accounts, Roster roster) throws IOException {
        var reader = new DirectoryReader(accounts, isChanges);
        var unread = new ArrayList<String>();
        Columns columns = (isChanges ? COLUMNS.allowing("action") : COLUMNS)
                .withRowsWithNoAccount(new AgentLines(roster)::isRow)
                .warningOfOthers(unread::add);
        CsvInput.read(file, columns, reader::add);
        return new DirectoryRows(
                accounts,
                reader.banks,
                List.copyOf(reader.agents.values()),
                reader.overridden,
                reader.accountCount + reader.agents.size(),
                unread);
    }

    /// Every account's row has a dash, in any encoding, and so this needs no parsing.
    static long mostRowsIn(Path file) throws IOException {
        long rows = 0;
        boolean hasDash = false;
        var buffer = new byte[1 << 16];
        try (InputStream in = Files.newInputStream(file)) {
            for (int count; (count = in.read(buffer)) > 0; ) {
                for (int i = 0; i < count; i++) {
                    if (buffer[i] == '-' && !hasDash) rows++;
                    hasDash = buffer[i] == '-' || (hasDash && buffer[i] != '\n' && buffer[i] != '\r');
                }
            }
        }
        return rows;
    }

    private void add(CsvInput.Row row) {
        boolean removes = isChanges && row.getOr("action", DirectoryReader::isRemoval, false);
        if (row.hidesWord("remove")) {
            throw row.failure("a row is removed only by the column action, in " + Directory.CHANGES);
        }
        switch (row.text("type").toLowerCase(Locale.ROOT)) {
            case "bic" -> addAgent(row, true, removes);
            case "member" -> addAgent(row, false, removes);
            case "iban" -> addAccount(row, row.get("identifier", Identifiers::checkedIban), target(row), removes);
            case "account" -> {
                AccountId target = target(row);
                String number = row.get("identifier", Identifiers::unrounded);
                addAccount(
                        row,
                        DirectoryRows.keyOfAccount(banks.get(target.bank() - 1).bank(), number),
                        target,
                        removes);
            }
            default -> throw row.failure("the type must be bic, member, iban or account");
        }
    }

    private void addAgent(CsvInput.Row row, boolean isBic, boolean removes) {
        String identifier = row.get("identifier", isBic ? Identifiers::checkedBic : Identifiers::unrounded);
        String bank =
                banks.get(row.get("target", name -> positionOf(name, row)) - 1).bank();
        Agent earlier = agents.put(isBic + identifier, new Agent(isBic, identifier, removes ? "" : bank, row.number()));
        if (earlier != null && !isChanges && !earlier.bank().equals(bank)) throw row.failure(TWO_MEANINGS);
        if (earlier != null && isChanges) overridden.add(earlier);
    }

    private void addAccount(CsvInput.Row row, String key, AccountId target, boolean removes) {
        long earlier = accounts.put(key, removes ? DirectoryRows.REMOVED : target.key());
        if (earlier == AccountSlots.ABSENT) accountCount++;
        else if (!isChanges && earlier != target.key()) throw row.failure(TWO_MEANINGS);
    }

    private AccountId target(CsvInput.Row row) {
        return row.get("target", text -> AccountId.parse(text, bank -> positionOf(bank, row)));
    }

    private int positionOf(String bank, CsvInput.Row row) {
        Integer known = bankPositions.get(bank);
        if (known != null) return known;
        if (banks.size() == MAX_BANKS) throw new IllegalArgumentException("the file names too many banks");
        banks.add(new Named(bank, row.number()));
        bankPositions.put(bank, banks.size());
        return banks.size();
    }

    private static boolean isRemoval(String action) {
        return switch (action.toLowerCase(Locale.ROOT)) {
            case "remove" -> true;
            case "set" -> false;
            default -> throw new IllegalArgumentException("write set or remove");
        };
    }
}
