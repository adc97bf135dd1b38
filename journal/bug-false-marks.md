# One bank could stop another's pacs.008 for good, with a few empty accounts

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** B03 opened the marks of the name and the BIC of Oak, a bank that had joined. Every spelling with either was
`PDNG ask_former_bank` at Oak. Nothing named B03, and suspending it changed nothing.

**Cause.** A [claim](bug-moved-debtor.md) believes every other bank's mark, and only a founder's name was beyond marks.

**No design avoids it wholly.** Take a bank whose directory gives it an agent, and another bank that says it has paid for that
agent. The first sees the same whether that is true or a lie, since the liar can make a real payment too. If it pays, it pays twice
in one case. If it holds back, the liar has stopped it in the other. Only a third party can tell them apart. To ask the consortium
before each agent's first payment would stop every debtor that a directory maps, so it is asked only in a dispute.

**Fix.** No mark affects an agent that has a founder's BIC, whatever else it has, or `bank:NAME` for any bank. A bank that joins
claims its name and BIC at its gateway's first start. The log of a lost claim names the rival. Once the consortium has suspended that
one, the victim can disregard its marks by cancelling one id. Suspension alone is not enough, since a failed bank's marks are true, and
its agents are the ones that move.

**Test.** `AgentMarksTest` and `AgentTest`.

**What remains.** Until those two steps are taken, a liar holds back any agent that it marked before its bank claimed it. No money moves wrongly.
`AgentMarksTest.noBankHoldsBackAnothersPayment` is a known bug.
