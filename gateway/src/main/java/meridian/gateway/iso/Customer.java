package meridian.gateway.iso;

import java.util.List;

/// A debtor or creditor: its agent, and its account there. What the transaction does not give is empty.
///
/// @param hasNoAgent whether its agent is left out or `NOTPROVIDED`, so that it is the agent that settles
/// @param number the account's identifier, if that is no IBAN
/// @param qualifiers one for each [Qualifier]
public record Customer(Agent agent, boolean hasNoAgent, String iban, String number, List<String> qualifiers) {}
