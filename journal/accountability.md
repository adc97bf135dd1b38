# Proving who cheated

## The problem

With at most f liars a second certificate never exists, so a watcher that compares certified blocks catches nobody. The
conflicting signature is a single vote, shown to perhaps one member or one gateway. It must meet its counterpart within
seconds, with no quorum and with watchers far behind, and cost a member at most a tenth of what it sends. At 300 blocks a
second a member receives about 6,000 signatures a second, and the ordering code checks only those that it needs.

## What others do

- [BFT Protocol Forensics](https://ar5iv.labs.arxiv.org/html/2010.06785) (the abstract) finds that how many culprits a
  fork exposes turns on small details that do not affect safety. Ours is the lock inside NULLIFY: because it is signed,
  denying a FINALIZE is a pair of signatures.
- Tendermint's [ADR 56](https://github.com/opzlabs/tendermint-v0.34.14-terra.2/blob/main/docs/architecture/adr-056-proving-amnesia-attacks.md)
  shows the alternative: a member that breaks its lock leaves evidence that the network must gather together before
  anyone can check it. We wanted every proof to be one file.
- [A tight Casper slashing condition](https://ethresear.ch/t/a-tight-and-intuitive-casper-slashing-condition/3359)
  forbids a vote that hops over one's own finalization. "Finalize and skip" has that shape.
- [IA-CCF](https://ar5iv.labs.arxiv.org/html/2105.13116) (the abstract) assigns blame however many lie, by auditing
  receipts against the ledger. Our COMMIT with its history root plays that part. The [model](model.md) showed that it has
  to: beyond f, our ordering can fork without an ordering offence.

## Options

Only the last was built. The costs of the others are arithmetic, from 6,000 statements a second of about 150 bytes, and
35 µs for a signature check.

| Option | Cost | Why not |
|---|---|---|
| Members forward all that they receive to watchers | 0.9 MB/s for each listener, and at least three are needed | Over the budget, and each watcher spends a fifth of a core on signatures |
| Forward what no certificate matches | Little | A PROPOSE has no certificate, and two parties could each match a different one |
| Forward what does not match the *certified result of its height* | Nothing in a calm run | Chosen |

The certified result is the one reference that all honest parties share, and a node has it for free from execution. So
nothing is checked unless it strays. A node that lags checks one quorum of COMMITs in place of its own result; otherwise
it would call everything a stray just when it can least afford to.

That fails exactly when there is a fork, since each side finds its own statements in order. Sending every certificate on
would cost a busy gateway 165 kB/s for each listener. Digests of results cost a tenth of that, and a node needs only its
latest, whose history root covers the rest.

## What went wrong

- Each arriving vote was compared with all of its signer's recent NULLIFYs, and each NULLIFY with the whole window. In
  simulated storms of view changes the lane took 55% of the CPU. Both are now indexed by view.
- The equivocating adversary split nodes by their position in the roster, which put nearly all members in one half. With
  three members down it lied to nobody, and the missing proof looked like a fault in the lane.
- The first forking adversaries could not fork. A tally counts each seat once, so a liar's true vote shut out its false
  one. They now stop voting and only echo.
- A standby that diverged during fast replay knew no result of its own for the height, and raised no alarm.

## Results

[docs/accountability.md](../docs/accountability.md) has the times. On real processes, four forking members produced two
state roots, four proofs and a halt on every honest node; five that certified a wrong state raised the alarm on every
watcher, and `meridian audit` named the same height and signers.

Running it on separate machines took several attempts:

- The first put eight watchers on a machine that could not carry them, and was stopped after a minute with those 19 to 26 s
  behind. Watchers were then spread further.
- The second counted 26 watchers as late. Its sampler took any failed request for lateness, and reused connections that the
  server closes when idle, so the true worst lag of that run is unknown. The median was 0.2 s. It also showed the
  [watchers' memory](watcher-cost.md#memory) passing 1 GB after a pause.
- Three clusters ran with no load, because a gateway left over from the one before held its port. They were discarded, and
  the drill now refuses to go on without its benchmark.
- On an overloaded machine, two forks by four members never happened. Once the accomplices hid their NULLIFYs before the
  agreed height, which only stopped the ledger. Once the lead passed to an honest member first.

## A flood as a hiding place

At first every stray came out of a quota of 32 a second for its signer. A member could use that up with valid votes for
invented views, and then lie. Worse, a sender had 28 places at each height, so it could fill those and have its *true*
vote dropped by the lane while the ordering code counted it. Neither had been measured; both were plain from the code.

| Option | Why not |
|---|---|
| No quota | One liar's 2,000 votes a second would reach every node through the honest ones |
| Make the flood an offence | No pair of such votes is one that an honest member could not sign |
| Make it a ground for complaint | A flood aimed at two members gathers no quorum, and the bank would not be barred |
| Exempt the few positions that decide a height | Chosen |

Finding the one clash between two floods shown to two parties means sending one of them, so something must stay hidden.
What matters is that it cannot affect the ledger. A height is decided in one view, where a member signs at most four
statements, and a second at any of those positions convicts it. So they need no quota: to keep even that stream going, a
liar has to give up its true votes, and is replaced as silent.

The same change bounded memory. Each peer could have 8 MB queued, and 28 statements waiting at each of 15,000 kept
heights. Now members have 2 MB each, and everyone else shares a pool.
