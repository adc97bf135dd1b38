# The old report of an absent bank counted as its word

**Found by.** A model-run test of the ballots of the restart ceremony.

**How it showed.** A bank reported in a false alarm, cancelled, and paid 900,000.00 at height 111. Then three members lost their disks. The others planned from a shared folder that still held its report, and went on after height 57 with no option and no warning.

**Cause.** A report was taken for its bank's present word. Only its date tied it to a ceremony, and that was compared with the last block that had survived.

**Fix.** Without `--void-lost-blocks`, a bank confirms a plan only once every bank has accepted that ballot. A bank whose present report is not in an accepted plan holds its own `--highest-seen` against it.

**Test.** `BallotsTest.theReportOfABankThatDoesNotSignIsNotTakenForItsWord`.

**Cost.** Every bank must sign once, or the others need the option.
