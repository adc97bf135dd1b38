# Commands tried only a name's first address

**Found by** a model-run test of hosts with names.

**How it showed.** A process whose name had a dead address first "does not answer", though it ran.

**Cause.** The JDK's client dials one address.

**Fix.** `Dialling` tries the next when no connection came about, so no request is sent twice, and remembers which worked. The certificate must still be for the name.

**Test.** `CommandsOnHostsTest.aCommandTries…`, which had been expected to fail.
