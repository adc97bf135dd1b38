# After the upgrade from 2.0.0, a paid pacs.008 is left to a bank that never paid it

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** Under 2.0.0 an agent had moved by `directory-changes.csv`, and its new bank paid. After the upgrade a
paid message was `PDNG debtor_moved`. Cancelled at the former bank, as the manual advises, it was `RJCT`, and its
replacement paid the invoice twice. The agent's new payments were held too.

**Cause.** `Directory.agents` makes up a history at the first start, with the main file before its changes, and only the
first bank is taken to have paid. But 2.0.0 paid at whichever bank the directory gave.

**Fix.** Open. Turning the order round is no cure, since either bank may have paid under 2.0.0.

**Test.** `KnownHistoryGapsTest.anUpgradeDoesNotLeaveAPaidMessageToTheFormerBank`, a known bug.
