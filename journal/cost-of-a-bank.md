# What a gateway pays for each block, and for time alone

## The split

Issue 72 asks that the banks of a process check each certificate once, and that an idle bank or a spare costs next to nothing.

These are shares of one process's CPU in one profile of 10 s. It had eight banks, 2,500 payments a second on offer, four members and no naps, and it was overloaded.

| Paid for each | What | Share |
|---|---|---|
| Block | Ed25519, for OUTCOMEs and COMMITs | 1.4% |
| Block | Writing and syncing the early certificates | 0.8% |
| Block | The witness and its minutes | 1.8% |
| Batch | Decoding, queueing and counting each member's statements, and confirming the batch | About 4% |
| Page of the feed | Asking, proving and storing it, without its system calls | About 2.5% |

No part is large, so the lever is the number of blocks, batches and pages.

An idle process with 30 banks that had all used messages took 0.7 cores, which is 24 ms a second for each bank. A process with their 30 spares took the same. That was one profile of 15 s each, of code that had barely run, on a crowded machine.

| Idle | Share |
|---|---|
| Threads going to sleep and waking, for all of the following | 27% |
| Sockets | 14% |
| The post's tick and its letters | 9% |
| Eight empty pages of the feed a second, without their sockets and wake-ups | 11% |
| Nodes' messages on the gateway's loop | 6% |
| Backups | 6% |
| The mirror's tick | 5% |
| The witness | 3% |
| The gateway's own tick | 2% |

## What was changed

| Change | Its gain by itself |
|---|---|
| `SharedCertificates` holds the certificates that a process has checked. COMMITs are checked only once a quorum has sent them, as OUTCOMEs were | Only signatures had been shared, so each bank still encoded the statement and looked it up for each signer. A page's certificate could also have other signers than the pushes. Now a block's COMMITs cost a process five checks, where they cost up to seven. This is counted in `ResultTallyTest`, and was not timed by itself |
| A bank that has had no entry and no look-up for a minute asks for a page twice a second | 2 pages a second for 8. The first credit after that minute comes up to 0.4 s later, unless it was offered, since an offer ends the rest |
| A spare asks ten times a second | 10 pages for 42. A system polls both gateways, so it hears from the writer first. Before version 5 of the rules each acceptance waits for a page, so a spare keeps the writer's pace there |
| A page wakes only the shards that have a credit in it, and all of them every 100 ms | Up to four wake-ups for each page. Not timed by itself |
| The first eight banks of a group share their connections for questions, as later ones did | A member answers all waiting feeds on one certificate, and those answers can now share a packet. Not timed by itself |

A signature is now checked when another member's arrives, so my first version no longer cut off a member that forged a COMMIT. The tally now names the forger, of an OUTCOME too.

A shared certificate serves only a gateway with the same ledger and committee. Neighbours may disagree about the committee after a fork.

## What failed, or was left

**The goal is missed for idle banks and for spares.** Each still has several timers, its connections' pings and its backups. A spare that is polled is also a full payee: it reads offers, and keeps its own index of credits, record and mirror.

A node could hold an empty question for longer than 100 ms, which would cost an idle bank no latency. But callers' reads use the same question, and some have shorter timeouts. It needs a new question, behind the gate.

The first attempt to measure this was the drill `sites` at 100 payments a second, with 60 gateways on 12 cores. It was still compiling after a minute, and showed nothing.
