# The common path of a fresh payment

## The problem

At 10,000 payments by message a second, a payment took 1.16 ms of the gateways' CPU (build 7063c0e9). The rules for [copies](copies-by-name.md) and the encoding under everything else took 10% of that, though nearly every payment is no copy:

- A payment looked under some twenty names and under their [ended forms](one-fate.md), in the outbox and in the index. It did so before its offer and again at its admission. Each look waited for memory by itself, and the outbox boxed a `Long` for each.
- The first of those two rounds was a trip from the shard to the gateway's loop and back, which woke both.
- The names that a payment leaves were hashed for its seal, and again whenever any rejection of its bank asked what was on offer.
- `Writable.encoded` began with 256 bytes, doubled them, and copied the result. `Reader` made two buffers, and a decoder for each text.

## What each change gained

The figures are shares of async-profiler's samples in one gateway process with 8 banks and 2,500 payments a second, over TLS. Each is from one run of about 30,000 samples on a shared machine. "Before" is the full drill. The CPU for a payment varied by a tenth between runs, so it could not show gains of this size.

| Change | Part | CPU before, % | After, % |
|---|---|---|---|
| A payment's names are worked out once, from one `Kinship`, and carried as `NamesLeft` | `Kinship` and `Decider.idsOf` | 2.4 | 1.4 |
| The same, and a name on offer takes a set of one object | `OfferedNames`, which overlaps the row above | 0.8 | 0.3 |
| The looks are read ahead together, and `NameSieve` stands before the outbox's maps | The glance | 1.75 | 1.1 |
| The glance is made on the shard, from the filters alone | The glance | 1.1 | 0.7 |
| Rivals are ruled out together | Rivals at admission | 0.9 | 0.4 |
| `Writer` and `Reader`, below | `protocol.wire` | 4.3 | 3.0 |

The two rounds of looks made 2.7% of the garbage, and now make 1.2%. The calls of the gateway's loop fell from 3.2% of the CPU to 1.1%.

A later run of the full drill had these changes, new threads and other parts' savings, and took 1.15 ms for a payment. There the names took 1.55%, the glance 0.8%, the rivals 0.5% and `protocol.wire` 3.6%. So these changes save about 3 to 4% of a gateway's CPU in all.

The encoding was also timed alone, with a gateway's flags. These are the best of eight rounds, in each of three runs that took turns.

| Work | Before, ns | After, ns | Bytes allocated |
|---|---|---|---|
| Encode four numbers and six short texts | 91 to 135 | 87 to 144 | 440, now 144 |
| The same with 2 KB of XML | 1,200 to 1,448 | 189 to 371 | 8,864, now 2,152 |
| Encode 64 numbers | 67 to 102 | 73 to 101 | 552, now 256 |
| Read the numbers and texts | 433 to 469 | 130 to 204 | 1,792, now 320 |
| Read 64 numbers from an array | 255 to 283 | 185 to 288 | 128, now 32 |
| The same from a direct buffer | 267 to 507 | 227 to 358 | 80, now 96 |

## The glance with no trip

`Gateway.knowsNoneOf` reads the outbox's table of hashes, its sieve of names and the index's Bloom filter from any thread. None of these loses an entry while it is in use, and an id leaves the outbox only after the index has it, so the outbox is read first. At any doubt the shard makes the old trip: a hit in a filter, an id with a time stamp, a gateway that is opening or has no quorum, or an index with no filter yet.

It differs from the trip in one way. It does not see a write that is still on its way to the loop. A copy that comes in that moment is offered, as it would have been a moment earlier, and the writer finds its rival. Payments that are not offered keep the trip.

No scenario of copies failed when the glance was made to find nothing, since the writer finds whatever it misses. So `GlanceTest` was added, whose three tests all fail then.

## What was not done, and wrong guesses

- **The guess was that a few wasteful steps made up this path.** Beyond the first table, hardly any step of the two state machines takes over 0.3%. Most of them are a look-up in a map that has left the cache. So the aim of halving the path was missed by far.
- **Bare transfers were not timed as a whole.** They have no rivals or names, and share only the encoding.
- **No name can be left out.** Each stands for a way in which a copy may differ, and a payment cannot know that it is no copy.
- **Skipping the second round** for what the first has ruled out would need a log of all that was added between them. That round is what prevents a second payment, and it now takes 0.4%.
- **A name and its ended form could share a block of the filter**, which would halve the waits for memory. That changes the saved filters, for an estimated 0.15%.
- **Copying a short text by a loop of `charAt`** took 55 ns, `getBytes(UTF_8)` 16 to 25 ns, and a check followed by the JDK's copy of low bytes 24 to 37 ns. The last was chosen, since it allocates nothing.
