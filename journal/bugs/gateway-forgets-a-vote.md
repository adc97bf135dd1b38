# A gateway that alone had seen a false vote forgot it at a restart

**How it showed.** A member showed one false COMMIT to one gateway, which was killed 10 ms after its answer. There was no proof in 35 s. Without the kill it took 0.8 s.

**Cause.** A witness needs up to a second to know a stray and pass it on. Nodes kept [minutes](flood-hides-a-pair.md#the-only-witness-restarts) meanwhile, and gateways did not.

**Cure.** The witness that a process's gateways share keeps the same minutes, in the folder of the first of them (`MinuteFiles`). It gathers statements for 2 ms, where it took 50, and the write
does not wait for a sync. Ten seconds into the next life it reads every bank's folder, since another may have been first.

**Not chosen.** Reporting at once a COMMIT that contradicts another needs no disk. But it loses a true vote whose rival went to somebody else, and one at a height that nobody else has signed.

**Cost.** For each process, up to 500 small writes and 20 syncs a second, for which nothing waits. It was not timed. A statement of the last milliseconds before a crash is still lost, like one in the socket.

**Test.** `SoleGatewayWitnessTest` failed before. `MinuteFilesTest` has the files.
