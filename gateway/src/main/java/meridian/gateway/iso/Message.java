package meridian.gateway.iso;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;

/// One pacs.008 as its sender wrote it, before any question of whether this ledger can take it. Text that the message
/// does not have is empty.
///
/// @param version such as `pacs.008.001.08`
/// @param totalsAgree whether the totals in its header, if it has any, are the sum of its transactions
public record Message(String version, String id, boolean totalsAgree, List<Transaction> transactions) {
    /// One credit transfer.
    ///
    /// @param content the hash of all that it says, which a true resend has too
    /// @param formerContent see [Instruction]
    /// @param amount the interbank settlement amount, with the decimals that were written
    public record Transaction(
            Identity identity,
            Hash content,
            Hash formerContent,
            Variants variants,
            References references,
            String currency,
            BigDecimal amount,
            String settlementDate,
            Period period,
            Party debtor,
            Party creditor,
            Route route) {
        Transaction formerly(Hash withTwins, Variants ofThat) {
            return new Transaction(
                    identity,
                    content,
                    withTwins,
                    variants.and(ofThat),
                    references,
                    currency,
                    amount,
                    settlementDate,
                    period,
                    debtor,
                    creditor,
                    route);
        }
    }

    /// The sender's names for a transaction, which the status report repeats.
    public record References(String instruction, String endToEnd, String transaction, String uetr) {}

    /// An agent, and an account that it keeps.
    ///
    /// @param otherAgent an identifier of the agent that is neither a BIC nor a member id
    public record Party(String bic, String memberId, String otherAgent, String iban, String otherAccount) {
        /// The agent's identifiers, the most widely known first.
        public List<String> agentIds() {
            return Stream.of(bic, memberId, otherAgent)
                    .filter(id -> !id.isEmpty())
                    .toList();
        }

        public String account() {
            return iban.isEmpty() ? otherAccount : iban;
        }

        /// Such as `DEUTDEFF/DE89370400440532013000`.
        public String describe() {
            return agentIds().stream().findFirst().orElse("") + "/" + account();
        }
    }
}
