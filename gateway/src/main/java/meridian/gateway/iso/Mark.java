package meridian.gateway.iso;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.client.Answer;
import meridian.client.Status;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;

/// An empty account by which a bank tells all others something of an [Agent], for good. Its number is the same at every
/// bank. `docs/formats/gateway.md` specifies it, and the ledger holds it for ever.
record Mark(String meaning, Agent agent) {
    /// Far above the numbers that banks count up to.
    private static final long LOWEST_NUMBER = 1L << (AccountId.NUMBER_BITS - 1);

    /// What a bank's first tests of a claim come from. It says nothing, so the next stands in for one that is closed.
    static Mark tester(int closedBefore) {
        return new Mark(closedBefore == 0 ? "tester" : "tester" + closedBefore, Agent.withBic(""));
    }

    /// The bank wants to settle this agent's transactions.
    static Mark claiming(Agent agent) {
        return new Mark("claim", agent);
    }

    /// The bank may have paid for this identifier before 3.0.0, which claimed nothing.
    static Mark inherited(Agent identifier) {
        return new Mark("inherited", identifier);
    }

    /// Of every row by which a directory may have found this agent. Any branch may once have been unlisted.
    static List<Mark> inheritedBy(Agent agent) {
        return Stream.of(
                        Agent.withBic(agent.bic()),
                        Agent.withBic(Identifiers.headOffice(agent.bic())),
                        Agent.withMemberId(agent.memberId()),
                        Agent.withMemberId(agent.otherId()))
                .filter(each -> !each.bic().isEmpty() || !each.memberId().isEmpty())
                .distinct()
                .map(Mark::inherited)
                .toList();
    }

    AccountId accountAt(int bank) {
        return new AccountId(bank, LOWEST_NUMBER | (hash("account").a() & AccountId.MAX_NUMBER));
    }

    Operation opening(UUID id, int bank) {
        return new Operation.AccountChange(Kind.OPEN, id, accountAt(bank));
    }

    /// A transfer from it that cannot be covered, whatever others pay in. Its reason says whether the payee exists.
    Operation test(UUID id, int bank, AccountId payee) {
        return new Operation.Transfer(id, accountAt(bank), payee, Long.MAX_VALUE);
    }

    static boolean foundNone(Answer test) {
        return test.reason().equals("unknown_payee");
    }

    static boolean foundItsPayerClosed(Answer test) {
        return test.reason().equals("payer_closed");
    }

    /// Such a test says nothing of its payee.
    static boolean isInconclusive(Answer test) {
        return lostItsId(test)
                || test.reason().equals("unknown_payer")
                || test.reason().startsWith("payer_");
    }

    static boolean failedToOpen(Answer opening) {
        return lostItsId(opening) || opening.reason().equals("quota_exceeded");
    }

    private static boolean lostItsId(Answer answer) {
        return answer.status() == Status.CONFLICT || answer.status() == Status.CANCELLED;
    }

    /// The id of an operation about it, which every gateway of a bank derives alike.
    UUID id(String step) {
        return Vocabulary.reserved(Ids.derived(hash(step)));
    }

    private Hash hash(String step) {
        return Sha256.of(
                "pacs.008-agent/1",
                out -> out.text(meaning)
                        .text(agent.bic())
                        .text(agent.memberId())
                        .text(agent.otherId())
                        .text(step));
    }
}
