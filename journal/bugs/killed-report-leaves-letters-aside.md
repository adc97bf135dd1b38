# A killed `restart report --abandon-branch` could leave waiting messages aside

**Found by** reading, in a model-run test of the operator's tools. It was not shown on real processes.

**Cause.** The command moved the bank's whole folder aside and then the messages back. A second run after a kill between those found nothing to do.

**Fix.** It moves everything else, and the messages never leave.

**Test.** `AbandonedMessagesTest` requires the folder to stay in place, and failed before.
