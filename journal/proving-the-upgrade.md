# How a rolling upgrade is kept true

**The problem.** Until the rules switch, a new build must send and store only what 3.0.0 reads. No test pinned the bytes of a peer's
message, and none ran two builds together. A round trip within one build passes after any change that is made to both sides.

## The bytes of messages

| Option | Verdict |
|---|---|
| A sample of each variant, written in a test | Over 100 constructors to keep up. They change with the code, which is what must be noticed |
| Samples tapped from a simulation | Real, but a run never sends the rarer tags, nor a field that is usually absent |
| Bytes grown from the readers | Chosen, beside the tapped ones |

A `Grower` calls a reader on too few bytes, sees from the stack which kind of value it wanted, and appends one. So it needs no list of
formats. By itself, with the tapped samples, it missed 3 tags: chance finds no committee, no proof of an offence and no parameter within its bounds. Those are given to it.
A sample is kept only if it shows something new, which leaves 284 KB.

Types are named without their package, since the gateway's were moved on the day of the recording. The first run on later code listed the ten forms of
the register, and the next three more that nobody had thought of as formats: a cache's checksum, a paper for approvals and a renamed record.

**Not covered.** Two fields of one width that change places in both the reader and the writer, and a new meaning of old bytes. Only the drill sees those.
Twelve types are pinned only by name in the samples. Most of them are in the recorded ledgers, or are signed bytes whose signatures those hold.
The list of gated forms is its authors' word. The drill fails if the real release logs a message that it cannot read.

## Stored files

Blocks, their index, handovers, snapshots and gateways' manifests of a recorded ledger are read and written again. A real node seals only
after 128 MiB of blocks, so sealed segments were recorded from the tests' rig, which is repeatable. New files and settings are found by running the new build on the recorded
ledger and comparing the kinds of path and the JSON fields. That sees only what its commands write.

## The drill

`bench` checks a ledger that it alone pays on, and sends no pacs.008. So the drill has its own load, a process for each bank, and compares the set of all answers with the
set of all applied transfers. A second payment under another id shows as a row that nobody was told of.

It was written before the fence and the new identity, and failed without each. A 3.0.0 gateway paid after the switch, and 324 resends under a new `MsgId` paid again.
