# A spare that could not start broke every later `up` and key rotation

**Found by** model-run tests of the operator's tools and of the gateways.

**How it showed.** `gateway add-spare` failed on a port that another program had, or on the writer's relative paths. The spare stayed in `cluster.json`, and a rotation sent the bank's operate token to the other program.

**Cause.** The entry was saved before the port was checked, and the writer's settings were copied to another folder with their paths as they were.

**Fix.** The port is checked first, the paths are made to start from the spare's folder, and the same command run again starts the same spare.

**Test.** `RunAgainTest.aSpareThatCannotStartIsNotLeftInTheLayout` and `aSpareReadsTheFilesThatItsWriterHasBesideItsSettings`.
