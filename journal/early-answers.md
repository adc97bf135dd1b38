# Answering a bank from an early certificate

[early-certificates.md](early-certificates.md) has the rules. This is the gateway's side of them: rules 11 and 12, and what they cost its reads.

## What an early certificate may do

It answers callers and raises the floor of reads. The window, the bank's chain, the index of ids and receipts wait for the COMMIT certificate, so takeovers
and exactly-once rest on the same things as before.

| Question | Chosen | Why |
|---|---|---|
| When are OUTCOMEs checked? | Only once enough identical ones have come, and only while a caller takes early answers | Checking each on arrival takes the checks off the last one's path, but with two members down it spends five on a grade that never completes. A liar costs one check for each statement that honest members signed too, so these need no budget. Not measured against each other |
| Two banks of one process check the same signature | The second waits for the first | The cache only helped a bank that came after the check had ended |
| Who is told `replayed: false`? | The first caller that is told, on whichever certificate | The parcel keeps a bit for each slot between the two |
| Where is the certificate kept? | In a slot of a mapped file, before anyone is answered | A write on the loop can wait for the file system's journal. The index's thread can be flushing for a long time, and a kill would lose what waits for it. With no free slot the gateway gives no early answer |
| How is a mismatch found? | By height. If a later height is certified and its own COMMITs were missed, the gateway asks for the result there | The batch of a dropped block is ordered again elsewhere, so nothing is pushed for that height. Comparing the bank's chain would find it too, but gives no proof that others can check |
| What do the commands wait for? | The COMMIT certificate, unless told | Starting one takes longer than both certificates, and scripts parse their output. With `--await` it names the certificate |
| And the TypeScript client? | `pay` still verifies a receipt. `send` takes the gateway's word | No receipt exists until the COMMITs do |

## On real processes

One run of `bench` each, with `--await commit` and then `--await first`, for 10 to 12 s. Seven members, a standby, the gateways and `bench` shared 12 cores of a
machine that was overloaded by other work. So these show that it works and which way the median moves, and no more. Every answer was right, and every early stretch kept its place.

| Load | Median ms, COMMIT | Median ms, first | p99 ms, both | Voted, locked, COMMIT |
|---|---|---|---|---|
| HTTP, 100/s | 13.6 | 7.5 | 67 and 21 | 98%, 2%, 0 |
| SDK, 100/s | 8.9 | 4.7 | 19 and 13 | 97%, 3%, 0 |
| HTTP, 60,000/s | 194 | 154 | 459 and 507 | 80%, 19%, 2% |
| SDK, 60,000/s | 61 | 34 | 166 and 172 | 80%, 20%, 0.4% |

An earlier pair over HTTP at 60,000/s, with the early run first and on cold JVMs, went the other way: 1,751 ms against 450.

A fault run of 120 s had 119,000 voted and 46,000 locked answers, and broke no promise about answers or reads. It missed the 10 s after a blackout, by up to 1.7 s:
on those cores members took 7 to 8 s to replay their logs.

## Reads got slower, and then quicker

A read may not hold below an early answer, and its proof needs the COMMIT certificate. So it waits for as many trips as the write saved.

These are medians in ms, from the simulator with one seed: seven members and four standbys in four sites 10 ms apart, and four banks at 200 calls a second each.
There were 240 samples of each kind. "Polled" is a balance with no `min_height`. "Credit" runs from the payer's call until the payee's feed has the entry.

| Build | Write | Balance with `min_height` | Polled | Write, then its balance | Credit |
|---|---|---|---|---|---|
| COMMIT certificates only | 60.1 | 29.9 | 53.8 | 90.8 | 93.6 |
| Locked | 48.3 | 40.5 | 62.4 | 91.4 | 95.5 |
| Voted | 36.6 | 52.8 | 76.2 | 90.2 | 100.7 |
| And reads from the quickest standby | 36.7 | 45.3 | 68.5 | 84.6 | 89.7 |
| And from the quickest member, if the height is ahead | 36.5 | 22.3 | 44.0 | 60.7 | 89.1 |

At 5 calls a second the first row was 53.9, 20.5, 43.9, 82.7 and 81.6, and the last 32.3, 4.8, 35.6, 54.7 and 74.7.

The quickest standby gained only 8 ms where 20 were expected: the question's way there had overlapped the wait anyway, and a standby hears of a certificate a trip after
the members. Members are busy with payments, so each gateway asks them for at most 1,000 proofs a second. **Beyond that rate its reads are those of the fourth row,**
15 ms slower than before. A feed no longer asks for the bank's head before its page, which is in all rows but the first.

| Not built | Why |
|---|---|
| A member reports to polls only the early heights of that bank | A payee's read would no longer see its payer's answer |
| A feed's page may end below the floor, with `as_of` above it | A program that pays and then reads one page would miss its entry |
| Proofs against the early certificate | See below |

## The read that needs a quorum

The design promised that a bank which holds an early certificate can read at that height while one signer can be reached. **That is not met** for balances, feeds
and receipts. Showing the certificate makes a member decide the block, but a reply is anchored on a COMMIT certificate, which takes five members. Anchoring it on the
early one would not be enough. A member has one state, and one that has decided a block more than the gateway holds a certificate for can prove nothing at either height.
It would have to keep old states, and a balance's file would need a second form. Resends and lookups do work with no node at all, and no read goes lower.

## What it turned up

A changed timing made one outage test fail, for two faults that were there before.

- A spare that heard 1.3 s late of the last block before the outage took that for a ledger that goes on, and deposed a writer which reported a stall. It now needs to see the height rise twice.
- It heard so late because its one standby had once been slow, and was passed over for members whose state was above every certificate. After a round of failures a slow standby is asked again.

Members now report heights to polls that a new view may drop. A read that has waited 200 ms for such a height polls again, and also tries the lower floor.
