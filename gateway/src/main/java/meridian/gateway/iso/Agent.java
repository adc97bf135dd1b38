package meridian.gateway.iso;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;

/// A debtor's agent as a transaction spells it, whatever any directory makes of that. Transactions with the same
/// [Content] have equal ones. What the transaction does not give is empty.
public record Agent(String bic, String memberId, String otherId) {
    public Agent {
        bic = Identifiers.fullBic(Identifiers.compact(Content.normalised(bic)));
        memberId = Content.normalised(memberId);
        otherId = Content.normalised(otherId);
    }

    static Agent of(Message.Party debtor) {
        return new Agent(debtor.bic(), debtor.memberId(), debtor.otherAgent());
    }

    static Agent withBic(String bic) {
        return new Agent(bic, "", "");
    }

    static Agent withMemberId(String id) {
        return new Agent("", id, "");
    }

    /// The founder that it names by name, or by the genesis's BIC and nothing else. Negative if there is none.
    public int founderIn(Roster genesis) {
        for (String name : List.of(memberId, otherId)) {
            Bank named = genesis.bankNamed(name);
            if (named != null) return named.index();
        }
        if (!memberId.isEmpty() || !otherId.isEmpty()) return -1;
        return genesis.banks().stream()
                .filter(bank -> Names.isSameBic(bank.bic(), bic) && bic.length() == Identifiers.FULL_BIC_LENGTH)
                .mapToInt(Bank::index)
                .findFirst()
                .orElse(-1);
    }

    /// Each of its identifiers by itself, as a row of a directory has it.
    List<Agent> identifiers() {
        return Stream.of(withBic(bic), withMemberId(memberId), withMemberId(otherId))
                .filter(each -> !each.bic.isEmpty() || !each.memberId.isEmpty())
                .distinct()
                .toList();
    }

    Agent headOffice() {
        return withBic(Identifiers.headOffice(bic));
    }
}
