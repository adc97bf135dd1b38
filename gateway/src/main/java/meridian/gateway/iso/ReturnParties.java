package meridian.gateway.iso;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Whom a return says that it is from and for. Its money goes back the way it came in any case, so these can only show
/// that it quotes the wrong payment.
///
/// @param sender its `InstgAgt`, or null
/// @param receiver its `InstdAgt`, or null
/// @param debtor of its `RtrChain`
/// @param creditor likewise
/// @param formerDebtor of its `OrgnlTxRef`
/// @param formerCreditor likewise
public record ReturnParties(
        @Nullable Agent sender,
        @Nullable Agent receiver,
        Customer debtor,
        Customer creditor,
        Customer formerDebtor,
        Customer formerCreditor) {
    /// The directory may have changed since the payment. So what only repeats its offer is left out, or names the
    /// payer's bank outright.
    ReturnParties asInOffer(@Nullable Gist offer, Return.Credit credit, Translator translator) {
        if (offer == null) return this;
        Agent payer = translator.agentOf(credit.from().bank());
        UnaryOperator<Agent> named = agent -> agent.equals(offer.payerAgent()) ? payer : agent;
        return new ReturnParties(
                sender,
                receiver == null ? null : named.apply(receiver),
                beyond(offer.creditor(), debtor, UnaryOperator.identity()),
                beyond(offer.debtor(), creditor, named),
                beyond(offer.debtor(), formerDebtor, named),
                beyond(offer.creditor(), formerCreditor, UnaryOperator.identity()));
    }

    private static Customer beyond(Gist.Party offered, Customer quoted, UnaryOperator<Agent> named) {
        boolean hasItsAgent = quoted.hasNoAgent() || quoted.agent().equals(offered.agent());
        if (quoted.hasAccount() && !(hasItsAgent && offered.isRepeatedBy(quoted))) return quoted;
        return new Customer(named.apply(quoted.agent()), quoted.hasNoAgent(), "", "", quoted.qualifiers());
    }

    /// Null unless it is known to name others than the two of this payment, or cannot be read.
    @Nullable
    Obstacle obstacleTo(Return.Credit credit, Translator translator) {
        int payer = credit.from().bank();
        Obstacle why = obstacleToBank(payer, translator);
        if (why != null) return why;
        for (Customer recipient : List.of(creditor, formerDebtor)) {
            AccountId named = accountOf(recipient, receiver, payer, translator);
            if (named != null && !named.equals(credit.from())) return Obstacle.NOT_THE_PAYING_ACCOUNT;
            if (named == null && isMisspelled(recipient, translator)) return Obstacle.UNKNOWN_ACCOUNT;
        }
        AccountId debited = accountOf(debtor, sender, credit.to().bank(), translator);
        return debited == null || debited.equals(credit.to()) ? null : Obstacle.CONFLICTING_IDENTIFIERS;
    }

    /// Null unless it is for another bank than this, or for an agent of no known bank.
    public @Nullable Obstacle obstacleToBank(int payer, Translator translator) {
        if (receiver != null && translator.bankOf(receiver) < 0) return Obstacle.UNKNOWN_BANK;
        if (receiver != null ? translator.bankOf(receiver) != payer : isAtAnotherThan(payer, creditor, translator))
            return Obstacle.NOT_THE_PAYING_BANK;
        // The payer may have passed the payment on. An InstdAgt says so.
        if (receiver == null && isAtAnotherThan(payer, formerDebtor, translator))
            return Obstacle.CONFLICTING_IDENTIFIERS;
        return null;
    }

    /// Null if the directory or the offer shows each party that it names to be the payment's. A conflict comes before
    /// what is only unknown.
    ///
    /// @param isAgentProven whether the payment was found by its debtor's agent
    @Nullable
    Obstacle doubtAbout(Return.Credit credit, @Nullable Gist offer, boolean isAgentProven, Translator translator) {
        var paying = new Side(credit.from(), receiver, offer == null ? null : offer.debtor(), translator);
        var paid = new Side(credit.to(), sender, offer == null ? null : offer.creditor(), translator);
        // The payer may have passed the payment on. An InstdAgt says so.
        boolean mayBeAnyAgents = isAgentProven || (receiver != null && offer == null);
        return Stream.of(
                        paying.doubtAbout(creditor, mayBeAnyAgents),
                        paying.doubtAbout(formerDebtor, mayBeAnyAgents),
                        // The agent of this one may be any that the money has passed.
                        paid.doubtAbout(debtor, true),
                        paid.doubtAbout(formerCreditor, false))
                .flatMap(Optional::stream)
                .max(Comparator.comparing(Obstacle.CONFLICTING_IDENTIFIERS::equals))
                .orElse(null);
    }

    /// One of a payment's two accounts, and the customer whom its offer named for it.
    private record Side(
            AccountId account, @Nullable Agent settling, Gist.@Nullable Party offered, Translator translator) {
        Optional<Obstacle> doubtAbout(Customer quoted, boolean mayBeAnyAgents) {
            AccountId named = accountOf(quoted, settling, account.bank(), translator);
            boolean isAsOffered = offered != null && offered.isRepeatedBy(quoted);
            if (named != null && !named.equals(account)) return Optional.of(Obstacle.CONFLICTING_IDENTIFIERS);
            boolean hasItsAgent = mayBeAnyAgents
                    || quoted.hasNoAgent()
                    || translator.bankOf(quoted.agent()) == account.bank()
                    || (offered != null
                            ? quoted.agent().equals(offered.agent())
                                    || translator.router().isSame(quoted.agent(), offered.agent())
                            : account.equals(translator.router().accountOf(quoted, quoted.agent(), account.bank())));
            if (!hasItsAgent && (offered != null || isAtAnotherThan(account.bank(), quoted, translator)))
                return Optional.of(Obstacle.CONFLICTING_IDENTIFIERS);
            if (quoted.hasAccount() && named == null && !isAsOffered) return Optional.of(Obstacle.UNKNOWN_ACCOUNT);
            return hasItsAgent ? Optional.empty() : Optional.of(Obstacle.UNKNOWN_BANK);
        }
    }

    private static boolean isAtAnotherThan(int bank, Customer customer, Translator translator) {
        int named = customer.hasNoAgent() ? bank : translator.bankOf(customer.agent());
        return named >= 0 && named != bank;
    }

    /// An agent elsewhere cannot hide an IBAN of this bank, or an account in its spelling.
    private static @Nullable AccountId accountOf(
            Customer customer, @Nullable Agent settling, int bank, Translator translator) {
        if (!customer.hasAccount()) return null;
        Router router = translator.router();
        AccountId named = router.accountOf(customer, requireNonNullElse(settling, translator.agentOf(bank)), bank);
        if (named != null) return named;
        AccountId anywhere = customer.iban().isEmpty()
                ? router.inLedgerSpelling(customer.number())
                : router.directory().accountWithIban(customer.iban());
        return anywhere != null && anywhere.bank() == bank ? anywhere : null;
    }

    private static boolean isMisspelled(Customer customer, Translator translator) {
        String compact = Identifiers.compact(customer.number());
        return customer.number().equals(RouteTerms.UNREADABLE)
                || (!compact.equals(customer.number()) && translator.router().inLedgerSpelling(compact) != null);
    }
}
