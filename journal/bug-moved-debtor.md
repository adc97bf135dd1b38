# After a change of the directory a pacs.008 was paid again, or shown with the wrong payee

**Found by** a model-run test of the clients.

**How it showed.** When a debtor moved to another bank, the bank that had paid answered a resend with 403, and `submit`
paid it again at the new bank. When a creditor moved, `submit` showed the new account as paid.

**Cause.** Ids belong to banks, and both the paying bank and the printed accounts came from today's directory.

**Fix.** Only the first bank that a debtor's agent stood for pays or rejects its transactions. Every process that reads
the directory keeps each agent's banks in `directory-history.csv`, so nobody has to declare a move. After one, the former
bank answers from its ids and pays nothing new, and every other bank says `PDNG`. A new payment gives the new bank's name
in `DbtrAgt`, which no directory has ever mapped to the former bank. No bank rejects what may be another's, so an unknown
debtor's agent is `PDNG` too. A gateway returns the stored accounts where they differ, and `submit` prints those.

**Test.** `MovedDebtorsTest`, `AgentHistoryTest`, `HeldIdsTest`, and three tests of `IsoApiTest`.

**Cost.** An agent that moves must add its new bank's name to its messages, until the operators drop the former row. A
wrong row that was loaded counts as a former bank. A directory with new agents is refused if the history cannot be written.

**Failed.** `submit` first asked every bank of its folder, and paid at the new one if none had the transaction. That gave
four more bugs, since a read cannot show that an id will stay unused, and did nothing for the new bank's own gateway.

**Not chosen.** Paying at the new bank whatever is dated after the move. A resend may have a new `CreDtTm`, a settlement
date is optional, and banks reload at different times. Having the former bank give up each id first needs both banks'
tokens for every later payment.

**Still open.** A bank whose directory never listed the agent at its former bank, and that was not given the history,
pays again (`KnownGatewayGapsTest`). All that it can see is as if the agent were new. A register of agents on the ledger
would close that, at the price of a new version of the rules.
