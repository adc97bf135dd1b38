# The cost of reading and writing messages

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
| A writer of our own | [As before](message-speed.md#on-separate-machines), it saves a few microseconds, and a letter's bytes must stay those of 5.0.0. It was [built later](#the-second-round) |
| Passing a single transaction on as it came, with no tree | It would save the payer about 6 KB, but changes the letter's bytes |

In a gateway at 10,000 payments a second each reading still took about 100 µs, since its code and data are then seldom in the cache.

**A wrong guess** was that XML limits a gateway. Most of its CPU goes to system calls, waking threads and each block's certificates.

## The second round

Once a payment cost its gateways 1.16 ms, reading and writing messages was 20.6% of that and 30% of the garbage, by a profile of the drill `sites` at 10,000 payments a second. The aim was to halve it. **It fell by about a quarter.**

### What each change gained

The loops ran over 600 messages in the dialects of the benchmark's 30 banks, with a gateway's collector and limits on inlining. Other work shared the cores, so all versions were loaded into one JVM and took turns, for 60 rounds. Each figure is the best round's CPU time. The medians were about half as much again.

| Work | Before, µs | After, µs | Before, KB | After, KB |
|---|---|---|---|---|
| The payer's reading and its letter | 43.4 | 29.8 | 17.6 | 14.3 |
| The same for each transaction in a file of 600 | 35.6 | 24.5 | 11.5 | 8.7 |
| The payee's reading | 25.5 | 15.7 | 10.8 | 7.5 |
| A pacs.002 of one status | 3.9 | 1.5 | 2.8 | 1.8 |
| A single verdict | 4.5 | 3.8 | 5.2 | 4.7 |

| Change | What it gains by itself |
|---|---|
| `XmlOutput` writes into a buffer of bytes that its thread keeps, and the tags of a pacs.002 are encoded once | A letter falls from 9.8 to 7.6 µs, and a report from 4.6 to 2.8. The report's id also no longer comes from the secure generator, and its stamp needs no formatter |
| Texts are escaped from an array of characters, and usual names are copied as bytes | A letter falls to 6.6 µs, and a report to 2.1. The loop over `String.charAt` had been 0.8% of a gateway |
| The payee works out no `Meaning` | 2.3 µs and 0.8 KB at the payee |
| One pass checks that a text is normal and encodes it for both hashes | About 1 µs and 1 KB at the payee, and 2 KB at the payer |
| Greek, Cyrillic, Chinese and more Latin letters skip the normaliser | 0.3 to 0.6 µs, which is within the noise |
| No delegating readers, one table of usual names, and arrays in place of maps for fields and their paths | About 6 µs at the payee. This is what is left of its gain, and was not timed alone |
| The payee's bank translates only the two banks and its own account, and an empty directory is not searched | Translating fell from 1.7% to 1.0% of a gateway. A bank with a directory gains less |

In a gateway the gains are smaller. These are shares of one gateway process's CPU, with 8 banks at 2,500 payments a second. The two runs before had other changes, which were all outside this code.

| Work | Before, two runs | After, one run |
|---|---|---|
| Reading what a bank sends, verdicts included | 8.2, 9.3 | 7.0 |
| The letter | 1.6, 1.6 | 0.9 |
| The payee's reading | 4.9, 5.3 | 3.3 |
| Three reports | 2.5, 2.9 | 1.7 |
| The inbox's JSON | 1.3, 1.3 | 1.5 |
| Translating | 1.6, 1.6 | 1.0 |
| Finding a report's verdicts | 0.6, 0.5 | 0.4 |
| All | 20.7, 22.5 | 15.8 |

Their share of the garbage fell from 30% and 27% to 24%.

### Keeping the bytes

A letter's bytes may not change, and Woodstox's writer has habits. It escapes a `>` after a `]` and at the start of a text. In a text of 12 characters or more it also does so after another escape, and at every 512th character. An empty element is `<a/>`, unless the end of the document closes it.
`XmlBuffer` does the same. `XmlOutputTest` compares it with Woodstox's writer for every character and for 100,000 mixed texts, and found the last of those habits. `Pacs002Test` holds a report that the old writer gives too.
`RecordedReadingsTest` was not recorded anew. Once, 60,000 further documents were read by the old code and the new, with no difference.

### What failed, and what is left

| Option | Result |
|---|---|
| [Writing a single payment's letter while it is read](cost-of-xml-letter.patch), with no tree | A profile gave the tree and its copy 30% of the payer's work, so a large gain was expected. There was none: 30.0 µs against 29.7, though 2.6 KB less. A file of three must then be read again from its start, and took 28.6 µs a transaction against 24.0. The patch has no tests, and no route calls it |
| Putting an offer into JSON without decoding it | Not built. Another bank's bytes must still be checked, and decoding is 0.2% of a gateway |
| Leaving out a report that nobody reads | Not possible. Each of the three is an answer, or a field of the inbox, that the API promises |
| The JVM's usual limits on inlining | The loops' best rounds were 7% to 16% quicker in one pair of runs. In a second pair, the side with the limits was never undisturbed. With Shenandoah's barriers, even `String.equals` and `ArrayList.add` are often too large for a gateway's limit. That limit is there for [a cold start](cold-messages.md) |

Woodstox's parser is now nearly half of both readings, and no other method has 5% of them. Halving the whole would need a parser that works on bytes. That would have to agree with Woodstox on every hostile document, and on where it splits a text, since those splits show in a letter's escapes.
