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
import java.util.function.Consumer;
import java.util.stream.Stream;
import meridian.gateway.csv.Columns;
import meridian.gateway.csv.CsvInput;
import meridian.gateway.iso.DirectoryRows.Agent;
import meridian.gateway.iso.DirectoryRows.Named;
import meridian.gateway.json.Invalid;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;

/// Reads the directory's CSV, or that of its changes, into [DirectoryRows].
final class DirectoryReader {
    static final String TWO_MEANINGS = "the identifier already stands for something else";

    private static final Columns COLUMNS = Columns.needing("type", "identifier", "target");
    private static final String SYSTEM = "system";
    private static final String AGENT = "agent";
    private static final List<String> QUALIFYING = Stream.concat(
                    Stream.of(SYSTEM, AGENT), Stream.of(Qualifier.values()).map(Qualifier::column))
            .toList();
    private static final int MAX_BANKS = 10_000;

    private final AccountSlots accounts;

    /// Among changes the last row for an identifier counts, so that they can simply be appended.
    private final boolean isChanges;

    private final List<Named> banks = new ArrayList<>();
    private final Map<String, Integer> bankPositions = new HashMap<>();
    private final Map<AgentKey, Agent> agents = new LinkedHashMap<>();
    private long accountCount;
    private int forms;

    private DirectoryReader(AccountSlots accounts, boolean isChanges) {
        this.accounts = accounts;
        this.isChanges = isChanges;
    }

    /// @param accounts empty, with room for [#mostRowsIn] the file
    /// @throws meridian.protocol.wire.MalformedException naming the row that is wrong
    static DirectoryRows read(Path file, boolean isChanges, AccountSlots accounts, Roster roster) throws IOException {
        var reader = new DirectoryReader(accounts, isChanges);
        var unread = new ArrayList<String>();
        CsvInput.read(file, columns(isChanges, roster, unread::add), reader::add);
        return new DirectoryRows(
                accounts,
                reader.banks,
                List.copyOf(reader.agents.values()),
                reader.accountCount + reader.agents.size(),
                reader.forms,
                unread);
    }

    /// Passes on the identifier of each `iban` row, unchecked.
    static void readIbans(Path file, boolean isChanges, Roster roster, Consumer<String> ibans) throws IOException {
        CsvInput.read(file, columns(isChanges, roster, _ -> {}), row -> {
            if (!row.text("type").equalsIgnoreCase("iban")) return;
            String iban = row.getOr("identifier", Identifiers::compact, "");
            if (Identifiers.looksLikeIban(iban)) ibans.accept(iban);
        });
    }

    private static Columns columns(boolean isChanges, Roster roster, Consumer<String> unread) {
        var optional = new ArrayList<>(QUALIFYING);
        if (isChanges) optional.add("action");
        return COLUMNS.allowing(optional.toArray(String[]::new))
                .withRowsWithNoAccount(new AgentLines(roster)::isRow)
                .warningOfOthers(unread);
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
            case "iban" -> {
                requireEmpty(row, QUALIFYING);
                addAccount(row, row.get("identifier", Identifiers::checkedIban), target(row), removes);
            }
            case "account" -> {
                AccountId target = target(row);
                addAccount(row, keyOfAccount(row, banks.get(target.bank() - 1).bank()), target, removes);
            }
            default -> throw row.failure("the type must be bic, member, iban or account");
        }
    }

    private static void requireEmpty(CsvInput.Row row, List<String> columns) {
        for (String column : columns) {
            if (row.text(column).isEmpty()) continue;
            throw row.failure("the column " + column + " is only for a row of the type "
                    + (column.equals(SYSTEM) ? "member or account" : "account"));
        }
    }

    private String keyOfAccount(CsvInput.Row row, String bank) {
        String number = row.get("identifier", Identifiers::unrounded);
        String system = system(row);
        String agent = row.getOr(AGENT, DirectoryReader::identifier, "");
        if (!system.isEmpty() && (agent.isEmpty() || agent.equals(Qualifier.ANY))) {
            throw row.failure("a system needs a member id in the column " + AGENT);
        }
        var qualifiers = new ArrayList<String>();
        for (Qualifier qualifier : Qualifier.values()) {
            String cell = qualifier.normalised(row.getOr(qualifier.column(), DirectoryReader::identifier, ""));
            if (cell.equals(Qualifier.ANY)) forms |= DirectoryRows.anyIn(qualifiers.size());
            qualifiers.add(cell);
        }
        if (!agent.isEmpty() || !qualifiers.equals(Qualifier.NONE)) forms |= DirectoryRows.QUALIFIED;
        return DirectoryRows.keyOfAccount(bank, number, DirectoryRows.agentCell(system, agent), qualifiers);
    }

    private static String system(CsvInput.Row row) {
        String system = Identifiers.compact(row.getOr(SYSTEM, DirectoryReader::identifier, ""));
        if (system.equals(Qualifier.ANY))
            throw row.failure("write a row for each system, since * is not allowed there");
        return system;
    }

    /// As a message's is compared.
    private static String identifier(String cell) {
        try {
            return Content.normalised(Identifiers.unformatted(cell));
        } catch (Invalid e) {
            throw new IllegalArgumentException(e.explanation(), e);
        }
    }

    private void addAgent(CsvInput.Row row, boolean isBic, boolean removes) {
        requireEmpty(row, isBic ? QUALIFYING : QUALIFYING.subList(1, QUALIFYING.size()));
        String identifier = row.get("identifier", isBic ? Identifiers::checkedBic : DirectoryReader::identifier);
        String bank =
                banks.get(row.get("target", name -> positionOf(name, row)) - 1).bank();
        var agent = new Agent(isBic, system(row), identifier, removes ? "" : bank, row.number());
        Agent earlier = agents.put(agent.key(), agent);
        if (earlier != null && !isChanges && !earlier.bank().equals(bank)) throw row.failure(TWO_MEANINGS);
    }

    private void addAccount(CsvInput.Row row, String key, AccountId target, boolean removes) {
        long earlier = accounts.put(key, removes ? DirectoryRows.REMOVED : target.key());
        if (earlier == AccountSlots.ABSENT) accountCount++;
        else if (!isChanges && earlier != target.key()) {
            String advice =
                    "; if it is another customer's, fill in what tells them apart: " + String.join(", ", QUALIFYING);
            throw row.failure(TWO_MEANINGS + (row.text("type").equalsIgnoreCase("account") ? advice : ""));
        }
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
