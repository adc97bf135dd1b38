# After the upgrade from 2.0.0, a paid pacs.008 is left to a bank that never paid it

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** Under 2.0.0 an agent had moved by `directory-changes.csv`, and its new bank paid. After the upgrade a
paid message was `PDNG debtor_moved`. Cancelled at the former bank, as the manual advises, it was `RJCT`, and its
replacement paid the invoice twice. The agent's new payments were held too.

**Cause.** `Directory.agents` made up a history at the first start, with the main file before its changes, and only the
first bank was taken to have paid. But 2.0.0 paid at whichever bank the directory gave.

**Fix.** The history is gone. At the upgrade each bank [records on the ledger](../moved-debtor.md#what-earlier-releases-paid)
every bank that its directory gives an agent. One that had two is paid and rejected by neither, and each answers for what it paid.

**Test.** `UpgradedDebtorsTest.aBankNeitherPaysNorRejectsForAnAgentThatAnotherHadBeforeTheUpgrade`.

**Cost.** That agent's new payments must name their bank.
