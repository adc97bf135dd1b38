# One bank could stop another's pacs.008 for good, with a few empty accounts

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** B03 opened the marks of the name and the BIC of Oak, a bank that had joined. Every spelling with either was
`PDNG ask_former_bank` at Oak. Nothing named B03, and suspending it changed nothing.

**Cause.** A [claim](../moved-debtor.md) believes every other bank's mark, and only a founder's name was beyond marks.

**No design that decides for each agent on the banks' word avoids it.** Take a bank whose directory gives it an agent, and another bank that says it has paid for that
agent. The first sees the same whether that is true or a lie, since the liar can make a real payment too. If it pays, it pays twice
in one case. If it holds back, the liar has stopped it in the other. Here the consortium tells them apart, and is asked only in a dispute.

**It is a cost that was not paid, and no impossibility.** This entry first said that no design avoids it. A model-run test of the second round of fixes
to pacs.008 named designs that it had missed, none of which was built. The promise is about each transaction, and the liar has not paid *this* one.

- A ledger-wide key for each transaction. The bank puts a key that is derived from the id and the content on its transfer or rejection, and the ledger lets
  each be used once among all banks. As a public key that signs the bank's index, it cannot be copied in flight. That needs no marks and no third party. A liar
  that has or can guess the very message stops that one alone. It costs a version of the rules, and a signature check and state for each pacs.008, and
  does nothing for what 2.0.0 paid.
- The agent signs which bank is its own.
- The consortium approves the directory's agents in bulk, ahead of time.

**Fix.** No mark affects an agent that has a founder's BIC, whatever else it has, or `bank:NAME` for any bank. A bank that joins
claims its name and BIC at its gateway's first start. The log of a lost claim names the rival. Once the consortium has suspended that
one, the victim can disregard its marks of [one agent](waiver-drops-true-marks.md) by cancelling one id. Suspension alone is not enough, since a failed bank's marks are true, and
its agents are the ones that move.

**Test.** `AgentMarksTest` and `AgentTest`.

A later look found no small cure either. Ignoring a mark that has no victory behind it, or no payment, fails since a liar can make both. Claiming every listed agent when its row is loaded only
makes it a race, as the liar may mark any BIC in advance, and a mistaken row would then be for good.

**What remains.** Until those two steps are taken, a liar holds back any agent that it marked before its bank claimed it. No money moves wrongly,
unless the victim disregards a mark that is true.
`AgentMarksTest.noBankHoldsBackAnothersPayment` is a known bug.
