# A lost claim stopped an agent at its own bank

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** After an upgrade, B04 got one message under a mistaken row, and rightly held it back. B01, which had always had the agent, then held back all its messages.

**Cause.** A claim opened its mark together with its tests. The loser's mark stayed, and defeated the only bank that could win.

**Fix.** A claim first tests from an account that says nothing, and opens its mark only if it finds no rival.

**Test.** `UpgradedDebtorsTest.aMessageUnderAMistakenRowAtAnotherBankDoesNotStopTheAgentAtItsOwn`.

**Cost.** One more wait for a certificate in each claim, and one more account at each bank that claims.
