# Repeating an unsigned approval was a `conflict` once the bank had a treasury key

**Found by** a model-run test of the upgrades and the operator's tools.

**How it showed.** On a ledger of 1.0.0, `funding approve-issue --id X` was run before and after `bank rotate-key treasury`. The repeat exited with 1.

**Cause.** The command signed whenever there was a key, so it sent other fields under the same id.

**Fix.** It sends the form that the earlier receipt shows.

**Test.** `CompatibilityTest`, in the case that opens a ledger of 1.0.0.
