package meridian.gateway.iso;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;

/// The rows of one directory file. They hold banks by name, so they stay true when another bank joins.
///
/// @param accounts each value is an [AccountId#key] whose bank is a position in `banks`, counted from 1; or [#REMOVED]
/// @param count how many identifiers it has rows for
/// @param forms [#QUALIFIED] if any account's row has an agent or a qualifier, and [#anyIn] each column that has `*`
/// @param unread says which columns were not read
record DirectoryRows(
        AccountSlots accounts, List<Named> banks, List<Agent> agents, long count, int forms, List<String> unread) {
    static final long REMOVED = -1;
    static final int QUALIFIED = 1;
    static final DirectoryRows NONE = new DirectoryRows(
            new AccountSlots(MemorySegment.ofArray(new long[(int) AccountSlots.bytesFor(0) / Long.BYTES])),
            List.of(),
            List.of(),
            0,
            0,
            List.of());

    private static final int MAX_TEXT_BYTES = 1 << 20;

    /// A bank, and the first row that names it.
    record Named(String bank, long row) {}

    /// A `bic` or `member` row.
    ///
    /// @param system a member id's clearing system, or empty
    /// @param bank empty if the row removes the identifier
    record Agent(boolean isBic, String system, String identifier, String bank, long row) {
        AgentKey key() {
            return isBic ? AgentKey.bic(identifier) : AgentKey.member(system, identifier);
        }

        private static void write(Writer out, Agent agent) {
            out.bool(agent.isBic).text(agent.system).text(agent.identifier);
            out.text(agent.bank).u64(agent.row);
        }

        private static Agent read(Reader in) {
            return new Agent(
                    in.bool(), in.text(MAX_TEXT_BYTES), in.text(MAX_TEXT_BYTES), in.text(MAX_TEXT_BYTES), in.u64());
        }
    }

    static int anyIn(int qualifier) {
        return QUALIFIED << (qualifier + 1);
    }

    /// The agent of an account's row. Its text does not show whether it is a BIC, so all are compared as BICs are.
    static String agentCell(String system, String identifier) {
        String agent = Identifiers.fullBic(Identifiers.compact(identifier));
        return system.isEmpty() ? agent : system + " " + agent;
    }

    /// Unlike an IBAN, a bank's own account number means something only at that bank. An IBAN is its own key, and has
    /// no space.
    static String keyOfAccount(String bank, String number, String agentCell, List<String> qualifiers) {
        String bare = bank + " " + number;
        if (agentCell.isEmpty() && qualifiers.equals(Qualifier.NONE)) return bare;
        return bare + "\0" + agentCell + "\0" + String.join("\0", qualifiers);
    }

    /// Checks what only a roster can tell.
    ///
    /// @param later rows that override these
    /// @param doubts hears of an unknown bank or an unread column, and may throw
    /// @throws MalformedException naming the row that contradicts the roster
    void check(String file, DirectoryRows later, Roster roster, Consumer<String> doubts) {
        unread.forEach(doubts);
        for (Named named : banks) {
            if (roster.bankNamed(named.bank) == null) {
                doubts.accept(file + ", row " + named.row + ": unknown bank " + named.bank);
            }
        }
        for (Agent agent : agents) {
            for (Bank bank : roster.banks()) {
                String own = agent.isBic ? (bank.bic() == null ? "" : Identifiers.fullBic(bank.bic())) : bank.name();
                if (own.equals(agent.identifier)
                        && !agent.bank.isEmpty()
                        && !agent.bank.equals(bank.name())
                        && !later.names(agent)) {
                    throw new MalformedException(file + ", row " + agent.row + ": " + DirectoryReader.TWO_MEANINGS);
                }
            }
        }
    }

    private boolean names(Agent other) {
        return agents.stream().anyMatch(own -> own.key().equals(other.key()));
    }

    /// All but the accounts, which are in their file already.
    void writeRest(Writer out) {
        out.list(banks, (to, named) -> to.text(named.bank).u64(named.row))
                .list(agents, Agent::write)
                .u64(count)
                .u16(forms)
                .list(unread, Writer::text);
    }

    static DirectoryRows readRest(AccountSlots accounts, Reader in) {
        return new DirectoryRows(
                accounts,
                in.list(Integer.MAX_VALUE, from -> new Named(from.text(MAX_TEXT_BYTES), from.u64())),
                in.list(Integer.MAX_VALUE, Agent::read),
                in.u64(),
                in.u16(),
                in.list(Integer.MAX_VALUE, from -> from.text(MAX_TEXT_BYTES)));
    }
}
