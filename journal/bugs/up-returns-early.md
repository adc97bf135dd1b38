# `up` returned while banks were still opening, if one bank of their process was suspended

**Found by** a model-run test of the operator's tools, as a lead.

**How it showed.** `up` exited with 0 while the other banks of the gateway could not pay yet.

**Cause.** `up` does not wait for a suspended bank, and `/health` has only the first bank's problem as its code.

**Fix.** On such a code it asks `/health/BANK` for each bank of the process.

**Test.** `GatewayCallsTest.aStartWaitsForTheOtherBanksOfAProcessWithOneThatIsSuspended`.
