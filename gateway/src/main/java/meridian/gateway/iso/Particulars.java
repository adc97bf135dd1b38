package meridian.gateway.iso;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import javax.xml.namespace.QName;
import meridian.protocol.genesis.Genesis;
import org.jspecify.annotations.Nullable;

/// What a verdict, a return or a request repeats of an earlier transaction, beside its identifiers. Reading it never
/// fails, since a return that is paid must get its status again. What cannot be read agrees with nothing.
///
/// @param sums each settlement amount that it gives
/// @param hasDateAndAgent whether it gives the settlement date and the debtor's agent themselves, and no stand-ins
public record Particulars(List<Sum> sums, Customer debtor, Customer creditor, boolean hasDateAndAgent) {
    private static final int MAX_AMOUNT_LENGTH = 40;

    /// An amount as it is written.
    ///
    /// @param amount null if it is no plain number
    /// @param currency or empty
    public record Sum(@Nullable BigDecimal amount, String currency) {
        private static Sum in(Element element) {
            String text = element.text();
            return new Sum(
                    text.length() <= MAX_AMOUNT_LENGTH && MessageReader.isDecimal(text) ? new BigDecimal(text) : null,
                    element.attributes().getOrDefault(new QName("Ccy"), "").strip());
        }

        private boolean is(long units, Genesis genesis) {
            return amount != null
                    && amount.compareTo(BigDecimal.valueOf(units, genesis.decimals())) == 0
                    && (currency.isEmpty() || currency.equals(genesis.currency()));
        }
    }

    static Particulars in(Element transaction) {
        var sums = new ArrayList<Sum>();
        for (Element each : transaction.at("OrgnlIntrBkSttlmAmt")) sums.add(Sum.in(each));
        for (Element each : transaction.at("OrgnlTxRef", "IntrBkSttlmAmt")) sums.add(Sum.in(each));
        return new Particulars(
                List.copyOf(sums),
                RouteTerms.customerAt(transaction, "OrgnlTxRef", "Dbtr"),
                RouteTerms.customerAt(transaction, "OrgnlTxRef", "Cdtr"),
                !(transaction.text("OrgnlIntrBkSttlmDt") + transaction.text("OrgnlTxRef", "IntrBkSttlmDt")).isEmpty()
                        && (RouteTerms.agentAt(transaction, "OrgnlTxRef", "DbtrAgt")
                                        .isPresent()
                                || RouteTerms.agentAt(transaction, "RtrChain", "CdtrAgt")
                                        .isPresent()));
    }

    /// For a message that moves no money, and so can be refused whole.
    void requirePlainAmounts() {
        if (!sums.isEmpty() && sums.stream().anyMatch(sum -> sum.amount == null))
            throw Pacs008.malformed(null, "OrgnlTxRef/IntrBkSttlmAmt is not a plain number such as 1250.00");
    }

    /// Unless it gives another amount than these minor units, or another currency than the ledger's.
    public boolean mayHaveAmount(long units, Genesis genesis) {
        return sums.isEmpty() || sums.stream().allMatch(sum -> sum.is(units, genesis));
    }
}
