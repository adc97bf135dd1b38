# A pacs.008 was paid again while its former bank had yet to upgrade

**Found by** a model-run test of the claims to debtors' agents. A second one noticed that a suspended bank is always late.

**How it showed.** B01 paid under 2.0.0. B04 upgraded, took the agent over, and paid the resend before B01's gateway had started. A bank
that is suspended at its upgrade cannot write, so it marks nothing until it is reinstated, and its agents are the ones that move.

**Cause.** A [claim](../moved-debtor.md) took a missing mark for proof that no bank had the agent, also before that bank had made its marks.

**Fix.** A bank's last mark at its upgrade says that it has made them all. It also notes each other bank of the roster as awaited. Before it claims an
agent that it did not have at the upgrade, `LateBanks` tests for that mark at each bank that it has not yet heard from. The answer names the first that is missing, and the id by which
an operator stops waiting for it.

**Why that is enough.** Let the former bank's directory have the agent at its upgrade, and the new bank's not. The former bank opens the agent's mark before its last one. The new bank
makes its first tests only after it has found the last one, so they find the agent's, and it loses. The notes are ids of the bank, so a spare or a gateway that is wiped later decides alike.

**Test.** `LateBanksTest`. All three of its tests saw a payment without the fix.

**Cost.** One empty account at each upgraded bank, and up to two cancels for each other bank. A claim looks up two more ids for each bank. While a bank is awaited, each request with a
new agent adds a declined opening, a declined transfer for each such bank, and a line in the log. A bank that never runs a gateway, or lost its folder, holds back new agents until an operator acts. They can always name their bank.

**Not chosen.** Making every claim wait would also cover an agent that had moved before the upgrade, if the former bank still has its row. But one absent bank would then stop every payment that a directory maps, at
all banks, and 2.0.0 would have paid that resend again too. Ending the wait at a suspension would give up the very case that needs it.

A bank that has never upgraded a folder [waits too](joined-bank-does-not-wait.md).
