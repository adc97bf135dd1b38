# Catching up

## The problem

A standby 5 million transfers behind must be current within 10 s, without slowing the banks and whatever its peers
send it. We measured what a transfer costs one thread, over 8.3 million of them and 15 million accounts. The machine was
heavily loaded, so the ratios say more than the figures.

| Step | µs a transfer |
|---|---|
| Reading the log | 0.05 |
| Decoding, which hashes each batch | 0.4 |
| Executing with a state root for every block | 7.4 |
| Executing with one state root at the end | 1.9, and 0.34 s for the root |

So plain execution is far too slow, and even the fast path is marginal. Half of the fast path was spent finding accounts.

## Blocks

Each message of blocks carries the proof of its last commit, and each commit's history root proves the one before. So a
message is checked before any of it is executed, and a node can take the state roots on trust until the end. A node that
is far behind checks one certificate a message. Watchers take neither shortcut.

Followers pull. Pushing would save half a round trip, but then the sender needs a queue for each follower, a rule for
when it overflows, and a second path for catching up. With pulling, a frozen follower has one answer outstanding, and
following is just catching up from close behind. Requests at the tip wait at the source, so there is no polling.

A source can fail by silence, by trickling or by lagging itself. One rule covers all three: a height known to be
certified has stayed out of reach. Nodes learn such heights by asking a different peer each second.

## State

| Option | Verdict |
|---|---|
| Fetch ranges of the moving state, then heal the differences | Ethereum's snap/1. Its own developers report nodes that heal for days ("Snap v2: Replacing Trie Healing with BALs", ethresear.ch). Our traffic changes every chunk within seconds |
| Stored snapshots, checked when complete | CometBFT's state sync checks the application's hash at the end, and leaves chunks to the application (the `tendermint` crate's notes on `OfferSnapshot`). One liar would spoil the whole download |
| Have peers freeze a height on request | The freshest state, so little replay afterwards. But each request pins memory in a peer, and a liar can hold the pin |
| Stored snapshots of common heights, whose chunks are subtrees of the state tree | Chosen. Serving reads a file and never touches execution, and a fetched snapshot loads exactly like a node's own |

The design wanted nodes to take snapshots at different times, and a transfer to draw on several peers. Those conflict,
since chunks of different heights do not fit together. Freezing is only a copy-on-write mark, so all nodes freeze the same
heights, and it is the writing that is staggered. The heights follow from counters in the certified state.

A transfer could drop the old state first and save a pass of hashing. Then a liar that offers a true manifest and no
chunks would leave a member with no state at all. So chunks go to disk while the old state keeps replaying blocks.

A transfer skips history, so it could carry a node across a fork unnoticed. A proof that the new history contains the
node's last block would need a new message, and a peer that still holds the blocks between. We check the two seams when
the skipped blocks are filled in. That costs nothing, but comes late, and a node that prunes may never fill the gap.

## What the measurements changed

Our first thresholds were guesses, and wrong. A standby with an empty disk replayed 8 million transfers, because a
transfer was thought to cost 9 million of work, and a snapshot every 4 million meant up to 10 s of replay at a restart.
They are now 2.1 and 1.25 million. To keep the writes of 54 nodes down, standbys take only every third snapshot and
watchers every sixth. We did not try compressing chunks.

The first run of `testkit/drills/catch-up` showed three things.

- Every snapshot was fetched twice: for a moment after a transfer, the node still compared offers with its old state.
- A restarted standby replayed its own log before it looked at any offer. It now fetches meanwhile.
- A restarted member followed the chain but signed too few results to count as present, and froze a minute later.
  In the second run a standby had taken its seat first, so that run does not show this to be cured.

| Seconds until current | First run | Second run, on a busier host |
|---|---|---|
| Woken 30 s behind | 7.1 | 5.0 |
| Woken 5 million behind | | 6.6 |
| Started 5 million behind (5.5 in the second run) | 16.1 | 17.6 |
| Empty disk | 12.9 | 14.3 |
| Empty disk, with a wrong and a trickling peer | 13.0 | 17.6 |
| Seat filled, with every standby 5 million behind | 10.9 | 14.1 |

So a cold start missed the 10 s. [Restarts](restart-time.md) has what was done about that.
