package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import meridian.gateway.iso.Agent.Member;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Finds the payee's bank and both accounts of a [Route]. Whatever could be read in two ways names nothing, since
/// following either would be a guess.
///
/// @param currency the ledger's
public record Router(Directory directory, String currency) {
    private static final int AMBIGUOUS = -2;

    /// The accounts, as far as they were found.
    ///
    /// @param obstacle null if both accounts were found
    /// @param isListed whether a row gave one of the accounts
    /// @param payeeBank negative if it is unknown
    public record Routed(
            @Nullable AccountId from,
            @Nullable AccountId to,
            @Nullable Obstacle obstacle,
            boolean isListed,
            int payeeBank) {}

    /// How a customer compares with an account of the ledger.
    public enum Match {
        SAME,
        OTHER,
        UNLISTED
    }

    /// @param isAmbiguous whether a row may be meant, and must be qualified to tell
    private record Found(@Nullable AccountId account, boolean isListed, boolean isAmbiguous) {
        static final Found NOTHING = new Found(null, false, false);
        static final Found IN_DOUBT = new Found(null, false, true);
        static final Found LEFT_TO_PAYEE = new Found(null, true, false);

        boolean isNothing() {
            return account == null && !isListed && !isAmbiguous;
        }

        Found at(int bank) {
            return account == null || account.bank() == bank ? this : NOTHING;
        }
    }

    /// The payer's bank is negative if it is unknown.
    public Routed route(Route route, int payerBank) {
        return route(route, payerBank, this, null);
    }

    /// @param forDebtor has the agents where they are on the day that gave the payer
    /// @param byBank if it is given, the payee's account need not be found
    Routed route(Route route, int payerBank, Router forDebtor, @Nullable ByBank byBank) {
        int payeeBank = bankOf(route.payeeAgent());
        Found debtor = forDebtor.find(route.debtor(), route.payerAgent(), payerBank);
        Found from = debtor.at(payerBank);
        if (byBank != null && payerBank == byBank.bank()) from = orDefault(debtor, byBank);
        Found to = payee(route, payeeBank, byBank);
        Obstacle obstacle = null;
        if (payerBank < 0) obstacle = Obstacle.UNKNOWN_PAYER_BANK;
        else if (payeeBank == AMBIGUOUS) obstacle = Obstacle.AMBIGUOUS_PAYEE;
        else if (payeeBank < 0) obstacle = Obstacle.UNKNOWN_PAYEE_BANK;
        else if (from.account == null)
            obstacle = from.isAmbiguous ? Obstacle.AMBIGUOUS_PAYER : Obstacle.UNKNOWN_PAYER_ACCOUNT;
        else if (to.account == null && byBank == null)
            obstacle = to.isAmbiguous ? Obstacle.AMBIGUOUS_PAYEE : Obstacle.UNKNOWN_PAYEE_ACCOUNT;
        return new Routed(from.account, to.account, obstacle, from.isListed || to.isListed, payeeBank);
    }

    /// Null unless it is found. It is what [#route] gives.
    @Nullable
    AccountId payeesAccount(Route route, int payeeBank, @Nullable ByBank byBank) {
        return payee(route, payeeBank, byBank).account;
    }

    private Found payee(Route route, int payeeBank, @Nullable ByBank byBank) {
        if (byBank != null && payeeBank != byBank.bank()) return Found.LEFT_TO_PAYEE;
        Found creditor = find(route.creditor(), route.payeeAgent(), payeeBank);
        return byBank == null ? creditor.at(payeeBank) : orDefault(creditor, byBank);
    }

    /// The default never stands in for an account that is known to be another bank's.
    private static Found orDefault(Found customer, ByBank byBank) {
        return customer.isNothing() ? new Found(byBank.defaultAccount(), true, false) : customer.at(byBank.bank());
    }

    /// Compares with an account that was paid from or to. An unknown agent cannot hide an account that is known.
    ///
    /// @param settling the agent that settles for the customer
    public Match compare(Customer customer, Agent settling, AccountId paid) {
        AccountId named = find(customer, settling, paid.bank()).account;
        if (named != null) return named.equals(paid) ? Match.SAME : Match.OTHER;
        return namesAnotherThan(paid.bank(), customer.agent()) ? Match.OTHER : Match.UNLISTED;
    }

    /// Null if nothing here gives one. It may be at another bank than this.
    ///
    /// @param settling the agent that settles for the customer
    @Nullable
    AccountId accountOf(Customer customer, Agent settling, int bank) {
        return find(customer, settling, bank).account;
    }

    /// Whether two spellings may be of one agent: both give one bank, or else they share an identifier.
    boolean isSame(Agent one, Agent other) {
        if (bankOf(one) >= 0 && bankOf(other) >= 0) return bankOf(one) == bankOf(other);
        if (!one.bic().isEmpty() && !other.bic().isEmpty()) return one.bic().equals(other.bic());
        return one.members().stream()
                .anyMatch(member ->
                        other.members().stream().anyMatch(its -> its.id().equals(member.id())));
    }

    /// Negative unless its identifiers name exactly one bank.
    public int bankOf(Agent agent) {
        AgentTable table = directory.agents();
        int bank = table.bankWithBic(agent.bic());
        // The member id of a bank that nobody knows may be a number in any country's system.
        boolean isStranger = !agent.bic().isEmpty() && !table.hasBic(agent.bic());
        boolean mayBeListed = false;
        for (Member member : agent.members()) {
            int named = table.bankWith(member, currency);
            if (named < 0) {
                mayBeListed |= table.mayBeListed(member);
                continue;
            }
            if (bank >= 0 && bank != named) return AgentTable.NONE;
            bank = named;
            isStranger &= !table.isName(member);
        }
        if (bank < 0) return mayBeListed ? AMBIGUOUS : AgentTable.NONE;
        return isStranger ? AMBIGUOUS : bank;
    }

    private boolean namesAnotherThan(int bank, Agent agent) {
        AgentTable table = directory.agents();
        int byBic = table.bankWithBic(agent.bic());
        if (byBic >= 0 && byBic != bank) return true;
        for (Member member : agent.members()) {
            int named = table.bankWith(member, currency);
            if (named >= 0 && named != bank) return true;
        }
        return false;
    }

    /// An IBAN or the ledger's own spelling may give an account at another bank than this.
    private Found find(Customer customer, Agent settling, int bank) {
        if (bank < 0) return Found.NOTHING;
        if (customer.iban().isEmpty() && directory.size() + directory.changes() > 0) {
            Found listed = findNumber(customer, settling, bank);
            if (!listed.isNothing()) return listed;
        }
        if (namesAnotherThan(bank, customer.agent())) return Found.NOTHING;
        if (customer.iban().isEmpty()) return new Found(inLedgerSpelling(customer.number()), false, false);
        AccountId account = directory.accountWithIban(customer.iban());
        return new Found(account, account != null, false);
    }

    /// A number means something only at its agent. Where that is not the bank that settles, a row must name it.
    private Found findNumber(Customer customer, Agent settling, int bank) {
        Agent agent = customer.hasNoAgent() ? settling : customer.agent();
        boolean isOwn = bankOf(agent) == bank;
        Set<AccountId> accounts =
                directory.accountsAt(bank, customer.number(), agentCells(agent, bank, isOwn), customer.qualifiers());
        if (accounts.size() == 1) return new Found(accounts.iterator().next(), true, false);
        boolean hasBareRow = accounts.isEmpty() && isOwn && directory.accountAt(bank, customer.number()) != null;
        return accounts.size() > 1 || hasBareRow ? Found.IN_DOUBT : Found.NOTHING;
    }

    /// What a row may have as its agent. It can leave out an identifier that is the bank's only one of its kind, and
    /// a BIC if it has a member id, which is the finer.
    private List<String> agentCells(Agent agent, int bank, boolean isOwn) {
        AgentTable table = directory.agents();
        var members = new ArrayList<Member>(2);
        var telling = new ArrayList<Member>(2);
        for (Member each : agent.members()) {
            if (table.isName(each)) continue;
            members.add(each);
            if (agent.addsNothingBy(each)) continue;
            if (!table.isOnlyMemberId(bank, each.id()) || !isClearWithNoSystem(each, bank, isOwn)) telling.add(each);
        }
        var cells = new ArrayList<String>();
        for (Member member : members) {
            if (member.id().equals(Qualifier.ANY) || Collections.frequency(telling, member) < telling.size()) continue;
            if (!member.system().isEmpty()) cells.add(DirectoryRows.agentCell(member.system(), member.id()));
            if (isClearWithNoSystem(member, bank, isOwn)) cells.add(DirectoryRows.agentCell("", member.id()));
        }
        if (telling.isEmpty() && !agent.bic().isEmpty() && Identifiers.isBic(agent.bic()))
            cells.add(DirectoryRows.agentCell("", agent.bic()));
        if (!isOwn) return cells;
        if (telling.isEmpty() && (agent.bic().isEmpty() || table.isOnlyBic(bank, agent.bic()))) cells.add("");
        cells.add(Qualifier.ANY);
        return cells;
    }

    /// Whether this bank's rows can mean no other member by this id alone.
    private boolean isClearWithNoSystem(Member member, int bank, boolean isOwn) {
        Set<String> systems = directory.agents().systemsOf(bank, member.id());
        boolean isPlaced =
                member.isAtHome(currency) || systems.contains(member.system()) || (isOwn && systems.contains(""));
        systems.add(member.system());
        systems.remove("");
        return isPlaced && systems.size() <= 1;
    }

    @Nullable
    AccountId inLedgerSpelling(String identifier) {
        try {
            return AccountId.parse(identifier, directory.agents()::bankNamed);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }
}
