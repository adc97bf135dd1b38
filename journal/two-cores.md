# The demo on two cores

The demo runs eleven JVMs and offers 200 transfers a second. On two cores it certified about 50, and failed. A lighter
workload would have been a weaker test, so we read each thread's CPU time from `/proc` every four seconds.

## Where two cores went

| Cause | Seen | Change |
|---|---|---|
| The optimising compilers | 35 to 95% of a core for more than two minutes | Off on a host with 2.5 processes or more for each core |
| Touching eleven heaps | 7.5 CPU-seconds before any `main` | The serial collector there, with a small heap |
| Loading classes | 2.7 CPU-seconds for each node, of which a cache saved half | The [start-up cache](start-up.md) |
| A watcher at niceness 12 | 1% of a core, so `up` waited a minute for it alone | Watchers give way together, so a lone one does not |
| Opening 30 banks one by one | 35 s, against an ever busier ledger | Eight at a time |
| A batch for each transfer | 14 messages and ten signature checks each, so a backlog never drained | A gateway whose oldest batch is 300 ms old sends fewer |
| A gateway with one process's share | It wanted 35 to 48% of a core for its 30 banks, and got 24% under load | Nodes on such a host run at niceness 7 |
| Copies of batches | 415 to 485 a second at each member | The first resend waits twice as long as the last batch took, which left about 160 |
| Certificates announced to gateways | 1,000 a second | Twice a second from each member, not five times |

The leader also paces its blocks by how late they are certified. Garbage collection never mattered.

With the first change alone the demo passed, in 81 s, and we took it for cured. It was a narrow pass. With the first six
it still failed on two cores that other work shared, and in three runs of three on a quiet but slower machine, with 307
to 591 of 2,719 transfers unanswered. We had read the gateway's steady 24% as its need, when it was its ration. Counting
messages by type then showed the copies.

With all of them, on two cores of an otherwise idle virtual machine, it passed three times of three, in 49 to 58 s. It
certified 163 to 192 transfers a second while the leader was being replaced, with a median wait of 1.1 to 2.1 s, and
finished the rest within seconds. On the kind of machine where it had failed it passed three times too, in 43 to 53 s.
All of `.ci/run` takes about 11 minutes on two cores.

## What is left

Before the last change an idle ledger of this size exchanged about 4,900 messages a second, and each costs about 100 µs on either side. A
profile is flat, with signatures at 2%: the cost is in waking a thread whose code has left the processor's caches.

| Messages a second, idle | |
|---|---|
| Pings on quiet connections | 1,400 |
| Certificates announced to gateways | 1,000 |
| Gateways' subscriptions, witness reports and their acknowledgements | 840 |
| Heartbeats | 800 |
| Votes and COMMITs | 600 |

Most of it comes from the 30 gateways, which in a real deployment have machines of their own.

## A bug that only starvation showed

The restart ceremony failed once on two cores, because a node was started twice. Linux shows an empty command line while
a process replaces its program, and we took such a process for a stranger that had been given our pid. In a chain of 300
such replacements, a fifth of all looks found it empty. Now an empty line is read again.
