# A bank paid nothing while its writer's index was repaired

**Found by** a model-run test of [the index's repair](damage-ignores-backup.md).

**How it showed.** The writer waited for a silent store of backups, beside a sound spare.

**Cause.** The writer was alive, so the spare had no reason to take over. And a small index was waited for as long as a large one.

**Fix.** A writer that loses its index asks its spare to take over, and then forwards to it. The wait for the store shrinks with the index, to a tenth at the least.

**Test.** `GatewayLivesTest.aWriterWhoseRepairTakesLongPaysThroughItsSpareMeanwhile`.
