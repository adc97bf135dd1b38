package meridian.gateway.iso;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// An agent as a transaction spells it, whatever any directory makes of that. Transactions with the same [Content]
/// have equal ones. What the transaction does not give is empty.
///
/// @param system the clearing system of the member id
/// @param otherScheme the scheme of the other id, which is to that what a clearing system is to a member id
public record Agent(String bic, String system, String memberId, String otherScheme, String otherId)
        implements Comparable<Agent> {
    /// Before a bank's name in a member id. Unlike the bare name, that meant nothing else before the bank joined.
    private static final String NAMED = "bank:";

    private static final Comparator<Agent> ORDER = Comparator.comparing(Agent::bic)
            .thenComparing(Agent::memberId)
            .thenComparing(Agent::otherId)
            .thenComparing(Agent::system)
            .thenComparing(Agent::otherScheme);

    public Agent {
        bic = Identifiers.fullBic(Identifiers.compact(Content.normalised(bic)));
        system = Identifiers.compact(Content.normalised(system));
        otherScheme = Identifiers.compact(Content.normalised(otherScheme));
        memberId = Content.normalised(memberId);
        otherId = Content.normalised(otherId);
    }

    public Agent(String bic, String memberId, String otherId) {
        this(bic, "", memberId, "", otherId);
    }

    /// An id, and the clearing system that gave it out, which is empty if none is stated.
    public record Member(String system, String id) {
        private static final int COUNTRY_LENGTH = 2;

        /// Whether an entry with no system counts for it: if it states none, or one of the country of the ledger's
        /// currency, as `USABA` for `USD`.
        public boolean isAtHome(String currency) {
            return system.isEmpty() || system.regionMatches(0, currency, 0, COUNTRY_LENGTH);
        }
    }

    /// Whether it has no identifier.
    public boolean isEmpty() {
        if (!bic.isEmpty()) return false;
        for (Member each : members()) {
            if (!addsNothingBy(each)) return false;
        }
        return true;
    }

    /// Its identifiers other than the BIC.
    public List<Member> members() {
        var member = new Member(system, memberId);
        var other = new Member(otherScheme, otherId);
        if (otherId.isEmpty()) return memberId.isEmpty() ? List.of() : List.of(member);
        return memberId.isEmpty() ? List.of(other) : List.of(member, other);
    }

    /// Whether this id only repeats its BIC, or fills the place of one.
    boolean addsNothingBy(Member member) {
        return member.id().equals("NOTPROVIDED")
                || Identifiers.fullBic(member.id()).equals(bic);
    }

    /// Whether both give a BIC and those differ, or both give member ids and share none. They may be of one bank.
    boolean differsFrom(Agent other) {
        if (!bic.isEmpty() && !other.bic.isEmpty() && !bic.equals(other.bic)) return true;
        return !memberIds().isEmpty()
                && !other.memberIds().isEmpty()
                && Collections.disjoint(memberIds(), other.memberIds());
    }

    private List<String> memberIds() {
        return members().stream()
                .filter(each -> !addsNothingBy(each))
                .map(each -> each.id().replace(NAMED, ""))
                .toList();
    }

    /// Its member ids as releases up to 3.0.0 read them.
    Agent inNoSystem() {
        return new Agent("", memberId, otherId);
    }

    /// What a member id has behind [#NAMED]. Null unless a bank could ever have that name.
    public static @Nullable String bankNamedBy(String id) {
        if (!id.startsWith(NAMED)) return null;
        String name = id.substring(NAMED.length());
        return Names.isBank(name) ? name : null;
    }

    /// The name of the bank that it stands for by its own spelling and the genesis: a founder's name, any bank's
    /// behind [#NAMED], or a founder's BIC. Null if it has none of these.
    public @Nullable String bankFixedBy(Roster genesis) {
        String bank = bankWithId(memberId, genesis);
        if (bank == null) bank = bankWithId(otherId, genesis);
        return bank != null ? bank : founderWithBic(bic, genesis);
    }

    /// The same by a member id alone.
    static @Nullable String bankWithId(String id, Roster genesis) {
        String named = bankNamedBy(id);
        return named == null && genesis.bankNamed(id) != null ? id : named;
    }

    /// And by a BIC alone.
    static @Nullable String founderWithBic(String bic, Roster genesis) {
        if (bic.length() != Identifiers.FULL_BIC_LENGTH) return null;
        for (Bank bank : genesis.banks()) {
            String its = bank.bic();
            if (its != null && bic.startsWith(its) && Names.isSameBic(its, bic)) return bank.name();
        }
        return null;
    }

    /// Whether nothing but a BIC of several banks would fix its bank. Earlier releases admitted such banks, and paid at
    /// whichever the member id gave.
    public boolean restsOnSharedBic(Roster genesis, Roster now) {
        return now.banks().stream()
                                .filter(bank -> Names.isSameBic(bank.bic(), bic))
                                .count()
                        > 1
                && inNoSystem().bankFixedBy(genesis) == null;
    }

    /// Keeps a table quick though its keys were chosen to have one `hashCode`.
    @Override
    public int compareTo(Agent that) {
        return ORDER.compare(this, that);
    }
}
