# A gateway that alone had seen a false vote forgot it at a restart

**How it showed.** A member showed one false COMMIT to one gateway, which was killed 10 ms after its answer. There was no proof in 35 s. Without the kill it took 0.8 s.

**Cause.** A witness needs up to a second to know a stray and pass it on. Nodes kept [minutes](flood-hides-a-pair.md#the-only-witness-restarts) meanwhile, and gateways did not.

**Cure.** The witness that a process's gateways share keeps the same minutes, in the folder of the first of them (`MinuteFiles`). Statements are noted as they arrive, without the 50 ms
for which that witness gathers them, and are written within 2 ms. Ten seconds into the next life it reads every bank's folder, since another may have been first.

**Not chosen.** Reporting at once a COMMIT that contradicts another needs no disk. But it loses a true vote whose rival went to somebody else, and one at a height that nobody else has signed.

Shortening the witness's own gathering to 2 ms worked too, but woke one more thread as often and moved the simulator's table of costs.

**Cost.** For each process, up to 500 small writes and 20 syncs a second, for which nothing waits. It was not timed. A statement of the last milliseconds before a crash is still lost, like one in the socket.

**Test.** `SoleGatewayWitnessTest` failed before. `MinuteFilesTest` has the files.
