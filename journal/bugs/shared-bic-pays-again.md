# A founder paid again what another bank with its BIC had paid

**Found by** a model that read the claims to debtors' agents.

**How it showed.** Earlier releases admitted a bank with a founder's BIC. That BIC named neither, so a member id beside it chose the bank. Once that id had moved to the founder, it would pay the other bank's old message. That was read in the code, and not run.

**Cause.** A founder's BIC gave it the agent with no claim, so no mark of the upgrade was looked at.

**Fix.** A BIC that two banks of the roster have gives neither an agent. Each still answers for what it has paid.

**Test.** `AgentTest.aBicOfTwoBanksIsNeithers`.

**Cost.** New payments with such a BIC must name their bank.
