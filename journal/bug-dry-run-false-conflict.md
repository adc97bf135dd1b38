# `submit --dry-run` calls a pacs.008 a conflict that the run pays

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** It followed one with the same UETR and an unknown account.

**Cause.** The dry run takes every flaw that can be rejected for one that uses the id up. Only a permanent one does.

**Open.** It has no test yet.
