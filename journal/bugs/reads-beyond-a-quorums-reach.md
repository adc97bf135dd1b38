# A gateway that reached no quorum could pay but not read

**Found by** a model-run test of the core, as a lead, and shown in the simulator. Part of it is open.

**How it showed.** Four seats became ten, and a firewall kept a gateway from the six newcomers. Members relayed its batches, and each read ran out of time.

**Cause.** A read polls 2f+1 members for its floor.

**Fix.** A batch that was signed after a read began is certified above all that was certified before. So its height serves a read whose poll has gone unanswered for 200 ms.

**What is left.** A gateway that is not paying, as a spare never is, still needs `min_height` and `own_floor`. No answer is wrong.

| Not chosen | Why |
|---|---|
| A cancel for the read's sake | The ledger would hold operations that no caller sent |
| A certificate whose time is after the read began | A slow clock would let a read go back |
| Growth waits for every gateway | Any bank would have a veto |
| Members pass the poll on, and sign their answers | It would cure it. It takes four new messages and a signature for each poll, and was not built |

**Tests.** `ResizeTest.andReadsWhileItPays` failed before. `andAlsoWhileItIsIdle` is expected to fail.
