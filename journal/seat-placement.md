# Where the seats sit

## The problem

Swaps took the first ready standby. The [fault run](fault-run.md) showed two costs. After a few swaps one site held four
of the seven seats, and losing it stopped the ledger for as long as it was gone. And every restart that missed its 10 s
had a machine with two seats, which [loaded side by side](crowded-restart.md) while its gateways waited. Our advice had been
that an operator look at `status` after each swap and arrange a hand-over, which is no default for three in the morning.

Choosing the standby better is only half a cure. While a site is down its seats must go elsewhere, so something has to
bring them back.

## Options

Only the chosen one was built. The others fell to an argument, and have no numbers.

| Option | Why not, or why |
|---|---|
| A founding member takes its seat back when it returns | Needs no new data. But every failure then costs two swaps, even where the first did no harm, and the first choice is still blind |
| Infer sites from round trips | Members would disagree, execution could not check it, and a liar picks its own delay |
| Take the machine from the node's address | Our first plan, since it needs no configuration. A bank moves its address alone, though. A liar could name an honest member's host, get its blocks some other way, and have that member crowded out |
| **A location that the consortium approves, and a complaint of crowding** | Chosen. It reuses the swap whole: 2f+1 signed complaints, a ready standby, a rate limit |

**What counts as crowded.** Evening out the seats, by the sum of their squares, would move seats that endanger nothing.
We count only seats beyond f in a site, and then seats beyond one on a machine. Each swap must lower that pair, so they end.

**Probation.** A good location would otherwise win a failing node, or a liar, one seat after another, and each swap adds a
handover to every later receipt. The wait doubles with each loss. In `SpreadTest` a node that dies whenever it is seated gets
at most five seats in 70 s, at a first wait of 4 s.

## What review found

The first version (`16e3f6c`) passed its tests and 300 seeds. Each of these then got a test that failed, and a fix (`073ff89`):

- It judged every pair of member and standby, which took 2.5 to 4.7 s a round with 4,096 nodes and 61 seats.
- Members complained of everyone whose leaving would help. With 61 seats the swap outgrew a block's 64 KiB, and a lying leader
  could choose among the victims. Each now names one member for each standby.
- A swap's recorded reason was the mildest of its 2f+1 complaints. That had been harmless, but one liar could now turn a
  crash into slowness, and so 20 s of probation into 160.
- One located standby displaced members that had no location.

## What it costs

A lost site now causes up to four swaps, where it caused two. A well-placed standby gets a seat sooner or later, so the bound
of f liars must hold among the standbys' banks too, as the design always assumed. And the roster's bytes changed, which was
free only because nothing had been released.
