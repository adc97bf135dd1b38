# The cost of reading a message

## The problem

A payment sent and received allocated 166 KB at its gateway, where the goal is 60. A profile of a gateway on two cores, at 800 payments a second, had 35% of the garbage in `gateway/iso`, and 25% in reading XML alone.
Reading was 9% of the CPU outside the compilers. The half of the socket threads that [an earlier profile](engine.md#what-it-gained) showed came from an overload, in which resends were read too.

## The roofline

A message of 1.9 KB has about 75 elements. Each side must tokenise it once, and hash its tokens twice: for the content, and for the meaning. The payer also writes it again, and hashes about 25 names.

| Part | µs | KB |
|---|---|---|
| Woodstox, with nothing done for any event | 6.5 to 7.8 | 2.5 |
| SHA-256 of as many bytes, twice | 2 | 0 |
| The texts that are kept, and the result's objects | Not timed | About 3 |
| The payer's letter | About 3, by a profile | 2 |

So the floor is about 9 µs and 6 KB for the payee, and 12 µs and 8 KB for the payer.

## What each change gained

Each row is one thread's loop over that message, on two cores of an AMD EPYC that nothing else was pinned to. It is the best of eight rounds of 10,000, in CPU time. Old and new ran in turn, three times each. The rows are separate code, so each gain is by itself. The changes within a row were not timed apart.

| Work | Before, µs | After, µs | Before, KB | After, KB |
|---|---|---|---|---|
| The payer's reading and its letter | 39.9, 38.7, 36.5 | 25.6, 30.5, 24.1 | 32.6 | 17.3 |
| The payee's reading | 31.6, 26.1, 24.8 | 15.6, 17.7, 14.9 | 16.0 | 10.3 |
| Ids, names and the seal | 12.1, 10.5, 10.8 | 7.4, 8.0, 7.3 | 16.4 | 9.5 |
| A pacs.002 of one status | 2.8, 2.3, 2.4 | 2.4, 2.5, 2.3 | 3.7 | 3.7 |
| A single verdict | 3.9, 3.4, 3.4 | 2.7, 3.0, 2.7 | 7.5 | 4.9 |
| Telling a verdict from a payment | 1.5 | 0.1 | 2.1 | 0 |

| Row | What changed |
|---|---|
| Both readings | What follows from an element's name is worked out once, in `ElementName`. A thread keeps its digests and buffers. Accented Latin letters skip the normaliser. Amounts, offsets and versions are read with no pattern. The bytes are checked for their encoding only if they declare another than Unicode's |
| The payer's | The tree's lists are made once an element has ended, and the letter is copied once |
| Ids, names and the seal | A `Reference` holds bytes, where it held hexadecimal text that each use parsed again. A short hash allocates only its result. The days of marks are spelled once |
| The verdict | No streams for what is nearly always absent |
| Telling a verdict from a payment | The bytes are searched for the payment's first tag. Anything unusual still goes to the parser |

The inbox also keeps its buffer of characters, and passes an outcome's bytes on without decoding them. That was not timed.

`RecordedReadingsTest` holds a hash of all that each of 3,072 varied documents gives, recorded before these changes. Once, 40,000 were compared. Making those documents found that a `TxId` whose date is no day made the search for copies throw.

## What was not done

The readings are still about twice their floor, and the profile is flat: after Woodstox no method has 5%.

| Option | Why not |
|---|---|
| A tokeniser of our own for plain documents | It could save about 5 µs a reading, of the 1,300 that a payment takes. Two parsers could disagree on a hostile document |
| A writer of our own | [As before](message-speed.md#on-separate-machines), it saves a few microseconds, and a letter's bytes must stay those of 5.0.0 |
| Passing a single transaction on as it came, with no tree | It would save the payer about 6 KB, but changes the letter's bytes |

In a gateway at 10,000 payments a second each reading still took about 100 µs, since its code and data are then seldom in the cache.

**A wrong guess** was that XML limits a gateway. Most of its CPU goes to system calls, waking threads and each block's certificates.
