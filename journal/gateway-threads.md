# One thread for a gateway's payments, and others for its reads

## The problem

Across sites the worst banks were those on a busy gateway machine. A transfer changed threads four times there: to the
gateway's loop, to a socket thread, and back from another. In a virtual machine each change can wait for the host. Every
call also woke the loop, although it would sign nothing until its next batch was due.

Reads shared all of this with payments. Each was its own question, with its own certificate, timer and five statements
for the evidence lane, and its proof was hashed on the loop.

## What changed

| Change | Reason |
|---|---|
| The loop is the socket thread of the lanes that a payment uses | A batch is sent, and a COMMIT counted, on the thread that already runs |
| Writes wait in the inbox until the next batch is due, unless 256 have gathered | They would wait anyway |
| Questions have a lane and threads of their own, where balance proofs are checked | The loop is left with about one future for each read |
| Up to 64 balances share a question | One message and one certificate for all of them |
| `bench` hands transfers over every 0.25 ms, not every 1 ms | Its lateness counts as wait. This is a gain of the instrument, up to 0.75 ms |

One 32-core machine with nothing else on it, seven members, two standbys, 15 million accounts, 60,000/s for 10 s, in
alternating runs. The later build also has faster hashing in the nodes, though this processor lacks the instructions that
it gains most from.

| | Before | After |
|---|---|---|
| Cores used by thirty gateways and the load | 5.3, 5.6, 5.5 | 4.6, 4.6, 4.6 |
| Worst bank's p99, ms | 39, 36, 28 | 25, 32, 29 |
| The same beside 120,000 reads/s | 3,805, and 71,640 reads failed (one run) | 37, 55, 28 |

The p99s overlap, so only the CPU and the reads show a gain. What remains is flat in a profile: the largest item is the
kernel's work for seven sends, then the signature checks. Nothing on this path waits for a disk.

Not built: sending to fewer members, which adds a trip, and timing each batch to arrive just before the leader's next
block. The second could save about 2 ms at the p99, by arithmetic, but needs the leader to report each batch's wait.

## Reads that feed on themselves

A later run of the last row, on a host that took a fifth of the machine's time, collapsed: 1.3 million reads failed and
the worst p99 was 18 s. The nodes spent over four cores collecting garbage. A question that was not answered in 100 ms was
asked again, for as long as its caller waited, and a node held up to 15,000 proofs for each bank. Now a gateway asks for at
most 3,072 balances at once and doubles its patience after each silence, and a node holds 4,096 for a bank.

## HTTP, one transfer a request

The load generator opened a connection whenever none was idle, and closed those that had been idle for 20 s. So one pause
could set off two thousand TLS handshakes for each bank, which fits the earlier run in which a machine ran out of CPU with
the generator's threads the busiest. That cause was inferred and not reproduced. It now keeps its connections and has at
most four handshakes under way for a bank.

A request costs the gateway 55 to 65 µs on its HTTP threads and the generator about 40, mostly in the kernel.

## On separate machines

Nine machines with 8 cores, in four sites 20 ms apart: seven members and three standbys on five of them, and gateways on
four. One run of 60 s each, in this order, with no wrong answer.

| Load | Median | p99 | Worst bank's p99 |
|---|---|---|---|
| 60,000/s, a minute after the nodes' start | 61 | 76 | 79 |
| The same beside 120,000 proven reads/s, all served | 61 | 72 | 73 |
| 60,000/s over HTTPS, one transfer a request | 60 | 74 | 83 |
| 201,600/s in arrays through one gateway, and 8,400/s through the others | 80 | 146 | 146 |
| 60,000/s again | 59 | 69 | 70 |

So reads add 5% to the better of the two runs without them. The collapse above was not provoked again, so only a
simulated flood shows that the window cures it. With everything on one machine, 12 s of warm-up and some of its time lost to the
host, single requests had a p99 of 9.3 s, and the gateways were still compiling when the measuring began.

A gateway's cost follows its batches and not its transfers, so it grows with the number of banks. With a committee of four
and two gateway machines, going from 30 banks to 100 at 60,000/s took a member's threads for batches from about 0.4 of a core to
1.1, and a gateway machine from 2.5 cores to 5.2. The median stayed at 58 ms and the worst bank's p99 went from 64 to 145 ms.
The process that tunnels each gateway machine's traffic was then using a whole core, which may be the cause. A [later run](largest-bank.md#a-hundred-banks) had more machines.

## Signature checks that a node can waste

| Option | Why not, or why |
|---|---|
| Hang up on a bad certificate | Old genuine certificates cost as much, and evidence travels on the same connection |
| A limit for each kind of message | Four kinds lead to checks, and a fifth would be forgotten |
| **Count checks where they are made, and charge the message's sender** | Chosen. An answer to an open question, or a new epoch, is free |

## A takeover that was given up

An opening that a spare sent before it was stopped stays valid until another opening applies.

| Option | Why not, or why |
|---|---|
| Openings expire on ledger time | Whether a batch applies would then depend on the block's time, which ordering does not know when it picks batches |
| A superseded writer returns if the new one stays silent | An idle or cut-off new writer would lose the bank against its operator's word |
| **`takeover` on the writer opens anew** | Chosen. It is certain and costs one certificate, but the operator has to ask for it |
