package meridian.gateway.iso;

import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/// One pacs.008 as its sender wrote it, before any question of whether this ledger can take it. Text that the message
/// does not have is empty.
///
/// @param version such as `pacs.008.001.08`
/// @param totalsAgree whether the totals in its header, if it has any, are the sum of its transactions
public record Message(String version, String id, boolean totalsAgree, List<Transaction> transactions) {
    /// One credit transfer.
    ///
    /// @param id the UETR, or else derived from the message's identifiers
    /// @param content the hash of all that it says, which a true resend has too
    /// @param amount the interbank settlement amount, with the decimals that were written
    /// @param firstTwin if it is one of several [Twins], the id of the first
    /// @param identifiers see [Instruction]
    public record Transaction(
            UUID id,
            Hash content,
            Variants variants,
            References references,
            String currency,
            BigDecimal amount,
            String settlementDate,
            Period period,
            Party debtor,
            Party creditor,
            Route route,
            @Nullable UUID firstTwin,
            String identifiers) {
        Transaction asTwin(UUID first, Hash withTwins, Variants ofThat) {
            return new Transaction(
                    id,
                    withTwins,
                    ofThat,
                    references,
                    currency,
                    amount,
                    settlementDate,
                    period,
                    debtor,
                    creditor,
                    route,
                    first,
                    identifiers);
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
