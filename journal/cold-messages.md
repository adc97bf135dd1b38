# Why new gateways refused messages

## The problem

On one machine of 32 cores, `sites reference --via messages` [timed out tens of thousands of payments in its warm-up](beat.md#what-it-gained) at rates that it carried once warm.
**It now passes at 5,000 a second, and still fails at 10,000.** The drill `blackout` still fails too. All runs on 32 cores had an AMD EPYC virtual machine to themselves, and no answer was wrong.

## The cause

The nodes' optimising compilers took the machine, and the gateways' compilers then starved.

- A node on a host of its own keeps rare branches, and inlined as much as the JVM does by default. Each method took that compiler about 18 ms, against 7 in a gateway. In a run of 73 s the ten nodes' compilers took 389 CPU-seconds, and up to 9 cores while the load rose.
- An overloaded gateway has dozens of threads that want a core, and its quick compiler is one of them. From the 14th to the 35th second, that thread waited six to eight times as long as it ran.
- So the gateway stayed slow, which kept it overloaded. On a crowded machine, `Pacs008.read` was first compiled 81 s after the start in one gateway, and never in another.

TLS handshakes were about 8% of a gateway's own work in that crowded run. Its log showed a few hundred deoptimisations, and no storm.

## Less inlining

The workload was 20 rounds of a standby's practice, with a node's flags, side by side on a busy machine. The figures are CPU-seconds.

| `FreqInlineSize`, `InlineSmallCode`, `MaxInlineLevel` | The optimising compiler | The last five rounds' work |
|---|---|---|
| 325, 2,500, 15, as before | 40.1 | 5.0 |
| 100, 1,000, 6, as gateways had | 19.9 | 5.0 |
| The same under G1 | 11.1 | 4.8 |
| **60, 500, 6** | 12.2 | 5.2 |
| 50, 250, 6 | 10.8 | 5.6 |
| 50, 500, 4, and a `MaxInlineSize` of 20 | 13.5, 11.7 | 5.2, 5.8 |
| The same without the rare branches | 9.4 | 5.0 |

The rows come from two series. Fewer loop optimisations saved another 5%, and were not taken. With the chosen flags `bench-ledger` executed blocks of 6,000 at 1.13 and 1.18 µs a transfer, against 1.11 and 1.13, and still hashed on vectors.
They are now the flags of all nodes but watchers, of gateways, and of `bench`.

## The ramp to 6,000 a second

These are single runs of the warm-up's own ramp and 15 s at the rate, measured from the first second, in the order 2, 1, 3, 4, 5, 6.

| | Flags | Timed out | Highest p99 of a quarter second, s | Optimising, CPU-seconds: nodes | Gateways |
|---|---|---|---|---|---|
| 1 | As before | 8,940 | 37 | 389 | 126 |
| 2 | Less inlining at nodes and `bench`, on memory that the machine had never used | 6,991 | 35 | 161 | 140 |
| 3 | Less inlining everywhere, two compiler threads at nodes and six at gateways | 0 | 1.4 | 144 | 84 |
| 4 | As 3, and gateways compile at a quarter of the usual counts | 0 | 1.1 | 145 | 108 |
| 5 | Less inlining everywhere, and gateways' compilers get priority | 0 | 1.9 | 147 | 85 |
| 6 | Less inlining everywhere, with no practice and no rare branches | 0 | 0.9 | 96 | 85 |

We took less inlining and the earlier compiling, which halved the median of seconds 4 to 12. The numbers of threads stay, since rows 5 and 6 did without. Priority cut the compilers' waits to about a third, but helped no payment.

**Row 2 does not show that change by itself.** Touching the heaps took 145 CPU-seconds there, beside the load, and about 6 in later runs. So a first start on a host of its own now touches its heap before it listens.
That made the start on such a machine take 21 s in place of 7. Its gain was not measured apart, and the first run on a new machine still seems to be the worst.

## With the chosen flags

| Single runs | Result |
|---|---|
| `sites reference --via messages --rate 5000 --seconds 10`, with a beat that follows the host's load | No refusal and no time-out, in the warm-up too. The median was 219 ms and the worst p99 405 |
| The ramp to 10,000, with an earlier form of that beat, on a new machine | 12,573 time-outs, and a p99 of 498 ms from the 40th second on |
| The same with G1 at the gateways, as the machine's second run | 2,722 time-outs. Its collector took 1.0 to 1.7 cores against 0.4 to 0.6, so it was not taken |
| `sites reference --rate 60000 --seconds 25 --fault kill` | The median was 44 ms, the worst p99 75 and the longest wait 133 |
| The same with the old inlining, while other tenants took 0.7 cores | 51, 140 and 258, with a second view change |

At 10,000 the trouble begins at about 1,000 a second, when the cold gateways take 7 to 8 cores.

**An AOT cache with profiles showed no clear gain.** It was trained on a gateway under messages, and ran once beside two others on a crowded machine, with fewer banks than they had. Its quick compiler took 10 CPU-seconds against 5, and its optimising one 23 against 30.
A rehearsal of the whole path was not built, since it needs a ledger inside the gateway.

## The blackout

Both runs had the default layout and load, and six rounds, in which the variants took turns. **Neither change was kept, and `JvmNumbers` stays.**

| Run | Variant | Last gateway writes, s | Last bank pays, s |
|---|---|---|---|
| 1 | As it is | 6.3, 7.5, 7.0 | 7.4, 13.1, 7.5 |
| 1 | Gateways are launched 1.4 s after the member, and the standby 3 s later still | 7.9, 7.2, 7.5 | 10.8, 8.5, 16.5 |
| 2 | As it is | 7.6, 9.9 | 8.8, 11.0 |
| 2 | [The backlog is held to what it finishes in 400 ms](cold-messages-gate.patch) | 9.3, 8.4, 9.5, 8.0 | 10.3, 9.4, 10.9, 9.3 |

With a head start, members had their state after 3 s in place of 5, and gateways wrote no sooner.

**In the first run, every miss came after all gateways wrote.** The drill's payment needs an answer within 1 s, and by then it waits behind the backlog. `OpeningGate` means to hold that to what it has earned, but a calm `Headroom` allows 3 s of its best rate.
The second run went on paying for each bank until the twelfth second. After the last opening, 65 of 193 such payments stayed pending as it is, and 43 of 345 with the patch. Only 17 were refused.
But that run's longest wait was 74 s against the first run's 24, which may be the patch's doing. Its machine was slower too: the cores waited 186 s for their host, against 12.

The next step is to let a small call pass a bank's backlog without slowing the backlog.
