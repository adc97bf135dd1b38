# A customer's UETR could take an id of the register of agents

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** With all banks honest, one small pacs.008 whose UETR was the id of a claim's victory made its bank believe that it had won, and pay another bank's message again. Other such ids held a BIC back for good, or kept a bank from claiming any agent.

**Cause.** The register lives in ids that anyone can compute. They were taken to differ from every UETR by their version, but a UETR may be any UUID here, as may the id of a transfer.

**Fix.** The register's ids have a prefix of 52 bits that no caller's operation may have, in a message, in JSON or in a file. Only a cancel may, which a bank's own systems make and which its waiver needs.

**Test.** `AgentMarksTest.noPaymentTakesAnIdOfTheRegister`.
