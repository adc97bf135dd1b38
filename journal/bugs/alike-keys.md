# One participant stopped all payments with keys of one hash code

**Found by** a model-run test of what one bank can do to the others.

**How it showed.** A participant sent each member an `Epochs` and a `Reply` of 0.9 MB, with a roster whose 24,500 keys had one
`hashCode`. Each took about 4 s to decode, on threads that all banks wait for. No payment was answered for 40 s.

**Cause.** Two mistakes met. Any peer's message was decoded before anyone asked whether that peer may send it. And `HashMap`
turns a crowded bin into a tree only if the key's own class is `Comparable`, which `PublicKey` was not.

**Fix.** `Direction` lists what a gateway, a watcher and any other node may send, and to whom. The transport reads a message's
first two bytes and drops any other kind undecoded. A kind that nobody has listed travels nowhere.

We then read every table in the product for keys that a peer or caller chooses. These are now `Comparable`: `Hash`, `PublicKey`,
`Bytes`, `AgentKey` (a lying node's register), the witness's `Place`, a pooled batch's position, a waiting search, an offer's ref
and a message's `Agent`. `String`, `UUID` and `AccountId` were already. The tables of ids are seeded, and the ledger's are trees.
Tables of statements hold only checked ones, or a few for each sender.

The XML parser had the same fault, which we found only by trying it: a letter of 360 KB with alike element names took 650 ms to read,
against 30, and the time grew with the square. `DocumentNames` now holds a document's names. An element may have 100 attributes
and namespace declarations, where it could have 1,000, since the parser searches those in turn.

**Not chosen.** A `hashCode` with a secret seed would also cover records that contain a hash. It would not cover those of plain
numbers, and the order of tables would differ between runs, which a simulator that replays from a seed cannot have.
Ending the connection for a wrong kind would cost the node a handshake for each, and dropping costs nothing.

**Cost.** One look-up in a small table for each message.

**Tests.** `AlikeKeysTest` compares the processor time for alike and unlike keys. `DirectionsTest` and
`ReadingTest.aKindOfMessageThatIsNotAcceptedIsNotDecoded` cover the refusal. `Fuzzer` now bounds each input's processor time too,
though random changes would never have found this.
