# What a watcher costs

## The problem

At 60,000 transfers/s a watcher took about one core, so the 54 nodes could not share a 32-core machine: the worst bank's
p99 was 3 s, and the audit fell a minute behind. The guess was waste in the evidence lane. A `perf` profile, on that
machine with only 12 watchers, said otherwise. In percent of a core, with 5,000 batches a second:

| | Watcher | Standby | Member |
|---|---|---|---|
| Signatures | 25 | 5 | 61 |
| Execution and roots | 29 | 27 | 38 |
| The optimising compiler, a minute after the start | 7 | 8 | 14 |
| The evidence lane | 1 | 1 | 2 |
| All | 74 | 58 | 206 |

So nearly all of it is the work that an audit consists of, and what could be saved was the price of a signature, or their
number.

## Cheaper signatures

Nearly all signatures come from 37 keys. With a table of each key's multiples, a check takes 63 point additions and no
doubling, and tests exactly the same equation. Two versions were built, and timed in turn with the library on a busy
machine:

| Verifier | Best | Typical |
|---|---|---|
| The native library | 29 µs | 30 to 35 µs |
| Tables, on BouncyCastle's field arithmetic | 20 µs | 26 to 32 µs |
| Tables, on our own field arithmetic in eight vector lanes | 11 µs | 11 to 14 µs |

The second gains too little. The third agreed with the library on 16,000 random signatures, on every one-bit change of
one, and on the edge cases where libraries disagree. It would save a watcher about 0.15 of a core. **It was not kept.** A
rare carry bug in home-made curve arithmetic is a forged payment or a split between replicas, random tests do not find
such bugs, and it needs 512-bit vectors, which not all of our machines have.

Two more ways were not built. Checking many signatures in one equation needs the rule with the cofactor, which the
library does not apply. Checking only each bank's newest batch would show that the bank stands behind the whole chain,
but not that members checked each signature, and that is what a watcher is for.

## Fewer signatures and wake-ups

- A gateway signed a batch every 6 ms however slow the ledger was. It now stretches that to half the median delay, up to
  18 ms. The first version measured the delay from the quickest batch ever, so a farther leader looked like overload for
  good; a test caught that, and the baseline now rises. The median moves by fixed small steps, so a change of leader does not disturb it.
- Watchers get their blocks every 100 ms, not every 25.
- A node that looks for a source tries many watchers, and each such connection was kept and pinged for good, so their
  number tended to the square of the nodes. Unused ones are now closed.

With these and the [vector hashing](state-tree.md), a watcher profiled at 37, a standby at 32 and a member at 97. That
was on an overloaded machine with 512-bit vectors, with batches and blocks held to 12 ms or more.

## Memory

After five minutes on separate machines, watchers had reached 780 to 950 MB, and two that then caught up after a pause
reached 1,030 and 1,045 MB, although the state takes 330. The serial collector lets old garbage fill the largest heap allowed
before it collects. A smaller limit would leave no room for new accounts, so a watcher now asks for a full collection
after each 48 MB of growth, within a twentieth of its time. Those take 70 to 130 ms.

## Where it stands

On separate machines a watcher takes 0.4 to 0.6 of a core and 714 MB. The 54 nodes still do not fit the 32-core machine,
which has no 512-bit vectors: with all of the above, its audits were 23 s behind after 20 s, and 45 s behind after 58 s.
The drill failed before it printed that run's waits and memory. The last full figures are from before most of these
changes: a p99 of 60 to 440 ms from second to second, and 58 GB.

## Wrong guesses

Forcing batches and blocks to 16 ms did not make the 54 nodes fit a machine that lost 12% of its time to other tenants:
watchers got a third of a core each, and audited at half speed. Putting watchers in the idle scheduling class there
lowered the median wait from 85 to 63 ms, but left two cores unused and the audit further behind, so it was not kept.
