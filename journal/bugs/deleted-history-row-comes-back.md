# A row that was deleted from the agents' history comes back

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** An operator corrected a mistaken row in the directory, deleted it from `directory-history.csv`, and
reloaded. The row was written back as the earliest, and the agent's payments stayed `PDNG`. No money moves wrongly.
It works if one also reloads between the correction and the deletion.

**Cause.** `DirectoryFile.load` put what the process remembered before the directory's present rows. That was how it
restored a lost history, and it could not tell a lost row from a deleted one.

**Fix.** The history is gone. A row counts only once a bank [has paid or rejected under it](../moved-debtor.md), so there is nothing to delete.

**Test.** `OneBankPerMessageTest.aMistakenRowThatWasLoadedLeavesNoTrace`.
